#pragma once

#include <initializer_list>
#include <span>

#include "common/bytes.h"

// All functions are thread-safe.
namespace furrow::crypto {

// Returns the SHA-256 digest of the concatenation of `parts`.
[[nodiscard]] Hash compute_sha256(std::initializer_list<ByteView> parts);
[[nodiscard]] inline Hash compute_sha256(ByteView message) { return compute_sha256({message}); }

// Sets digests[i] to the SHA-256 digest of `prefix` followed by messages[i]. Both spans have the same length.
void compute_sha256_many(ByteView prefix, std::span<const ByteView> messages, std::span<Hash> digests);
inline void compute_sha256_many(std::span<const ByteView> messages, std::span<Hash> digests) {
  compute_sha256_many({}, messages, digests);
}

}  // namespace furrow::crypto
