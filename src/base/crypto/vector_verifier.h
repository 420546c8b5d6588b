#pragma once

#include <memory>

#include "crypto/ed25519.h"

namespace furrow::crypto {

// Returns the verifier that uses the AVX-512 IFMA kernel. Requires has_vector_kernels() and an initialized libsodium.
[[nodiscard]] std::unique_ptr<Verifier> make_vector_verifier(const Ed25519VerifierOptions& options);

}  // namespace furrow::crypto
