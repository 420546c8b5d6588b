#include "network/frame_compression.h"

#include <gtest/gtest.h>
#include <zstd.h>

namespace furrow::network {
namespace {

Bytes compress_bytes(const Bytes& bytes) {
  Bytes compressed(ZSTD_compressBound(bytes.size()));
  compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), bytes.data(), bytes.size(), 1));
  return compressed;
}

TEST(FrameCompressionTest, NeitherSendsNorAcceptsARatioAboveTheLimit) {
  const Bytes frame = encode_frame(FrameType::message, Bytes(kMebibyte));
  EXPECT_EQ(compress_frame(frame), frame);
  EXPECT_FALSE(decompress_message(compress_bytes(Bytes(kMebibyte))));
}

TEST(FrameCompressionTest, RefusesTruncatedInputAndDataBeyondTheDeclaredSize) {
  const Bytes message{1, 2, 3, 4, 5, 6, 7, 8};
  Bytes compressed = compress_bytes(message);
  EXPECT_EQ(*decompress_message(compressed), message);
  for (std::size_t size = 0; size < compressed.size(); ++size)
    EXPECT_FALSE(decompress_message(ByteView{compressed}.first(size))) << size;
  const Bytes suffix = compress_bytes(Bytes(kMebibyte));
  compressed.insert(compressed.end(), suffix.begin(), suffix.end());
  EXPECT_FALSE(decompress_message(compressed));
}

TEST(FrameCompressionTest, RefusesLegacyAndSkippableFrames) {
  const Bytes version_07_frame{0x27, 0xB5, 0x2F, 0xFD, 0x20, 0x05, 0x40, 0x00, 0x05,
                               'h',  'e',  'l',  'l',  'o',  0xC0, 0x00, 0x00};
  EXPECT_FALSE(decompress_message(version_07_frame));
  const Bytes skippable_frame{0x50, 0x2A, 0x4D, 0x18, 0, 0, 0, 0};
  EXPECT_FALSE(decompress_message(skippable_frame));
  Bytes compressed = compress_bytes({1, 2, 3});
  compressed.insert(compressed.end(), skippable_frame.begin(), skippable_frame.end());
  EXPECT_FALSE(decompress_message(compressed));
}

}  // namespace
}  // namespace furrow::network
