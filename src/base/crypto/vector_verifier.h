#pragma once

#include <memory>

#include "crypto/ed25519.h"
#include "crypto/ed25519_kernel.h"

namespace furrow::crypto {

// Requires a processor that supports `kernel`, and an initialized libsodium.
[[nodiscard]] std::unique_ptr<Verifier> make_vector_verifier(const Ed25519Kernel& kernel,
                                                             const Ed25519VerifierOptions& options);

}  // namespace furrow::crypto
