#pragma once

#include "client/connection.h"
#include "client/history_writer.h"

namespace furrow::client {

using EndpointIndex = std::uint16_t;

struct PoolHandlers {
  std::function<void(EndpointIndex, ByteView message)> on_message;
  std::function<void(EndpointIndex)> on_disconnect;
};

// Keeps one connection to each endpoint, and chooses the endpoint for a request.
class ConnectionPool {
 public:
  static constexpr std::chrono::milliseconds kReconnectDelay{250};

  // `history` may be null.
  ConnectionPool(boost::asio::io_context& io_context, const std::vector<Endpoint>& endpoints, Duration response_timeout,
                 HistoryWriter* history, PoolHandlers handlers);

  // Starts the connection attempts that are due.
  void connect_endpoints(MonotonicTime now);
  // Whether every endpoint's first connection attempt has ended.
  [[nodiscard]] bool has_tried_all_endpoints() const;
  // Fails with the first endpoint's error if no connection is open.
  [[nodiscard]] Result<void> check_connected() const;

  // Returns a connected endpoint, the same for equal keys while the pool's state stays. It prefers those that are
  // neither avoided nor `excluded`.
  [[nodiscard]] std::optional<EndpointIndex> choose_endpoint(std::uint32_t route_key, MonotonicTime now,
                                                             std::optional<EndpointIndex> excluded = {}) const;
  [[nodiscard]] bool has_usable_endpoint(MonotonicTime now) const;
  void avoid_endpoint(EndpointIndex index, MonotonicTime end_time);
  [[nodiscard]] MonotonicTime get_avoidance_end_time(EndpointIndex index) const {
    return links_[index].avoidance_end_time;
  }
  [[nodiscard]] Connection& get_connection(EndpointIndex index) { return *links_[index].connection; }
  [[nodiscard]] const Endpoint& get_endpoint(EndpointIndex index) const { return links_[index].endpoint; }

 private:
  struct Link {
    Endpoint endpoint;
    std::shared_ptr<Connection> connection;
    bool is_open = false;
    MonotonicTime reconnect_time;
    MonotonicTime avoidance_end_time;
    std::optional<Error> last_error;

    [[nodiscard]] bool is_usable(MonotonicTime now) const { return is_open && avoidance_end_time <= now; }
  };

  [[nodiscard]] ConnectionHandlers make_handlers(EndpointIndex index);
  void record_history(HistoryRecordKind kind, EndpointIndex index, ByteView payload);

  boost::asio::io_context& io_context_;
  Duration response_timeout_;
  HistoryWriter* history_;
  PoolHandlers handlers_;
  std::vector<Link> links_;
};

}  // namespace furrow::client
