#pragma once

#include "common/bytes.h"

namespace furrow::crypto {

// Whether some Ed25519 private key can have this public key: it is a canonical point of the prime-order subgroup.
[[nodiscard]] bool is_valid_public_key(const PublicKey& public_key);

// Whether a request's signature can be valid for this key: it is a canonical point whose order is above 8. That
// includes the points outside the prime-order subgroup, so it needs no scalar multiplication.
[[nodiscard]] bool can_sign_requests(const PublicKey& public_key);

}  // namespace furrow::crypto
