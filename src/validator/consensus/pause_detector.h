#pragma once

#include "common/deadline.h"

namespace furrow::consensus {

// Notices from a late wakeup that this process has not run. A rule that must notice a short pause schedules a wakeup.
class PauseDetector {
 public:
  static constexpr Duration kMinDuration = std::chrono::milliseconds{20};

  struct Pause {
    MonotonicTime previous_call_time;
    MonotonicTime wakeup_time;  // The pause began between these two.
    MonotonicTime end_time;
  };

  // Call these at the start and the end of each advance().
  void start_call(MonotonicTime now) {
    has_new_pause_ = wakeup_time_ && now > *wakeup_time_ + kMinDuration;
    if (has_new_pause_) latest_pause_ = {call_time_, *wakeup_time_, now};
    call_time_ = now;
  }
  void finish_call(const NextDeadline& deadline) { wakeup_time_ = deadline.get_earliest(); }

  // The pause that has preceded this call.
  [[nodiscard]] std::optional<Pause> find_new_pause() const { return has_new_pause_ ? latest_pause_ : std::nullopt; }
  [[nodiscard]] bool has_paused_within(Duration duration) const {
    return latest_pause_ && call_time_ < latest_pause_->end_time + duration;
  }

 private:
  MonotonicTime call_time_;
  std::optional<MonotonicTime> wakeup_time_;
  std::optional<Pause> latest_pause_;
  bool has_new_pause_ = false;
};

}  // namespace furrow::consensus
