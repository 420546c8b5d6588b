#include "mempool/transit_monitor.h"

namespace furrow::mempool {

void TransitMonitor::record_batch(PeerIndex peer, std::uint64_t send_time_us, std::size_t size_bytes,
                                  MonotonicTime now) {
  using Microseconds = std::chrono::duration<double, std::micro>;
  byte_rate_.add_count(size_bytes, now);
  Peer& state = peers_[peer];
  const double transit_us = Microseconds{now.time_since_epoch()}.count() - static_cast<double>(send_time_us);
  const double drift_us = kDriftAllowance * Microseconds{now - state.sample_time}.count();
  const double min_transit_us = std::min(transit_us, state.min_transit_us.value_or(transit_us) + drift_us);
  state = {min_transit_us, now, Microseconds{transit_us - min_transit_us} > kCongestionDelay};
  if (!state.is_delayed && !delay_start_time_) return;
  const auto delayed_count = static_cast<std::size_t>(std::ranges::count_if(
      peers_, [&](const Peer& other) { return other.is_delayed && now < other.sample_time + kSampleLifetime; }));
  delay_start_time_ = delayed_count > peers_.size() / 2 ? std::optional{delay_start_time_.value_or(now)} : std::nullopt;
}

}  // namespace furrow::mempool
