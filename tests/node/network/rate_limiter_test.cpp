#include "network/rate_limiter.h"

#include <gtest/gtest.h>

#include "test_peers.h"

namespace furrow::network {
namespace {

using std::chrono::milliseconds;

int count_admitted_frames(RateLimiter& limiter, std::size_t size_bytes, milliseconds time) {
  int count = 0;
  while (limiter.admit_frame(size_bytes, MonotonicTime{time})) ++count;
  return count;
}

RateLimiter make_limiter(Lane lane, std::uint32_t min_interval_ms) {
  Genesis genesis = make_chain().get_genesis();
  genesis.min_block_interval_ms = min_interval_ms;
  return RateLimiter{lane, {}, Chain{genesis}};
}

TEST(RateLimiterTest, AdmitsABurstAndThenARateThatGrowsWithTheBlockRate) {
  for (const auto& [lane, interval_ms, expected_per_s] :
       {std::tuple{Lane::control, 250, 204}, {Lane::control, 25, 564}, {Lane::bulk, 250, 356}}) {
    RateLimiter limiter = make_limiter(lane, interval_ms);
    EXPECT_EQ(count_admitted_frames(limiter, 10, {}), 600);
    EXPECT_EQ(count_admitted_frames(limiter, 10, milliseconds{1'001}), expected_per_s);
  }
}

TEST(RateLimiterTest, LimitsBytesOnTheControlLaneOnly) {
  RateLimiter control = make_limiter(Lane::control, 250);
  EXPECT_EQ(count_admitted_frames(control, kMaxControlMessageBytes, {}), 4);
  EXPECT_EQ(count_admitted_frames(control, kMaxControlMessageBytes, milliseconds{500}), 2);
  RateLimiter bulk = make_limiter(Lane::bulk, 250);
  EXPECT_EQ(count_admitted_frames(bulk, kMaxBulkMessageBytes, {}), 600);
}

TEST(RateLimiterTest, LowersThePriorityOnTheControlLaneOnlyAndForABoundedTime) {
  for (const Lane lane : kLanes) {
    RateLimiter limiter = make_limiter(lane, 5);
    limiter.charge_decoded_bytes(2 * kMaxInlineBytes, {});
    EXPECT_FALSE(limiter.has_low_priority({}));
    limiter.charge_decoded_bytes(100 * kMebibyte, {});
    EXPECT_EQ(limiter.has_low_priority({}), lane == Lane::control);
    EXPECT_FALSE(limiter.has_low_priority(MonotonicTime{RateLimiter::kMaxPriorityDebt}));
  }
}

TEST(RateLimiterTest, AFrameThatWaitsForBytesSpendsNoFrameToken) {
  RateLimiter limiter = make_limiter(Lane::control, 250);
  const int large_count = count_admitted_frames(limiter, 500'000, {});
  for (int attempt = 0; attempt < 100; ++attempt) EXPECT_FALSE(limiter.admit_frame(500'000, {}));
  EXPECT_EQ(count_admitted_frames(limiter, 10, {}), 600 - large_count);
}

}  // namespace
}  // namespace furrow::network
