#include "gateway/transport/client_address.h"

#include <gtest/gtest.h>

namespace furrow::gateway {
namespace {

IpAddress parse_address(std::string_view text) { return parse_forwarded_entry(text).value(); }

std::optional<IpAddress> find_client(std::string_view peer, std::string_view entries) {
  const std::array proxies{AddressRange::parse_text("10.0.0.0/9").value(), AddressRange::parse_text("::1").value()};
  return find_forwarded_address(parse_address(peer), entries, proxies);
}

TEST(ClientAddressTest, GroupsIpv6AddressesByNetwork) {
  const auto get_key = [](std::string_view text) { return get_address_key(parse_address(text)); };
  EXPECT_EQ(get_key("2001:db8:0:1::1"), get_key("2001:db8:0:1:ffff::2"));
  EXPECT_NE(get_key("2001:db8:0:1::1"), get_key("2001:db8:0:2::1"));
  EXPECT_EQ(get_key("::ffff:192.0.2.1"), get_key("192.0.2.1"));
  EXPECT_NE(get_key("192.0.2.1"), get_key("192.0.2.2"));
}

TEST(ClientAddressTest, ReadsTheHeaderOnlyFromATrustedProxy) {
  EXPECT_EQ(find_client("10.127.0.1", "192.0.2.1"), parse_address("192.0.2.1"));
  EXPECT_EQ(find_client("::1", "192.0.2.1"), parse_address("192.0.2.1"));
  EXPECT_EQ(find_client("10.128.0.1", "192.0.2.1"), std::nullopt);
}

TEST(ClientAddressTest, SelectsTheLastEntryThatIsNotATrustedProxy) {
  EXPECT_EQ(find_client("::1", "198.51.100.1, 192.0.2.1,10.0.0.2 "), parse_address("192.0.2.1"));
  EXPECT_EQ(find_client("::1", "10.0.0.2"), parse_address("10.0.0.2"));
  for (const std::string_view entries : {"", " , ", "192.0.2.1, unknown", "["}) {
    EXPECT_EQ(find_client("::1", entries), std::nullopt) << entries;
  }
}

TEST(ClientAddressTest, IgnoresThePortOfAnEntry) {
  EXPECT_EQ(find_client("::1", "192.0.2.1:50123"), parse_address("192.0.2.1"));
  EXPECT_EQ(find_client("::1", "[2001:db8::1]:50123"), parse_address("2001:db8::1"));
}

TEST(ClientAddressTest, RefusesMalformedRanges) {
  for (const std::string_view text : {"", "localhost", "10.0.0.0/", "10.0.0.0/33", "::/129", "10.0.0.1:80", "::/8x"}) {
    EXPECT_FALSE(AddressRange::parse_text(text)) << text;
  }
}

}  // namespace
}  // namespace furrow::gateway
