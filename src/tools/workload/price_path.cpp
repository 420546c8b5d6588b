#include "workload/price_path.h"

#include <boost/random/normal_distribution.hpp>
#include <cmath>
#include <numbers>

namespace furrow::workload {
namespace {

constexpr UnixTimeMs kStepMs = 100;
constexpr double kStepS = kStepMs / 1'000.0;
constexpr std::uint64_t kStepsPerTrend = 300;
// The standard deviation of a trend's return per second, relative to the volatility.
constexpr double kTrendStrength = 0.2;
constexpr UnixTimeMs kSlowSwingPeriodMs = 37'000;
constexpr UnixTimeMs kFastSwingPeriodMs = 2'300;

}  // namespace

PricePath::PricePath(const std::vector<exchange::Price>& initial_prices, const PriceOptions& options)
    : options_{options}, random_{options.seed} {
  for (const exchange::Price price : initial_prices) walks_.push_back({.price = static_cast<double>(price.value)});
}

void PricePath::advance_to(UnixTimeMs time_ms) {
  time_ms_ = time_ms;
  if (options_.volatility == 0) return;
  if (!options_.start_time_ms) options_.start_time_ms = time_ms;
  boost::random::normal_distribution<double> distribution{0, options_.volatility};
  for (; *options_.start_time_ms + (step_count_ + 1) * kStepMs <= time_ms; ++step_count_) {
    for (Walk& walk : walks_) {
      if (step_count_ % kStepsPerTrend == 0) walk.trend = distribution(random_) * kTrendStrength * kStepS;
      walk.price *= 1 + walk.trend + distribution(random_) * std::sqrt(kStepS);
    }
  }
}

std::int64_t PricePath::get_mid_price(std::size_t market) const {
  const std::int64_t price = std::llround(walks_[market].price * ratio_);
  if (options_.swing_ticks == 0) return price;
  const auto compute_wave = [&](UnixTimeMs period_ms) {
    const double turns = static_cast<double>(time_ms_ % period_ms) / static_cast<double>(period_ms);
    return std::sin(2 * std::numbers::pi * turns + static_cast<double>(market));
  };
  const double swing = 0.8 * compute_wave(kSlowSwingPeriodMs) + 0.2 * compute_wave(kFastSwingPeriodMs);
  return price + std::llround(swing * options_.swing_ticks);
}

}  // namespace furrow::workload
