#include "json/json.h"

#include <gtest/gtest.h>

namespace furrow::json {
namespace {

BOOST_DEFINE_ENUM_CLASS(Color, red, green)

struct NamedLeaf {
  static constexpr std::string_view kName = "leaf";
  std::uint8_t size = 0;
  FURROW_RECORD(NamedLeaf, size)
};

struct EmptyBranch {
  static constexpr std::string_view kName = "empty_branch";
  FURROW_RECORD(EmptyBranch)
};

struct Sample {
  Height height;
  std::int64_t amount = 0;
  Color color{};
  Bytes bytes;
  std::optional<FixedBytes<8, struct SampleTag>> key;
  std::vector<std::variant<NamedLeaf, EmptyBranch>> nodes;
  FURROW_RECORD(Sample, height, amount, color, bytes, key, nodes)
};

std::string get_error(std::string_view text) {
  const auto result = parse_record<Sample>(text, MissingFields::keep_default);
  return result ? "no error" : result.error().message;
}

TEST(JsonTest, WritesAndReadsEveryKindOfField) {
  const Sample sample{Height{7}, -3, Color::green, {0xab, 1}, std::nullopt, {NamedLeaf{2}, EmptyBranch{}}};
  EXPECT_EQ(format_compact(to_json(sample)), R"({"height":7,"amount":-3,"color":"green","bytes":"ab01","key":null,)"
                                             R"("nodes":[{"type":"leaf","size":2},{"type":"empty_branch"}]})");
  EXPECT_EQ(*parse_record<Sample>(format_indented(to_json(sample))), sample);
}

TEST(JsonTest, WritesIntegersThatADoubleWouldRoundAsStrings) {
  EXPECT_EQ(format_compact(to_json(kMaxExactInteger)), "9007199254740991");
  EXPECT_EQ(format_compact(to_json(kMaxExactInteger + 1)), R"("9007199254740992")");
  EXPECT_EQ(format_compact(to_json(-kMaxExactInteger - 1)), R"("-9007199254740992")");
  EXPECT_EQ(*parse_record<std::uint64_t>(R"("18446744073709551615")"), UINT64_MAX);
  EXPECT_EQ(*parse_record<std::uint64_t>("18446744073709551615"), UINT64_MAX);
  for (const char* text : {"18446744073709551616", "-1", "1.0", "1e3", R"("1 ")", R"("")", "true"}) {
    EXPECT_FALSE(parse_record<std::uint64_t>(text)) << text;
  }
}

TEST(JsonTest, EscapesStringsAndMapKeys) {
  const std::map<std::string, std::string> entries{{"a\"{", "[\n\\"}, {"b", "é"}};
  EXPECT_EQ(format_record(entries), R"({"a\"{":"[\n\\","b":"é"})");
}

TEST(JsonTest, NamesTheOffendingField) {
  EXPECT_EQ(get_error(R"({"nodes":[{"type":"empty_branch"},{"type":"leaf","size":256}]})"),
            "nodes[1].size: expected an integer from 0 to 255");
  EXPECT_EQ(get_error(R"({"nodes":[{"type":"root"}]})"),
            R"(nodes[0]: expected an object whose "type" is one of leaf, empty_branch)");
  EXPECT_EQ(get_error(R"({"colour":"red"})"), R"(unknown field "colour")");
  EXPECT_EQ(get_error(R"({"color":"blue"})"), "color: expected one of red, green");
  EXPECT_EQ(get_error(R"({"key":"00"})"), "key: expected 16 hexadecimal digits");
  EXPECT_EQ(get_error(R"({"bytes":"0"})"), "bytes: expected an even number of hexadecimal digits");
  EXPECT_EQ(get_error("[]"), "expected an object");
}

TEST(JsonTest, RejectsAMissingFieldUnlessDefaultsAreAllowed) {
  EXPECT_EQ(parse_record<NamedLeaf>("{}").error().message, R"(missing field "size")");
  EXPECT_TRUE(parse_record<NamedLeaf>("{}", MissingFields::keep_default));
}

TEST(JsonTest, RejectsDeepNestingAndTrailingText) {
  EXPECT_FALSE(parse_text(std::string(kMaxNestingDepth + 1, '[') + std::string(kMaxNestingDepth + 1, ']')));
  EXPECT_FALSE(parse_text("{} x"));
}

}  // namespace
}  // namespace furrow::json
