#include "network/address.h"

#include <gtest/gtest.h>

namespace furrow::network {
namespace {

TEST(AddressTest, FormatsWhatItParses) {
  for (const char* text : {"10.0.0.1:7400", "node7.example:65535", "[fd00::1]:0"}) {
    EXPECT_EQ(format_address(*parse_address(text)), text);
  }
  EXPECT_EQ(parse_address("[::1]:80")->host, "::1");
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* text :
       {"", "host", ":80", "host:", "host:65536", "host:-1", "host:80 ", "::1:80", "http://host:80"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

}  // namespace
}  // namespace furrow::network
