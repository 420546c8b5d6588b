#pragma once

#include <random>

#include "load/load_options.h"

namespace furrow::load {

// When the orders of all shards together arrive. It depends on the options alone, so all generators burst together.
class ArrivalSchedule {
 public:
  // Each period of this length is a burst with probability kBurstShare.
  static constexpr std::int64_t kBurstDurationMs = 50;
  static constexpr double kBurstShare = 0.05;

  explicit ArrivalSchedule(const LoadOptions& options);

  // The orders from the start of the warm-up until `time_ms` after its end. `time_ms` must not decrease between calls.
  [[nodiscard]] double advance_to(std::int64_t time_ms);

 private:
  // A thousand times the orders from `period_start_ms_` until `end_ms`, which keeps a steady schedule exact.
  [[nodiscard]] double integrate_rate(std::int64_t end_ms) const;
  [[nodiscard]] double draw_rate_factor();

  const LoadOptions& options_;
  std::mt19937_64 random_;
  std::int64_t period_start_ms_;
  double rate_factor_;
  double earlier_integral_ = 0;
};

}  // namespace furrow::load
