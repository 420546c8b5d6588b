#pragma once

#include <algorithm>
#include <optional>

#include "mempool/rate_meter.h"
#include "protocol/request.h"

namespace furrow::mempool {

// Bounds the delay of this validator's batches at a bottleneck that no capacity estimate sees, such as the network.
// After a stall, batches are late only until the backlog has drained. Under overload they stay late.
class QueueDelayLimiter {
 public:
  static constexpr std::chrono::seconds kMinLatePeriod{1};
  static constexpr std::size_t kMinLateBatchCount = 4;
  static constexpr std::chrono::seconds kLimitRetention{2};

  // One of this validator's batches has committed, `delay` after it was sealed.
  void record_commit(std::size_t size_bytes, Duration delay, Duration target_delay, MonotonicTime now) {
    commit_rate_.add_count(size_bytes, now);
    const bool follows_stall = now > commit_time_ + target_delay;
    commit_time_ = now;
    if (delay <= target_delay || follows_stall) {
      timely_time_ = now;
      late_batch_count_ = 0;
    } else {
      ++late_batch_count_;
    }
    const bool has_standing_queue = late_batch_count_ >= kMinLateBatchCount && now >= timely_time_ + kMinLatePeriod;
    const bool is_limit_in_use = now < limit_end_time_ && delay > target_delay * 3 / 4;
    if (has_standing_queue || is_limit_in_use) limit_end_time_ = now + kLimitRetention;
  }

  [[nodiscard]] bool is_exceeded(std::size_t uncommitted_bytes, Duration target_delay, MonotonicTime now) const {
    return now < limit_end_time_ && uncommitted_bytes > kMaxRequestBytes &&
           static_cast<double>(uncommitted_bytes) >
               commit_rate_.get_rate(commit_time_) * std::chrono::duration<double>{target_delay}.count();
  }

 private:
  RateMeter commit_rate_;
  MonotonicTime commit_time_;
  MonotonicTime timely_time_;
  std::size_t late_batch_count_ = 0;
  MonotonicTime limit_end_time_;
};

}  // namespace furrow::mempool
