#pragma once

#include <netinet/tcp.h>

#include "network/network.h"

namespace furrow::network {

// Applies Options::socket_buffer_bytes and Options::use_cubic, as far as the kernel permits.
class SocketTuner {
 public:
  // Logs each option that the kernel does not permit.
  explicit SocketTuner(const Options& options);

  // Call it before connect() or listen(), which fix the receive window's limit. Accepted sockets inherit the options.
  void tune_socket(int descriptor) const;

 private:
  std::optional<int> buffer_bytes_;
  bool use_cubic_ = false;
};

// Whether packet loss has shrunk a connection's congestion window so far that `queued_bytes` stay queued for long.
[[nodiscard]] bool is_limited_by_loss(const tcp_info& state, std::size_t queued_bytes);

// CUBIC takes every loss for congestion, and on a wide-area link needs many seconds to regain its rate after the loss
// has ended. BBR measures the rate instead, and so does the slow start of a new connection.
class LossMonitor {
 public:
  // Each sample is the connection's state and its unacknowledged and unsent bytes. Returns whether the loss has ended
  // and a new connection would carry those bytes sooner.
  [[nodiscard]] bool should_reconnect(const tcp_info& state, std::size_t queued_bytes, MonotonicTime now);
  void record_round_trip(const tcp_info& state) { min_round_trip_us_ = std::min(min_round_trip_us_, state.tcpi_rtt); }

 private:
  std::uint32_t min_round_trip_us_ = UINT32_MAX;
  std::uint32_t retransmission_count_ = 0;
  MonotonicTime retransmission_time_;
};

// Returns false if the kernel does not permit it.
[[nodiscard]] bool select_bbr(int descriptor);

[[nodiscard]] std::optional<tcp_info> read_tcp_state(int descriptor);

}  // namespace furrow::network
