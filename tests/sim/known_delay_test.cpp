// Known issues with faulty leaders and slow voters. Each test is expected to miss a promise, and asserts by how much.
#include <gtest/gtest-spi.h>

#include "sim/open_loop_load.h"
#include "sim/running_cluster.h"
#include "sim/slow_quorum.h"

namespace furrow::sim {
namespace {

using enum liar::Behavior;

void stall_consensus(RunningCluster& run, HostIndex host, Duration duration) {
  run.cluster.get_host(host).stall_component(boost::mp11::mp_find<Envelope, ConsensusInput>::value,
                                             run.simulator.get_time() + duration);
}

constexpr Duration kQuorumRoundTrip = 150ms;

// The liars inflate their round trips, and wait until they lead `run_length` terms in a row.
OpenLoopLoad::Report measure_stalling_run(std::size_t run_length) {
  RunningCluster run{
      {.validator_count = 10, .liar_heartbeat_delay = 250ms, .links = {.site_round_trips = {{kQuorumRoundTrip}}}},
      1,
      100ms,
      {0, 1, 2},
      {.strategy = {{.strategy = liar::Strategy::stalled_run, .run_length = run_length}}, .proposal_delay_ms = 500}};
  OpenLoopLoad load{run.cluster};
  OpenLoopLoad::Interval interval = load.run_phase(20, 3s);
  const Statistics& statistics = run.cluster.get_statistics();
  const std::uint64_t expected_demotion_count = statistics.byzantine_demotions + std::min<std::size_t>(run_length, 2);
  run.cluster.get_demotion_checker().start_checking();
  run.adversary.start_fixed_strategy();
  for (int phase = 0; phase < 600 && statistics.byzantine_demotions < expected_demotion_count; ++phase)
    interval.end_time = load.run_phase(20, 1s).end_time;
  load.run_phase(20, 3s);
  return load.make_report(interval);
}

TEST(KnownDelayTest, ThreeStallingLeadersInARowExceedTheResumeTimeoutOnAWideAreaNetwork) {
  const OpenLoopLoad::Report report = measure_stalling_run(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(report.max_commit_gap_ms, kResumeTimeout / 1ms), "max_commit_gap_ms");
  EXPECT_LE(report.max_commit_gap_ms, 7'000);
  EXPECT_EQ(report.uncommitted_count, 0U);
}

// A term without a commit has three allowances and one reserve, two QCs and a view change. The honest leader after the
// run needs three rounds.
TEST(StallingRunTest, EachFaultyLeaderInARowCostsAtMostOneTerm) {
  const Duration transit_time = std::chrono::milliseconds{Genesis{}.max_round_trip_ms} + kQuorumRoundTrip;
  const Duration term_duration = 3 * (transit_time + 40ms) + (transit_time + 200ms) + 2 * kQuorumRoundTrip;
  for (const int run_length : {1, 2, 3}) {
    const OpenLoopLoad::Report report = measure_stalling_run(run_length);
    EXPECT_GT(report.max_commit_gap_ms, run_length * 1'000) << "the liars did not stall";
    EXPECT_LE(report.max_commit_gap_ms, (run_length * term_duration + 3 * kQuorumRoundTrip) / 1ms);
    EXPECT_EQ(report.uncommitted_count, 0U);
  }
}

// The slow machine has about 60% of the needed processor time, and 95% once it takes its peers' claims.
std::int64_t measure_latency_with_slow_voter_ms(std::uint64_t seed) {
  set_log_level(LogLevel::off);
  Simulator simulator{seed, false};
  Cluster cluster{simulator, make_four_site_options(7, 100)};
  const OpenLoopLoad::Report report = run_slow_quorum(
      cluster, {.requests_per_s = kDailyOrdersPerS / 100, .duration = 20s, .slow_host_count = 1, .slowdown_factor = 7});
  fmt::print("{}\n", format_report(report));
  EXPECT_EQ(simulator.get_violation(), std::nullopt);
  EXPECT_EQ(report.uncommitted_count, 0U);
  return report.max_latency_ms;
}

// About half of the seeds miss the promise, and which ones depends on the timing of the machine's preemptions.
TEST(KnownDelayTest, OrdersExceedTheResumeTimeoutWhenANeededVoterSuddenlySlowsBelowTheLoad) {
  std::int64_t max_latency_ms = 0;
  for (std::uint64_t seed = 1; seed <= 5; ++seed)
    max_latency_ms = std::max(max_latency_ms, measure_latency_with_slow_voter_ms(seed));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_latency_ms, kResumeTimeout / 1ms), "max_latency_ms");
  EXPECT_LE(max_latency_ms, 13'000);
}

// The stall cannot be told from a loss of quorum, after which orders must be refused within 1.1 s.
TEST(KnownDelayTest, NeededVoterThatStallsForOverASecondGetsOrdersRefused) {
  RunningCluster run{{}, 1, 100ms, {0}};
  OpenLoopLoad load{run.cluster};
  run.adversary.set_strategy({silence});
  load.run_phase(100, 5s);
  const auto measure_stall = [&](Duration duration) {
    stall_consensus(run, 3, duration);
    const OpenLoopLoad::Interval interval = load.run_phase(100, 3s, {&run.cluster.get_host(1)});
    load.run_phase(100, 1s);
    return load.make_report(interval);
  };
  EXPECT_EQ(measure_stall(900ms).refused_count, 0U);
  const OpenLoopLoad::Report report = measure_stall(1300ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(report.refused_count, 0U), "refused_count");
  EXPECT_LE(report.refused_count, 60U) << "the orders of 0.6 s";
  EXPECT_EQ(report.uncommitted_count, 0U);
}

// The liar disputes every block, so the slow voter has only until the certificate deadline.
TEST(KnownDelayTest, FalseTimeoutsAndASlowVoterGetAnHonestLeaderDemoted) {
  const auto run_scenario = [](std::uint64_t seed, bool checks_demotions) {
    ClusterOptions options;
    options.validator.consensus.use_hand_over = false;
    RunningCluster run{options, seed, 100ms, {0}};
    OpenLoopLoad load{run.cluster};
    run.adversary.set_strategy({selective_votes, false_timeouts});
    // The liar's honest components would otherwise add its vote to the broadcast ones, and pass on the QC.
    run.cluster.get_network().set_filter([](HostIndex, HostIndex receiver, const PeerMessage& message) {
      const auto* vote = find_message<ConsensusPeerMessage, Vote>(message);
      return receiver != 0 || vote == nullptr || vote->data.proposer == 0;
    });
    if (checks_demotions) run.cluster.get_demotion_checker().start_checking({3});
    load.run_phase(100, 1s);
    const ConsensusStatus& status = run.cluster.get_host(1).get_view().consensus;
    run.simulator.run_until([&] { return status.leader != 2; }, 5s);
    run.simulator.run_until([&] { return status.leader == 2; }, 5s);
    stall_consensus(run, 3, 700ms);
    const OpenLoopLoad::Interval interval = load.run_phase(100, 2s, {&run.cluster.get_host(1)});
    load.run_phase(100, 3s);
    return load.make_report(interval);
  };
  // Whether the stall meets the deadline depends on the scheduling, so about one seed in four shows the demotion.
  const auto has_failure = [&](std::uint64_t seed) {
    testing::TestPartResultArray failures;
    const testing::ScopedFakeTestPartResultReporter reporter{&failures};
    run_scenario(seed, true);
    return failures.size() > 0;
  };
  std::uint64_t seed = 1;
  while (seed < 32 && !has_failure(seed)) ++seed;
  EXPECT_NONFATAL_FAILURE(run_scenario(seed, true), "demotion: honest validator");
  for (std::uint64_t searched_seed = 1; searched_seed <= seed; ++searched_seed) {
    SCOPED_TRACE(searched_seed);
    const OpenLoopLoad::Report report = run_scenario(searched_seed, false);
    EXPECT_EQ(report.refused_count + report.uncommitted_count, 0U);
    EXPECT_LE(report.max_latency_ms, 1'500);
  }
}

}  // namespace
}  // namespace furrow::sim
