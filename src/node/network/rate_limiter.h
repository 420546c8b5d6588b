#pragma once

#include "common/token_bucket.h"
#include "network/frame.h"
#include "network/network.h"

namespace furrow::network {

// Limits the frames that one peer can deliver on one lane. See journal/peer-network.md.
class RateLimiter {
 public:
  // Each block interval adds this to the rates in Options.
  static constexpr PerLane<double> kFramesPerInterval{16, 4};
  // Rounds can be far more frequent. In each, a peer may relay the proposal, and in one of n it is the leader or this
  // node is. Any more would multiply what f flooding peers can send.
  static constexpr double kFramesPerRound = 2;
  static constexpr double kFramesPerLedRound = 32;
  static constexpr double kControlBytesPerRound = 96 * kKibibyte;
  static constexpr double kBurstFrames = 600;
  static constexpr double kControlBurstBytes = 4 * kMaxControlMessageBytes;
  // The control rate above allows for one leader. From f peers at once, it would saturate the lane's thread. A peer
  // whose decoded control messages exceed this lower rate has low priority.
  static constexpr std::uint64_t kPriorityBytesPerS = 512 * kKibibyte;
  static constexpr Duration kPriorityBurst = std::chrono::seconds{1};
  static constexpr Duration kMaxPriorityDebt = std::chrono::seconds{4};

  RateLimiter(Lane lane, const Options& options, const Chain& chain)
      : frames_{compute_frames_per_s(lane, options, chain), kBurstFrames} {
    if (lane == Lane::bulk) return;
    bytes_.emplace(static_cast<double>(options.control_bytes_per_s) +
                       compute_rate(kControlBytesPerRound, chain.get_min_block_interval()),
                   kControlBurstBytes);
  }

  // Returns false if the frame must wait.
  [[nodiscard]] bool admit_frame(std::size_t size_bytes, MonotonicTime now) {
    if (frames_.get_balance(now) < 1 || (bytes_ && !bytes_->take_tokens(size_bytes, now))) return false;
    frames_.charge_tokens(1, now);
    return true;
  }

  void charge_decoded_bytes(std::size_t size_bytes, MonotonicTime now) {
    if (!bytes_) return;
    priority_bytes_.charge_tokens(size_bytes, now);
    priority_bytes_.limit_debt(kMaxPriorityDebt, now);
  }
  [[nodiscard]] bool has_low_priority(MonotonicTime now) const { return priority_bytes_.is_in_debt(now); }

 private:
  static double compute_rate(double amount, Duration period) {
    return amount / std::chrono::duration<double>{period}.count();
  }

  static double compute_frames_per_s(Lane lane, const Options& options, const Chain& chain) {
    const double frames_per_round =
        kFramesPerRound + kFramesPerLedRound / static_cast<double>(chain.get_validator_count());
    return static_cast<double>(lane == Lane::control ? options.control_messages_per_s : options.bulk_messages_per_s) +
           compute_rate(kFramesPerInterval[lane], chain.get_block_interval()) +
           compute_rate(frames_per_round, chain.get_min_block_interval());
  }

  TokenBucket frames_;
  std::optional<TokenBucket> bytes_;
  TokenBucket priority_bytes_ = make_pacer(kPriorityBytesPerS, kPriorityBurst);
};

}  // namespace furrow::network
