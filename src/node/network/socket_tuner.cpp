#include "network/socket_tuner.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/log.h"

namespace furrow::network {
namespace {

// Returns whether the kernel granted the whole size. It reports twice what it grants.
bool set_buffer_size(int descriptor, int option, int size_bytes) {
  int reported_bytes = 0;
  socklen_t length = sizeof reported_bytes;
  return setsockopt(descriptor, SOL_SOCKET, option, &size_bytes, sizeof size_bytes) == 0 &&
         getsockopt(descriptor, SOL_SOCKET, option, &reported_bytes, &length) == 0 && reported_bytes / 2 >= size_bytes;
}

bool set_buffer_sizes(int descriptor, int size_bytes) {
  return set_buffer_size(descriptor, SO_RCVBUF, size_bytes) && set_buffer_size(descriptor, SO_SNDBUF, size_bytes);
}

bool select_congestion_control(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), static_cast<socklen_t>(name.size())) == 0;
}

Duration estimate_queue_delay(const tcp_info& state, std::size_t queued_bytes) {
  const std::size_t window_bytes = std::size_t{state.tcpi_snd_cwnd} * state.tcpi_snd_mss;
  if (window_bytes == 0 || queued_bytes <= window_bytes) return {};
  return Duration{(queued_bytes - window_bytes) * state.tcpi_rtt / window_bytes};
}

}  // namespace

SocketTuner::SocketTuner(const Options& options) {
  // A set size turns off the kernel's own tuning for good, which is better than a size that the kernel has reduced.
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (probe < 0) return;
  const auto buffer_bytes = static_cast<int>(options.socket_buffer_bytes);
  if (buffer_bytes > 0 && set_buffer_sizes(probe, buffer_bytes)) buffer_bytes_ = buffer_bytes;
  use_cubic_ = options.use_cubic && select_congestion_control(probe, "cubic");
  const bool has_bbr = select_congestion_control(probe, "bbr");
  close(probe);
  if (buffer_bytes > 0 && !buffer_bytes_) {
    log_message(
        LogLevel::info,
        "the kernel sizes the peer sockets' buffers, because net.core.rmem_max or net.core.wmem_max is below {}",
        buffer_bytes);
  }
  if (options.use_cubic && !use_cubic_) {
    log_message(
        LogLevel::info,
        "peer sockets use the default congestion control, because net.ipv4.tcp_allowed_congestion_control lacks cubic");
  }
  if (!has_bbr) {
    log_message(LogLevel::info,
                "peer links are slow during packet loss, because net.ipv4.tcp_allowed_congestion_control lacks bbr");
  }
}

void SocketTuner::tune_socket(int descriptor) const {
  if (buffer_bytes_) set_buffer_sizes(descriptor, *buffer_bytes_);
  if (use_cubic_) select_congestion_control(descriptor, "cubic");
}

bool is_limited_by_loss(const tcp_info& state, std::size_t queued_bytes) {
  constexpr Duration kMaxQueueDelay = std::chrono::milliseconds{100};
  return state.tcpi_total_retrans > 0 && estimate_queue_delay(state, queued_bytes) > kMaxQueueDelay;
}

bool LossMonitor::should_reconnect(const tcp_info& state, std::size_t queued_bytes, MonotonicTime now) {
  // About the time of the handshakes and a slow start on a wide-area link.
  constexpr Duration kReconnectionTime = std::chrono::milliseconds{1500};
  record_round_trip(state);
  if (std::exchange(retransmission_count_, state.tcpi_total_retrans) != state.tcpi_total_retrans)
    retransmission_time_ = now;
  // A queue on the path shows that the link's capacity is the limit.
  const bool is_path_full = state.tcpi_rtt - min_round_trip_us_ > min_round_trip_us_ / 4;
  return retransmission_count_ > 0 && !is_path_full && now >= retransmission_time_ + kReconnectionTime &&
         estimate_queue_delay(state, queued_bytes) > kReconnectionTime;
}

bool select_bbr(int descriptor) { return select_congestion_control(descriptor, "bbr"); }

std::optional<tcp_info> read_tcp_state(int descriptor) {
  tcp_info state{};
  socklen_t length = sizeof state;
  return getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &state, &length) == 0 ? std::optional{state} : std::nullopt;
}

}  // namespace furrow::network
