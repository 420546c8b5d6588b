#include <gtest/gtest.h>

#include "client/decimal.h"
#include "client/endpoint.h"

namespace furrow::client {
namespace {

TEST(DecimalTest, ConvertsExactly) {
  EXPECT_EQ(*parse_decimal("999.5", 2, 100'000), 99'950U);
  EXPECT_EQ(*parse_decimal(".010", 2, 100), 1U);
  EXPECT_EQ(*parse_decimal("70", 0, 100), 70U);
  EXPECT_EQ(format_decimal(5, 4), "0.0005");
  EXPECT_EQ(format_decimal(70, 0), "70");
}

TEST(DecimalTest, RejectsInexactMalformedAndOutOfRangeValues) {
  for (const char* text : {"", ".", "0", "0.001", "-1", "1e2", "1,5", "1.2.3", " 1", "10.01", "99999999999999999999"}) {
    EXPECT_FALSE(parse_decimal(text, 2, 1'000)) << text;
  }
}

TEST(EndpointTest, AcceptsUrlsAndAuthorities) {
  EXPECT_EQ(parse_endpoint("http://node-1:8100/")->get_url(), "http://node-1:8100");
  EXPECT_EQ(parse_endpoint("127.0.0.1:1")->get_url(), "http://127.0.0.1:1");
  EXPECT_EQ(parse_endpoint("ws://[::1]:65535")->host, "::1");
  EXPECT_EQ(parse_endpoint("http://proxy/a/furrow/")->get_url(), "http://proxy:80/a/furrow");
  EXPECT_EQ(parse_endpoint("https://proxy/furrow")->get_url(), "https://proxy:443/furrow");
  EXPECT_EQ(parse_endpoint("wss://proxy:1")->get_url(), "https://proxy:1");
  EXPECT_EQ(parse_endpoint("ws://proxy:1")->get_url(), "http://proxy:1");
}

TEST(EndpointTest, RejectsOtherForms) {
  for (const char* url : {"", "node", "ftp://node:1", "node:0", "node:65536", "http://node:1/v1", "http://node:1/a?b",
                          "http://node/a\r\nb"}) {
    EXPECT_FALSE(parse_endpoint(url)) << url;
  }
  EXPECT_FALSE(parse_endpoint(std::string(1'000'000, 'a') + ":1"));
}

}  // namespace
}  // namespace furrow::client
