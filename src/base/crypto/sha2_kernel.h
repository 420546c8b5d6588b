#pragma once

#include <span>

#include "common/bytes.h"

// SHA-2 of many messages at once.
namespace furrow::crypto {

using Sha512Digest = FixedBytes<64, struct Sha512DigestTag>;

// The message is the concatenation of both parts.
struct PrefixedMessage {
  ByteView prefix;
  ByteView body;
};

// Requires has_sha_extensions().
void compute_sha256_in_pairs(ByteView prefix, std::span<const ByteView> messages, std::span<Hash> digests);

// These two hash one message per vector lane, and require has_avx512_ifma().
void compute_sha256_in_lanes(ByteView prefix, std::span<const ByteView> messages, std::span<Hash> digests);
void compute_sha512_in_lanes(std::span<const PrefixedMessage> messages, std::span<Sha512Digest> digests);

}  // namespace furrow::crypto
