#pragma once

#include <deque>
#include <ranges>

#include "mempool/round_tracker.h"

namespace furrow::mempool {

// The recent intervals in which the chain waited for a proposal. Late votes go to all peers, so the certificate that
// starts such an interval shows that the voters have finished their work: the delay is no sign of overload.
class LeaderDelayLog {
 public:
  // Beyond this, the oldest intervals are dropped.
  static constexpr std::size_t kCapacity = 64;
  // A leader needs less than this to select and send its block.
  static constexpr Duration kMinDelay = std::chrono::milliseconds{20};

  // Call it after each change of `due_time`, which is absent unless requests wait for a proposal.
  void update_due_time(std::optional<MonotonicTime> due_time, MonotonicTime now) {
    if (due_time_ && now >= *due_time_ + kMinDelay) {
      if (intervals_.empty() || intervals_.back().end_time < *due_time_) intervals_.push_back({*due_time_});
      intervals_.back().end_time = now;
      if (intervals_.size() > kCapacity) intervals_.pop_front();
    }
    due_time_ = due_time;
  }

  [[nodiscard]] Duration sum_delays_since(MonotonicTime time) const {
    Duration total{};
    for (const auto& [start_time, end_time] : std::views::reverse(intervals_)) {
      if (end_time <= time) break;
      total += end_time - std::max(start_time, time);
    }
    return total;
  }
  // The time from `start_time` until `now` in which no leader was late.
  [[nodiscard]] Duration compute_net_duration(MonotonicTime start_time, MonotonicTime now) const {
    return now - start_time - sum_delays_since(start_time);
  }

 private:
  struct Interval {
    MonotonicTime start_time;
    MonotonicTime end_time;
  };

  std::deque<Interval> intervals_;
  std::optional<MonotonicTime> due_time_;
};

}  // namespace furrow::mempool
