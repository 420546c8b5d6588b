#pragma once

#include <algorithm>

#include "protocol/genesis.h"

namespace furrow::gateway {

// Separates a fast system clock from lag. Lag varies and a clock's error does not, so the lowest offset between the
// monotonic clock and a commit's time gives the chain's present time.
class ChainTimeEstimator {
 public:
  explicit ChainTimeEstimator(const Genesis& genesis) : max_skew_ms_{genesis.max_clock_skew_ms} {}

  // `commit_time_ms` is the chain's time at a commit that has arrived `now`.
  void record_commit(UnixTimeMs commit_time_ms, Instant now) {
    const std::int64_t offset_ms = get_uptime_ms(now) - static_cast<std::int64_t>(commit_time_ms);
    min_offset_ms_ = std::min(min_offset_ms_.value_or(offset_ms), offset_ms);
  }

  // Returns `clock_ms` without its lead over the chain's time, which counts up to max_clock_skew_ms. A lead that a
  // tolerated clock cannot explain is lag, and is not subtracted.
  [[nodiscard]] UnixTimeMs subtract_clock_lead(UnixTimeMs clock_ms, Instant now) const {
    if (!min_offset_ms_) return clock_ms;
    const std::int64_t lead_ms = static_cast<std::int64_t>(clock_ms) - (get_uptime_ms(now) - *min_offset_ms_);
    if (lead_ms < 0 || lead_ms > max_skew_ms_ + kMaxDeliveryDelayMs) return clock_ms;
    return clock_ms - static_cast<UnixTimeMs>(std::min(lead_ms, max_skew_ms_));
  }

 private:
  // By how much even the fastest commit can be later than `commit_time_ms`.
  static constexpr std::int64_t kMaxDeliveryDelayMs = 700;
  // The monotonic clock may run fast by 100 ppm.
  static constexpr std::int64_t kDriftDivisor = 10'000;

  [[nodiscard]] static std::int64_t get_uptime_ms(Instant now) {
    const std::int64_t uptime_ms =
        (now.monotonic.time_since_epoch() + now.suspended_time) / std::chrono::milliseconds{1};
    return uptime_ms - uptime_ms / kDriftDivisor;
  }

  std::int64_t max_skew_ms_;
  std::optional<std::int64_t> min_offset_ms_;
};

}  // namespace furrow::gateway
