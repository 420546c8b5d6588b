#include "common/extensible_variant_codec.h"

#include <gtest/gtest.h>

namespace furrow {
namespace {

struct Stamp {
  std::uint32_t sequence = 0;
  FURROW_RECORD(Stamp, sequence)
};

struct Original {
  std::uint32_t amount = 0;
  Stamp stamp;
  FURROW_RECORD(Original, amount, stamp)
};

struct Added {
  Stamp first;
  Stamp second;
  Bytes content;
  FURROW_RECORD(Added, first, second, content)
};

using OldVariant = std::variant<Original>;
using NewVariant = std::variant<Original, Added>;

}  // namespace

template <>
struct Codec<OldVariant> : ExtensibleVariantCodec<OldVariant, 1, Stamp> {};
template <>
struct Codec<NewVariant> : ExtensibleVariantCodec<NewVariant, 1, Stamp> {};

namespace {

TEST(ExtensibleVariantCodecTest, DelimitsOnlyTheAddedAlternatives) {
  EXPECT_EQ(encode_hex(encode(NewVariant{Original{5, {6}}})), "000506");
  EXPECT_EQ(encode_hex(encode(NewVariant{Added{{7}, {8}, {9}}})), "01020407080109");
}

TEST(ExtensibleVariantCodecTest, RoundTripsAMultibyteLength) {
  const NewVariant value = Added{{7}, {8}, Bytes(300, 9)};
  EXPECT_EQ(*decode<NewVariant>(encode(value)), value);
}

TEST(ExtensibleVariantCodecTest, RejectsAWrongPrefixCountOrLength) {
  for (const char* hex : {"01010407080109", "01020307080109", "0102050708010900", "01020507080109"}) {
    EXPECT_FALSE(decode<NewVariant>(*decode_hex(hex)).has_value()) << hex;
  }
}

TEST(ExtensibleVariantCodecTest, SkipsUnknownAlternativesOfAConcatenation) {
  Bytes bytes = encode(NewVariant{Original{1, {2}}}, NewVariant{Added{{3}, {4}, Bytes(300, 9)}},
                       NewVariant{Original{5, {6}}}, NewVariant{Added{}});
  std::vector<OldVariant> values;
  EXPECT_TRUE(for_each_encoded<OldVariant>(bytes, [&](const OldVariant& value) { values.push_back(value); }));
  EXPECT_EQ(values, (std::vector<OldVariant>{Original{1, {2}}, Original{5, {6}}}));

  bytes.pop_back();
  EXPECT_FALSE(for_each_encoded<OldVariant>(bytes, [](const OldVariant&) {}));
}

}  // namespace
}  // namespace furrow
