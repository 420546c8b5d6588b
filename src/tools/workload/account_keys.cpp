#include "workload/account_keys.h"

#include "common/codec.h"
#include "crypto/sha256.h"

namespace furrow::workload {

const crypto::Signer& AccountKeys::get_signer(AccountIndex account) {
  Entry& entry = entries_[account];
  std::call_once(entry.derivation,
                 [&] { entry.signer = std::make_unique<crypto::Ed25519Signer>(derive_test_key("workload", account)); });
  return *entry.signer;
}

crypto::PrivateKey derive_test_key(std::string_view purpose, std::uint64_t index) {
  return {crypto::compute_sha256(encode(as_byte_view(purpose), index)).bytes};
}

}  // namespace furrow::workload
