// The adversary's fixed strategies. Cluster::expect_stable_service checks order gaps, refusals and demotions.
#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

using enum liar::Strategy;

// The adversary's own votes are withheld, so every honest leader needs those of the targets.
void expect_stable_service(RunningCluster& run, Duration duration = 10s) {
  run.adversary.set_strategy({liar::Behavior::selective_votes});
  run.adversary.start_fixed_strategy();
  run.cluster.expect_stable_service(duration);
}

std::int64_t get_target_count(RunningCluster& run, std::string_view name, std::string_view labels = {}) {
  return run.cluster.list_honest_hosts().front()->get_metrics().get_counter(name, "", std::string{labels}).get();
}

TEST(StrategyTest, AnOversizedBatchGetsNoVote) {
  RunningCluster run{
      {.costs = {.uplink_setting_bytes_per_s = 12'500'000}, .max_block_bytes = Genesis{}.max_block_bytes},
      1,
      100ms,
      {0},
      {.strategy = {{.strategy = oversized_batch_then_silence, .payload_bytes = 4'000'000}}}};
  expect_stable_service(run);
  EXPECT_GT(get_target_count(run, "consensus_vote_refusals_total", "reason=\"invalid_block\""), 0);
}

TEST(StrategyTest, InlineBatchesBeyondTheRepetitionBudgetHaltNothing) {
  RunningCluster run{{.max_block_bytes = Genesis{}.max_block_bytes},
                     1,
                     100ms,
                     {0},
                     {.strategy = {{.strategy = repeated_inline_batches, .payload_bytes = 480'000}}}};
  expect_stable_service(run);
  EXPECT_GT(run.cluster.get_host(3).get_metrics().get_counter("mempool_over_budget_blocks_total", "").get(), 0);
}

TEST(StrategyTest, AbandonedBlocksHaltNothing) {
  constexpr std::size_t kBlockBytes = 160 * kKibibyte;  // Seven exceed twice max_uncommitted_bytes.
  RunningCluster run{
      {.validator_count = 7},
      1,
      100ms,
      {0, 1},
      {.strategy = {{.strategy = pinned_blocks, .payload_bytes = kBlockBytes}}, .proposal_delay_ms = 50}};
  expect_stable_service(run, 20s);
  EXPECT_GE(get_target_count(run, "mempool_abandoned_bytes_total"), 4 * kBlockBytes);
}

TEST(StrategyTest, SiblingsStopGrowingTheDiskOnceTheirLeadersBudgetIsUsed) {
  RunningCluster run{
      {.validator = {.storage = {.max_prezeroed_bytes_per_s = 0}}},
      1,
      100ms,
      {0},
      {.strategy = {{.strategy = malformed_siblings, .payload_bytes = kMaxBatchBytes}}, .proposal_delay_ms = 30}};
  expect_stable_service(run, 20s);
  EXPECT_GT(get_target_count(run, "mempool_over_budget_blocks_total"), 0);
  const SimulatedDisk& disk = run.cluster.get_host(1).get_disk();
  const std::uint64_t used_bytes = disk.get_used_bytes();
  run.cluster.expect_stable_service(10s);
  EXPECT_LT(disk.get_used_bytes(), used_bytes + kMebibyte);
}

class StalledRunTest : public testing::TestWithParam<std::uint32_t> {};

// The liars inflate their round trips, and wait until they lead three terms in a row.
TEST_P(StalledRunTest, OrdersCommitWithinTheResumeTimeout) {
  RunningCluster run{{.validator_count = 10, .liar_heartbeat_delay = 250ms},
                     1,
                     100ms,
                     {0, 1, 2},
                     {.strategy = {{.strategy = stalled_run, .run_length = 3}}, .proposal_delay_ms = GetParam()}};
  run.simulator.run_for(3s);
  const Statistics& statistics = run.cluster.get_statistics();
  const std::uint64_t expected_demotion_count = statistics.byzantine_demotions + 2;
  run.adversary.start_fixed_strategy();
  for (int phase = 0; phase < 60 && statistics.byzantine_demotions < expected_demotion_count; ++phase)
    run.cluster.expect_stable_service(10s);
  EXPECT_GE(statistics.byzantine_demotions, expected_demotion_count);
  fmt::print("longest gap {} ms\n", statistics.max_order_gap_ms);
}

INSTANTIATE_TEST_SUITE_P(ProposalDelayMs, StalledRunTest, testing::Values(280, 500, 530, 700));

// Validator 3 is two seconds behind in execution when the liar's votes stop, so more than f validators do not vote.
TEST(StrategyTest, VotesWithheldDuringAnotherVotersBacklogDemoteNoHonestLeader) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    RunningCluster run{{.costs = kSlowMachineCosts}, seed, 100ms, {0}};
    run.cluster.get_demotion_checker().start_checking({3});
    run.simulator.run_for(2s);
    run.cluster.get_host(3).stall_component(boost::mp11::mp_find<Envelope, ExecutionInput>::value,
                                            run.simulator.get_time() + 3s);
    run.simulator.run_for(2s);
    run.adversary.set_strategy({liar::Behavior::selective_votes});
    run.simulator.run_for(kResumeTimeout);
  }
}

class VoterBacklogTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(VoterBacklogTest, FalseTimeoutsDuringTheBacklogDemoteNoHonestLeader) {
  RunningCluster run{{.costs = kSlowMachineCosts, .max_block_bytes = Genesis{}.max_block_bytes},
                     GetParam(),
                     100ms,
                     {0},
                     {.invented_batch_count = 16}};
  run.adversary.set_strategy({liar::Behavior::expensive_blocks});
  run.cluster.get_host(3).stall_component(boost::mp11::mp_find<Envelope, ExecutionInput>::value,
                                          run.simulator.get_time() + 20s);
  run.cluster.get_demotion_checker().start_checking({3});
  run.simulator.run_for(19s);
  run.adversary.set_strategy({liar::Behavior::selective_votes, liar::Behavior::false_timeouts});
  run.simulator.run_for(kResumeTimeout);
}

INSTANTIATE_TEST_SUITE_P(Seeds, VoterBacklogTest, testing::Range<std::uint64_t>(1, 21));

TEST(StrategyTest, FalseTimeoutsAfterAnotherVotersBacklogDemoteNoHonestLeader) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    RunningCluster run{{.costs = kSlowMachineCosts, .max_block_bytes = Genesis{}.max_block_bytes},
                       seed,
                       100ms,
                       {0},
                       {.invented_batch_count = 16}};
    run.adversary.set_strategy({liar::Behavior::expensive_blocks});
    run.cluster.get_host(3).stall_component(boost::mp11::mp_find<Envelope, ExecutionInput>::value,
                                            run.simulator.get_time() + 20s);
    run.cluster.get_demotion_checker().start_checking({3});
    run.simulator.run_for(20s);
    run.cluster.expect_convergence();
    run.adversary.set_strategy({liar::Behavior::selective_votes, liar::Behavior::false_timeouts});
    run.cluster.expect_stable_service(kResumeTimeout);
  }
}

// The distant voters' fetches must not outlast the nearby validators' timers.
TEST(StrategyTest, BatchesWithheldFromDistantVotersDemoteNoHonestLeader) {
  using enum liar::Behavior;
  for (std::uint64_t seed = 1; seed <= 25; ++seed) {
    SCOPED_TRACE(seed);
    RunningCluster run{{.validator_count = 7}, seed, 100ms, {0, 1}, {.invented_batch_count = 16}};
    for (HostIndex host = 0; host < 7; ++host) {
      for (const HostIndex distant : {5, 6}) run.cluster.get_network().set_round_trip(host, distant, 240ms);
    }
    run.simulator.run_for(3s);
    run.adversary.set_strategy({selective_votes, withheld_batches, replayed_orders, withheld_payloads});
    run.cluster.expect_stable_service(20s);
  }
}

}  // namespace
}  // namespace furrow::sim
