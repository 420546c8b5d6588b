#include "network/frame_compression.h"

#include <zstd.h>

#include <bit>

namespace furrow::network {
namespace {

// Negative levels save the time of entropy-coding the literals.
constexpr int kCompressionLevel = -1;
constexpr std::size_t kMaxCompressedPercent = 92;

}  // namespace

Bytes compress_frame(Bytes frame) {
  const ByteView body = ByteView{frame}.subspan(kFrameHeaderBytes);
  if (body.size() < kMinCompressedMessageBytes) return frame;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
  Bytes compressed(kFrameHeaderBytes + body.size() * kMaxCompressedPercent / 100);
  const std::size_t size =
      ZSTD_compressCCtx(context.get(), compressed.data() + kFrameHeaderBytes, compressed.size() - kFrameHeaderBytes,
                        body.data(), body.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0 || body.size() > size * kMaxCompressionRatio) return frame;
  compressed.resize(kFrameHeaderBytes + size);
  write_frame_header(FrameType::compressed_message, compressed);
  return compressed;
}

Result<Bytes> decompress_message(ByteView body) {
  // The library would also run its decoders of older formats, and skip frames that carry no data.
  constexpr std::array<std::uint8_t, 4> kMagicNumber{0x28, 0xB5, 0x2F, 0xFD};
  static_assert(std::bit_cast<std::uint32_t>(kMagicNumber) == ZSTD_MAGICNUMBER);
  if (!std::ranges::equal(body.first(std::min(body.size(), kMagicNumber.size())), kMagicNumber) ||
      ZSTD_findFrameCompressedSize(body.data(), body.size()) != body.size()) {
    return make_error("a compressed message of {} bytes is not exactly one zstd frame", body.size());
  }
  // An unknown size and a malformed header are reported as the two largest values.
  const std::uint64_t declared_size = ZSTD_getFrameContentSize(body.data(), body.size());
  const std::size_t max_size = std::min(kMaxBulkMessageBytes, body.size() * kMaxCompressionRatio);
  if (declared_size > max_size)
    return make_error("a compressed message of {} bytes declares no size of at most {}", body.size(), max_size);
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{ZSTD_createDCtx(), ZSTD_freeDCtx};
  Bytes message(declared_size);
  const std::size_t size = ZSTD_decompressDCtx(context.get(), message.data(), message.size(), body.data(), body.size());
  if (size != message.size()) return make_error("malformed compressed message: {}", ZSTD_getErrorName(size));
  return message;
}

}  // namespace furrow::network
