#pragma once

#include <mutex>

#include "crypto/test_signer.h"
#include "workload/population.h"

namespace furrow::workload {

// The keys of synthetic accounts. Anyone can derive them from the index, so they must never hold real funds.
// Keys are derived in groups, at the first use of one. Thread-safe.
class AccountKeys {
 public:
  explicit AccountKeys(std::size_t account_count)
      : owner_keys_((account_count / kGroupSize) + 1), trade_keys_(owner_keys_.size()) {}

  // Both require account < account_count.
  [[nodiscard]] const crypto::TestSigner& get_signer(AccountIndex account);
  [[nodiscard]] const crypto::TestSigner& get_trade_signer(AccountIndex account);

 private:
  static constexpr std::size_t kGroupSize = 16;

  struct Group {
    std::once_flag derivation;
    std::vector<crypto::TestSigner> signers;

    [[nodiscard]] const crypto::TestSigner& get_signer(std::string_view purpose, AccountIndex account);
  };
  std::vector<Group> owner_keys_;
  std::vector<Group> trade_keys_;
};

// `purpose` separates sets of accounts.
[[nodiscard]] crypto::PrivateKey derive_test_key(std::string_view purpose, std::uint64_t index);

}  // namespace furrow::workload
