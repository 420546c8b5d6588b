#include "load/arrival_schedule.h"

#include <algorithm>
#include <cmath>

namespace furrow::load {

ArrivalSchedule::ArrivalSchedule(const LoadOptions& options)
    : options_{options},
      random_{options.seed},
      period_start_ms_{-convert_to_milliseconds(options.warmup_s)},
      rate_factor_{draw_rate_factor()} {}

double ArrivalSchedule::advance_to(std::int64_t time_ms) {
  while (time_ms >= period_start_ms_ + kBurstDurationMs) {
    earlier_integral_ += integrate_rate(period_start_ms_ + kBurstDurationMs);
    period_start_ms_ += kBurstDurationMs;
    rate_factor_ = draw_rate_factor();
  }
  return (earlier_integral_ + integrate_rate(time_ms)) / 1'000;
}

double ArrivalSchedule::integrate_rate(std::int64_t end_ms) const {
  const std::int64_t step_start_ms = convert_to_milliseconds(options_.step_at_s);
  const std::int64_t step_end_ms =
      step_start_ms + (options_.step_rate > 0 ? convert_to_milliseconds(options_.step_duration_s) : 0);
  const std::int64_t step_ms =
      std::clamp(end_ms, step_start_ms, step_end_ms) - std::clamp(period_start_ms_, step_start_ms, step_end_ms);
  return rate_factor_ * (static_cast<double>(end_ms - period_start_ms_ - step_ms) * options_.rate +
                         static_cast<double>(step_ms) * options_.step_rate);
}

// The mean is 1.
double ArrivalSchedule::draw_rate_factor() {
  if (static_cast<double>(random_()) < std::ldexp(kBurstShare, 64)) return options_.burst_factor;
  return (1 - kBurstShare * options_.burst_factor) / (1 - kBurstShare);
}

}  // namespace furrow::load
