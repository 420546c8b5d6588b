#pragma once

#include <string>

#include "common/result.h"

namespace furrow::client {

using EndpointIndex = std::uint16_t;

// The limit on an HTTP header, chunk header or trailer from an endpoint.
inline constexpr std::size_t kMaxResponseHeaderBytes = 16'384;

// The address of one validator's client API.
struct Endpoint {
  std::string host;
  std::string port;
  std::string path_prefix;  // Of a reverse proxy, such as "/furrow", or empty.
  bool uses_tls = false;

  [[nodiscard]] std::string get_authority() const;
  [[nodiscard]] std::string get_url() const {
    return (uses_tls ? "https://" : "http://") + get_authority() + path_prefix;
  }
  // Whether `host` needs no lookup.
  [[nodiscard]] bool has_ip_address() const;
  bool operator==(const Endpoint&) const = default;
};

// Accepts "http://HOST:PORT/PATH", the same with "https://", "ws://" or "wss://", and "HOST:PORT/PATH". The path is
// optional, and so is the port after a scheme. An IPv6 address is written in brackets.
[[nodiscard]] Result<Endpoint> parse_endpoint(const std::string& url);

}  // namespace furrow::client
