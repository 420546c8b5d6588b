#include "common/codec.h"

#include <gtest/gtest.h>

namespace furrow {
namespace {

BOOST_DEFINE_ENUM_CLASS(Color, red, green)

struct Empty {
  FURROW_RECORD(Empty)
};

struct Sample {
  Height height;
  std::int32_t offset = 0;
  bool flag = false;
  Color color{};
  std::optional<std::string> name;
  std::vector<std::variant<Empty, Bytes>> items;
  FURROW_RECORD(Sample, height, offset, flag, color, name, items)
};

const Sample kSample{Height{300}, -2, true, Color::green, "ab", {Empty{}, Bytes{7}}};

template <typename T>
DecodeError get_decode_error(std::string_view hex) {
  const auto result = decode<T>(*decode_hex(hex));
  EXPECT_FALSE(result.has_value()) << hex;
  return result.error();
}

TEST(CodecTest, EncodesMembersInOrder) {
  EXPECT_EQ(encode_hex(encode(kSample)), "ac02030101010261620200010107");
  EXPECT_EQ(*decode<Sample>(encode(kSample)), kSample);
}

TEST(CodecTest, RoundTripsIntegerLimits) {
  for (const std::int64_t value : {INT64_MIN, std::int64_t{-1}, std::int64_t{0}, INT64_MAX}) {
    EXPECT_EQ(*decode<std::int64_t>(encode(value)), value);
  }
  EXPECT_EQ(*decode<std::uint64_t>(encode(UINT64_MAX)), UINT64_MAX);
}

TEST(CodecTest, RejectsEveryTruncation) {
  const Bytes bytes = encode(kSample);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(get_decode_error<Sample>(encode_hex({bytes.data(), size})), DecodeError::truncated);
  }
}

TEST(CodecTest, RejectsNonCanonicalInput) {
  EXPECT_EQ(get_decode_error<std::uint64_t>("8000"), DecodeError::non_minimal_integer);
  EXPECT_EQ(get_decode_error<std::uint64_t>("ffffffffffffffffff02"), DecodeError::value_out_of_range);
  EXPECT_EQ(get_decode_error<std::uint8_t>("8002"), DecodeError::value_out_of_range);
  EXPECT_EQ(get_decode_error<bool>("02"), DecodeError::value_out_of_range);
  EXPECT_EQ(get_decode_error<Color>("02"), DecodeError::value_out_of_range);
  EXPECT_EQ(get_decode_error<std::uint64_t>("0000"), DecodeError::trailing_bytes);
  EXPECT_EQ(get_decode_error<std::vector<Hash>>("ffffffff0f"), DecodeError::truncated);
}

}  // namespace
}  // namespace furrow
