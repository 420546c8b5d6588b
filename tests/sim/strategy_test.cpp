// The adversary's fixed strategies. Cluster::expect_stable_service checks order gaps, refusals and demotions.
#include <gtest/gtest-spi.h>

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

// Expected to fail: a known issue. Each faulty term lasts as long as a distant honest quorum could need.
TEST(StrategyTest, ThreeStallingLeadersInARowExceedTheResumeTimeout) {
  const auto run_cluster = [] {
    RunningCluster run{{.validator_count = 10, .liar_heartbeat_delay = 250ms},
                       1,
                       100ms,
                       {0, 1, 2},
                       {.strategy = {{.strategy = stalled_run, .run_length = 3}}, .proposal_delay_ms = 530}};
    run.simulator.run_for(3s);
    run.adversary.start_fixed_strategy();
    run.cluster.expect_stable_service(10min);
  };
  EXPECT_NONFATAL_FAILURE(run_cluster(), "on a stable network");
}

// Expected to fail in some seed: a known issue. The other validators cannot tell the needed voter's backlog from a
// leader's stall.
TEST(StrategyTest, VotesWithheldDuringAnotherVotersBacklogCanDemoteAnHonestLeader) {
  const auto run_seeds = [] {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      RunningCluster run{{.costs = kSlowMachineCosts, .max_block_bytes = Genesis{}.max_block_bytes},
                         seed,
                         100ms,
                         {0},
                         {.invented_batch_count = 16}};
      run.adversary.set_strategy({liar::Behavior::expensive_blocks});
      run.cluster.get_host(3).stall_component(boost::mp11::mp_find<Envelope, ExecutionInput>::value,
                                              run.simulator.get_time() + 20s);
      run.cluster.get_demotion_checker().start_checking(3);
      run.simulator.run_for(19s);
      run.adversary.set_strategy({liar::Behavior::selective_votes, liar::Behavior::false_timeouts});
      run.simulator.run_for(kResumeTimeout);
      if (run.simulator.get_violation()) return;
    }
  };
  EXPECT_NONFATAL_FAILURE(run_seeds(), "demotion: honest validator");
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
