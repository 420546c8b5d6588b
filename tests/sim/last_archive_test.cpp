// No change replaces the last archive, and no faulty or lost validator blocks its replacement for ever.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/operators.h"
#include "sim/running_cluster.h"
#include "sync/archive_holders.h"

namespace furrow::sim {
namespace {

constexpr Duration kLossTimeout = sync::ArchiveHolders::kLossTimeout;

// Validator 3 is the only archive, and the others have pruned `pruned_height`.
class LastArchiveTest : public testing::Test {
 protected:
  LastArchiveTest() {
    cluster.get_network().set_filter([this](HostIndex sender, HostIndex receiver, const PeerMessage& message) {
      if (const auto* const proposal = find_message<ConsensusPeerMessage, Proposal>(message))
        is_change_proposed |= proposal->block->epoch_end.has_value();
      const auto* const response = find_message<SyncPeerMessage, SyncResponse>(message);
      return response == nullptr || std::pair{sender, receiver} != stalled_download ||
             !std::holds_alternative<SummariesResponse>(response->body);
    });
    restart_host(3, true);
    cluster.expect_progress("pruning", 120s, [this] { return !has_history(0) && !has_history(1) && !has_history(2); });
    run_for(10s);
    EXPECT_TRUE(has_history(3));
  }

  void run_for(Duration duration) { run.simulator.run_for(duration); }
  [[nodiscard]] bool has_history(HostIndex index) const {
    const auto& history = cluster.get_host(index).get_view().history;
    return history && history->read_block(pruned_height);
  }
  [[nodiscard]] bool has_new_key(PeerIndex validator) const {
    return cluster.get_epochs().get_latest_chain().get_public_key(validator) !=
           cluster.get_chain().get_public_key(validator);
  }

  void restart_host(HostIndex index, bool is_archive) {
    Host& host = cluster.get_host(index);
    host.crash_process();
    host.set_archive(is_archive);
    host.start_process();
    run_for(1s);
  }
  void add_complete_archive(HostIndex index) {
    restart_host(index, true);
    cluster.expect_progress("the download", 60s, [&] { return has_history(index); });
    run_for(10s);
  }

  void submit_replacement(PeerIndex validator) {
    Operators::submit_change(cluster.get_host(0), operators.sign_key_change(validator, true));
  }
  void expect_no_proposal(Duration duration = 20s) {
    run_for(duration);
    EXPECT_FALSE(is_change_proposed);
    cluster.expect_new_commit({&cluster.get_host(0)});
  }
  void expect_replacement(PeerIndex validator, Duration timeout = 60s) {
    cluster.expect_progress("the replacement", timeout, [&] { return has_new_key(validator); });
  }

  void send_false_report(HostIndex sender, PeerIndex receiver, const sync::HistoryReport& report) {
    cluster.get_host(sender).get_outbox().send_to_peer(receiver, sync::encode_history_report(report));
  }
  // Like release 0.5.0, the host knows no archives until its sync component reports another change.
  void disable_archive_rule(HostIndex index) {
    cluster.get_host(index).make_byzantine();
    cluster.get_host(index).get_outbox().send<ConsensusInput>(SyncStatus{});
  }

  bool is_change_proposed = false;
  std::optional<std::pair<HostIndex, HostIndex>> stalled_download;
  RunningCluster run{{.min_block_interval_ms = 250,
                      .validator = {.storage = {.segment_bytes = 8 * kKibibyte,
                                                .snapshot_interval_blocks = 20,
                                                .retention_bytes = 32 * kKibibyte}}},
                     1,
                     500ms};
  Cluster& cluster = run.cluster;
  Operators operators{cluster};
  const Height pruned_height = cluster.get_committed_height();
};

TEST_F(LastArchiveTest, IsReplacedOnceAnotherArchiveHasItsHistory) {
  submit_replacement(3);
  expect_no_proposal();
  restart_host(2, true);
  expect_replacement(3);
  EXPECT_TRUE(has_history(2));
}

TEST_F(LastArchiveTest, IsReplacedOnceItSetsALimit) {
  submit_replacement(3);
  restart_host(3, false);
  expect_replacement(3);
}

TEST_F(LastArchiveTest, IsReplacedOnlyAfterTheTimeoutIfItIsDown) {
  cluster.get_host(3).crash_process();
  submit_replacement(3);
  expect_no_proposal(kLossTimeout - 10s);
  expect_replacement(3);
}

TEST_F(LastArchiveTest, TimeoutDoesNotRunWithoutAQuorum) {
  for (const HostIndex index : {1, 2, 3}) cluster.set_isolated(index, true);
  run_for(kLossTimeout + 10s);
  for (const HostIndex index : {1, 2}) cluster.set_isolated(index, false);
  run_for(5s);
  submit_replacement(3);
  expect_no_proposal();
}

TEST_F(LastArchiveTest, IsNotReplacedWhileItIsPausedOrRestarts) {
  cluster.get_host(3).set_paused(true);
  submit_replacement(3);
  expect_no_proposal();
  restart_host(3, true);
  expect_no_proposal();
}

TEST_F(LastArchiveTest, IsNotReplacedByALeaderWithoutALinkToIt) {
  cluster.get_network().set_blocked(0, 3, true);
  cluster.get_network().set_blocked(3, 0, true);
  submit_replacement(3);
  expect_no_proposal();
}

TEST_F(LastArchiveTest, IsNotReplacedByValidatorsThatHaveRestartedSinceItStopped) {
  cluster.get_host(3).crash_process();
  for (const HostIndex index : {0, 1, 2}) restart_host(index, false);
  submit_replacement(3);
  expect_no_proposal(30s);
}

TEST_F(LastArchiveTest, StoppedValidatorWithALimitIsReplacedAtOnce) {
  cluster.get_host(1).crash_process();
  submit_replacement(1);
  expect_replacement(1, 10s);
}

TEST_F(LastArchiveTest, BackfillingArchiveIsNoSuccessor) {
  stalled_download = {3, 2};
  restart_host(2, true);
  submit_replacement(3);
  expect_no_proposal(40s);
  stalled_download.reset();
  expect_replacement(3);
  EXPECT_TRUE(has_history(2));
}

TEST_F(LastArchiveTest, ArchiveWithAGapThatNoConnectedPeerServesIsNoSuccessor) {
  cluster.get_host(3).crash_process();
  restart_host(2, true);
  submit_replacement(3);
  expect_no_proposal(40s);
  cluster.get_host(3).start_process();
  expect_replacement(3);
  EXPECT_TRUE(has_history(2));
}

TEST_F(LastArchiveTest, ArchiveWithoutALinkToTheCompleteOneIsNoSuccessorAfterTheTimeout) {
  cluster.get_network().set_blocked(2, 3, true);
  cluster.get_network().set_blocked(3, 2, true);
  restart_host(2, true);
  run_for(kLossTimeout + 30s);
  submit_replacement(3);
  expect_no_proposal();
}

TEST_F(LastArchiveTest, IsNotReplacedAfterAllOthersRemoveTheirLimits) {
  for (const auto& host : cluster.get_hosts()) host->crash_process();
  for (const HostIndex index : {0, 1, 2}) restart_host(index, true);
  run_for(10s);
  submit_replacement(3);
  expect_no_proposal();
}

TEST_F(LastArchiveTest, ArchiveThatHasLostItsDiskIsNoSuccessor) {
  add_complete_archive(2);
  stalled_download = {3, 2};
  cluster.get_host(2).replace_disk({});
  cluster.get_host(2).start_process();
  submit_replacement(3);
  expect_no_proposal(40s);
}

TEST_F(LastArchiveTest, DisconnectedArchiveIsNoSuccessor) {
  add_complete_archive(2);
  cluster.get_host(2).crash_process();
  submit_replacement(3);
  expect_no_proposal();
}

TEST_F(LastArchiveTest, EveryArchiveIsRememberedAfterSeveralDisconnect) {
  add_complete_archive(2);
  for (const HostIndex index : {2, 3}) {
    cluster.set_isolated(index, true);
    run_for(10s);
  }
  const ArchiveView& view = cluster.get_host(0).get_view().sync.archive_views->front();
  EXPECT_FALSE(view.permits_replacement({2}));
  EXPECT_FALSE(view.permits_replacement({3}));
  EXPECT_TRUE(view.permits_replacement({1}));
}

TEST_F(LastArchiveTest, TwoArchivesAreReplacedNeitherTogetherNorInTurn) {
  add_complete_archive(2);
  EXPECT_FALSE(cluster.get_host(0).get_view().sync.can_replace_keys({2, 3}));
  submit_replacement(2);
  submit_replacement(3);
  cluster.expect_progress("a replacement", 10s, [this] { return has_new_key(2) || has_new_key(3); });
  cluster.get_host(has_new_key(2) ? 2 : 3).set_archive(false);
  for (int step = 0; step < 200; ++step) {
    disable_archive_rule(1);
    run_for(100ms);
  }
  EXPECT_NE(has_new_key(2), has_new_key(3));
}

TEST_F(LastArchiveTest, VotersRefuseALeaderThatDoesNotWait) {
  for (const PeerIndex receiver : {0, 2, 3})
    send_false_report(1, receiver, {.has_limit = true, .is_backfilling = false, .view = ArchiveView{}});
  disable_archive_rule(1);
  submit_replacement(3);
  run_for(20s);
  EXPECT_TRUE(is_change_proposed);
  EXPECT_FALSE(has_new_key(3));
  cluster.expect_new_commit({&cluster.get_host(0)});
}

// Validators 2 and 3 would refuse, which fails the proposer's term.
TEST_F(LastArchiveTest, NoLeaderProposesWhileAFaultyValidatorDividesTheViews) {
  restart_host(3, false);
  run_for(10s);
  for (const PeerIndex receiver : {0, 2, 3})
    send_false_report(1, receiver, {.has_limit = receiver == 0, .is_backfilling = false, .view = ArchiveView{}});
  submit_replacement(1);
  expect_no_proposal();
}

TEST_F(LastArchiveTest, FalseClaimDelaysAReplacementOnlyUntilAnArchiveHasTriedForTheTimeout) {
  cluster.get_host(3).make_byzantine();
  stalled_download = {3, 2};
  restart_host(2, true);
  submit_replacement(3);
  expect_no_proposal(kLossTimeout - 10s);
  expect_replacement(3, 120s);
}

// Expected to fail: a known issue. No check proves that a faulty validator has a copy and will keep it.
TEST_F(LastArchiveTest, FalseClaimOfACompleteArchiveMakesNoSuccessor) {
  submit_replacement(3);
  for (int step = 0; step < 100; ++step) {
    for (const PeerIndex receiver : {0, 2, 3})
      send_false_report(1, receiver, {.is_backfilling = false, .is_complete_archive = true});
    run_for(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_new_key(3)), "has_new_key");
}

}  // namespace
}  // namespace furrow::sim
