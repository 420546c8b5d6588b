#pragma once

#include "network/frame.h"

// Compresses the pieces of a snapshot. Both functions are thread-safe.
namespace furrow::network {

inline constexpr std::size_t kMinCompressedMessageBytes = 8 * kKibibyte;
// Bounds the decoding that one received byte can cause.
inline constexpr std::size_t kMaxCompressionRatio = 4;

// `frame` is a message frame of the bulk lane. It is returned unchanged if it is small, gains little, or would exceed
// kMaxCompressionRatio.
[[nodiscard]] Bytes compress_frame(Bytes frame);
// Returns the encoded message. `body` is untrusted.
[[nodiscard]] Result<Bytes> decompress_message(ByteView body);

}  // namespace furrow::network
