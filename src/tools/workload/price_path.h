#pragma once

#include "workload/population.h"

namespace furrow::workload {

struct PriceOptions {
  // A yearly volatility of 110%.
  static constexpr double kRealisticVolatility = 0.0002;

  // Each market follows a random walk with trends. This is the standard deviation of its return over one second.
  double volatility = 0;
  // Two sine waves move each price up to this far from the walk.
  std::uint32_t swing_ticks = 0;
  std::uint64_t seed = 1;
  // When the walk leaves the initial prices. Absent for the first time that is passed to advance_to().
  std::optional<UnixTimeMs> start_time_ms;
};

// The mid price of each market over time. Paths with equal options agree without communicating.
class PricePath {
 public:
  PricePath(const std::vector<exchange::Price>& initial_prices, const PriceOptions& options);

  // The walk does not move back if `time_ms` does.
  void advance_to(UnixTimeMs time_ms);
  // Multiplies all later prices by `ratio`, in place of any earlier ratio.
  void set_ratio(double ratio) { ratio_ = ratio; }
  // In ticks. It can lie outside the range of valid prices.
  [[nodiscard]] std::int64_t get_mid_price(std::size_t market) const;

 private:
  struct Walk {
    double price = 0;
    double trend = 0;  // The expected return of one step.
  };

  PriceOptions options_;
  Random random_;
  std::vector<Walk> walks_;
  std::uint64_t step_count_ = 0;
  UnixTimeMs time_ms_ = 0;
  double ratio_ = 1;
};

}  // namespace furrow::workload
