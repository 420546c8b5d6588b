#include "storage/compression.h"

#include <zstd.h>

#include "common/assert.h"

namespace furrow::storage {

Bytes compress_bytes(ByteView bytes, int level) {
  Bytes frame(ZSTD_compressBound(bytes.size()));
  const std::size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), level);
  FURROW_ASSERT(ZSTD_isError(size) == 0, "ZSTD_compress: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

Result<Bytes> decompress_bytes(ByteView frame, std::size_t max_bytes) {
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());  // Errors are the two highest values.
  if (size > max_bytes) return make_error("a compressed frame declares no size of at most {} bytes", max_bytes);
  Bytes bytes(size);
  if (ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) == size) return bytes;
  return make_error("a compressed frame of {} bytes is malformed", frame.size());
}

}  // namespace furrow::storage
