#include "workload/price_path.h"

#include <gtest/gtest.h>

#include <cmath>

namespace furrow::workload {
namespace {

constexpr std::size_t kMarketCount = 400;
constexpr exchange::Price kInitialPrice{100'000};

PricePath make_path(double volatility) {
  return {std::vector(kMarketCount, kInitialPrice), {.volatility = volatility, .start_time_ms = 0}};
}

double compute_standard_deviation(const PricePath& path) {
  double square_sum = 0;
  for (std::size_t market = 0; market < kMarketCount; ++market) {
    square_sum += std::pow(path.get_mid_price(market) - kInitialPrice.value, 2);
  }
  return std::sqrt(square_sum / kMarketCount);
}

TEST(PricePathTest, HasItsVolatilityOverOneSecondAndTrendsOverLongerTimes) {
  PricePath path = make_path(0.001);
  path.advance_to(1'000);
  EXPECT_NEAR(compute_standard_deviation(path), 100, 15);
  // A walk without trends would give 1,000.
  path.advance_to(100'000);
  EXPECT_NEAR(compute_standard_deviation(path), 1'450, 200);
}

TEST(PricePathTest, DoesNotDependOnTheIntermediateTimes) {
  PricePath direct = make_path(0.001);
  direct.advance_to(7'000);
  PricePath stepwise = make_path(0.001);
  for (UnixTimeMs time_ms = 7; time_ms <= 7'000; time_ms += 7) stepwise.advance_to(time_ms);
  for (std::size_t market = 0; market < kMarketCount; ++market) {
    ASSERT_EQ(direct.get_mid_price(market), stepwise.get_mid_price(market));
  }
}

TEST(PricePathTest, OnlyTheRatioMovesPricesWithoutVolatility) {
  PricePath path = make_path(0);
  path.advance_to(60'000);
  EXPECT_EQ(compute_standard_deviation(path), 0);
  path.set_ratio(0.8);
  EXPECT_EQ(path.get_mid_price(0), 80'000);
}

}  // namespace
}  // namespace furrow::workload
