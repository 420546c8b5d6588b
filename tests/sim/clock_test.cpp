// Clocks that differ within max_clock_skew_ms, and steps of all clocks during which validators restart.
#include <gtest/gtest-spi.h>

#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

// The clients' default for orders. With the simulator's max_request_lifetime_ms, block time may then be 12 s behind.
constexpr Duration kShortRequestLifetime = 3s;

void set_clock_offsets(RunningCluster& run, Duration offset) {
  for (const auto& host : run.cluster.get_hosts()) host->set_clock_offset(offset);
}

void restart_hosts(RunningCluster& run, HostIndex count) {
  for (HostIndex index = 0; index < count; ++index) {
    run.cluster.get_host(index).crash_process();
    run.cluster.get_host(index).start_process();
    run.simulator.run_for(3s);
  }
}

// Of the three validators that then run, only one has seen the step.
void step_clocks_and_crash_hosts(RunningCluster& run, Duration step) {
  set_clock_offsets(run, step);
  for (const HostIndex index : {0, 1, 2}) run.cluster.get_host(index).crash_process();
  restart_hosts(run, 2);
}

void expect_new_blocks(RunningCluster& run) {
  const Height height = run.cluster.get_committed_height();
  run.cluster.expect_progress("the commit of new blocks", kResumeTimeout,
                              [&] { return run.cluster.get_committed_height() > height + 4; });
}

// The clocks then agree within max_clock_skew_ms, but only validators 2 and 3 ignore their steps.
void step_clocks_around_threshold(RunningCluster& run) {
  for (const HostIndex index : {0, 1}) run.cluster.get_host(index).set_clock_offset(7'500ms);
  for (const HostIndex index : {2, 3}) run.cluster.get_host(index).set_clock_offset(8'500ms);
}

TEST(ClockTest, BlocksCommitAfterACorrectionOfAllClocksAndAnyNumberOfRestarts) {
  for (HostIndex restart_count = 1; restart_count <= 5; ++restart_count) {
    SCOPED_TRACE(restart_count);
    RunningCluster run{{.validator_count = 7}};
    for (const HostIndex index : {5, 6}) run.cluster.get_host(index).crash_process();
    set_clock_offsets(run, 1h);
    run.simulator.run_for(3s);
    restart_hosts(run, restart_count);
    expect_new_blocks(run);
  }
}

TEST(ClockTest, AStepThatIsUndoneLeavesBlockTimeIntactWhileHalfOfTheValidatorsRestart) {
  RunningCluster run;
  set_clock_offsets(run, 1h);
  restart_hosts(run, 2);
  run.simulator.run_for(10s);
  set_clock_offsets(run, 0h);
  run.expect_recovery();
}

TEST(ClockTest, AStepThatIsUndoneLeavesBlockTimeIntactIfAThirdValidatorIsPausedBeforeOrAfterTwoRestarts) {
  for (const bool is_paused_before : {false, true}) {
    RunningCluster run;
    set_clock_offsets(run, 1h);
    run.cluster.get_host(2).set_paused(is_paused_before);
    run.cluster.get_host(1).crash_process();
    restart_hosts(run, 2);
    run.cluster.get_host(2).set_paused(true);
    run.simulator.run_for(10s);
    run.cluster.get_host(2).set_paused(false);
    set_clock_offsets(run, 0h);
    run.expect_recovery();
  }
}

TEST(ClockTest, OrdersCommitAfterASmallCorrectionThatOnlyOneRunningValidatorHasSeen) {
  RunningCluster run;
  run.cluster.get_clients().set_request_lifetime(kShortRequestLifetime);
  step_clocks_and_crash_hosts(run, 10s);
  run.cluster.expect_new_commit({&run.cluster.get_host(0)});
}

TEST(ClockTest, ALargeStepThatOnlyOneRunningValidatorHasSeenIsIgnoredByAll) {
  RunningCluster run;
  step_clocks_and_crash_hosts(run, 1h);
  for (int count = 0; count < 100; ++count) expect_new_blocks(run);
  set_clock_offsets(run, 0h);
  run.cluster.expect_new_commit({&run.cluster.get_host(0)});
}

TEST(ClockTest, ALastingStepThatOnlyOneRunningValidatorHasSeenIsFollowedAtItsTimeout) {
  RunningCluster run{{.validator = {.consensus = {.clock_step_timeout_s = 30}}}};
  const MonotonicTime end_time = run.simulator.get_time() + 30s;
  step_clocks_and_crash_hosts(run, 1h);
  run.simulator.run_for(end_time - run.simulator.get_time());
  run.cluster.expect_new_commit({&run.cluster.get_host(0)});
}

TEST(ClockTest, ASmallUndoneStepThatOnlyOneRunningValidatorHasSeenLeavesBlockTimeIntact) {
  RunningCluster run;
  set_clock_offsets(run, 240s);
  run.cluster.get_host(2).set_paused(true);
  run.cluster.get_host(1).crash_process();
  restart_hosts(run, 2);
  run.simulator.run_for(10s);
  run.cluster.get_host(2).set_paused(false);
  set_clock_offsets(run, 0s);
  run.cluster.expect_new_commit({&run.cluster.get_host(3)});
}

TEST(ClockTest, OrdersCommitAfterStepsOnBothSidesOfTheThresholdIfAValidatorIsDown) {
  for (const HostIndex crashed_index : {0, 2}) {
    RunningCluster run;
    run.cluster.get_host(crashed_index).crash_process();
    run.simulator.run_for(5s);
    step_clocks_around_threshold(run);
    for (int count = 0; count < 30; ++count) run.cluster.expect_new_commit({&run.cluster.get_host(3)});
  }
}

TEST(ClockTest, OrdersCommitBetweenTheStepTimeoutsOfTwoGroupsIfAValidatorIsDown) {
  RunningCluster run{{.validator = {.consensus = {.clock_step_timeout_s = 30}}}};
  run.cluster.get_host(0).crash_process();
  run.simulator.run_for(5s);
  run.cluster.get_host(1).set_clock_offset(10s);
  run.simulator.run_for(20s);
  set_clock_offsets(run, 10s);
  run.simulator.run_for(11s);
  run.cluster.expect_new_commit({&run.cluster.get_host(3)});
}

// As after a hypervisor's pause, validator 3 sees a step to the time that validator 1 has had all along.
TEST(ClockTest, OrdersCommitAfterACorrectionOfOneClockIfAValidatorIsDownAndAnotherHasRestarted) {
  RunningCluster run;
  for (const HostIndex index : {0, 1, 2}) run.cluster.get_host(index).add_suspended_time(100s);
  run.simulator.run_for(3s);
  for (const HostIndex index : {0, 2}) run.cluster.get_host(index).crash_process();
  run.simulator.run_for(3s);
  run.cluster.get_host(3).set_clock_offset(100s);
  run.cluster.get_host(0).start_process();
  run.cluster.expect_new_commit({&run.cluster.get_host(1)});
}

TEST(ClockTest, FalseReportsDoNotHoldBackBlockTimeAfterRestartsOrWhileTheQuorumNeedsTheirSender) {
  RunningCluster run;
  Host& liar = run.cluster.get_host(3);
  liar.make_byzantine();
  const BlockClockReport report{liar.read_clock().unix_ms, UINT32_MAX};
  const auto expect_commits_among_reports = [&] {
    for (int count = 0; count < 100; ++count) {
      liar.get_outbox().send_to_peers(std::vector<PeerIndex>{0, 1, 2}, report);
      run.cluster.expect_new_commit({&run.cluster.get_host(0)});
    }
  };
  for (const HostIndex index : {0, 1, 2}) run.cluster.get_host(index).crash_process();
  run.simulator.run_for(60s);
  run.cluster.start_processes();
  expect_commits_among_reports();
  run.cluster.get_host(2).crash_process();
  expect_commits_among_reports();
}

TEST(ClockTest, RestartedValidatorsFollowALastingStepTogetherWithTheOthers) {
  RunningCluster run{{.validator = {.consensus = {.clock_step_timeout_s = 30}}}};
  set_clock_offsets(run, 1h);
  run.simulator.run_for(20s);
  restart_hosts(run, 2);
  run.simulator.run_for(4s);
  run.expect_recovery();
}

TEST(ClockTest, OrdersCommitAfterStepsOnBothSidesOfTheThreshold) {
  RunningCluster run;
  step_clocks_around_threshold(run);
  run.expect_recovery();
}

TEST(ClockTest, OrdersCommitOnceTheStepTimeoutOfMoreThanFValidatorsHasEnded) {
  RunningCluster run{{.validator = {.consensus = {.clock_step_timeout_s = 30}}}};
  for (const HostIndex index : {0, 1}) run.cluster.get_host(index).set_clock_offset(10s);
  run.simulator.run_for(20s);
  set_clock_offsets(run, 10s);
  run.simulator.run_for(11s);
  run.expect_recovery();
}

TEST(ClockTest, AStepThatIsAppliedAndUndoneOneClockAtATimeLeavesBlockTimeIntact) {
  RunningCluster run;
  for (const Duration offset : {240s, 0s}) {
    for (const auto& host : run.cluster.get_hosts()) {
      host->set_clock_offset(offset);
      run.simulator.run_for(3s);
    }
  }
  run.expect_recovery();
}

TEST(ClockTest, TheTransitTimeOfAProposalDoesNotCountAsSkew) {
  RunningCluster run{{.validator_count = 7, .links = {.site_round_trips = {{240ms}}}}};
  for (HostIndex index = 1; index < 7; ++index) run.cluster.get_host(index).set_clock_offset(-1'990ms);
  run.cluster.expect_stable_service(10s);
  MetricRegistry& metrics = run.cluster.get_host(0).get_metrics();
  EXPECT_EQ(metrics.get_counter("consensus_vote_refusals_total", "", "reason=\"invalid_time\"").get(), 0);
}

TEST(ClockTest, AValidatorWhoseClockPreventsItsVotesDoesNotReportVoting) {
  RunningCluster run;
  Host& host = run.cluster.get_host(3);
  for (const Duration offset : {5s, 0s, -5s, 0s}) {
    host.set_clock_offset(offset);
    run.simulator.run_for(5s);
    EXPECT_EQ(host.get_view().consensus.is_voting, offset == 0s) << offset.count();
  }
}

// Expected to fail: a known issue. Until its timeout, a correction cannot be told from a step that will be undone.
TEST(ClockTest, OrdersExceedTheResumeTimeoutAfterALargeCorrectionOfAllClocks) {
  const auto run_scenario = [] {
    RunningCluster run;
    step_clocks_and_crash_hosts(run, 1h);
    run.cluster.expect_new_commit({&run.cluster.get_host(0)});
  };
  EXPECT_NONFATAL_FAILURE(run_scenario(), "the commit of a new order took over");
}

// Expected to fail: a known issue. The restarted validators cannot tell which of validators 2 and 3 is the faulty one.
TEST(ClockTest, AStepThatOnlyOneHonestValidatorHasSeenExceedsTheResumeTimeoutIfAConnectedOneIsSilent) {
  const auto run_scenario = [] {
    RunningCluster run{{}, 1, 100ms, {2}};
    run.adversary.set_strategy({liar::Behavior::silence});
    set_clock_offsets(run, 10s);
    run.cluster.get_host(1).crash_process();
    restart_hosts(run, 2);
    expect_new_blocks(run);
  };
  EXPECT_NONFATAL_FAILURE(run_scenario(), "the commit of new blocks took over");
}

// Expected to fail: a known issue. Ignoring a correction of this size would make followers refuse queries.
TEST(ClockTest, AnUndoneStepBelowTheThresholdLeavesBlockTimeAhead) {
  RunningCluster run;
  Clients& clients = run.cluster.get_clients();
  clients.set_request_lifetime(kShortRequestLifetime);
  set_clock_offsets(run, 7'500ms);
  run.simulator.run_for(3s);
  set_clock_offsets(run, 0s);
  const RequestId request_id = clients.submit_probe_order(run.cluster.get_host(0));
  run.simulator.run_for(kResumeTimeout);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(clients.find_height(request_id)), "find_height");
}

// The bounds of those three. journal/bugs/unequal-clock-steps.md has the arguments.

TEST(ClockTest, BlocksContinueAfterALargeCorrectionOfAllClocksAndOrdersCommitAtItsTimeout) {
  for (const Duration step : {20s, 3'600s}) {
    SCOPED_TRACE(step.count());
    RunningCluster run{{.validator = {.consensus = {.clock_step_timeout_s = 30}}}};
    const MonotonicTime end_time = run.simulator.get_time() + 30s;
    run.cluster.get_clients().set_request_lifetime(kShortRequestLifetime);
    set_clock_offsets(run, step);
    while (run.simulator.get_time() < end_time && !HasFailure()) expect_new_blocks(run);
    run.cluster.expect_new_commit({&run.cluster.get_host(0)});
  }
}

TEST(ClockTest, AHaltAfterRestartsDuringAStepEndsAtItsTimeoutOrWhenItIsUndone) {
  for (const bool is_undone : {false, true}) {
    SCOPED_TRACE(is_undone);
    RunningCluster run{{.validator = {.consensus = {.clock_step_timeout_s = 30}}}, 1, 100ms, {2}};
    run.adversary.set_strategy({liar::Behavior::silence});
    const MonotonicTime end_time = run.simulator.get_time() + (is_undone ? 15s : 30s);
    set_clock_offsets(run, 10s);
    run.cluster.get_host(1).crash_process();
    restart_hosts(run, 2);
    run.simulator.run_for(end_time - run.simulator.get_time());
    if (is_undone) set_clock_offsets(run, 0s);
    run.cluster.expect_new_commit({&run.cluster.get_host(0)});
  }
}

TEST(ClockTest, AnUndoneStepBelowTheThresholdExpiresOrdersOnlyForItsExcessOverTheirLifetime) {
  for (const Duration step : {2'500ms, 5'000ms, 7'500ms, 7'990ms}) {
    SCOPED_TRACE(step.count());
    RunningCluster run;
    Clients& clients = run.cluster.get_clients();
    clients.set_request_lifetime(kShortRequestLifetime);
    set_clock_offsets(run, step);
    run.simulator.run_for(3s);
    set_clock_offsets(run, 0s);
    // Each block adds 1 ms meanwhile.
    run.simulator.run_for(std::max<Duration>(step - kShortRequestLifetime, 0s) + 500ms);
    const RequestId request_id = clients.submit_probe_order(run.cluster.get_host(0));
    run.simulator.run_for(1s);
    EXPECT_TRUE(clients.find_height(request_id));
  }
}

}  // namespace
}  // namespace furrow::sim
