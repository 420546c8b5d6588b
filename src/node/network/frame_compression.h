#pragma once

#include "network/frame.h"

// Requests repeat their signers' keys and most of their headers. A batch is compressed once, for all its recipients.
// Both functions are thread-safe. See journal/request-routes.md.
namespace furrow::network {

inline constexpr std::size_t kMinCompressedMessageBytes = 8 * kKibibyte;
// Bounds the decoding that one received byte can cause. Signatures do not compress, so real batches stay far below it.
inline constexpr std::size_t kMaxCompressionRatio = 4;

// `frame` is a message frame of the bulk lane. It is returned unchanged if it is small, gains little, or would exceed
// kMaxCompressionRatio.
[[nodiscard]] Bytes compress_frame(Bytes frame);
// Returns the encoded message. `body` is untrusted.
[[nodiscard]] Result<Bytes> decompress_message(ByteView body);

}  // namespace furrow::network
