#pragma once

#include <mutex>

#include "crypto/ed25519.h"
#include "workload/population.h"

namespace furrow::workload {

// The keys of synthetic accounts. Anyone can derive them from the index, so they must never hold real funds.
// A key is derived at its first use, which costs as much as a signature. Thread-safe.
class AccountKeys {
 public:
  explicit AccountKeys(std::size_t account_count) : entries_(account_count) {}

  // Requires account < account_count.
  [[nodiscard]] const crypto::Signer& get_signer(AccountIndex account);

 private:
  struct Entry {
    std::once_flag derivation;
    std::unique_ptr<crypto::Ed25519Signer> signer;
  };
  std::vector<Entry> entries_;
};

// `purpose` separates sets of accounts.
[[nodiscard]] crypto::PrivateKey derive_test_key(std::string_view purpose, std::uint64_t index);

}  // namespace furrow::workload
