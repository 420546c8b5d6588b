// Clocks that differ within max_clock_skew_ms, and steps of all clocks during which validators restart.
#include <gtest/gtest-spi.h>

#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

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
void expect_commit_after_step_and_crashes(Duration step) {
  RunningCluster run;
  set_clock_offsets(run, step);
  for (const HostIndex index : {0, 1, 2}) run.cluster.get_host(index).crash_process();
  restart_hosts(run, 2);
  run.cluster.expect_new_commit({&run.cluster.get_host(0)});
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
    const Height height = run.cluster.get_committed_height();
    EXPECT_TRUE(
        run.simulator.run_until([&] { return run.cluster.get_committed_height() > height + 4; }, kResumeTimeout));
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
  expect_commit_after_step_and_crashes(10s);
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

// Expected to fail: a known issue. The step may be wrong, and the restarted validators cannot trust a single report.
TEST(ClockTest, ALargeStepThatOnlyOneRunningValidatorHasSeenExceedsTheResumeTimeout) {
  EXPECT_NONFATAL_FAILURE(expect_commit_after_step_and_crashes(1h), "the commit of a new order took over");
}

// Expected to fail: a known issue. The quorum needs validator 1, whose report alone cannot end the others' timeouts.
TEST(ClockTest, StepsOnBothSidesOfTheThresholdExceedTheResumeTimeoutIfAValidatorIsDown) {
  const auto run_scenario = [] {
    RunningCluster run;
    run.cluster.get_host(0).crash_process();
    run.simulator.run_for(5s);
    step_clocks_around_threshold(run);
    run.cluster.expect_new_commit({&run.cluster.get_host(3)});
  };
  EXPECT_NONFATAL_FAILURE(run_scenario(), "the commit of a new order took over");
}

// Expected to fail: a known issue. Validator 3 cannot distinguish this step from a correction, and votes for it.
TEST(ClockTest, ASmallUndoneStepThatOnlyOneRunningValidatorHasSeenLeavesBlockTimeAhead) {
  const auto run_scenario = [] {
    RunningCluster run;
    set_clock_offsets(run, 240s);
    run.cluster.get_host(2).set_paused(true);
    run.cluster.get_host(1).crash_process();
    restart_hosts(run, 2);
    run.simulator.run_for(10s);
    run.cluster.get_host(2).set_paused(false);
    set_clock_offsets(run, 0s);
    run.cluster.expect_new_commit({&run.cluster.get_host(3)});
  };
  EXPECT_NONFATAL_FAILURE(run_scenario(), "the commit of a new order took over");
}

}  // namespace
}  // namespace furrow::sim
