#include "consensus/block_clock.h"

#include "common/log.h"

namespace furrow::consensus {

Instant BlockClock::filter_reading(Instant now) {
  latest_reading_ = now;
  if (!confirmed_reading_) return now;
  const Duration elapsed_time =
      (now.monotonic - confirmed_reading_->monotonic) + (now.suspended_time - confirmed_reading_->suspended_time);
  const UnixTimeMs expected_ms = confirmed_reading_->unix_ms + elapsed_time / std::chrono::milliseconds{1};
  if (now.unix_ms <= expected_ms + kMinStepSkewCount * max_skew_ms_) {
    step_time_.reset();
    return now;
  }
  if (!step_time_) {
    step_time_ = now.monotonic;
    log_message(LogLevel::warning,
                "the system clock stepped forward by {} ms; blocks follow it after {} s or a restart",
                now.unix_ms - expected_ms, step_timeout_.count());
  }
  if (now.monotonic < *step_time_ + step_timeout_) now.unix_ms = expected_ms;
  return now;
}

void BlockClock::record_certified_time(UnixTimeMs time_ms) {
  const auto [earlier_ms, later_ms] = std::minmax(time_ms, latest_reading_.unix_ms);
  if (later_ms - earlier_ms <= max_skew_ms_) confirmed_reading_ = latest_reading_;
}

}  // namespace furrow::consensus
