#include "sim/fake_signature.h"

#include <boost/container_hash/hash.hpp>

#include "common/codec.h"
#include "crypto/key_validation.h"
#include "crypto/sha256.h"

namespace furrow::sim {
namespace {

Signature compute_signature(const PublicKey& public_key, ByteView message) {
  std::size_t hash = compute_fast_hash(message);
  boost::hash_combine(hash, compute_fast_hash(public_key.get_view()));
  Signature signature;
  for (std::size_t offset = 0; offset < Signature::size(); offset += sizeof hash) {
    std::memcpy(signature.data() + offset, &hash, sizeof hash);
  }
  return signature;
}

}  // namespace

FakeSigner::FakeSigner(std::string_view role, std::size_t index)
    : public_key_{crypto::compute_sha256(encode(as_byte_view(role), index)).bytes} {
  // The exchange creates an account only for a point of the curve.
  while (role == "new validator" && !crypto::is_valid_public_key(public_key_))
    public_key_ = {crypto::compute_sha256(public_key_.get_view()).bytes};
  while (role != "validator" && !crypto::can_sign_requests(public_key_)) ++public_key_.bytes.back();
}

Signature FakeSigner::sign_message(ByteView message) const { return compute_signature(public_key_, message); }

void FakeVerifier::verify_signatures(std::span<crypto::SignatureCheck> checks) const {
  for (crypto::SignatureCheck& check : checks) {
    // libFuzzer would learn the expected signature from the operands of a comparison.
    const Signature expected = compute_signature(*check.public_key, check.message);
    std::uint8_t difference = 0;
    for (std::size_t index = 0; index < Signature::size(); ++index)
      difference |= expected.bytes[index] ^ check.signature->bytes[index];
    check.is_valid = difference == 0;
  }
}

}  // namespace furrow::sim
