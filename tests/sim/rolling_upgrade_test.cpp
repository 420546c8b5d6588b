#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/change_rules.h"
#include "sim/operators.h"
#include "sim/running_cluster.h"
#include "storage/epoch_file.h"

namespace furrow::sim {
namespace {

constexpr RulesVersion kNextVersion = kRulesVersion + 1;

// Seven validators, of which two may fail. Snapshots are frequent, so restarts restore them.
class RollingUpgradeTest : public testing::Test {
 protected:
  void install_programs(std::initializer_list<HostIndex> hosts, RulesVersion version) {
    for (const HostIndex index : hosts) {
      Operators::install_program(cluster.get_host(index), version);
      run.expect_recovery();
    }
  }

  void submit_activation(HostIndex host, std::uint16_t min_signal_count) {
    Operators::submit_change(cluster.get_host(host),
                             operators.sign_operation(ActivateRules{kNextVersion, min_signal_count}));
    run.simulator.run_for(2s);
  }

  void send_false_signals(HostIndex liar) {
    for (PeerIndex peer = 0; peer < 7; ++peer) {
      if (peer != liar) cluster.get_host(liar).get_outbox().send_to_peer(peer, RulesSignal{kNextVersion});
    }
  }

  // Submits an activation, and returns the view changes of the next 22 s.
  std::int64_t count_view_changes(std::uint16_t min_signal_count) {
    const Metric& view_changes = cluster.get_host(0).get_metrics().get_counter("consensus_view_changes_total", "");
    const std::int64_t initial_count = view_changes.get();
    submit_activation(0, min_signal_count);
    run.simulator.run_for(20s);
    return view_changes.get() - initial_count;
  }

  [[nodiscard]] RulesVersion get_active_version() const {
    return cluster.get_epochs().get_latest_chain().get_epoch().rules_version;
  }

  RunningCluster run{{.validator_count = 7, .validator = {.storage = {.snapshot_interval_blocks = 20}}}};
  Cluster& cluster = run.cluster;
  Operators operators{cluster};
};

TEST_F(RollingUpgradeTest, ActivatesWithTheLastNeededSignalAndForgetsThatOfARollback) {
  install_programs({0, 1, 2, 3, 4}, kNextVersion);
  submit_activation(0, 6);
  install_programs({4}, kRulesVersion);
  install_programs({5}, kNextVersion);
  cluster.expect_stable_service(2s);
  ASSERT_EQ(get_active_version(), kRulesVersion);
  EXPECT_EQ(cluster.get_host(6).get_view().consensus.signal_count, 5);

  Operators::install_program(cluster.get_host(4), kNextVersion);
  cluster.expect_progress("the stop of the outdated host", 5s, [&] { return !cluster.get_host(6).is_running(); });
  EXPECT_EQ(get_active_version(), kNextVersion);
  cluster.expect_new_commit({&cluster.get_host(0)});
  EXPECT_EQ(cluster.get_host(0).get_view().consensus.signal_count, 0);
  install_programs({6}, kNextVersion);
}

TEST_F(RollingUpgradeTest, AnOutdatedHostStopsWhateverItsDiskHolds) {
  install_programs({0, 1, 2, 3, 4, 5, 6}, kNextVersion);
  Host& host = cluster.get_host(6);
  const SimulatedDisk::Image old_image = host.get_disk().copy_image();
  submit_activation(0, 7);
  operators.start_changes(200ms);
  run.simulator.run_for(3s);
  operators.stop_changes();
  ASSERT_EQ(get_active_version(), kNextVersion);
  const SimulatedDisk::Image current_image = host.get_disk().copy_image();
  SimulatedDisk::Image image_without_epochs = current_image;
  ASSERT_EQ(image_without_epochs.erase(storage::kEpochFileName), 1U);

  host.set_max_rules_version(kRulesVersion);
  for (const SimulatedDisk::Image& image : {current_image, image_without_epochs, old_image, SimulatedDisk::Image{}}) {
    host.replace_disk(image);
    host.start_process();
    cluster.expect_progress("the stop of the outdated host", 5s, [&] { return !host.is_running(); });
  }
  install_programs({6}, kNextVersion);
}

TEST_F(RollingUpgradeTest, FalseSignalsActivateNothingThatAQuorumLacks) {
  install_programs({0, 1, 2, 3}, kNextVersion);
  send_false_signals(5);
  send_false_signals(6);
  submit_activation(0, 6);
  EXPECT_EQ(cluster.get_host(0).get_view().consensus.signal_count, 6);
  run.simulator.run_for(10s);
  EXPECT_EQ(get_active_version(), kRulesVersion);
  EXPECT_TRUE(std::ranges::all_of(cluster.get_hosts(), [](const auto& host) { return host->is_running(); }));

  for (const HostIndex index : {4, 5, 6}) Operators::install_program(cluster.get_host(index), kNextVersion);
  cluster.expect_progress("the activation", 10s, [&] { return get_active_version() == kNextVersion; });
  run.expect_recovery();
}

TEST_F(RollingUpgradeTest, ASignalToOnlySomeValidatorsGetsNoLeaderDemoted) {
  install_programs({0, 1, 2, 3, 4, 5}, kNextVersion);
  run.simulator.run_for(10s);
  cluster.get_demotion_checker().start_checking({6});
  for (PeerIndex peer = 0; peer < 3; ++peer)
    cluster.get_host(6).get_outbox().send_to_peer(peer, RulesSignal{kNextVersion});
  submit_activation(0, 7);
  run.simulator.run_for(20s);
  EXPECT_EQ(get_active_version(), kNextVersion);
}

TEST_F(RollingUpgradeTest, AWaitingActivationOutlastsTheKeyOfASurplusSigner) {
  install_programs({0, 1, 2, 3}, kNextVersion);
  run.simulator.run_for(6s);  // Until the restarted validators count as holders of the history.
  SignedChange activation = operators.sign_operation(ActivateRules{kNextVersion, 5});
  const Hash digest = hash_change(cluster.get_chain().get_id(), activation.change);
  const crypto::Signer& signer = cluster.get_signer(6);
  activation.signatures.push_back({signer.get_public_key(), signer.sign_message(digest.bytes)});
  Operators::submit_change(cluster.get_host(0), activation);
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(6, true));
  run.simulator.run_for(3s);
  ASSERT_EQ(cluster.get_epochs().get_latest_number(), 1U);
  install_programs({4}, kNextVersion);
  cluster.expect_progress("the activation", 10s, [&] { return get_active_version() == kNextVersion; });
}

TEST_F(RollingUpgradeTest, AReplacementJustAfterRestartsWaitsAtMostEightSeconds) {
  install_programs({0, 1, 2, 3}, kNextVersion);
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(6, true));
  run.simulator.run_for(8s);
  EXPECT_EQ(cluster.get_epochs().get_latest_number(), 1U);
}

// Expected to fail: a known issue. Hosts 5 and 6 are faulty and host 4 is outdated, so more than f do not vote.
TEST_F(RollingUpgradeTest, FalseSignalsAndAnOutdatedValidatorFailNoTerm) {
  install_programs({0, 1, 2, 3}, kNextVersion);
  send_false_signals(5);
  send_false_signals(6);
  EXPECT_EQ(count_view_changes(7), 0) << "min_signal_count is the validator count";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_view_changes(6), 0), "count_view_changes(6)");
}

TEST_F(RollingUpgradeTest, FalseSignalsCostOneTermInTenSeconds) {
  install_programs({0, 1, 2, 3}, kNextVersion);
  send_false_signals(5);
  send_false_signals(6);
  EXPECT_LE(count_view_changes(6), 3);
}

}  // namespace
}  // namespace furrow::sim
