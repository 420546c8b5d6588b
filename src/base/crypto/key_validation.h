#pragma once

#include "common/bytes.h"

namespace furrow::crypto {

// Whether some Ed25519 private key can have this public key: it is a canonical point of the prime-order subgroup.
[[nodiscard]] bool is_valid_public_key(const PublicKey& public_key);

}  // namespace furrow::crypto
