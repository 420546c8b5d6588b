#include "network/peer_locator.h"

namespace furrow::network {
namespace {

using asio::ip::tcp;

std::optional<tcp::endpoint> parse_endpoint(const Address& address) {
  SystemError error;
  const asio::ip::address ip_address = asio::ip::make_address(address.host, error);
  return error ? std::nullopt : std::optional{tcp::endpoint{ip_address, address.port}};
}

std::vector<Address> resolve_with_system(const Address& address) {
  std::vector<Address> addresses;
  try {
    asio::io_context context;
    for (const auto& entry :
         tcp::resolver{context}.resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service)) {
      addresses.push_back({entry.endpoint().address().to_string(), address.port});
    }
  } catch (const boost::system::system_error&) {
    return {};
  }
  return addresses;
}

}  // namespace

PeerLocator::PeerLocator(Address address, const NameResolver& resolver)
    : lookup_{std::make_shared<Lookup>(std::move(address), resolver ? resolver : resolve_with_system)} {}

std::optional<tcp::endpoint> PeerLocator::select_endpoint() {
  if (const auto endpoint = parse_endpoint(get_address())) return endpoint;
  const std::lock_guard lock{lookup_->mutex};
  lookup_->is_requested = true;
  lookup_->requested.notify_one();
  if (!std::exchange(lookup_->has_thread, true)) std::thread{&Lookup::run_lookups, lookup_}.detach();
  const std::vector<tcp::endpoint>& endpoints = lookup_->endpoints;
  if (endpoints.empty()) return std::nullopt;
  const bool repeats_working =
      attempt_count_++ % 2 == 0 && working_endpoint_ && std::ranges::count(endpoints, *working_endpoint_) > 0;
  return repeats_working ? *working_endpoint_ : endpoints[next_index_++ % endpoints.size()];
}

void PeerLocator::record_success(const tcp::endpoint& endpoint) {
  working_endpoint_ = endpoint;
  attempt_count_ = 0;
}

// The exit of a thread interrupts every core that runs the process, so one thread serves all redials of a peer.
void PeerLocator::Lookup::run_lookups() {
  constexpr std::chrono::seconds kIdleTimeout{3};
  std::unique_lock lock{mutex};
  while (requested.wait_for(lock, kIdleTimeout, [this] { return is_requested; })) {
    lock.unlock();
    std::vector<tcp::endpoint> resolved_endpoints = resolve_endpoints();
    lock.lock();
    if (!resolved_endpoints.empty()) endpoints = std::move(resolved_endpoints);
    is_requested = false;
  }
  has_thread = false;
}

std::vector<tcp::endpoint> PeerLocator::Lookup::resolve_endpoints() const {
  std::vector<tcp::endpoint> resolved_endpoints;
  for (const Address& resolved : resolver(address)) {
    if (const auto endpoint = parse_endpoint(resolved)) resolved_endpoints.push_back(*endpoint);
  }
  // A name server that rotates its answer could otherwise make every attempt select the same address.
  std::ranges::sort(resolved_endpoints);
  return resolved_endpoints;
}

}  // namespace furrow::network
