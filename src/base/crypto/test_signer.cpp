#include "crypto/test_signer.h"

#include <sodium.h>

#include "crypto/cpu_features.h"
#include "crypto/signing_kernel.h"

namespace furrow::crypto {
namespace {

SigningKernel choose_kernel(SigningKernel max_kernel) {
  if (!has_avx2()) return SigningKernel::libsodium;
  return std::min(max_kernel, has_avx512_ifma() ? SigningKernel::avx512 : SigningKernel::avx2);
}

}  // namespace

TestSigner::TestSigner(const PrivateKey& private_key) : private_key_{private_key} {
  crypto_hash_sha512(expanded_key_.data(), private_key.data(), PrivateKey::size());
  expanded_key_.bytes[0] &= 0xf8U;
  expanded_key_.bytes[31] = (expanded_key_.bytes[31] & 0x7fU) | 0x40U;
}

std::vector<TestSigner> TestSigner::derive_signers(std::span<const PrivateKey> private_keys, SigningKernel kernel) {
  kernel = choose_kernel(kernel);
  std::vector<TestSigner> signers;
  signers.reserve(private_keys.size());
  std::vector<Sha512Digest> scalars;
  for (const PrivateKey& private_key : private_keys) {
    TestSigner signer{private_key};
    if (kernel == SigningKernel::libsodium) signer.public_key_ = Ed25519Signer{private_key}.get_public_key();
    std::copy_n(signer.expanded_key_.data(), PrivateKey::size(), scalars.emplace_back().data());
    signers.push_back(signer);
  }
  if (kernel == SigningKernel::libsodium || signers.empty()) return signers;
  const auto keys =
      kernel == SigningKernel::avx512 ? avx512::multiply_base_point(scalars) : avx2::multiply_base_point(scalars);
  for (std::size_t index = 0; index < signers.size(); ++index) signers[index].public_key_ = keys[index];
  return signers;
}

Signature TestSigner::sign_message(ByteView message) const {
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> key_pair{};
  std::ranges::copy(public_key_.bytes, std::ranges::copy(private_key_.bytes, key_pair.begin()).out);
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), key_pair.data());
  return signature;
}

void sign_in_batch(std::span<SigningJob> jobs, SigningKernel kernel) {
  if (jobs.empty()) return;
  kernel = choose_kernel(kernel);
  if (kernel == SigningKernel::avx512) return avx512::sign_jobs(jobs);
  if (kernel == SigningKernel::avx2) return avx2::sign_jobs(jobs);
  for (SigningJob& job : jobs) job.signature = job.signer->sign_message(job.message.get_view());
}

}  // namespace furrow::crypto
