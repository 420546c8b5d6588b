#include "network/address.h"

#include <charconv>

namespace furrow::network {

Result<Address> parse_address(std::string_view text) {
  Error error = make_error("\"{}\" is not host:port or [IPv6 address]:port, with a port up to 65535", text);
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return error;

  std::string_view host = text.substr(0, colon_index);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  if (host.empty() || host.find_first_of(is_bracketed ? "[]/ \t" : "[]/ \t:") != std::string_view::npos) return error;

  Address address{.host = std::string{host}};
  const auto [end, code] = std::from_chars(text.begin() + colon_index + 1, text.end(), address.port);
  if (code != std::errc{} || end != text.end()) return error;
  return address;
}

std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

}  // namespace furrow::network
