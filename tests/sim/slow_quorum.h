#pragma once

#include "sim/adversary.h"
#include "sim/open_loop_load.h"

namespace furrow::sim {

inline constexpr std::size_t kDailyOrdersPerS = 20'000;

// Four sites with 33, 33, 18 and 16% of the validators, round trips of 70 to 215 ms, and shared machines. Each request
// counts as `request_weight` requests.
[[nodiscard]] ClusterOptions make_four_site_options(std::size_t validator_count, std::size_t request_weight);

// The indexes 2, 5, 8 and so on, f in all.
[[nodiscard]] std::vector<PeerIndex> list_every_third_validator(const Chain& chain);

// A load on a cluster in which every third validator does not vote, so that each QC needs the slow machines.
struct SlowQuorum {
  Adversary::Strategy behaviors{liar::Behavior::silence};
  std::size_t requests_per_s = 0;
  Duration duration{};
  std::size_t slow_host_count = 0;
  // Without it, the slow hosts alternate between their full speed and random slowdowns, for seconds or minutes.
  std::optional<int> slowdown_factor;
};

// Starts `cluster` and runs it to its end. The demotion of an honest validator that is not slow is a violation.
[[nodiscard]] OpenLoopLoad::Report run_slow_quorum(Cluster& cluster, const SlowQuorum& options);

// Reports a violation unless 99.9% of the orders and all accepted ones have committed, and neither their latency nor a
// gap between their commits exceeds kResumeTimeout.
void check_service(Simulator& simulator, const OpenLoopLoad::Report& report);

}  // namespace furrow::sim
