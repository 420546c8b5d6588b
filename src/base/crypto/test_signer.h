#pragma once

#include "crypto/ed25519.h"
#include "crypto/sha2_kernel.h"

// RFC 8032 signatures in vector lanes, for the load generator. They equal libsodium's, but the time and the memory
// accesses depend on the key, so it must never be a secret one. Thread-safe.
namespace furrow::crypto {

// The fastest kernel up to the named one that the processor supports is used. All give the same results.
enum class SigningKernel : std::uint8_t { libsodium, avx2, avx512 };

class TestSigner final : public Signer {
 public:
  [[nodiscard]] static std::vector<TestSigner> derive_signers(std::span<const PrivateKey> private_keys,
                                                              SigningKernel kernel = SigningKernel::avx512);

  [[nodiscard]] const PublicKey& get_public_key() const override { return public_key_; }
  // The clamped scalar, then the prefix of each nonce's hash.
  [[nodiscard]] const Sha512Digest& get_expanded_key() const { return expanded_key_; }
  // Uses libsodium. sign_in_batch() is several times faster.
  [[nodiscard]] Signature sign_message(ByteView message) const override;

 private:
  explicit TestSigner(const PrivateKey& private_key);

  PublicKey public_key_;
  Sha512Digest expanded_key_;
  PrivateKey private_key_;
};

struct SigningJob {
  const TestSigner* signer = nullptr;
  Hash message;
  Signature signature;  // The output.
};

void sign_in_batch(std::span<SigningJob> jobs, SigningKernel kernel = SigningKernel::avx512);

}  // namespace furrow::crypto
