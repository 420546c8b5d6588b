#include "crypto/key_validation.h"

#include <sodium.h>

namespace furrow::crypto {

bool is_valid_public_key(const PublicKey& public_key) {
  return crypto_core_ed25519_is_valid_point(public_key.data()) == 1;
}

}  // namespace furrow::crypto
