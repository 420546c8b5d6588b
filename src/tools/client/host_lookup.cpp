#include "client/host_lookup.h"

#include <boost/asio/io_context.hpp>
#include <thread>

namespace furrow::client {

namespace asio = boost::asio;
using asio::ip::tcp;

// Asio resolves all names on one thread, where an unanswered one would delay every endpoint and the process's exit.
std::future<tcp::resolver::results_type> start_host_lookup(const Endpoint& endpoint) {
  std::packaged_task<tcp::resolver::results_type()> task{[endpoint] {
    asio::io_context io_context;
    return tcp::resolver{io_context}.resolve(endpoint.host, endpoint.port);
  }};
  auto addresses = task.get_future();
  if (!endpoint.has_ip_address()) {
    std::thread{std::move(task)}.detach();
  } else {
    task();
  }
  return addresses;
}

}  // namespace furrow::client
