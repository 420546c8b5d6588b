#include "common/token_bucket.h"

#include <gtest/gtest.h>

namespace furrow {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kStart{1h};

TEST(TokenBucketTest, AllowsABurstAndThenTheRate) {
  TokenBucket bucket{100, 10};
  EXPECT_FALSE(bucket.take_tokens(11, kStart));
  EXPECT_TRUE(bucket.take_tokens(10, kStart));
  EXPECT_FALSE(bucket.take_tokens(1, kStart + 9ms));
  EXPECT_TRUE(bucket.take_tokens(1, kStart + 10ms));
  EXPECT_EQ(bucket.get_balance(kStart + 1h), 10);
}

TEST(TokenBucketTest, RepaysADebtAtItsRate) {
  TokenBucket bucket{100, 0};
  EXPECT_FALSE(bucket.is_in_debt(kStart));
  bucket.charge_tokens(50, kStart);
  EXPECT_EQ(bucket.get_ready_time(), kStart + 500ms);
  EXPECT_TRUE(bucket.is_in_debt(kStart + 499ms));
  EXPECT_FALSE(bucket.is_in_debt(kStart + 500ms));
  bucket.limit_debt(250ms, kStart);
  EXPECT_EQ(bucket.get_ready_time(), kStart + 250ms);
}

TEST(TokenBucketTest, KeepsACreditAboveTheCapacity) {
  TokenBucket bucket{100, 10};
  bucket.credit_tokens(100, 30, kStart);
  EXPECT_EQ(bucket.get_balance(kStart + 1s), 30);
}

TEST(TokenBucketTest, DoesNotRefillTwiceAfterAnEarlierTime) {
  TokenBucket bucket{100, 100};
  bucket.charge_tokens(100, kStart);
  bucket.charge_tokens(0, kStart - 1s);
  EXPECT_EQ(bucket.get_balance(kStart), 0);
}

}  // namespace
}  // namespace furrow
