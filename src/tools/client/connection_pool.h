#pragma once

#include "client/connection.h"
#include "client/history_writer.h"
#include "client/latency_estimator.h"

namespace furrow::client {

struct PoolHandlers {
  std::function<void(EndpointIndex)> on_connect;
  std::function<void(EndpointIndex, ByteView message)> on_message;
  std::function<void(EndpointIndex)> on_disconnect;
};

// Keeps one connection to each endpoint, and chooses the endpoint for a request.
class ConnectionPool {
 public:
  static constexpr std::chrono::milliseconds kReconnectDelay{250};
  static constexpr Duration kMinDemotionDuration = std::chrono::seconds{1};
  static constexpr Duration kMaxDemotionDuration = std::chrono::seconds{32};
  static constexpr std::size_t kMessageLimitGrowthFactor = 16;
  // The offsets of a block's result pages have 32 bits.
  static constexpr std::size_t kMaxMessageLimitBytes = 4096 * std::size_t{kMebibyte};

  // A result can have any size, but a faulty endpoint must not exhaust the memory. So the limit on a message rises once
  // `agreement_count` endpoints have exceeded it. `history` may be null.
  ConnectionPool(boost::asio::io_context& io_context, const std::vector<Endpoint>& endpoints, Duration response_timeout,
                 std::size_t agreement_count, HistoryWriter* history, PoolHandlers handlers);

  // Starts the connection attempts that are due.
  void connect_endpoints(MonotonicTime now);
  // Whether every endpoint's first connection attempt has ended.
  [[nodiscard]] bool has_tried_all_endpoints() const;
  // Fails with the first endpoint's error if no connection is open.
  [[nodiscard]] Result<void> check_connected() const;

  // Returns a connected endpoint, the same for equal keys while the pool's state stays. It prefers those that are
  // neither avoided nor `excluded`, and among them those that are not overloaded.
  [[nodiscard]] std::optional<EndpointIndex> choose_endpoint(std::uint32_t route_key, MonotonicTime now,
                                                             std::span<const EndpointIndex> excluded = {}) const;
  // Returns up to `count` distinct connected endpoints, none of them in `excluded`.
  [[nodiscard]] std::vector<EndpointIndex> choose_endpoints(std::uint32_t route_key, MonotonicTime now,
                                                            std::vector<EndpointIndex> excluded,
                                                            std::size_t count) const;
  [[nodiscard]] bool has_usable_endpoint(MonotonicTime now) const;
  void avoid_endpoint(EndpointIndex index, MonotonicTime end_time);
  // Until `end_time`, it ranks between the usable and the avoided endpoints.
  void record_overload(EndpointIndex index, MonotonicTime end_time) { links_[index].overload_end_time = end_time; }
  // Call it periodically while answers are due. It pings the endpoint if nothing has arrived since the previous call,
  // and returns false once that silence has lasted `min_timeout` plus a round trip.
  [[nodiscard]] bool probe_endpoint(EndpointIndex index, MonotonicTime now, Duration min_timeout);
  // Avoids a slow or silent endpoint, for longer each time. Returns false instead if a third of the endpoints are
  // demoted or no other is usable, because the cause is then likely to be the chain or this machine.
  [[nodiscard]] bool demote_endpoint(EndpointIndex index, MonotonicTime now);
  [[nodiscard]] Connection& get_connection(EndpointIndex index) { return *links_[index].connection; }
  [[nodiscard]] const Endpoint& get_endpoint(EndpointIndex index) const { return links_[index].endpoint; }

 private:
  struct Link {
    Endpoint endpoint;
    std::shared_ptr<Connection> connection;
    bool is_open = false;
    MonotonicTime reconnect_time;
    MonotonicTime avoidance_end_time;
    MonotonicTime overload_end_time;
    MonotonicTime demotion_end_time;
    Duration demotion_duration{};
    std::optional<Error> last_error;
    LatencyEstimator round_trip;
    std::optional<MonotonicTime> ping_time;           // Of the unanswered ping.
    std::optional<MonotonicTime> silence_start_time;  // The first probe since the last message or pong.
    bool is_silent = false;
    bool has_exceeded_message_limit = false;

    [[nodiscard]] bool is_usable(MonotonicTime now) const { return is_open && !is_silent && avoidance_end_time <= now; }
    void end_silence() {
      silence_start_time.reset();
      is_silent = false;
    }
  };

  [[nodiscard]] ConnectionHandlers make_handlers(EndpointIndex index);
  void record_oversized_message(EndpointIndex index);
  void record_history(HistoryRecordKind kind, EndpointIndex index, ByteView payload);

  boost::asio::io_context& io_context_;
  Duration response_timeout_;
  std::size_t agreement_count_;
  std::size_t message_limit_bytes_ = Connection::kMaxReceivedMessageBytes;
  HistoryWriter* history_;
  PoolHandlers handlers_;
  std::vector<Link> links_;
};

}  // namespace furrow::client
