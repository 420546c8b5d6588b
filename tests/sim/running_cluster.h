#pragma once

#include <gtest/gtest.h>

#include "common/log.h"
#include "sim/adversary.h"

namespace furrow::sim {

// The default pacing, and the fixed cadence.
inline constexpr std::array<std::uint32_t, 2> kMinBlockIntervalsMs{kDefaultMinBlockIntervalMs, 250};

// A test's cluster, which commits under load. Its destruction fails the test if any promise was broken. The
// environment variable FURROW_SIM_VERBOSE turns on the trace.
struct RunningCluster {
  explicit RunningCluster(ClusterOptions options = {}, std::uint64_t seed = 1, Duration load_interval = 100ms,
                          std::vector<PeerIndex> faulty_validators = {}, liar::Options liar_options = {})
      : simulator{seed, std::getenv("FURROW_SIM_VERBOSE") != nullptr},
        cluster{simulator, std::move(options)},
        adversary{cluster, std::move(faulty_validators), std::move(liar_options)} {
    set_log_level(simulator.is_verbose() ? LogLevel::debug : LogLevel::off);
    cluster.start_processes();
    if (!adversary.get_validators().empty()) cluster.delay_consensus_until_connected();
    cluster.get_clients().start_load(load_interval);
    cluster.expect_convergence();
  }
  ~RunningCluster() { EXPECT_EQ(simulator.get_violation(), std::nullopt); }

  Host& get_leader() { return cluster.get_host(cluster.list_honest_hosts().back()->get_view().consensus.leader); }
  void expect_recovery() {
    cluster.start_processes();
    cluster.expect_new_commit(cluster.list_honest_hosts());
    cluster.expect_convergence();
  }

  Simulator simulator;
  Cluster cluster;
  Adversary adversary;
};

}  // namespace furrow::sim
