#include "storage/compression.h"

#include <zstd.h>

#include <memory>

#include "common/assert.h"

namespace furrow::storage {

// The contexts are reused, because creating one executes CPUID, which traps in a virtual machine.
Bytes compress_bytes(ByteView bytes, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
  Bytes frame(ZSTD_compressBound(bytes.size()));
  const std::size_t size =
      ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size(), level);
  FURROW_ASSERT(ZSTD_isError(size) == 0, "ZSTD_compress: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

Result<Bytes> decompress_bytes(ByteView frame, std::size_t max_bytes) {
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());  // Errors are the two highest values.
  if (size > max_bytes) return make_error("a compressed frame declares no size of at most {} bytes", max_bytes);
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{ZSTD_createDCtx(), ZSTD_freeDCtx};
  Bytes bytes(size);
  if (ZSTD_decompressDCtx(context.get(), bytes.data(), bytes.size(), frame.data(), frame.size()) == size) return bytes;
  return make_error("a compressed frame of {} bytes is malformed", frame.size());
}

}  // namespace furrow::storage
