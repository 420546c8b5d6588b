// Faults at chosen steps of an epoch's boundary. The cluster's checkers verify agreement and durability throughout.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/operators.h"
#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

EpochNumber get_epoch(const RunningCluster& run) { return run.cluster.get_epochs().get_latest_number(); }

void expect_epoch(RunningCluster& run, EpochNumber number, Duration timeout = 20s) {
  run.cluster.expect_progress("the next epoch", timeout, [&] { return get_epoch(run) >= number; });
}

SignedChange sign_rename(Operators& operators, const std::string& name) {
  return operators.sign_change({.index = 0, .name = name}, false);
}

const VoteData* find_vote_data(const PeerMessage& message) {
  const auto* const vote = find_message<ConsensusPeerMessage, Vote>(message);
  return vote != nullptr ? &vote->data : nullptr;
}

// Two changes have one sequence number. The second replaces the first in the pools when that has been proposed.
TEST(EpochFaultTest, OneOfTwoClosingBlocksCommitsAfterATimeoutAtAnyDepth) {
  for (const CommitRule rule : {CommitRule::three_chain, CommitRule::two_chain}) {
    for (std::uint64_t depth = 0; depth <= (rule == CommitRule::three_chain ? 2 : 1); ++depth) {
      SCOPED_TRACE(depth);
      RunningCluster run{{.commit_rule = rule}};
      Operators operators{run.cluster};
      std::optional<Height> first_closing_height;
      run.cluster.get_network().set_filter([&](HostIndex, HostIndex, const PeerMessage& message) {
        const VoteData* const vote = find_vote_data(message);
        if (vote != nullptr && !first_closing_height) first_closing_height = vote->find_closing_height();
        return vote == nullptr || !first_closing_height || vote->height != *first_closing_height + depth;
      });
      const SignedChange second_change = sign_rename(operators, "second");
      Operators::submit_change(run.cluster.get_host(0), sign_rename(operators, "first"));
      ASSERT_TRUE(run.simulator.run_until([&] { return first_closing_height.has_value(); }, 20s, 100us));
      Operators::submit_change(run.cluster.get_host(1), second_change);
      expect_epoch(run, 1);
      run.expect_recovery();
      EXPECT_EQ(get_epoch(run), 1U);
      EXPECT_EQ(run.cluster.get_epochs().get_latest_chain().get_genesis().validators[0].name,
                depth == 0 ? "second" : "first");
    }
  }
}

// The replaced validator alone gets the votes that end the epoch. If it hides the certificate, the others form another.
TEST(EpochFaultTest, TheEpochEndsIfOnlyTheReplacedValidatorHasTheClosingCertificate) {
  constexpr HostIndex kReplacedHost = 1;
  for (const bool is_hidden : {false, true}) {
    SCOPED_TRACE(is_hidden);
    RunningCluster run;
    Operators operators{run.cluster};
    const auto has_proof = [&](HostIndex index) {
      const Host& host = run.cluster.get_host(index);
      return host.is_running() && host.get_view().epochs != nullptr;
    };
    bool has_closing_vote = false;
    bool drops_votes = true;
    run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex receiver, const PeerMessage& message) {
      const VoteData* const vote = find_vote_data(message);
      const bool is_closing =
          vote != nullptr && vote->committed_header && vote->committed_header->height == vote->find_closing_height();
      has_closing_vote |= is_closing;
      if (is_closing && drops_votes) return receiver == kReplacedHost;
      return !is_hidden || sender != kReplacedHost || !has_closing_vote || has_proof(0);
    });
    Operators::submit_change(run.cluster.get_host(0), operators.sign_key_change(kReplacedHost, false));
    expect_epoch(run, 1);
    EXPECT_TRUE(has_closing_vote);
    EXPECT_FALSE(is_hidden && (has_proof(0) || has_proof(2) || has_proof(3)));
    drops_votes = !is_hidden;
    run.cluster.expect_progress("the others' switch", 20s,
                                [&] { return has_proof(0) && has_proof(2) && has_proof(3); });
    run.simulator.run_for(1s);
    run.expect_recovery();
    EXPECT_EQ(run.cluster.get_statistics().replaced_keys, 1U);
  }
}

// With a snapshot for every block, the restarts also restore the closing block's state and its neighbors'.
TEST(EpochFaultTest, APowerLossAtAnyWriteOfTheBoundaryLosesNothing) {
  for (const std::uint64_t snapshot_interval_blocks : {1, 100'000}) {
    std::size_t late_loss_count = 0;
    for (std::uint64_t operation_count = 1; late_loss_count < 30 && !HasFailure(); ++operation_count) {
      SCOPED_TRACE(operation_count);
      RunningCluster run{{.validator = {.storage = {.snapshot_interval_blocks = snapshot_interval_blocks}}}};
      Operators operators{run.cluster};
      run.simulator.run_for(2s);
      const SignedChange change = operators.sign_operation(
          exchange::UpdateExchange{.update_markets = {{.symbol = "M1-PERP", .is_halted = true}}});
      Host& first_host = run.get_leader();
      Operators::submit_change(first_host, change);
      first_host.schedule_power_loss(operation_count);
      ASSERT_TRUE(run.simulator.run_until([&] { return !first_host.is_running(); }, 30s, 10us));
      late_loss_count += get_epoch(run);
      for (const auto& host : run.cluster.get_hosts()) host->lose_power();
      run.expect_recovery();
      Operators::submit_change(first_host, change);
      expect_epoch(run, 1);
      run.expect_recovery();
    }
  }
}

// Terms time out while the descendants' votes are lost. With `is_isolated`, a needed validator has seen none of them.
TEST(EpochFaultTest, OrdersCommitSoonAfterAnOutageOfAnyLengthAtTheBoundary) {
  for (const CommitRule rule : {CommitRule::three_chain, CommitRule::two_chain}) {
    for (const bool is_isolated : {false, true}) {
      SCOPED_TRACE(is_isolated);
      RunningCluster run{{.commit_rule = rule, .max_round_trip = 200ms}, 1, 1s};
      Operators operators{run.cluster};
      bool has_descendant = false;
      run.cluster.get_network().set_filter([&](HostIndex, HostIndex, const PeerMessage& message) {
        const VoteData* const vote = find_vote_data(message);
        const bool is_descendant = vote != nullptr && vote->height > vote->find_closing_height().value_or(vote->height);
        has_descendant |= is_descendant;
        return !is_descendant;
      });
      Operators::submit_change(run.cluster.get_host(0), sign_rename(operators, "north"));
      ASSERT_TRUE(run.simulator.run_until([&] { return has_descendant; }, 20s, 1ms));
      run.cluster.set_isolated(3, is_isolated);
      const ConsensusStatus& status = run.cluster.get_host(0).get_view().consensus;
      ASSERT_TRUE(run.simulator.run_until([&] { return status.current_height > Height{600}; }, 1h, 1s));
      run.cluster.get_network().set_filter(nullptr);
      expect_epoch(run, 1, 1min);
      run.cluster.set_isolated(3, false);
      if (is_isolated) run.cluster.get_host(2).crash_process();
      run.cluster.expect_new_commit({&run.cluster.get_host(0), &run.cluster.get_host(1)});
      run.expect_recovery();
    }
  }
}

// Expected to fail: a known issue. Release 0.5.0 cannot decode a skip request, so rules version 5 has none.
TEST(EpochFaultTest, OrdersCommitSoonAfterAnOutageAtABoundaryOfRulesVersion5) {
  const auto measure_resume_time = [](std::uint32_t genesis_format_version) {
    RunningCluster run{{.max_round_trip = 200ms, .genesis_format_version = genesis_format_version}, 1, 1s};
    Operators operators{run.cluster};
    run.cluster.get_network().set_filter([](HostIndex, HostIndex, const PeerMessage& message) {
      const VoteData* const vote = find_vote_data(message);
      return vote == nullptr || vote->height <= vote->find_closing_height().value_or(vote->height);
    });
    Operators::submit_change(run.cluster.get_host(0), sign_rename(operators, "north"));
    const ConsensusStatus& status = run.cluster.get_host(0).get_view().consensus;
    EXPECT_TRUE(run.simulator.run_until([&] { return status.current_height > Height{2'400}; }, 10h, 1s));
    run.cluster.get_network().set_filter(nullptr);
    expect_epoch(run, 1, 1min);
    const Height root_height = run.cluster.get_epochs().get_latest_chain().get_epoch().root_height;
    int resume_time_s = 0;
    for (; resume_time_s < 600 && run.cluster.get_committed_height() <= root_height; ++resume_time_s)
      run.simulator.run_for(1s);
    return resume_time_s;
  };
  EXPECT_LE(measure_resume_time(5), 5);
  const int resume_time_s = measure_resume_time(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(resume_time_s, 5), "resume_time_s");
  EXPECT_LE(resume_time_s, 30);
}

// Host 3 misses the outage, so it proposes at heights that the others have used for the closing block's descendants.
// Host 2 has forgotten those votes.
TEST(EpochFaultTest, AValidatorWithAnEmptyDiskVotesAtNoHeightInTwoEpochs) {
  for (const std::uint32_t genesis_format_version : {4, 5}) {
    SCOPED_TRACE(genesis_format_version);
    RunningCluster run{{.max_round_trip = 200ms, .genesis_format_version = genesis_format_version}, 1, 1s};
    Operators operators{run.cluster};
    bool has_descendant = false;
    run.cluster.get_network().set_filter([&](HostIndex, HostIndex, const PeerMessage& message) {
      const VoteData* const vote = find_vote_data(message);
      const bool is_descendant = vote != nullptr && vote->height > vote->find_closing_height().value_or(vote->height);
      has_descendant |= is_descendant;
      return !is_descendant;
    });
    Operators::submit_change(run.cluster.get_host(0), sign_rename(operators, "north"));
    ASSERT_TRUE(run.simulator.run_until([&] { return has_descendant; }, 20s, 1ms));
    run.cluster.set_isolated(3, true);
    const ConsensusStatus& status = run.cluster.get_host(0).get_view().consensus;
    ASSERT_TRUE(run.simulator.run_until([&] { return status.current_height > Height{600}; }, 1h, 1s));
    run.cluster.get_network().set_filter([](HostIndex, HostIndex, const PeerMessage& message) {
      return find_message<ConsensusPeerMessage, SkipRequest>(message) == nullptr;
    });
    expect_epoch(run, 1, 1min);
    run.simulator.run_for(200ms);
    run.cluster.get_host(2).replace_disk({});
    run.cluster.set_isolated(3, false);
    run.cluster.start_processes();
    run.simulator.run_for(60s);
    const SignatureChecker& checker = run.cluster.get_signature_checker();
    const auto old_votes = checker.get_votes(2, 0);
    const auto new_votes = checker.get_votes(2, 1);
    EXPECT_FALSE(new_votes.empty());
    const auto repeated_count =
        std::ranges::count_if(new_votes, [&](const auto& vote) { return old_votes.contains(vote.first); });
    EXPECT_EQ(repeated_count, 0);
  }
}

TEST(EpochFaultTest, EveryLieIsToleratedInALaterEpoch) {
  for (std::size_t behavior = 0; behavior < liar::kBehaviorCount; ++behavior) {
    SCOPED_TRACE(behavior);
    RunningCluster run{
        {.commit_rule = behavior % 2 == 0 ? CommitRule::three_chain : CommitRule::two_chain, .max_round_trip = 50ms},
        1,
        100ms,
        {1}};
    Operators operators{run.cluster};
    operators.start_next_epoch();
    run.adversary.set_strategy({static_cast<liar::Behavior>(behavior)});
    run.simulator.run_for(3s);
    run.cluster.get_host(0).lose_power();
    run.simulator.run_for(1s);
    run.expect_recovery();
  }
}

TEST(EpochFaultTest, AnAbsentSuccessorCountsAsOneFault) {
  RunningCluster run{{.validator_count = 7}, 1, 100ms, {6}};
  run.adversary.set_strategy({liar::Behavior::equivocating_votes, liar::Behavior::selective_votes});
  Operators operators{run.cluster};
  run.cluster.set_isolated(1, true);
  Operators::submit_change(run.cluster.get_host(0), operators.sign_key_change(1, false));
  run.cluster.expect_progress("host 0 starts epoch 1", 20s,
                              [&] { return run.cluster.get_host(0).get_consensus_chain().get_epoch().number == 1; });
  Operators::submit_change(run.cluster.get_host(0), sign_rename(operators, "north"));
  expect_epoch(run, 2);
  run.cluster.expect_new_commit({&run.cluster.get_host(0)});
  run.cluster.set_isolated(1, false);
  run.expect_recovery();
}

TEST(EpochFaultTest, AnEmptyDiskJoinsAThousandEpochsLateAfterPruning) {
  RunningCluster run{{.validator = {.storage = {.segment_bytes = 64 * kKibibyte,
                                                .snapshot_interval_blocks = 100,
                                                .retention_bytes = 256 * kKibibyte}}},
                     1,
                     5ms};
  Operators operators{run.cluster};
  run.cluster.get_host(3).replace_disk({});
  for (EpochNumber number = 1; number <= 1'000 && !run.simulator.get_violation(); ++number) {
    Operators::submit_change(run.cluster.get_host(0), sign_rename(operators, std::to_string(number)));
    expect_epoch(run, number);
    run.simulator.run_for(20ms);
  }
  EXPECT_FALSE(
      run.cluster.get_host(0).get_view().history->read_block(run.cluster.get_epochs().get_proof(0).block->height));
  run.expect_recovery();
  EXPECT_EQ(run.cluster.get_host(3).get_consensus_chain().get_epoch().number, 1'000U);
}

TEST(EpochFaultTest, EveryOrderCommitsWithSeveralEpochsASecond) {
  RunningCluster run{{}, 1, 5ms};
  Operators operators{run.cluster};
  operators.start_changes(300ms);
  run.cluster.expect_stable_service(20s);
  EXPECT_GE(get_epoch(run), 20U);
}

}  // namespace
}  // namespace furrow::sim
