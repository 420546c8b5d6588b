#pragma once

#include <memory>

#include "crypto/signature.h"

namespace furrow::crypto {

// The verifier for processors without a vector kernel. Requires an initialized libsodium.
[[nodiscard]] std::unique_ptr<Verifier> make_sodium_verifier();

}  // namespace furrow::crypto
