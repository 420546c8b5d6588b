#pragma once

#include "mempool/rate_meter.h"
#include "protocol/genesis.h"

namespace furrow::mempool {

// Detects that batches queue in the network. A batch's delay is how much longer it took than its author's fastest one,
// which needs no synchronized clocks.
class TransitMonitor {
 public:
  static constexpr std::chrono::milliseconds kCongestionDelay{250};
  // After a pause of this process, every batch seems delayed, but only briefly.
  static constexpr std::chrono::milliseconds kMinCongestionPeriod{150};
  static constexpr std::chrono::seconds kSampleLifetime{2};
  // The fastest transit is forgotten at this rate, which exceeds any clock's drift.
  static constexpr double kDriftAllowance = 0.005;

  explicit TransitMonitor(const Chain& chain) : peers_(chain.get_validator_count()) {}

  // A restarted peer has another clock.
  void reset_peer(PeerIndex peer) { peers_[peer] = {}; }
  // `send_time_us` is on the peer's monotonic clock, and untrusted.
  void record_batch(PeerIndex peer, std::uint64_t send_time_us, std::size_t size_bytes, MonotonicTime now);

  // Whether the batches of most validators were delayed at the last record_batch(). Faulty ones cannot pretend that,
  // even together with a few honest ones that have lost a packet.
  [[nodiscard]] bool is_congested(MonotonicTime now) const {
    return delay_start_time_ && now >= *delay_start_time_ + kMinCongestionPeriod;
  }
  [[nodiscard]] double get_received_bytes_per_s(MonotonicTime now) const { return byte_rate_.get_rate(now); }

 private:
  struct Peer {
    std::optional<double> min_transit_us;
    MonotonicTime sample_time;
    bool is_delayed = false;
  };

  std::vector<Peer> peers_;
  RateMeter byte_rate_;
  std::optional<MonotonicTime> delay_start_time_;
};

}  // namespace furrow::mempool
