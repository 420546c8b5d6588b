#pragma once

#include "common/bytes.h"

namespace furrow {

// Returns a public key that can own an account. It starts with the bytes of `number`, and has no known private key.
[[nodiscard]] PublicKey make_test_key(std::uint64_t number);

}  // namespace furrow
