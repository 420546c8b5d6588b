#pragma once

#include <optional>

#include "common/types.h"

namespace furrow {

// Collects the earliest of the future times that one pass over a state machine waits for.
class NextDeadline {
 public:
  explicit NextDeadline(MonotonicTime now) : now_{now} {}

  // Requests another pass at `time`, if that is in the future.
  void schedule_wakeup(MonotonicTime time) {
    if (time > now_ && (!earliest_ || time < *earliest_)) earliest_ = time;
  }

  // Returns whether a timer that expires at `time` has expired. If it has not, schedules a wakeup at `time`.
  [[nodiscard]] bool poll_timer(MonotonicTime time) {
    schedule_wakeup(time);
    return time <= now_;
  }

  // Polls a timer that expires at `next_time`. If it has expired, restarts it for one `period`.
  bool consume_period(MonotonicTime& next_time, Duration period) {
    if (!poll_timer(next_time)) return false;
    next_time = now_ + period;
    schedule_wakeup(next_time);
    return true;
  }

  [[nodiscard]] MonotonicTime get_now() const { return now_; }
  [[nodiscard]] std::optional<MonotonicTime> get_earliest() const { return earliest_; }

 private:
  MonotonicTime now_;
  std::optional<MonotonicTime> earliest_;
};

}  // namespace furrow
