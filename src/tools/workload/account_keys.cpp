#include "workload/account_keys.h"

#include "common/codec.h"
#include "crypto/sha256.h"

namespace furrow::workload {

const crypto::TestSigner& AccountKeys::Group::get_signer(std::string_view purpose, AccountIndex account) {
  const std::size_t offset = account % kGroupSize;
  std::call_once(derivation, [&] {
    std::array<crypto::PrivateKey, kGroupSize> private_keys;
    for (std::size_t index = 0; index < kGroupSize; ++index)
      private_keys[index] = derive_test_key(purpose, account - offset + index);
    signers = crypto::TestSigner::derive_signers(private_keys);
  });
  return signers[offset];
}

const crypto::TestSigner& AccountKeys::get_signer(AccountIndex account) {
  return owner_keys_[account / kGroupSize].get_signer("workload", account);
}

const crypto::TestSigner& AccountKeys::get_trade_signer(AccountIndex account) {
  return trade_keys_[account / kGroupSize].get_signer("workload trade key", account);
}

crypto::PrivateKey derive_test_key(std::string_view purpose, std::uint64_t index) {
  return {crypto::compute_sha256(encode(as_byte_view(purpose), index)).bytes};
}

}  // namespace furrow::workload
