#include "client/endpoint.h"

#include <limits>
#include <regex>

namespace furrow::client {

std::string Endpoint::get_authority() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

Result<Endpoint> parse_endpoint(const std::string& url) {
  // std::regex recurses once per character.
  constexpr std::size_t kMaxUrlLength = 300;
  static const std::regex pattern{R"((?:http://|ws://)?(?:\[([0-9a-fA-F:.]+)\]|([\w.-]+)):([1-9]\d{0,4})/?)"};
  std::smatch match;
  if (url.size() > kMaxUrlLength || !std::regex_match(url, match, pattern) ||
      std::stoi(match[3]) > std::numeric_limits<std::uint16_t>::max()) {
    return make_error("invalid endpoint \"{:.{}}\": expected http://HOST:PORT", url, kMaxUrlLength);
  }
  return Endpoint{match[match[1].matched ? 1 : 2], match[3]};
}

}  // namespace furrow::client
