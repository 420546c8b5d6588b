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
// has ended. BBR measures the rate instead. Selects BBR, if the kernel permits, and returns true if
// is_limited_by_loss().
[[nodiscard]] bool adapt_to_loss(int descriptor, std::size_t queued_bytes);

}  // namespace furrow::network
