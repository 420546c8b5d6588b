#include "network/rate_limiter.h"

#include <gtest/gtest.h>

namespace furrow::network {
namespace {

using std::chrono::milliseconds;

int count_admitted_frames(RateLimiter& limiter, std::size_t size_bytes, milliseconds time) {
  int count = 0;
  while (limiter.admit_frame(size_bytes, MonotonicTime{time})) ++count;
  return count;
}

TEST(RateLimiterTest, AdmitsABurstAndThenARateThatGrowsWithTheBlockRate) {
  for (const auto& [lane, interval_ms, expected_per_s] :
       {std::tuple{Lane::control, 250, 164}, {Lane::control, 50, 420}, {Lane::bulk, 250, 316}}) {
    RateLimiter limiter{lane, {}, milliseconds{interval_ms}};
    EXPECT_EQ(count_admitted_frames(limiter, 10, {}), 600);
    EXPECT_EQ(count_admitted_frames(limiter, 10, milliseconds{1'001}), expected_per_s);
  }
}

TEST(RateLimiterTest, LimitsBytesOnTheControlLaneOnly) {
  RateLimiter control{Lane::control, {}, milliseconds{250}};
  EXPECT_EQ(count_admitted_frames(control, kMaxControlMessageBytes, {}), 4);
  EXPECT_EQ(count_admitted_frames(control, kMaxControlMessageBytes, milliseconds{500}), 2);
  RateLimiter bulk{Lane::bulk, {}, milliseconds{250}};
  EXPECT_EQ(count_admitted_frames(bulk, kMaxBulkMessageBytes, {}), 600);
}

}  // namespace
}  // namespace furrow::network
