#pragma once

#include "sim/adversary.h"
#include "sim/stage_recorder.h"
#include "sim/starvation.h"
#include "sim/test_networks.h"

namespace furrow::sim {

struct LatencyScenario {
  TestNetwork network = TestNetwork::ten_regions;
  std::size_t validator_count = 100;
  CommitRule commit_rule = CommitRule::three_chain;
  std::uint32_t term_length = Genesis{}.term_length;
  std::uint32_t min_block_interval_ms = kDefaultMinBlockIntervalMs;
  std::uint64_t uplink_mbit_per_s = 1'000;
  // By default, the network's.
  std::optional<std::uint64_t> lost_packets_per_million;

  std::size_t orders_per_s = 20'000;
  // A twentieth of the periods of 50 ms have this multiple of the mean rate.
  double burst_factor = 4;
  // The kth entry validator gets a share of the orders that is proportional to k to the power of minus this.
  double entry_skew = 0;
  // See LinkOptions::request_weight. By default, 1,000 requests a second stand for the load.
  std::optional<std::size_t> request_weight;

  // The faulty validators are the first f on three sites, and every third elsewhere. They crash, or run `behaviors`.
  bool has_crashes = false;
  Adversary::Strategy behaviors;
  // Liars get orders too, so that they author batches. Those orders are not measured.
  bool loads_liars = false;
  // Added to the round trips that honest validators measure to liars.
  std::uint32_t round_trip_inflation_ms = 0;

  // Uses kSharedMachineCosts, with which the components compete for two cores.
  bool has_shared_machines = false;
  // From the end of the warm-up, this many random honest validators are slower by `slowdown_factor`.
  std::size_t slow_host_count = 0;
  int slowdown_factor = 4;
  bool spares_slow_hosts = false;        // They get no orders.
  std::optional<Starvation> starvation;  // It replaces the slowdown.

  // A change commits before the warm-up, so that the measurement is in epoch 1.
  bool starts_after_change = false;
  // Under a hundredth of the load, in which the validators learn the round times.
  int warmup_s = 20;
  int duration_s = 10;
  std::uint64_t seed = 1;
  bool is_verbose = false;
};

struct LatencyReport {
  // In ms. A refused or uncommitted order counts as infinitely slow.
  struct Percentiles {
    double p50 = 0;
    double p99 = 0;
    double max = 0;
  };

  std::size_t order_count = 0;
  std::size_t refused_count = 0;
  std::size_t uncommitted_count = 0;
  // From the submission until the entry validator reports the commit.
  Percentiles at_validator;
  // With the round trip of a client at the first site.
  Percentiles at_client;
  std::array<double, StageRecorder::kStageNames.size()> mean_stages_ms{};
  double block_interval_ms = 0;
  // The share of the time that lies between two proposals that are over 50 ms apart.
  double long_round_percent = 0;
  // The share of the blocks that liars proposed.
  double liar_block_percent = 0;
  std::int64_t view_change_count = 0;
  // The mean at an honest validator.
  double received_messages_per_s = 0;
  // The requests in broadcast batches, as a share of the submitted ones.
  double broadcast_share = 0;
  std::optional<std::string> violation;
};

// Measures the latency of open-loop orders in simulated time.
[[nodiscard]] LatencyReport measure_latency(const LatencyScenario& scenario);
[[nodiscard]] std::string format_report(const LatencyReport& report);

}  // namespace furrow::sim
