#pragma once

#include <cstdint>
#include <string>

#include "common/result.h"

namespace furrow::network {

struct Address {
  std::string host;  // A DNS name, or an IP address without brackets.
  std::uint16_t port = 0;
  bool operator==(const Address&) const = default;
};

// Parses "host:port" or "[IPv6 address]:port".
[[nodiscard]] Result<Address> parse_address(std::string_view text);
[[nodiscard]] std::string format_address(const Address& address);

}  // namespace furrow::network
