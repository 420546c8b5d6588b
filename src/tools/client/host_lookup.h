#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "client/endpoint.h"

namespace furrow::client {

// Never blocks, and neither does the future's destructor. A failed lookup gives a boost::system::system_error.
[[nodiscard]] std::future<boost::asio::ip::tcp::resolver::results_type> start_host_lookup(const Endpoint& endpoint);

}  // namespace furrow::client
