#pragma once

#include <optional>
#include <string>

#include "liar/lying_outbox.h"
#include "sim/statistics.h"

namespace furrow::sim {

// docs/simulator.md describes them.
BOOST_DEFINE_ENUM_CLASS(Scenario, mixed, faults, adversary, behavior_pairs, wide_area, fixed_strategy, slow_quorum,
                        slow_machines, epochs)

// With Scenario::behavior_pairs, this many consecutive seeds try each behavior alone and with each other one.
inline constexpr std::size_t kBehaviorPairCount = liar::kBehaviorCount * (liar::kBehaviorCount + 1) / 2;

struct RunOptions {
  std::uint64_t seed = 0;
  // Without it, the seed chooses: 100 validators for one seed in 500, and mostly small clusters otherwise.
  std::optional<std::size_t> validator_count;
  bool is_verbose = false;
  Scenario scenario = Scenario::mixed;
  // If not empty, the only strategy of the adversary.
  std::vector<liar::Behavior> behaviors;
  // See Simulator::ignore_violations.
  std::string ignored_prefix;
  // For Scenario::slow_quorum and Scenario::slow_machines.
  std::uint32_t duration_s = 180;
  // For Scenario::slow_quorum.
  int slowdown_factor = 4;
};

struct RunResult {
  std::optional<std::string> violation;
  std::uint64_t trace_hash = 0;
  Statistics statistics;
};

[[nodiscard]] std::size_t get_validator_count(const RunOptions& options);

// Runs one cluster through its scenario. The result is a function of the options other than `is_verbose`.
[[nodiscard]] RunResult run_seed(const RunOptions& options);

}  // namespace furrow::sim
