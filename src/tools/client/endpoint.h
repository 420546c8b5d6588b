#pragma once

#include <string>

#include "common/result.h"

namespace furrow::client {

using EndpointIndex = std::uint16_t;

// The address of one validator's client API.
struct Endpoint {
  std::string host;
  std::string port;

  [[nodiscard]] std::string get_authority() const;
  [[nodiscard]] std::string get_url() const { return "http://" + get_authority(); }
  bool operator==(const Endpoint&) const = default;
};

// Accepts "http://HOST:PORT", "ws://HOST:PORT" and "HOST:PORT". An IPv6 address is written in brackets.
[[nodiscard]] Result<Endpoint> parse_endpoint(const std::string& url);

}  // namespace furrow::client
