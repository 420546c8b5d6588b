#pragma once

#include "common/token_bucket.h"
#include "network/frame.h"
#include "network/network.h"

namespace furrow::network {

// Limits the frames that one peer can deliver on one lane. See journal/peer-network.md.
class RateLimiter {
 public:
  // Honest traffic grows with the block rate, so each block adds to the rates in Options.
  static constexpr PerLane<double> kFramesPerBlock{16, 4};
  static constexpr double kControlBytesPerBlock = 32 * kKibibyte;
  static constexpr double kBurstFrames = 600;
  static constexpr double kControlBurstBytes = 4 * kMaxControlMessageBytes;

  RateLimiter(Lane lane, const Options& options, Duration block_interval)
      : frames_{add_block_rate(lane == Lane::control ? options.control_messages_per_s : options.bulk_messages_per_s,
                               kFramesPerBlock[lane], block_interval),
                kBurstFrames} {
    if (lane == Lane::bulk) return;
    bytes_.emplace(add_block_rate(options.control_bytes_per_s, kControlBytesPerBlock, block_interval),
                   kControlBurstBytes);
  }

  // Returns false if the frame must wait.
  [[nodiscard]] bool admit_frame(std::size_t size_bytes, MonotonicTime now) {
    return frames_.take_tokens(1, now) && (!bytes_ || bytes_->take_tokens(size_bytes, now));
  }

 private:
  static double add_block_rate(std::size_t base_per_s, double amount_per_block, Duration block_interval) {
    return static_cast<double>(base_per_s) + amount_per_block / std::chrono::duration<double>{block_interval}.count();
  }

  TokenBucket frames_;
  std::optional<TokenBucket> bytes_;
};

}  // namespace furrow::network
