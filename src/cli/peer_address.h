#pragma once

#include <boost/algorithm/string/case_conv.hpp>

#include "network/address.h"

namespace furrow::cli {

// Returns the address with its host in lower case.
[[nodiscard]] inline Result<network::Address> parse_peer_address(const std::string& text) {
  const auto address = network::parse_address(text);
  if (!address) return address.error();
  const bool is_unspecified = address->host.find_first_not_of("0.:") == std::string::npos;
  if (is_unspecified || address->port == 0) {
    return make_error("address is \"{}\"; expected a host and a port to which peers can connect", text);
  }
  return network::Address{boost::to_lower_copy(address->host), address->port};
}

}  // namespace furrow::cli
