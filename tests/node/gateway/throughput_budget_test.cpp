#include "gateway/requests/throughput_budget.h"

#include <gtest/gtest.h>

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;

class ThroughputBudgetTest : public testing::Test {
 protected:
  // The workers finish 1,000 bytes every 10 ms.
  void run_workers(Duration duration, bool has_backlog) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 10ms)
      budget.record_work(1'000, has_backlog, now);
  }

  ThroughputBudget budget{250ms};
  MonotonicTime now;
};

TEST_F(ThroughputBudgetTest, WorkWithoutALastingBacklogSetsNoBudget) {
  for (int count = 0; count < 5; ++count) {
    run_workers(200ms, true);
    run_workers(10ms, false);
  }
  EXPECT_FALSE(budget.is_exceeded(1'000'000, 1'000'000, 1, now));
}

TEST_F(ThroughputBudgetTest, LimitsTheQueueToOnePeriodOfWorkButNoClientBelowItsShare) {
  run_workers(300ms, true);
  EXPECT_FALSE(budget.is_exceeded(25'000, 25'000, 2, now));
  EXPECT_TRUE(budget.is_exceeded(26'000, 13'000, 2, now));
  EXPECT_FALSE(budget.is_exceeded(1'000'000, 12'000, 2, now));
}

TEST_F(ThroughputBudgetTest, OutlastsAnEmptyQueueAndThenExpires) {
  run_workers(300ms, true);
  run_workers(1s, false);
  EXPECT_TRUE(budget.is_exceeded(26'000, 26'000, 1, now));
  run_workers(1s, false);
  EXPECT_FALSE(budget.is_exceeded(26'000, 26'000, 1, now));
}

}  // namespace
}  // namespace furrow::gateway
