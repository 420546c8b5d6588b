#include "sim/random_run.h"

#include <boost/describe/enum_to_string.hpp>
#include <numeric>

#include "sim/fault_injector.h"

namespace furrow::sim {
namespace {

constexpr std::uint64_t kLargestClusterSeedPeriod = 500;
constexpr std::uint64_t kLargeClusterSeedPeriod = 100;

liar::Options draw_liar_options(Random& random) {
  liar::Options options{
      .lie_percent = random.draw_one_of({20U, 50U, 100U}), .flood_message_count = 1, .flood_batch_bytes = 256};
  for (std::uint64_t count = random.draw_between(1, 6); count > 0; --count) {
    options.behaviors.push_back(static_cast<liar::Behavior>(random.draw_below(liar::kBehaviorCount)));
    // A claim is false only if there is a forged request to claim.
    if (options.behaviors.back() == liar::Behavior::false_validity_claims)
      options.behaviors.push_back(liar::Behavior::forged_orders);
  }
  return options;
}

void draw_byzantine_validators(ClusterOptions& options, Random& random) {
  const std::size_t max_faulty_count = (options.validator_count - 1) / 3;
  std::vector<PeerIndex> validators(options.validator_count);
  std::iota(validators.begin(), validators.end(), 0);
  random.shuffle_elements(validators);
  validators.resize(random.draw_one_of<std::size_t>({0, max_faulty_count, random.draw_between(0, max_faulty_count)}));
  const unsigned twin_percent = random.draw_one_of({0U, 0U, 30U, 100U});
  for (const PeerIndex validator : validators) {
    if (random.draw_chance(twin_percent)) {
      options.twins.push_back(validator);
    } else {
      options.liars[validator] = draw_liar_options(random);
    }
  }
}

// Limits are small, so that a short run rolls segments, writes snapshots, prunes, and syncs in many pieces.
validator::Options draw_validator_options(Random& random) {
  validator::Options options;
  options.storage.segment_bytes = random.draw_one_of({8 * kKibibyte, 64 * kKibibyte, kMebibyte});
  options.storage.snapshot_interval_blocks = random.draw_one_of({8, 20, 100'000});
  options.storage.retention_bytes = random.draw_chance(10) ? 64 * kKibibyte : 0;
  options.storage.nearly_full_free_bytes = 16 * kKibibyte;
  options.storage.min_free_bytes = random.draw_one_of<std::size_t>({1, 4 * kKibibyte});
  if (random.draw_chance(15)) options.mempool.relay_threshold_bytes_per_s = 1;
  if (random.draw_chance(30)) options.mempool.shared_check_threshold_per_s = 1;
  if (random.draw_chance(30)) options.execution.actions_per_step = 1;
  if (random.draw_chance(50)) options.mempool.early_check_threshold_per_s = 0;
  if (random.draw_chance(20)) {
    options.mempool.author_quota_bytes = 16 * kKibibyte;
    options.mempool.capacity_bytes = 64 * kKibibyte;
    options.execution.max_prepared_bytes = 8 * kKibibyte;
    options.execution.max_checking_bytes = kKibibyte;
    options.execution.max_backlog_bytes = kKibibyte;
    options.sync.window_bytes = 64 * kKibibyte;
  }
  options.sync.response_bytes = random.draw_one_of({4 * kKibibyte, kMebibyte, kMebibyte});
  options.sync.snapshot_sync_gap_bytes = random.draw_one_of({kKibibyte, 256 * kMebibyte});
  return options;
}

ClusterOptions draw_cluster_options(std::size_t validator_count, Random& random) {
  ClusterOptions options{.validator_count = validator_count,
                         .commit_rule = random.draw_chance(75) ? CommitRule::three_chain : CommitRule::two_chain,
                         .block_interval_ms = random.draw_chance(90) ? 250U : random.draw_one_of({25U, 100U}),
                         .term_length = random.draw_one_of({4U, 4U, 4U, 5U, 8U}),
                         .max_round_trip = random.draw_one_of<Duration>({500us, 500us, 5ms, 50ms, 200ms}),
                         .max_scheduling_delay = random.draw_one_of<Duration>({20us, 200us, 1ms}),
                         .sync_latency = random.draw_one_of<Duration>({200us, 2ms, 10ms}),
                         .validator = draw_validator_options(random)};
  draw_byzantine_validators(options, random);
  return options;
}

void trace_options(const Simulator& simulator, const ClusterOptions& options) {
  simulator.write_trace(
      "validators={} commit_rule={} block_interval_ms={} term_length={} max_round_trip_us={} twins={}",
      options.validator_count, boost::describe::enum_to_string(options.commit_rule, ""), options.block_interval_ms,
      options.term_length, options.max_round_trip.count(), fmt::join(options.twins, ","));
  for (const auto& [validator, liar_options] : options.liars) {
    for (const liar::Behavior behavior : liar_options.behaviors) {
      simulator.write_trace("liar {}: {} at {}%", validator, boost::describe::enum_to_string(behavior, ""),
                            liar_options.lie_percent);
    }
  }
}

}  // namespace

std::size_t get_validator_count(const RunOptions& options) {
  if (options.validator_count) return *options.validator_count;
  if (options.seed % kLargestClusterSeedPeriod == 0) return 100;
  Random random{~options.seed};
  if (options.seed % kLargeClusterSeedPeriod == 0) return random.draw_between(14, 49);
  return random.draw_chance(5) ? random.draw_between(8, 13) : random.draw_one_of({4, 4, 4, 4, 5, 6, 7, 7});
}

RunResult run_seed(const RunOptions& options) {
  Simulator simulator{options.seed, options.is_verbose};
  Random& random = simulator.get_random();
  Cluster cluster{simulator, draw_cluster_options(get_validator_count(options), random)};
  trace_options(simulator, cluster.get_options());
  FaultInjector injector{cluster};
  cluster.start_processes();
  cluster.get_clients().start_load(random.draw_one_of<Duration>({50ms, 150ms, 400ms}));
  const Duration block_interval = cluster.get_chain().get_block_interval();
  for (std::uint64_t count = random.draw_between(1, 3); count > 0 && !simulator.get_violation(); --count) {
    simulator.run_for(random.draw_duration(0us, 10 * block_interval));
    injector.run_fault_phase(random.draw_duration(100ms, 1s + 16 * block_interval));
    cluster.expect_new_commit(injector.heal_cluster(random.draw_chance(40)));
  }
  injector.heal_cluster(false);
  cluster.expect_convergence();

  Statistics& statistics = cluster.get_statistics();
  statistics.events = simulator.get_event_count();
  statistics.simulated_ms = simulator.get_time().time_since_epoch() / 1ms;
  return {simulator.get_violation(), simulator.get_trace_hash(), statistics};
}

}  // namespace furrow::sim
