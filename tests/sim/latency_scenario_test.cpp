#include "sim/latency_scenario.h"

#include <gtest/gtest.h>

#include <numeric>

#include "common/log.h"

namespace furrow::sim {
namespace {

LatencyReport measure_small_network(Adversary::Strategy behaviors) {
  set_log_level(LogLevel::off);
  LatencyReport report = measure_latency({.network = TestNetwork::four_sites,
                                          .validator_count = 13,
                                          .lost_packets_per_million = 2'000,
                                          .orders_per_s = 2'000,
                                          .request_weight = 10,
                                          .behaviors = std::move(behaviors),
                                          .warmup_s = 2,
                                          .duration_s = 5});
  fmt::print("{}\n", format_report(report));
  EXPECT_EQ(report.violation, std::nullopt);
  EXPECT_GT(report.order_count, 800U);
  EXPECT_EQ(report.refused_count + report.uncommitted_count, 0U);
  return report;
}

TEST(LatencyScenarioTest, LatencyCoversThreeRoundsOfVotesAndTheClientsRoundTrip) {
  const LatencyReport report = measure_small_network({});
  // No site holds a quorum, and the nearest two are 35 ms apart.
  EXPECT_GT(report.at_validator.p50, 4 * 35);
  // Without early proposals, each block needs a round trip between two sites.
  EXPECT_LT(report.block_interval_ms, 70);
  EXPECT_GT(report.at_client.p99, report.at_validator.p99);
  const double mean_ms = std::reduce(report.mean_stages_ms.begin(), report.mean_stages_ms.end());
  EXPECT_NEAR(mean_ms, report.at_validator.p50, report.at_validator.p50 / 4);
}

// Two sites lack one vote for a quorum, so each height waits for votes that travel 80 ms. Without pacing, p50 is 449
// ms.
TEST(LatencyScenarioTest, PacedEarlyProposalsHoldTheLatestRequests) {
  set_log_level(LogLevel::off);
  const LatencyReport report = measure_latency({.network = TestNetwork::four_sites,
                                                .validator_count = 21,
                                                .lost_packets_per_million = 0,
                                                .request_weight = 100,
                                                .warmup_s = 15});
  fmt::print("{}\n", format_report(report));
  EXPECT_LT(report.at_validator.p50, 430);
}

TEST(LatencyScenarioTest, ALaterEpochIsAsFastAsTheFirst) {
  set_log_level(LogLevel::off);
  const auto measure_epoch = [](const LatencyScenario& base_scenario, bool starts_after_change) {
    LatencyScenario scenario = base_scenario;
    scenario.starts_after_change = starts_after_change;
    LatencyReport report = measure_latency(scenario);
    fmt::print("{}\n", format_report(report));
    EXPECT_EQ(report.violation, std::nullopt);
    EXPECT_EQ(report.refused_count + report.uncommitted_count, 0U);
    return report;
  };
  for (const auto& [rule, has_crashes] :
       {std::pair{CommitRule::three_chain, false}, {CommitRule::two_chain, false}, {CommitRule::three_chain, true}}) {
    const LatencyScenario scenario{.network = TestNetwork::four_sites,
                                   .validator_count = 13,
                                   .commit_rule = rule,
                                   .lost_packets_per_million = 0,
                                   .request_weight = 200,
                                   .has_crashes = has_crashes,
                                   .warmup_s = 10};
    const LatencyReport first = measure_epoch(scenario, false);
    const LatencyReport later = measure_epoch(scenario, true);
    EXPECT_LT(later.at_validator.p50, first.at_validator.p50 * 1.1);
    EXPECT_LT(later.block_interval_ms, first.block_interval_ms * 1.1);
  }
}

TEST(LatencyScenarioTest, FalseEarlyProposalsPartialVotesAndRepairFloodsGetNoOrderRefused) {
  using enum liar::Behavior;
  EXPECT_LT(measure_small_network({early_proposals, partial_votes, repair_floods}).at_validator.p99, 2'500);
}

TEST(LatencyScenarioTest, NearbyPeersThatWithholdBatchesAndFloodRequestsGetNoOrderRefused) {
  const LatencyReport report = measure_small_network({liar::Behavior::withheld_batches, liar::Behavior::floods});
  EXPECT_LT(report.at_validator.p99, 2'500);
}

}  // namespace
}  // namespace furrow::sim
