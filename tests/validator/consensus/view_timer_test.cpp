#include "consensus/view_timer.h"

#include <gtest/gtest.h>

#include <fstream>

#include "component_support/component_driver.h"
#include "consensus/block_pacer.h"
#include "consensus/consensus.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

class ViewTimerTest : public testing::Test {
 protected:
  [[nodiscard]] Duration get_remaining_time() const { return timer.get_certificate_deadline() - now; }

  void expire_terms(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      now = timer.get_certificate_deadline();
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
  timer.set_work_pending(now);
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
    timer.set_work_pending(now);
    now = timer.get_certificate_deadline();
    timer.start_next_height(now);
  }
  EXPECT_LE(now - MonotonicTime{}, 400ms);
}

TEST_F(ViewTimerTest, TheManualGivesTheLongestTerms) {
  Duration largest_transfer_time{};
  const ComponentDriver<ConsensusInput> driver{
      network, 0, [&](const ComponentContext& context) {
        largest_transfer_time = context.get_transfer_time(network.chain.get_genesis().max_block_bytes);
        return make_consensus(context, {});
      }};
  const auto measure_term_ms = [&](bool has_work, Duration parent_transfer_time) {
    timer.start_term(now = {});
    timer.set_parent_transfer_time(parent_transfer_time);
    for (std::uint32_t index = 0; index < network.chain.get_genesis().term_length; ++index) {
      if (has_work) timer.set_work_pending(now);
      timer.start_next_height(now = timer.get_delivery_deadline());
    }
    return now.time_since_epoch() / 1ms;
  };
  std::stringstream manual;
  manual << std::ifstream{FURROW_DOCS_DIRECTORY "/guarantees.md"}.rdbuf();
  for (const Duration round_trip : {10ms, 100ms, 60'000ms}) {
    measure_round_trips(1, round_trip);
    const std::array terms_ms{measure_term_ms(true, {}), measure_term_ms(false, {}),
                              measure_term_ms(false, largest_transfer_time)};
    const std::string row =
        fmt::format("| {} ms | {} ms |", links.get_round_trip_bound() / 1ms, fmt::join(terms_ms, " ms | "));
    EXPECT_NE(manual.str().find(row), std::string::npos) << row;
  }
}

TEST_F(ViewTimerTest, TheGenesisLimitsAnInflatedRoundTrip) {
  const TestNetwork local_network{4, [](Genesis& genesis) { genesis.max_round_trip_ms = 10; }};
  LinkTable local_links{local_network.chain};
  local_links.apply_measurement({{0ms, 1ms, 1ms, 600ms}});
  EXPECT_EQ(local_links.get_round_trip_bound(), 10ms);
  local_links.apply_measurement({{0ms, 1ms, 30ms, 600ms}});
  EXPECT_EQ(local_links.get_round_trip_bound(), 30ms);
}

TEST_F(ViewTimerTest, AllowsForThePauseOfALeaderWhoseRoundsAreShortOfProcessors) {
  const BlockPacer pacer{network.chain, {}, rounds};
  measure_round_trips(0, {});
  for (int count = 0; count < 100; ++count) rounds.record_round(29ms);
  EXPECT_EQ(pacer.get_round_time(), 29ms);
  for (int count = 0; count < 100; ++count) rounds.record_round(80ms);
  EXPECT_EQ(pacer.get_round_time(), 80ms + 51ms);
  timer.set_work_pending(now);
  EXPECT_GT(timer.get_delivery_due_time() - now, pacer.get_round_time());
  rounds.record_round(10ms);
  EXPECT_EQ(pacer.get_due_time() - pacer.get_earliest_time(), 245ms);
  for (int count = 0; count < 100; ++count) rounds.record_round(80ms, 16'000);
  EXPECT_EQ(pacer.get_round_time(), 80ms);
}

TEST_F(ViewTimerTest, LateWorkDoesNotExpireTheTimerRetroactively) {
  now += 240ms;
  timer.set_work_pending(now);
  EXPECT_GE(get_remaining_time(), 240ms);
}

TEST_F(ViewTimerTest, FollowsSlowRoundsOnlyIfMostAreSlow) {
  for (int count = 0; count < 100; ++count) rounds.record_round(count % 2 == 0 ? 300ms : 0ms);
  EXPECT_EQ(timer.get_idle_timeout(), base);
  for (int count = 0; count < 100; ++count) rounds.record_round(300ms);
  EXPECT_GT(timer.get_idle_timeout(), 4 * 300ms);
}

TEST_F(ViewTimerTest, AllowsForFetchingThePreviousLeadersBlock) {
  timer.set_parent_transfer_time(125ms);
  EXPECT_EQ(get_remaining_time(), base + 500ms);
}

TEST_F(ViewTimerTest, FaultyLeadersAndARestartDoNotGrowTheTimeout) {
  for (int round = 0; round < 3; ++round) {
    expire_terms(35);
    EXPECT_EQ(timer.get_idle_timeout(), base);
    timer.record_commit();
  }
}

TEST_F(ViewTimerTest, GrowthLastsUntilATermDoesNotNeedIt) {
  expire_terms(35 + 4);
  timer.record_commit();
  const Duration grown = timer.get_idle_timeout();
  EXPECT_GT(grown, base);
  timer.start_term_after_certificate(now += base + 1ms);
  EXPECT_EQ(timer.get_idle_timeout(), grown);
  timer.start_term_after_certificate(now += base / 2);
  EXPECT_EQ(timer.get_idle_timeout(), base);
}

TEST_F(ViewTimerTest, EveryExpiredTermGrowsAGrownTimeoutUpToTheLimit) {
  expire_terms(35 + 1);
  const Duration step = timer.get_idle_timeout() - base;
  timer.record_commit();
  expire_terms(1);
  EXPECT_EQ(timer.get_idle_timeout(), base + 2 * step);
  expire_terms(20);
  EXPECT_EQ(timer.get_idle_timeout(), base + 8 * step);
}

}  // namespace
}  // namespace furrow::consensus
