#include "mempool/entry/fair_reserve.h"

#include <gtest/gtest.h>

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMinCapacityBytes = 16 * kKibibyte;

TEST(FairReserveTest, GreedySignersLeaveAnEqualShareAndStayWithinTheRate) {
  constexpr double kBytesPerSecond = 10'000;
  FairReserve reserve{kMinCapacityBytes};
  std::size_t total_bytes = 0;
  const auto take_bytes = [&](std::uint8_t signer, std::size_t size_bytes, MonotonicTime now) {
    const bool is_taken = reserve.take_bytes(0, signer, size_bytes, kBytesPerSecond, now);
    total_bytes += is_taken ? size_bytes : 0;
    return is_taken;
  };
  for (MonotonicTime now; now < MonotonicTime{60s}; now += 100ms) {
    for (std::uint8_t signer = 1; signer <= 4; ++signer) {
      while (take_bytes(signer, 1'000, now)) {
      }
    }
    ASSERT_TRUE(take_bytes(0, 150, now)) << now.time_since_epoch().count();
  }
  EXPECT_GT(total_bytes, 60 * kBytesPerSecond);
  EXPECT_LE(total_bytes, 62 * kBytesPerSecond);
}

TEST(FairReserveTest, AddressWithManySendersLeavesHalfOfTheRateToAnother) {
  FairReserve reserve{kMinCapacityBytes};
  for (MonotonicTime now; now < MonotonicTime{60s}; now += 500ms) {
    for (std::size_t sender = 0; sender < 200; ++sender) std::ignore = reserve.take_bytes(1, sender, 170, 6'000, now);
    ASSERT_TRUE(reserve.take_bytes(2, 0, 1'400, 6'000, now)) << now.time_since_epoch().count();
  }
}

TEST(FairReserveTest, NeitherALargeRequestNorAFallingRateCausesDebt) {
  FairReserve reserve{kMinCapacityBytes};
  const MonotonicTime now;
  EXPECT_FALSE(reserve.take_bytes(0, 1, kMinCapacityBytes + 1, 300, now));
  while (reserve.take_bytes(0, 1, 3'000, 1'000'000, now)) {
  }
  EXPECT_TRUE(reserve.take_bytes(0, 2, 3'000, 300, now));
}

}  // namespace
}  // namespace furrow::mempool
