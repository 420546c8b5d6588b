#include "load/arrival_schedule.h"

#include <gtest/gtest.h>

namespace furrow::load {
namespace {

TEST(ArrivalScheduleTest, StepReplacesTheRateAfterTheWarmUp) {
  const LoadOptions options{.rate = 1'000, .step_rate = 5'000, .step_at_s = 1.01, .step_duration_s = 2, .warmup_s = 1};
  ArrivalSchedule schedule{options};
  EXPECT_EQ(schedule.advance_to(1'010), 2'010);
  EXPECT_EQ(schedule.advance_to(1'011), 2'015);
  EXPECT_EQ(schedule.advance_to(4'000), 13'000);
}

TEST(ArrivalScheduleTest, BurstsReachTheirFactorAndKeepTheMeanRate) {
  const LoadOptions options{.rate = 1'000, .burst_factor = 4};
  ArrivalSchedule schedule{options};
  double order_count = 0;
  double max_orders_per_ms = 0;
  for (std::int64_t time_ms = 1; time_ms <= 1'000'000; ++time_ms) {
    const double new_count = schedule.advance_to(time_ms);
    max_orders_per_ms = std::max(max_orders_per_ms, new_count - order_count);
    order_count = new_count;
  }
  EXPECT_NEAR(max_orders_per_ms, 4, 1e-6);
  EXPECT_NEAR(order_count, 1e6, 2e4);
}

}  // namespace
}  // namespace furrow::load
