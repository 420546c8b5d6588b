#include "crypto/ed25519.h"

#include <sodium.h>

#include "common/assert.h"
#include "crypto/cpu_features.h"
#include "crypto/sodium_verifier.h"
#include "crypto/vector_verifier.h"

namespace furrow::crypto {
namespace {

void initialize_sodium() { FURROW_ASSERT(sodium_init() >= 0, "libsodium failed to initialize"); }

}  // namespace

PrivateKey generate_private_key() {
  initialize_sodium();
  PrivateKey private_key;
  randombytes_buf(private_key.data(), PrivateKey::size());
  return private_key;
}

Ed25519Signer::Ed25519Signer(const PrivateKey& private_key) {
  initialize_sodium();
  crypto_sign_seed_keypair(public_key_.data(), expanded_key_.data(), private_key.data());
}

Signature Ed25519Signer::sign_message(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), expanded_key_.data());
  return signature;
}

std::unique_ptr<Verifier> make_ed25519_verifier(const Ed25519VerifierOptions& options) {
  initialize_sodium();
  if (!options.use_vector_kernel || !has_avx2()) return make_sodium_verifier();
  if (options.use_avx512 && has_avx512_ifma()) {
    return make_vector_verifier({avx512::build_comb_tables, avx512::verify_with_tables, avx512::verify_batch}, options);
  }
  return make_vector_verifier({avx2::build_comb_tables, avx2::verify_with_tables, avx2::verify_batch}, options);
}

}  // namespace furrow::crypto
