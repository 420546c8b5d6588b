#include "client/endpoint.h"

#include <boost/asio/ip/address.hpp>
#include <limits>
#include <regex>

namespace furrow::client {

std::string Endpoint::get_authority() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

bool Endpoint::has_ip_address() const {
  boost::system::error_code error;
  std::ignore = boost::asio::ip::make_address(host, error);
  return !error;
}

Result<Endpoint> parse_endpoint(const std::string& url) {
  // std::regex recurses once per character.
  constexpr std::size_t kMaxUrlLength = 300;
  static const std::regex pattern{
      R"((https?://|wss?://)?(?:\[([0-9a-fA-F:.]+)\]|([\w.-]+))(?::([1-9]\d{0,4}))?((?:/[\w.~%+-]+)*)/?)"};
  std::smatch match;
  if (url.size() > kMaxUrlLength || !std::regex_match(url, match, pattern) ||
      (match[4].matched ? std::stoi(match[4]) > std::numeric_limits<std::uint16_t>::max() : !match[1].matched) ||
      match.str(5) == "/v1") {
    return make_error(
        "invalid endpoint \"{:.{}}\": expected http://HOST:PORT or https://HOST:PORT, optionally with the path that "
        "precedes /v1",
        url, kMaxUrlLength);
  }
  const bool uses_tls = match[1] == "https://" || match[1] == "wss://";
  const std::string default_port = uses_tls ? "443" : "80";
  return Endpoint{match[match[2].matched ? 2 : 3], match[4].matched ? match.str(4) : default_port, match[5], uses_tls};
}

}  // namespace furrow::client
