// Failures that other BFT nodes have had, on whole clusters. Every checker of the random runs is active.

#include <gtest/gtest-spi.h>
#include <malloc.h>

#include <boost/describe/enum_to_string.hpp>

#include "sim/open_loop_load.h"
#include "sim/running_cluster.h"

namespace furrow::sim {
namespace {

// The heap in use by all hosts, their disks and the checkers. Zero under a sanitizer, whose allocator has no such
// statistics.
std::int64_t measure_memory_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
}

ClusterOptions make_snapshot_options(std::size_t validator_count) {
  ClusterOptions options{.validator_count = validator_count};
  options.validator.storage.segment_bytes = 16 * kKibibyte;
  options.validator.storage.snapshot_interval_blocks = 16;
  options.validator.sync.snapshot_sync_gap_bytes = kKibibyte;
  return options;
}

// The parameter is min_block_interval_ms.
class RecoveryTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  static RunningCluster start_cluster(ClusterOptions options = {}, std::uint64_t seed = 1,
                                      Duration load_interval = 100ms) {
    options.min_block_interval_ms = GetParam();
    return RunningCluster{std::move(options), seed, load_interval};
  }
};

INSTANTIATE_TEST_SUITE_P(Pacings, RecoveryTest, testing::ValuesIn(kMinBlockIntervalsMs),
                         [](const auto& info) { return fmt::format("{}Ms", info.param); });

TEST_P(RecoveryTest, PowerLossAtEveryDiskOperationOfALeaderAndItsVoters) {
  for (std::uint64_t operation_count = 1; operation_count <= 40; ++operation_count) {
    SCOPED_TRACE(operation_count);
    RunningCluster run = start_cluster(make_snapshot_options(4), operation_count);
    Host& leader = run.get_leader();
    leader.schedule_power_loss(operation_count);
    ASSERT_TRUE(run.simulator.run_until([&] { return !leader.is_running(); }, 30s, 10us));
    for (const auto& host : run.cluster.get_hosts()) host->lose_power();
    run.expect_recovery();
  }
}

// The load takes half of each host's execution capacity. The hosts get `replay_time` before the resume timeout starts.
void restart_slow_hosts_after_load(std::uint64_t snapshot_interval_bytes, Duration replay_time = {}) {
  ClusterOptions options{.validator = {.storage = {.max_prezeroed_bytes_per_s = 0}},
                         .costs = kFastMachineCosts,
                         .max_block_bytes = Genesis{}.max_block_bytes};
  options.validator.storage.snapshot_interval_bytes = snapshot_interval_bytes;
  options.costs.action_cost = 100us;
  RunningCluster run{options};
  OpenLoopLoad load{run.cluster};
  load.run_phase(5'000, 15s);
  for (const auto& host : run.cluster.get_hosts()) host->crash_process();
  run.cluster.start_processes();
  run.simulator.run_for(replay_time);
  run.expect_recovery();
}

// Expected to fail with the soak's snapshot interval: a known issue. No validator votes before its replay has ended.
TEST(RestartTest, LongReplayOnAllHostsExceedsTheResumeTimeout) {
  const std::uint64_t default_interval_bytes = storage::Options{}.snapshot_interval_bytes;
  restart_slow_hosts_after_load(default_interval_bytes);
  EXPECT_NONFATAL_FAILURE(restart_slow_hosts_after_load(8 * default_interval_bytes), "new order took over 5000 ms");
  restart_slow_hosts_after_load(8 * default_interval_bytes, 4s);
}

// With small segments, the power losses meet spare segments, compaction and derived commits.
TEST_P(RecoveryTest, RepeatedPowerLossesOnAllHostsKeepEveryReportedCommit) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    RunningCluster run = start_cluster({.commit_rule = seed % 2 == 0 ? CommitRule::three_chain : CommitRule::two_chain,
                                        .validator = {.storage = {.segment_bytes = 16 * kKibibyte}}},
                                       seed, 30ms);
    Random& random = run.simulator.get_random();
    for (int count = 0; count < 10 && !run.simulator.get_violation(); ++count) {
      run.simulator.run_for(random.draw_duration(0us, 1'200ms));
      Host& first_host = *random.draw_element(run.cluster.get_hosts());
      first_host.schedule_power_loss(random.draw_between(1, 40));
      run.simulator.run_until([&] { return !first_host.is_running(); }, 5s, 50us);
      for (const auto& host : run.cluster.get_hosts()) host->lose_power();
      run.expect_recovery();
    }
  }
}

TEST_P(RecoveryTest, PowerLossesBeforeAndAfterASnapshotDownloadLoseNoResult) {
  RunningCluster run = start_cluster({.validator = {.storage = {.snapshot_write_bytes_per_s = kKibibyte},
                                                    .sync = {.response_bytes = 2 * kKibibyte,
                                                             .snapshot_sync_gap_bytes = kKibibyte,
                                                             .serve_bytes_per_s = 256 * kKibibyte}}});
  Host& host = run.cluster.get_host(1);
  run.simulator.run_for(3s);
  host.lose_power();
  run.simulator.run_for(60s);
  const Height height = run.cluster.get_committed_height();
  host.start_process();
  ASSERT_TRUE(run.simulator.run_until([&] { return host.get_view().reported_height > height; }, 60s, 1ms));
  EXPECT_GT(run.cluster.get_statistics().snapshot_restores, 0U);
  for (const auto& other : run.cluster.get_hosts()) other->lose_power();
  run.expect_recovery();
}

TEST_P(RecoveryTest, OrdersCommitOnceAForwardStepOfAllClocksIsUndone) {
  RunningCluster run = start_cluster();
  for (const auto& host : run.cluster.get_hosts()) host->set_clock_offset(1h);
  run.simulator.run_for(11s);
  for (const auto& host : run.cluster.get_hosts()) host->set_clock_offset(0h);
  run.expect_recovery();
}

TEST_P(RecoveryTest, OrdersCommitAfterASuspensionOfAllMachines) {
  RunningCluster run = start_cluster();
  for (const Duration duration : {Duration{20s}, Duration{8h}}) {
    for (const auto& host : run.cluster.get_hosts()) host->add_suspended_time(duration);
    run.expect_recovery();
  }
}

TEST_P(RecoveryTest, ABacklogOfUnsealedSegmentsOnASlowDiskDelaysNoVoteAfterTheHeal) {
  RunningCluster run = start_cluster({.validator = {.storage = {.segment_bytes = 8 * kKibibyte}}}, 1, 20ms);
  run.cluster.get_host(3).crash_process();
  Host& host = run.cluster.get_host(0);
  host.stall_component(boost::mp11::mp_find<Envelope, SnapshotWriterInput>::value, run.simulator.get_time() + 5s);
  run.simulator.run_for(4'900ms);
  host.get_disk().set_sync_latency(300ms);
  run.simulator.run_for(200ms);
  host.get_disk().set_sync_latency(1ms);
  run.cluster.expect_new_commit({&host});
}

TEST_P(RecoveryTest, OrdersCommitAfterAPauseOfAllProcesses) {
  RunningCluster run = start_cluster();
  for (const auto& host : run.cluster.get_hosts()) host->set_paused(true);
  run.simulator.run_for(2min);
  for (const auto& host : run.cluster.get_hosts()) host->set_paused(false);
  run.expect_recovery();
}

TEST_P(RecoveryTest, BlockTimeFollowsAForwardStepThatLasts) {
  RunningCluster run = start_cluster({.block_interval_ms = 1'000}, 1, 1h);
  for (const auto& host : run.cluster.get_hosts()) host->set_clock_offset(1h);
  run.simulator.run_for(std::chrono::seconds{consensus::Options{}.clock_step_timeout_s + 1});
  run.expect_recovery();
}

TEST_P(RecoveryTest, RepairsAFlippedBitOrACutInEveryFile) {
  RunningCluster run = start_cluster(make_snapshot_options(4));
  run.simulator.run_for(6s);
  Host& host = run.cluster.get_host(0);
  const SimulatedDisk::Image intact_image = host.get_disk().copy_image();
  ASSERT_GE(intact_image.size(), 3);
  for (const auto& [name, content] : intact_image) {
    for (const bool is_cut : {false, true}) {
      SCOPED_TRACE(name);
      if (content.empty()) continue;
      SimulatedDisk::Image image = intact_image;
      image[name][content.size() / 2] ^= 1U;
      if (is_cut) image[name].resize(content.size() / 2);
      host.replace_disk(image);
      run.expect_recovery();
    }
  }
}

TEST_P(RecoveryTest, CommitsResumeWhenAllRestartAfterSeveralTimedOutTerms) {
  RunningCluster run = start_cluster({.validator_count = 7});
  const Height committed_height = run.cluster.get_committed_height();
  run.cluster.get_network().set_filter([](HostIndex, HostIndex, const PeerMessage& message) {
    return find_message<ConsensusPeerMessage, Proposal>(message) == nullptr;
  });
  run.simulator.run_for(10s);
  EXPECT_GT(run.cluster.get_host(0).get_view().consensus.current_height, committed_height + 24);
  for (const auto& host : run.cluster.get_hosts()) host->lose_power();
  run.cluster.get_network().set_filter(nullptr);
  run.expect_recovery();
}

// Each failed term leaves an uncertified block, and together they exceed the block tree's capacity.
TEST_P(RecoveryTest, CommitsResumeAfterHoursInWhichOnlyVotesWereLost) {
  RunningCluster run = start_cluster({.block_interval_ms = 25}, 1, 1h);
  run.cluster.get_network().set_filter([](HostIndex, HostIndex, const PeerMessage& message) {
    return find_message<ConsensusPeerMessage, Vote>(message) == nullptr;
  });
  const ConsensusStatus& status = run.cluster.get_host(0).get_view().consensus;
  ASSERT_TRUE(run.simulator.run_until([&] { return status.current_height > Height{4 * 540}; }, 24h, 10s));
  run.cluster.get_network().set_filter(nullptr);
  const Height committed_height = run.cluster.get_committed_height();
  EXPECT_TRUE(run.simulator.run_until([&] { return run.cluster.get_committed_height() > committed_height; }, 10min));
}

// Validator 3 is at a round trip of 240 ms and misses the blocks of `partition_duration`. The quorum then needs it.
void expect_commit_after_distant_partition(Duration partition_duration, std::uint64_t healed_bytes_per_s = 0) {
  RunningCluster run{{.validator = {.storage = {.max_prezeroed_bytes_per_s = 0}}}, 1, 1h};
  OpenLoopLoad load{run.cluster};
  const std::vector nearby_hosts{&run.cluster.get_host(0), &run.cluster.get_host(1), &run.cluster.get_host(2)};
  for (const Host* host : nearby_hosts) run.cluster.get_network().set_round_trip(host->get_index(), 3, 240ms);
  load.run_phase(500, 5s, nearby_hosts);
  run.cluster.set_isolated(3, true);
  load.run_phase(500, partition_duration, nearby_hosts);
  run.cluster.get_host(0).crash_process();
  run.simulator.run_for(3s);
  ASSERT_EQ(run.simulator.get_violation(), std::nullopt);
  run.cluster.get_network().set_bandwidth(healed_bytes_per_s);
  run.cluster.set_isolated(3, false);
  run.cluster.expect_new_commit({&run.cluster.get_host(1), &run.cluster.get_host(2), &run.cluster.get_host(3)});
}

TEST(DistantValidatorTest, CommitsResumeAfterAPartitionWithoutMissedBlocks) {
  expect_commit_after_distant_partition(0s);
}

// Validator 3 votes only after it has caught up with about 6,000 blocks.
TEST(DistantValidatorTest, CommitsResumeAfterALongPartition) { expect_commit_after_distant_partition(30s); }

TEST(DistantValidatorTest, CommitsResumeAfterAPartitionThatIsTooShortForASnapshot) {
  expect_commit_after_distant_partition(10s);
}

// The simulator has no TCP slow start, which carries about this rate at that distance.
TEST(DistantValidatorTest, CommitsResumeAfterACatchUpOverNewConnections) {
  expect_commit_after_distant_partition(30s, 150'000);
}

struct Outage {
  std::size_t validator_count;
  Duration duration;
  Duration load_interval;
};

class QuorumLossTest : public testing::TestWithParam<std::tuple<Outage, std::uint32_t>> {};

TEST_P(QuorumLossTest, RefusesOrdersKeepsMemoryFlatAndResumesWithExactlyAQuorum) {
  const auto [validator_count, duration, load_interval] = std::get<Outage>(GetParam());
  RunningCluster run{
      {.validator_count = validator_count, .min_block_interval_ms = std::get<1>(GetParam())}, 1, load_interval};
  const std::size_t quorum_size = run.cluster.get_chain().get_quorum_size();
  for (HostIndex index = quorum_size - 1; index < validator_count; ++index) run.cluster.set_isolated(index, true);
  run.simulator.run_for(1s);
  for (const auto& host : run.cluster.get_hosts()) EXPECT_EQ(host->get_view().refusal, ErrorCode::no_quorum);
  const Height committed_height = run.cluster.get_committed_height();
  run.simulator.run_for(duration / 10);
  const std::int64_t memory_bytes = measure_memory_bytes();
  run.simulator.run_for(duration - duration / 10);
  EXPECT_LT(measure_memory_bytes() - memory_bytes, static_cast<std::int64_t>(validator_count * 64 * kKibibyte));
  EXPECT_EQ(run.cluster.get_committed_height(), committed_height);

  for (HostIndex index = 0; index < quorum_size; ++index) {
    run.cluster.get_network().set_blocked(index, quorum_size - 1, false);
    run.cluster.get_network().set_blocked(quorum_size - 1, index, false);
  }
  run.cluster.expect_new_commit({&run.cluster.get_host(0)});
}

INSTANTIATE_TEST_SUITE_P(Outages, QuorumLossTest,
                         testing::Combine(testing::Values(Outage{100, 30s, 50ms}, Outage{7, 1h, 200ms}),
                                          testing::ValuesIn(kMinBlockIntervalsMs)),
                         [](const auto& info) {
                           return fmt::format("For{}Seconds{}Ms", std::get<0>(info.param).duration / 1s,
                                              std::get<1>(info.param));
                         });

TEST_P(RecoveryTest, ContinuesFromASnapshotWhileAThirdOfThePeersLie) {
  ClusterOptions options = make_snapshot_options(16);
  // Blocks are downloaded until a quorum has reported the gap; these limits keep that from finishing first.
  options.max_round_trip = 50ms;
  options.validator.sync.response_bytes = 256;
  options.validator.sync.window_bytes = kKibibyte;
  // The empty disk is the fifth fault.
  for (PeerIndex liar = 1; liar <= 4; ++liar) options.liars[liar] = {.behaviors = {liar::Behavior::false_sync_data}};
  RunningCluster run = start_cluster(options);
  run.simulator.run_for(45s);
  run.cluster.get_host(0).replace_disk({});
  run.expect_recovery();
  EXPECT_GT(run.cluster.get_statistics().snapshot_restores, 0);
  EXPECT_GT(run.cluster.get_statistics().fills, 0);
}

TEST_P(RecoveryTest, CatchesUpThroughASmallWindowAfterThreeMinutesOffline) {
  ClusterOptions options;
  options.validator.sync.window_bytes = 64 * kKibibyte;
  options.validator.sync.response_bytes = 16 * kKibibyte;
  RunningCluster run = start_cluster(options);
  run.cluster.get_host(0).crash_process();
  run.simulator.run_for(3min);
  run.expect_recovery();
  EXPECT_GT(run.cluster.get_host(0).get_view().reported_height, Height{700});
}

TEST_P(RecoveryTest, KeepsTheBlockRateWithAThirdOfThePeersPaused) {
  RunningCluster run = start_cluster({.validator_count = 16});
  for (HostIndex index = 0; index < 5; ++index) run.cluster.get_host(index).set_paused(true);
  run.simulator.run_for(2s);
  const std::uint64_t block_count = run.cluster.get_statistics().committed_blocks;
  run.simulator.run_for(20s);
  EXPECT_GE(run.cluster.get_statistics().committed_blocks - block_count, 78);
}

TEST_P(RecoveryTest, AStalledDiskLimitsTheCommitsThatWaitForIt) {
  ClusterOptions options;
  options.validator.sync.window_bytes = 64 * kKibibyte;
  RunningCluster run = start_cluster(options);
  Host& host = run.cluster.get_host(0);
  host.get_disk().set_sync_latency(120s);
  run.simulator.run_for(50s);
  EXPECT_GT(run.cluster.get_committed_height(), Height{150});
  EXPECT_LT(host.get_view().committed_height, host.get_view().reported_height + 64);
  EXPECT_TRUE(host.get_view().sync.is_syncing);
  host.get_disk().set_sync_latency(options.sync_latency);
  run.simulator.run_for(75s);
  run.cluster.expect_convergence();
}

// Hosts 0 to 4 measure a fast quorum, but every real one needs hosts 5 and 6.
TEST_P(RecoveryTest, OrdersCommitWhenNearbyValidatorsDoNotVote) {
  const liar::Options silent{.behaviors = {liar::Behavior::withheld_votes, liar::Behavior::partial_proposals}};
  for (const std::uint32_t block_interval_ms : {250, 25}) {
    RunningCluster run = start_cluster(
        {.validator_count = 7, .liars = {{0, silent}, {1, silent}}, .block_interval_ms = block_interval_ms});
    for (HostIndex nearby = 0; nearby < 5; ++nearby) {
      for (const HostIndex distant : {5, 6}) run.cluster.get_network().set_round_trip(nearby, distant, 200ms);
    }
    run.simulator.run_for(1s);
    for (int count = 0; count < 10; ++count) run.cluster.expect_convergence();
  }
}

// The restarted validator is needed for the quorum, so commits wait for its snapshot.
TEST_P(RecoveryTest, SnapshotSyncSurvivesTheLossOfTheFirstPeer) {
  RunningCluster run = start_cluster(make_snapshot_options(4));
  run.simulator.run_for(15s);
  run.cluster.get_host(0).replace_disk({});
  for (const HostIndex peer : {2, 3}) run.cluster.get_network().set_blocked(0, peer, true);
  run.cluster.start_processes();
  run.simulator.run_for(1s);
  run.cluster.get_host(1).crash_process();
  run.cluster.set_isolated(0, false);
  run.cluster.expect_new_commit({&run.cluster.get_host(0)});
}

TEST_P(RecoveryTest, AValidatorThatReceivesNothingReportsAStall) {
  RunningCluster run = start_cluster();
  run.cluster.get_network().set_filter([](HostIndex, HostIndex receiver, const PeerMessage&) { return receiver != 0; });
  run.simulator.run_for(2s);
  EXPECT_EQ(run.cluster.get_host(0).get_view().refusal, ErrorCode::consensus_stalled);
}

TEST_P(RecoveryTest, AValidatorThatTheLeadersIgnoreKeepsAcceptingOrders) {
  RunningCluster run = start_cluster({.term_length = 16});
  run.cluster.get_network().set_filter([&](HostIndex sender, HostIndex receiver, const PeerMessage&) {
    return receiver != 0 || sender != run.cluster.get_host(sender).get_view().consensus.leader;
  });
  EXPECT_FALSE(run.simulator.run_until([&] { return run.cluster.get_host(0).get_view().refusal.has_value(); }, 20s));
}

TEST_P(RecoveryTest, ALostBatchIsFetchedFromItsOfferUnderASmallQuota) {
  ClusterOptions options;
  use_small_memory_limits(options.validator);
  RunningCluster run = start_cluster(options);
  run.cluster.get_network().set_filter([](HostIndex sender, HostIndex, const PeerMessage& message) {
    return sender != 0 || find_message<MempoolPeerMessage, BatchMessage>(message) == nullptr;
  });
  run.cluster.expect_new_commit({&run.cluster.get_host(0)});
}

TEST_P(RecoveryTest, TheLeaderAfterManyTimedOutTermsFinishesItsTerm) {
  RunningCluster run = start_cluster({.term_length = 8});
  run.cluster.get_network().set_filter([](HostIndex, HostIndex, const PeerMessage& message) {
    return find_message<ConsensusPeerMessage, Proposal>(message) == nullptr;
  });
  for (const auto& host : run.cluster.get_hosts()) host->get_disk().set_sync_latency(40ms);
  run.simulator.run_for(10s);
  run.cluster.get_network().set_filter(nullptr);
  run.expect_recovery();
  for (const auto& host : run.cluster.get_hosts()) {
    EXPECT_EQ(host->get_metrics().get_counter("consensus_timeouts_total", "", R"(reason="far_behind")").get(), 0);
  }
}

TEST_P(RecoveryTest, RequestsSentToThreeValidatorsInAnyOrderExecuteOnce) {
  RunningCluster run = start_cluster();
  Clients& clients = run.cluster.get_clients();
  std::vector<SubmitRequests::Entry> entries;
  while (entries.size() < 1'000) entries.push_back({clients.sign_unsubmitted_request(1)});
  for (HostIndex index = 0; index < 3; ++index) {
    run.simulator.get_random().shuffle_elements(entries);
    clients.submit_entries(run.cluster.get_host(index), entries);
  }
  run.simulator.run_for(3s);
  EXPECT_TRUE(std::ranges::all_of(
      entries, [&](const auto& entry) { return clients.find_height(entry.request.id).has_value(); }));
}

TEST_P(RecoveryTest, ARequestCommitsAfterItsValidatorCrashedAndWasNeverRefused) {
  // The host must not be the next proposer, which keeps its requests until its own block.
  RunningCluster run = start_cluster({.validator = {.consensus = {.use_hand_over = false}}});
  // A quorum commits before every link is up, and the host needs its link to the leader.
  run.simulator.run_for(1s);
  const ConsensusStatus& status = run.cluster.get_hosts().back()->get_view().consensus;
  const Chain& chain = run.cluster.get_chain();
  const Height height = chain.get_first_height(chain.get_term(status.current_height) + 1);
  while (status.current_height < height && !run.simulator.get_violation()) run.simulator.run_for(1ms);
  Host& host = run.cluster.get_host(status.leader == 0 ? 1 : 0);
  const RequestId request_id = run.cluster.get_clients().submit_probe_order(host);
  run.simulator.run_for(run.cluster.get_chain().get_min_block_interval() * 6 / 5);
  host.lose_power();
  EXPECT_FALSE(run.cluster.get_clients().find_height(request_id));
  run.simulator.run_for(kResumeTimeout);
  EXPECT_TRUE(run.cluster.get_clients().find_height(request_id));
}

TEST_P(RecoveryTest, FalseValidityClaimsOfAllLiarsAdmitNoForgedRequest) {
  const liar::Options liar{.behaviors = {liar::Behavior::forged_orders, liar::Behavior::false_validity_claims}};
  ClusterOptions options{.validator_count = 7, .liars = {{1, liar}, {2, liar}}};
  options.validator.mempool.shared_check_threshold_per_s = 1;
  RunningCluster run = start_cluster(options);
  run.simulator.run_for(10s);
  EXPECT_GT(run.cluster.get_statistics().invalid_signatures, 0);
}

TEST_P(RecoveryTest, AFloodStaysWithinTheMemoryLimitsAndDelaysNoOtherOrder) {
  const liar::Options liar{
      .behaviors = {liar::Behavior::floods}, .flood_message_count = 8, .flood_batch_bytes = 64 * kKibibyte};
  ClusterOptions options{.liars = {{1, liar}}};
  options.validator.mempool.author_quota_bytes = 256 * kKibibyte;
  options.validator.mempool.capacity_bytes = 512 * kKibibyte;
  options.validator.execution.max_prepared_bytes = 512 * kKibibyte;
  RunningCluster run = start_cluster(options);
  run.simulator.run_for(1s);
  run.cluster.expect_convergence();
}

class LiarTest : public testing::TestWithParam<std::tuple<std::size_t, std::uint32_t>> {};

TEST_P(LiarTest, HonestValidatorsKeepEveryPromise) {
  const liar::Options options{.behaviors = {static_cast<liar::Behavior>(std::get<0>(GetParam()))}};
  RunningCluster run{
      {.validator_count = 7, .liars = {{1, options}, {2, options}}, .min_block_interval_ms = std::get<1>(GetParam())}};
  run.simulator.run_for(8s);
  run.cluster.get_host(0).lose_power();
  run.simulator.run_for(3s);
  run.expect_recovery();
  const Statistics& statistics = run.cluster.get_statistics();
  const liar::Behavior behavior = options.behaviors.front();
  EXPECT_TRUE(behavior != liar::Behavior::equivocating_proposals || statistics.equivocation_reports > 0);
  EXPECT_TRUE(behavior != liar::Behavior::forged_orders || statistics.invalid_signatures > 0);
  EXPECT_EQ(statistics.rejected_false_replies > 0, behavior == liar::Behavior::false_client_replies);
}

INSTANTIATE_TEST_SUITE_P(Behaviors, LiarTest,
                         testing::Combine(testing::Range<std::size_t>(0, liar::kBehaviorCount),
                                          testing::ValuesIn(kMinBlockIntervalsMs)),
                         [](const auto& info) {
                           return fmt::format("{}_{}_ms",
                                              boost::describe::enum_to_string(
                                                  static_cast<liar::Behavior>(std::get<0>(info.param)), ""),
                                              std::get<1>(info.param));
                         });

}  // namespace
}  // namespace furrow::sim
