// The limits on waiting changes, and their delivery.

#include <gtest/gtest.h>

#include "sim/operators.h"
#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

class ChangePoolTest : public testing::Test {
 protected:
  ChangePoolTest() {
    cluster.get_network().set_filter([this](HostIndex sender, HostIndex receiver, const PeerMessage& message) {
      if (find_message<ConsensusPeerMessage, SignedChange>(message) == nullptr) return true;
      ++sent_change_counts[{sender, receiver}];
      return std::pair{sender, receiver} != blocked_link;
    });
  }

  [[nodiscard]] const Chain& get_chain() const { return cluster.get_epochs().get_latest_chain(); }
  [[nodiscard]] bool has_new_key(PeerIndex validator) const {
    return get_chain().get_public_key(validator) != cluster.get_chain().get_public_key(validator);
  }

  [[nodiscard]] bool is_draining(HostIndex host) const {
    return cluster.get_host(host).get_view().consensus.health == ChainHealth::draining;
  }
  void report_sync_status(const SyncStatus& status) {
    for (HostIndex host = 0; host < 4; ++host) cluster.get_host(host).get_outbox().send<ConsensusInput>(status);
  }

  std::map<std::pair<HostIndex, HostIndex>, std::size_t> sent_change_counts;
  std::optional<std::pair<HostIndex, HostIndex>> blocked_link;  // Only for changes.
  RunningCluster run;
  Cluster& cluster = run.cluster;
  Operators operators{cluster};
};

TEST_F(ChangePoolTest, AlternatingChangesOfOneOperatorAreSentOnceAndOneCommits) {
  const std::array changes{operators.sign_key_change(3, true), operators.sign_key_change(3, true)};
  for (std::size_t index = 0; index < 300; ++index) {
    Operators::submit_change(cluster.get_host(0), changes[index % 2]);
    run.simulator.run_for(10ms);
  }
  EXPECT_EQ((sent_change_counts[{0, 1}]), 1U);
  EXPECT_TRUE(has_new_key(3));
}

TEST_F(ChangePoolTest, ExpiringChangesOfOneOperatorHaveARateLimit) {
  for (int index = 0; index < 120; ++index) {
    Operators::submit_change(cluster.get_host(0), operators.sign_key_change(3, true, 50ms));
    run.simulator.run_for(100ms);
  }
  EXPECT_EQ((sent_change_counts[{0, 1}]), 3U);
}

TEST_F(ChangePoolTest, ReplayedActivationsDoNotDelayAReplacement) {
  std::vector<SignedChange> activations;
  for (int hours = 1; hours <= 20; ++hours)
    activations.push_back(operators.sign_operation(ActivateRules{kRulesVersion + 1, 4}, {}, hours * 1h));
  const SignedChange replacement = operators.sign_key_change(3, false);
  for (int step = 0; step < 10; ++step) {
    for (const SignedChange& activation : activations) Operators::submit_change(cluster.get_host(3), activation);
    if (step == 1) Operators::submit_change(cluster.get_host(0), replacement);
    run.simulator.run_for(300ms);
  }
  EXPECT_TRUE(has_new_key(3));
}

TEST_F(ChangePoolTest, AReplacedValidatorDrainsWithoutACopyFromTheSubmissionsValidator) {
  blocked_link = {0, 3};
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(3, false));
  run.simulator.run_for(200ms);
  EXPECT_EQ(cluster.get_host(3).get_view().consensus.health, ChainHealth::draining);
}

TEST_F(ChangePoolTest, AReplacedValidatorDrainsUntilTheDeadlineOfAWaitingChange) {
  run.simulator.run_for(1s);
  // Validator 3 has no cause to expect that the change waits, so the others' refusals keep it from committing.
  for (HostIndex host = 0; host < 3; ++host) {
    cluster.get_host(host).get_outbox().send<ConsensusInput>(
        SyncStatus{.is_history_scarce = true, .scarce_history_holders = {0, 3}});
  }
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(3, false, 70s));
  run.simulator.run_for(65s);
  EXPECT_EQ(cluster.get_host(3).get_view().consensus.health, ChainHealth::draining);
  run.simulator.run_for(10s);
  EXPECT_NE(cluster.get_host(3).get_view().consensus.health, ChainHealth::draining);
}

TEST_F(ChangePoolTest, AValidatorAcceptsRequestsWhileItsReplacementWaitsAndDrainsAgainBeforeIt) {
  run.simulator.run_for(1s);
  report_sync_status({.is_history_scarce = true});
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(3, false, 70s));
  run.simulator.run_for(2s);
  EXPECT_TRUE(is_draining(3));
  run.simulator.run_for(10s);
  EXPECT_FALSE(is_draining(3));
  report_sync_status({});
  run.simulator.run_for(900ms);
  EXPECT_TRUE(is_draining(3));
  EXPECT_FALSE(has_new_key(3));
  run.simulator.run_for(3s);
  EXPECT_TRUE(has_new_key(3));
}

TEST_F(ChangePoolTest, AValidatorWhoseReplacementWaitsDrainsAgainAfterANewLinkOrAChangeOfHolders) {
  run.simulator.run_for(1s);
  report_sync_status({.is_history_scarce = true});
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(3, false, 70s));
  run.simulator.run_for(12s);
  ASSERT_FALSE(is_draining(3));
  report_sync_status({.is_history_scarce = true, .scarce_history_holders = {0}});
  run.simulator.run_for(200ms);
  EXPECT_TRUE(is_draining(3));
  run.simulator.run_for(12s);
  ASSERT_FALSE(is_draining(3));
  for (const bool is_up : {false, true}) cluster.get_host(3).get_outbox().send<ConsensusInput>(LinkChanged{0, is_up});
  run.simulator.run_for(200ms);
  EXPECT_TRUE(is_draining(3));
}

TEST_F(ChangePoolTest, APeerThatKeepsRestartingDrainsAWaitingValidatorForABoundedTime) {
  run.simulator.run_for(1s);
  report_sync_status({.is_history_scarce = true});
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(3, false, 70s));
  Duration drain_time{};
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    for (const bool is_up : {false, true}) cluster.get_host(3).get_outbox().send<ConsensusInput>(LinkChanged{0, is_up});
    report_sync_status({.is_history_scarce = true});
    run.simulator.run_for(3s);
    if (is_draining(3)) drain_time += 3s;
  }
  EXPECT_GE(drain_time, 6s);
  EXPECT_LE(drain_time, 27s);
  report_sync_status({});
  run.simulator.run_for(200ms);
  EXPECT_TRUE(is_draining(3));
}

TEST_F(ChangePoolTest, AReplacedValidatorPassesOnAChangeThatOnlyItGot) {
  cluster.get_host(0).get_outbox().send_to_peer(3, ConsensusPeerMessage{operators.sign_key_change(3, false)});
  run.simulator.run_for(200ms);
  for (HostIndex host = 0; host < 3; ++host) EXPECT_EQ((sent_change_counts[{3, host}]), 1U);
}

TEST_F(ChangePoolTest, NoKeyIsReplacedWhileTheHistoryIsScarce) {
  const auto report_history = [this](bool is_scarce) {
    for (HostIndex host = 0; host < 4; ++host)
      cluster.get_host(host).get_outbox().send<ConsensusInput>(SyncStatus{.is_history_scarce = is_scarce});
  };
  run.simulator.run_for(1s);
  report_history(true);
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(3, false));
  run.simulator.run_for(5s);
  EXPECT_FALSE(has_new_key(3));
  report_history(false);
  run.simulator.run_for(3s);
  EXPECT_TRUE(has_new_key(3));
}

TEST_F(ChangePoolTest, AValidatorWithoutACopyIsReplacedWhileTheHistoryIsScarce) {
  run.simulator.run_for(1s);
  for (HostIndex host = 0; host < 4; ++host) {
    cluster.get_host(host).get_outbox().send<ConsensusInput>(
        SyncStatus{.is_history_scarce = true, .replaceable_validators = {3}});
  }
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(2, true));
  run.simulator.run_for(3s);
  EXPECT_FALSE(has_new_key(2));
  Operators::submit_change(cluster.get_host(0), operators.sign_key_change(3, false));
  run.simulator.run_for(3s);
  EXPECT_TRUE(has_new_key(3));
}

// Each of these changes would cost its sender 32 signature checks, of a burst of 490.
TEST(ChangePoolCapacityTest, ChangesOfAllOperatorsLeaveRoomForTheQuorums) {
  RunningCluster run{{.validator_count = 28}};
  Operators operators{run.cluster};
  for (PeerIndex validator = 1; validator < 27; ++validator)
    Operators::submit_change(run.cluster.get_host(0), operators.sign_key_change(validator, true, 900ms));
  Operators::submit_change(run.cluster.get_host(0), operators.sign_key_change(27, false, 900ms));
  run.simulator.run_for(200ms);
  EXPECT_EQ(run.cluster.get_host(27).get_view().consensus.health, ChainHealth::draining);
}

}  // namespace
}  // namespace furrow::sim
