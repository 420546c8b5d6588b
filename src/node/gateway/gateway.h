#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "gateway/transport/client_address.h"
#include "messages/component.h"

// The client API: HTTP, WebSocket and the web page. docs/api.md specifies it.
namespace furrow::gateway {

struct Options {
  // Port 0 selects a free port.
  std::string listen_host = "127.0.0.1";
  std::uint16_t listen_port = 0;
  // The listener for /metrics, /livez and /readyz; none if admin_port is absent.
  std::string admin_host = "127.0.0.1";
  std::optional<std::uint16_t> admin_port;

  // X-Forwarded-For is read only from these addresses.
  std::vector<AddressRange> trusted_proxies;
  // On a follower, the only validators that it dials.
  std::vector<PeerIndex> upstreams;
  std::map<PeerIndex, std::string> upstream_names;  // Of those that are followers.
  // The file descriptors that the peer listener can give to strangers and followers.
  std::size_t extra_peer_descriptor_count = 0;

  // The history index is kept here, and grows only while the disk has more than index_min_free_bytes free.
  std::filesystem::path index_directory;
  std::uint64_t index_min_free_bytes = 0;
  unsigned index_hash_bit_count = 64;  // Tests lower it, so that the index's keys collide.

  // Each of the totals below is divided among clients as share.h describes.

  // At the limit, a new connection replaces one of the client that has the most.
  std::size_t max_connections = 10'000;
  // Unsent output. A connection that exceeds the first limit is closed; past the second, the one that holds the most.
  std::size_t max_connection_output_bytes = 32 * kMebibyte;
  std::size_t max_total_output_bytes = 256 * kMebibyte;
  // Partly received messages. Past the limit, the connection that holds the most is closed.
  std::size_t max_total_input_bytes = 64 * kMebibyte;
  // Submissions that have not yet reached the mempool. Further ones are refused as `overloaded`.
  std::size_t max_unverified_bytes = 16 * kMebibyte;
  // Submissions that await a final status. Further ones are refused as `overloaded`.
  std::size_t max_tracked_requests = 1'000'000;
  std::size_t max_subscriptions_per_connection = 1'024;
  std::size_t max_subscriptions = 100'000;
  // Queries and lookups that wait for a thread. Further ones are refused as `overloaded`.
  std::size_t max_queued_queries = 4'096;
  // At this validator, in each second of its clock. Requests that only cancel get twice as many.
  std::uint32_t max_account_requests_per_second = 100'000;

  std::size_t verifier_thread_count = 1;
  std::size_t query_thread_count = 2;
};

class Gateway : public Component<GatewayInput> {
 public:
  [[nodiscard]] virtual std::uint16_t get_listen_port() const = 0;
  [[nodiscard]] virtual std::optional<std::uint16_t> get_admin_port() const = 0;
};

// Binds the listeners, or returns an error that names the address. start() launches the gateway's own threads, and the
// destructor joins them, so destroy the gateway before the objects of `context`.
//
// handle_message() is thread-safe and never blocks: it only queues the message in the gateway's Inbox, so the
// runtime can call it on the sender's thread. advance() does nothing. The gateway calls `context.outbox` from its I/O
// thread.
[[nodiscard]] Result<std::unique_ptr<Gateway>> make_gateway(const ComponentContext& context, const Options& options);

}  // namespace furrow::gateway
