#include "gateway/commit_clock.h"
#include "gateway/monitoring/pipeline_monitor.h"
#include "gateway/requests/request_metrics.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;

class CommitClockTest : public testing::Test {
 protected:
  // Commits blocks for `duration`, whose times are `age_ms` behind this node's clock.
  void commit_blocks(Duration duration, std::int64_t age_ms, bool is_live = true) {
    for (const MonotonicTime end_time = now.monotonic + duration; now.monotonic < end_time;) {
      now = {now.monotonic + 250ms, now.unix_ms + 250};
      clock.record_commit(now.unix_ms - age_ms, is_live, now);
    }
  }

  CommitClock clock{Genesis{}};
  Instant now{MonotonicTime{100s}, 1'800'000'000'000};
};

TEST_F(CommitClockTest, ToleratesTheBlockTimesThatAFaultyLeaderCanChoose) {
  for (const std::int64_t age_ms : {-2'000, 3'000}) {
    commit_blocks(20s, age_ms);
    EXPECT_FALSE(clock.is_skewed(now));
  }
}

TEST_F(CommitClockTest, DetectsASlowOrFastClockUntilItIsCorrected) {
  for (const std::int64_t age_ms : {-120'000, 120'000}) {
    commit_blocks(6s, age_ms);
    EXPECT_TRUE(clock.is_skewed(now));
    EXPECT_EQ(clock.get_skew_ms(), age_ms);
    commit_blocks(250ms, 500);
    EXPECT_FALSE(clock.is_skewed(now));
  }
}

TEST_F(CommitClockTest, MistakesNeitherACatchUpNorTheEndOfAHaltForSkew) {
  commit_blocks(20s, 600'000, false);
  EXPECT_FALSE(clock.is_skewed(now));
  commit_blocks(1s, 500);
  now = {now.monotonic + 75s, now.unix_ms + 75'000};
  EXPECT_EQ(clock.get_commit_age(now.monotonic), 75s);
  commit_blocks(750ms, 75'000);
  EXPECT_FALSE(clock.is_skewed(now));
}

TEST_F(CommitClockTest, DetectsASmallerSkewThatPreventsItsVotes) {
  for (int index = 0; index < 24; ++index) {
    now = {now.monotonic + 250ms, now.unix_ms + 250};
    clock.record_commit(now.unix_ms - 4'000, true, now, true);
  }
  EXPECT_TRUE(clock.is_skewed(now));
}

TEST_F(CommitClockTest, DoubtsAnExpiryOnlyAfterASeriesOfOldBlocks) {
  commit_blocks(6s, 1'900);
  EXPECT_FALSE(clock.has_passed_only_locally(now.unix_ms - 1, now));
  commit_blocks(1s, 4'000);
  EXPECT_FALSE(clock.has_passed_only_locally(now.unix_ms - 1, now));
  commit_blocks(5s, 4'000);
  EXPECT_TRUE(clock.has_passed_only_locally(now.unix_ms - 1, now));
  EXPECT_FALSE(clock.has_passed_only_locally(now.unix_ms - 4'001, now));
}

TEST_F(CommitClockTest, OmitsAStepFromTheChainTimeOnlyWhileBlocksOmitIt) {
  commit_blocks(1s, 500);
  now.unix_ms += 10'000;
  commit_blocks(1s, 10'500);
  EXPECT_EQ(clock.estimate_chain_time_ms(now), now.unix_ms) << "blocks that were in transit before a pause";
  commit_blocks(3s, 10'500);
  EXPECT_EQ(clock.estimate_chain_time_ms(now), now.unix_ms - 10'000);
  commit_blocks(250ms, 500);
  EXPECT_EQ(clock.estimate_chain_time_ms(now), now.unix_ms);
}

TEST(RequestMetricsTest, ShowsAHaltAndForgetsItAfterwards) {
  MetricRegistry registry;
  RequestMetrics metrics{registry};
  const MonotonicTime start_time{100s};
  metrics.record_commit(start_time - 700ms, start_time);
  metrics.record_acceptance(start_time, start_time);
  EXPECT_EQ(metrics.summarize_latency(start_time).p50_us, 700'000);
  EXPECT_EQ(metrics.summarize_latency(start_time + 75s),
            (LatencySummary{.window_ms = 10'000, .pending_count = 1, .oldest_pending_age_ms = 75'000}));
  metrics.record_commit(start_time, start_time + 76s);
  metrics.record_decision(start_time);
  EXPECT_EQ(metrics.summarize_latency(start_time + 76s).p99_us, 76'000'000);
  EXPECT_EQ(metrics.summarize_latency(start_time + 90s), LatencySummary{.window_ms = 10'000});
}

using StatusTest = GatewayTest;

TEST_F(StatusTest, RefusesOrdersAndIsNotReadyWithASlowClock) {
  validator.advance_block_time(130'000);
  validator.commit_block({});
  EXPECT_EQ(submit_refused_request(validator.make_request(150'000).bytes), ErrorCode::clock_skew);
  EXPECT_EQ(send_get(port, "/readyz").get_field("/reason"), "clock_skew");
  EXPECT_LT(std::stoi(send_get(port, "/v1/status").get_field("/clock_skew_ms")), -60'000);
  EXPECT_THAT(send_get(*validator.get_gateway().get_admin_port(), "/metrics").body,
              HasSubstr(R"(furrow_not_ready{reason="clock_skew"} 1)"));
}

TEST(FollowerStatusTest, ReportsNoLeaderAndOnlyTheLinksToItsUpstreams) {
  FakeValidator follower{{.upstreams = {1, 3}}};
  follower.deliver_message(LinkChanged{3, true});
  const TestResponse pipeline = send_get(follower.get_gateway().get_listen_port(), "/v1/pipeline");
  EXPECT_EQ(pipeline.get_field("/status/is_follower"), "true");
  EXPECT_EQ(pipeline.get_field("/status/leader"), "null");
  EXPECT_EQ(pipeline.get_field("/validators/0/is_link_up"), "null");
  EXPECT_EQ(pipeline.get_field("/validators/1/is_link_up"), "false");
  EXPECT_EQ(pipeline.get_field("/validators/3/is_link_up"), "true");
}

TEST_F(StatusTest, ProvesTheLatestCommit) {
  EXPECT_EQ(send_get(port, "/v1/finality").status, 404);
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/last_commit_age_ms"), "null");
  validator.commit_block({});
  EXPECT_EQ(send_get(port, "/v1/finality").body, send_get(port, "/v1/blocks/1/finality").body);
  EXPECT_NE(send_get(port, "/v1/status").get_field("/last_commit_age_ms"), "null");
}

TEST(PipelineMonitorTest, RatesExcludeABacklogThatIsOlderThanTheWindow) {
  const Chain chain{Genesis{.validators = std::vector<GenesisValidator>(4)}};
  PipelineMonitor monitor{chain, {}};
  MonotonicTime now{100s};
  StoreCommit commit{std::vector<ExecutedBlock>(1), std::make_shared<QuorumCertificate>()};
  commit.blocks[0].committed.full_block.block = Block{BlockContent{}};
  exchange::ExchangeTotals totals;
  // The chain has 1,000 orders per second, and this node commits them five times as fast.
  for (int index = 0; index <= 500; ++index) {
    commit.blocks[0].committed.header.time_ms += 10;
    totals.last_order_id.value += 10;
    monitor.record_totals(commit, totals, true, now += 2ms);
  }
  const ChainRates rates = monitor.sum_rates(now);
  EXPECT_EQ(rates.window_ms, 1'000);
  EXPECT_NEAR(static_cast<double>(rates.order_count), 1'000, 10);
}

TEST_F(StatusTest, RemembersViewChangesAndDiscardedBlocksAfterTheyLeaveThePipeline) {
  validator.commit_block({});
  validator.deliver_message(ConsensusStatus{.current_height = {2}, .leader = 3, .has_quorum_links = true});
  validator.deliver_message(BlockProposed{Block{BlockContent{.height = {2}, .proposer = 3}}});
  validator.advance_block_time(999);
  validator.append_block({}, 3);
  for (int index = 0; index < 50; ++index) validator.commit_block({});
  validator.commit_block({{{}, {make_placed(kTrader, 1), make_placed(kTrader, 2)}}});
  const TestResponse pipeline = send_get(port, "/v1/pipeline");
  EXPECT_THAT(
      pipeline.get_field("/view_changes"),
      testing::MatchesRegex(
          R"(.."first_height":2,"last_height":4,"time_ms":[0-9]+,"duration_ms":1000,"leader":3,"next_leader":1..)"));
  EXPECT_EQ(pipeline.get_field("/discarded_blocks/0/proposer"), "3");
  EXPECT_EQ(pipeline.get_field("/rates/order_count"), "2");
}

}  // namespace
}  // namespace furrow::gateway
