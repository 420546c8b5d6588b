#include "consensus/view_timer.h"

#include <gtest/gtest.h>

#include "component_support/test_network.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

class ViewTimerTest : public testing::Test {
 protected:
  [[nodiscard]] Duration get_remaining_time() const { return timer.get_expiry_time() - now; }

  void expire_terms(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      now = timer.get_expiry_time();
      timer.start_term_after_view_change(now);
    }
  }

  // Sets the round trip of the first `count` validators, and 2 ms for the others.
  void measure_round_trips(std::size_t count, Duration round_trip) {
    std::vector<Duration> round_trips(count, round_trip);
    round_trips.resize(100, 2ms);
    links.apply_measurement({round_trips});
  }

  TestNetwork network{100};
  LinkTable links{network.chain};
  RoundEstimator rounds{links};
  ViewTimer timer{network.chain, rounds};
  MonotonicTime now;
  const Duration base = timer.get_idle_timeout();
};

TEST_F(ViewTimerTest, AllowsForTheFarthestThirdEvenIfTheNearestQuorumIsLocal) {
  measure_round_trips(33, 200ms);
  timer.expect_prompt_block(now);
  EXPECT_GT(get_remaining_time(), 5 * 200ms);
}

TEST_F(ViewTimerTest, InflatedRoundTripsCountUpToALimit) {
  measure_round_trips(33, 250ms);
  const Duration limit = get_remaining_time();
  measure_round_trips(33, 60s);
  EXPECT_EQ(get_remaining_time(), limit);
}

TEST_F(ViewTimerTest, BoundsTheTermOfALeaderThatIsAlwaysAsLateAsPossible) {
  for (int height = 0; height < 4; ++height) {
    timer.expect_prompt_block(now);
    now = timer.get_expiry_time();
    timer.start_next_height(now);
  }
  EXPECT_LE(now - MonotonicTime{}, 400ms);
}

TEST_F(ViewTimerTest, LateWorkDoesNotExpireTheTimerRetroactively) {
  now += 240ms;
  timer.expect_prompt_block(now);
  EXPECT_GE(get_remaining_time(), 240ms);
}

TEST_F(ViewTimerTest, FollowsSlowRoundsOnlyIfMostAreSlow) {
  for (int count = 0; count < 100; ++count) rounds.record_round(count % 2 == 0 ? 300ms : 0ms);
  EXPECT_EQ(timer.get_idle_timeout(), base);
  for (int count = 0; count < 100; ++count) rounds.record_round(300ms);
  EXPECT_GT(timer.get_idle_timeout(), 4 * 300ms);
}

TEST_F(ViewTimerTest, AllowsForFetchingThePreviousLeadersBlock) {
  timer.allow_for_inherited_block(16 * kMebibyte);
  EXPECT_EQ(get_remaining_time(), base + 500ms);
}

TEST_F(ViewTimerTest, FaultyLeadersAloneDoNotGrowTheTimeout) {
  for (int round = 0; round < 3; ++round) {
    expire_terms(33);
    EXPECT_EQ(timer.get_idle_timeout(), base);
    timer.record_commit();
  }
}

TEST_F(ViewTimerTest, GrowthLastsUntilATermDoesNotNeedIt) {
  expire_terms(33 + 4);
  timer.record_commit();
  const Duration grown = timer.get_idle_timeout();
  EXPECT_GT(grown, base);
  timer.start_term_after_certificate(now += base + 1ms);
  EXPECT_EQ(timer.get_idle_timeout(), grown);
  timer.start_term_after_certificate(now += base / 2);
  EXPECT_EQ(timer.get_idle_timeout(), base);
}

TEST_F(ViewTimerTest, EveryExpiredTermGrowsAGrownTimeoutUpToTheLimit) {
  expire_terms(33 + 1);
  const Duration step = timer.get_idle_timeout() - base;
  timer.record_commit();
  expire_terms(1);
  EXPECT_EQ(timer.get_idle_timeout(), base + 2 * step);
  expire_terms(20);
  EXPECT_EQ(timer.get_idle_timeout(), base + 8 * step);
}

}  // namespace
}  // namespace furrow::consensus
