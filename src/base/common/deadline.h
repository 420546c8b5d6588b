#pragma once

#include <optional>

#include "common/types.h"

namespace furrow {

// Collects the earliest of the future times that one pass over a state machine waits for.
class NextDeadline {
 public:
  explicit NextDeadline(MonotonicTime now) : now_{now} {}

  // Returns whether `time` has been reached. If not, the deadline becomes at most `time`.
  bool has_reached(MonotonicTime time) {
    if (time <= now_) return true;
    if (!earliest_ || time < *earliest_) earliest_ = time;
    return false;
  }

  // Returns whether `next_time` has been reached, and if so moves it one `period` past the present.
  bool consume_period(MonotonicTime& next_time, Duration period) {
    if (!has_reached(next_time)) return false;
    next_time = now_ + period;
    has_reached(next_time);
    return true;
  }

  [[nodiscard]] MonotonicTime get_now() const { return now_; }
  [[nodiscard]] std::optional<MonotonicTime> get_earliest() const { return earliest_; }

 private:
  MonotonicTime now_;
  std::optional<MonotonicTime> earliest_;
};

}  // namespace furrow
