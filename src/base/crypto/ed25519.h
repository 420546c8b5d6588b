#pragma once

#include <array>
#include <memory>
#include <vector>

#include "crypto/signature.h"

namespace furrow::crypto {

// The 32-byte private key of RFC 8032.
using PrivateKey = FixedBytes<32, struct PrivateKeyTag>;

[[nodiscard]] PrivateKey generate_private_key();

class Ed25519Signer final : public Signer {
 public:
  explicit Ed25519Signer(const PrivateKey& private_key);
  [[nodiscard]] const PublicKey& get_public_key() const override { return public_key_; }
  [[nodiscard]] Signature sign_message(ByteView message) const override;

 private:
  PublicKey public_key_;
  std::array<std::uint8_t, 64> expanded_key_{};
};

struct Ed25519VerifierOptions {
  // False forces libsodium even where the processor has a vector kernel.
  bool use_vector_kernel = true;
  // False selects the AVX2 kernel even where the processor has AVX-512 IFMA.
  bool use_avx512 = true;
  // An eighth is allocated at once; the remainder grows as keys recur.
  std::size_t key_cache_capacity_bytes = 16 * kMebibyte;
  // Keys that always have the fastest kind of table, at 12 KiB each in addition to the capacity: the validators' keys.
  std::vector<PublicKey> pinned_keys;
};

// No option affects a verdict. The cofactorless rule is that of libsodium's crypto_sign_verify_detached.
[[nodiscard]] std::unique_ptr<Verifier> make_ed25519_verifier(const Ed25519VerifierOptions& options = {});

}  // namespace furrow::crypto
