#include "sync/catch_up.h"

#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;
using ::testing::IsEmpty;
using ::testing::Lt;
using ::testing::SizeIs;

class CatchUpTest : public SyncFixture {
 protected:
  [[nodiscard]] std::string find_difference() const {
    return find_history_difference(*client->get_history(), chain.network, chain.list_blocks());
  }
  [[nodiscard]] std::size_t count_status_messages() const {
    return client->list_messages<GatewayInput, SyncStatus>().size();
  }

  void restart_with_flipped_bit(ByteView bytes) {
    auto image = disk.copy_image();
    flip_bit_within(image, bytes);
    disk.restore_image(image);
    requests.clear();
    connect_and_catch_up();
  }
};

TEST_F(CatchUpTest, IsSyncingUntilAQuorumHasReported) {
  const auto drop_message = [](SyncPeerMessage&) { return std::nullopt; };
  behaviors = {{1, drop_message}, {2, drop_message}};
  start_server();
  restart_client();
  set_links(true);
  run_for(10s);
  EXPECT_TRUE(is_syncing());
  behaviors.erase(1);
  client->send<SyncInput>(LinkChanged{1, true});
  wait_until([&] { return !is_syncing(); });
}

TEST_F(CatchUpTest, EmptyDiskDownloadsAllBlocksWhileNothingCommits) {
  chain.append_varied_commits(150);
  EXPECT_LT(connect_and_catch_up(), 500ms);
  EXPECT_EQ(count_restored_snapshots(), 0U);
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, SmallestOptionsStillMakeProgress) {
  options.sync.window_bytes = options.sync.response_bytes = server_options.sync.response_bytes = 1;
  chain.append_varied_commits(20);
  connect_and_catch_up();
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, BlockLargerThanAMessageAndTheWindowIsDownloaded) {
  options.sync.window_bytes = 2 * kMebibyte;
  chain.append_commit({.batch_count = 96, .padding_bytes = 250'000});
  chain.append_commit({});
  connect_and_catch_up();
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, StalledExecutionLimitsTheDownloadToTheWindow) {
  options.sync.window_bytes = options.sync.response_bytes = 1 * kMebibyte;
  chain.append_commits(120, {.padding_bytes = 50'000});
  start_server();
  restart_client();
  client->pause_component<ExecutionInput>();
  set_links(true);
  run_for(CatchUp::kStallTimeout - 100ms);
  std::size_t batch_count = 0;
  for (const SyncRequest& request : requests) {
    if (const auto* batches = std::get_if<BatchesRequest>(&request.body)) {
      for (const BatchSpan& span : batches->spans) batch_count += span.count;
    }
  }
  // The window, and the one commit that is always allowed.
  EXPECT_LE(batch_count * 50'000, options.sync.window_bytes + 2 * 16 * 100'000);
  client->resume_components();
  wait_until([&] { return get_client_height() == chain.get_height(); });
}

TEST_F(CatchUpTest, RestartReplaysTheStoredSnapshotAndLogWithoutPeers) {
  chain.append_varied_commits(200);
  options.storage.snapshot_interval_blocks = 2 * chain.list_blocks().size();
  connect_and_catch_up();
  run_for(1s);
  const auto synced_image = disk.copy_image();
  for (int index = 0; index < 10; ++index) commit_block();
  wait_until([&] { return get_client_height() == chain.get_height(); });
  disk.lose_power();
  // A power loss can also keep all unsynced results.
  auto image = disk.copy_image();
  for (const std::string& name : list_file_names(synced_image, ".results")) image[name] = synced_image.at(name);
  disk.restore_image(image);
  restart_client();
  // Lost results need the replay whatever peers answer, so only the next start waits for the gap poll.
  EXPECT_EQ(get_client_height(), chain.get_height());
  EXPECT_EQ(find_difference(), "");
  restart_client();
  run_for(CatchUp::kStoredSnapshotDelay / 2);
  const std::uint32_t chunk_count = get_last_message<SyncInput, SnapshotManifestChecked>().chunk_count.value();
  EXPECT_THAT((client->list_messages<SyncInput, SnapshotChunkChecked>()), SizeIs(chunk_count - 1));
  run_for(CatchUp::kStoredSnapshotDelay / 2);
  EXPECT_EQ(get_client_height(), chain.get_height());
  EXPECT_EQ(count_restored_snapshots(), 1U);
  EXPECT_THAT((client->list_messages<ConsensusInput, BlockCommitted>()), SizeIs(2 + 10));
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, CommitBoundariesMayDifferFromThePeers) {
  chain.append_commits(3, {.block_count = 3});
  restart_client();
  const ExecutedBlock& first_block = chain.commits[0].blocks[0];
  const VoteData vote{.height = {3}, .committed_header = first_block.committed.header};
  apply_commit(*client, {{first_block}, std::make_shared<const QuorumCertificate>(chain.network.certify_vote(vote))});
  connect_and_catch_up();
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, CommitsThatConsensusDeliversCauseNoRequest) {
  connect_and_catch_up();
  for (int index = 0; index < 20; ++index) {
    commit_block({.skipped_height_count = index == 10 ? 400U : 0U});
    run_for(100ms);
    apply_commit(*client, chain.commits.back());
    run_for(150ms);
    EXPECT_FALSE(is_syncing());
  }
  EXPECT_THAT(requests, IsEmpty());
}

TEST_F(CatchUpTest, CommitsThatExecutionHasAreDownloadedOnlyIfItDropsThem) {
  connect_and_catch_up();
  commit_block();
  client->send<SyncInput>(CommitSubmitted{chain.get_height()});
  run_for(1500ms);
  EXPECT_THAT(requests, IsEmpty());
  run_for(500ms);
  EXPECT_EQ(get_client_height(), chain.get_height());
}

TEST_F(CatchUpTest, SnapshotBelowTheEndOfTheStoredLogDoesNotEndTheReplay) {
  chain.append_commits(20, {});
  connect_and_catch_up();
  chain.append_commit({});
  apply_commit(*client, chain.commits.back());
  options.sync.snapshot_sync_gap_bytes = 1;
  set_links(false);
  client.reset();
  disk.crash_process();
  client.emplace(chain.network, client_index, disk.open_file_system(), options, TestNode::Parts::storage_sync_execution,
                 now, boost::mp11::mp_find<Envelope, HistoryReaderInput>::value);
  set_links(true);
  wait_until([&] { return count_requests<SnapshotPieceRequest>() > 0; });
  // The read of the log now ends, and its blocks wait in execution until the snapshot replaces them.
  client->pause_component<HasherInput>();
  wait_until([&] { return count_restored_snapshots() == 1; });
  client->resume_components();
  EXPECT_LT(wait_until([&] { return get_client_height() == chain.get_height(); }), 1s);
}

TEST_F(CatchUpTest, StalledDiskLimitsExecutedBlocksAndRestoredSnapshots) {
  options.sync.window_bytes = 100'000;
  options.sync.snapshot_sync_gap_bytes = 40'000;
  connect_and_catch_up();
  client->pause_component<StorageInput>();
  for (int index = 0; index < 240; ++index) {
    commit_block();
    run_for(250ms);
  }
  EXPECT_TRUE(is_syncing());
  EXPECT_THAT((client->list_messages<StorageInput, StoreCommit>()), SizeIs(Lt(10U)));
  EXPECT_THAT((client->list_messages<StorageInput, StoreRestoredState>()), SizeIs(2));
  client->resume_components();
  wait_until([&] { return !is_syncing(); });
}

TEST_F(CatchUpTest, OldStoredSnapshotIsUsedOnlyIfPeersOfferNone) {
  options.storage.snapshot_interval_blocks = 10;
  chain.append_commits(5, {});
  connect_and_catch_up();
  run_for(1s);
  const auto image = disk.copy_image();
  for (int index = 0; index < 20; ++index) commit_block();
  options.sync.snapshot_sync_gap_bytes = 1000;
  for (const Height expected_height : {Height{25}, Height{5}}) {
    disk.restore_image(image);
    connect_and_catch_up();
    ASSERT_EQ(count_restored_snapshots(), 1U);
    EXPECT_EQ((get_last_message<GatewayInput, StoreRestoredState>().header.height), expected_height);
    for (const PeerIndex peer : {1, 2, 3}) {
      behaviors[peer] = [](SyncPeerMessage& message) {
        return std::holds_alternative<SnapshotOffer>(message) ? std::nullopt : std::optional{Duration{}};
      };
    }
  }
}

TEST_F(CatchUpTest, OnlyOfferOnAStalledChainIsTakenAfterTheCommitTimeout) {
  options.sync.snapshot_sync_gap_bytes = 1;
  chain.append_commits(5, {});
  behaviors[1] = behaviors[2] = [](SyncPeerMessage& message) {
    return std::holds_alternative<SnapshotOffer>(message) ? std::nullopt : std::optional{Duration{}};
  };
  EXPECT_LT(connect_and_catch_up(), 2s);
  EXPECT_EQ(count_restored_snapshots(), 1U);
}

TEST_F(CatchUpTest, GapSmallerThanTheRestoredSnapshotCausesNoSecondRestore) {
  server_options.storage = {.segment_bytes = 4000, .min_compaction_gain_percent = 100};
  options.storage.snapshot_interval_blocks = 2;
  chain.append_commit({.batch_count = 600});
  connect_and_catch_up();
  run_for(1s);
  const auto image = disk.copy_image();
  for (int index = 0; index < 4; ++index) commit_block();
  options.sync.snapshot_sync_gap_bytes = 1000;
  disk.restore_image(image);
  restart_client();
  client->send<SyncInput>(CommitCertified{chain.commits.back().certificate});
  run_for(1s);
  set_links(true);
  wait_until([&] { return get_client_height() == chain.get_height(); });
  EXPECT_EQ(count_restored_snapshots(), 1U);
}

TEST_F(CatchUpTest, LaterBlocksAreNotProgressWhileTheNextOneIsUnavailable) {
  const Batch withheld_batch = chain.append_commit({}).blocks[0].committed.full_block.batches[0];
  behaviors[1] = behaviors[2] = behaviors[3] = [&](SyncPeerMessage& message) {
    const auto* const response = find_response_body<BatchesResponse>(message);
    if (response != nullptr && response->batches.front() == withheld_batch)
      std::get<SyncResponse>(message).body = UnavailableResponse{};
    return 0s;
  };
  on_block_interval = [this] { commit_block(); };
  start_server();
  restart_client();
  set_links(true);
  wait_until([this] { return count_restored_snapshots() == 1; });
}

TEST_F(CatchUpTest, ShortLagIsClosedWithoutReportingSyncing) {
  connect_and_catch_up();
  const std::size_t status_count = count_status_messages();
  for (int index = 0; index < 20; ++index) {
    commit_block();
    run_for(250ms);
    EXPECT_GE(get_client_height() + 2, chain.get_height());
  }
  EXPECT_EQ(count_status_messages(), status_count);
}

TEST_F(CatchUpTest, LastingLagIsReportedUntilItIsClosed) {
  connect_and_catch_up();
  set_links(false);
  for (int index = 0; index < 40; ++index) commit_block();
  run_for(500ms);
  EXPECT_TRUE(is_syncing());
  EXPECT_EQ(get_status().target_height, Height{40});
  set_links(true);
  wait_until([&] { return !is_syncing(); });
  EXPECT_GE(get_client_height(), Height{36});
}

TEST_F(CatchUpTest, LongLagStartsTheDownloadWithoutAGracePeriod) {
  connect_and_catch_up();
  commit_block({.skipped_height_count = 3000});
  run_for(100ms);
  EXPECT_EQ(get_client_height(), chain.get_height());
}

TEST_F(CatchUpTest, FollowerReceivesEachCommitBySubscription) {
  client_index = 4;
  chain.append_varied_commits(5);
  connect_and_catch_up();
  for (int index = 0; index < 10; ++index) {
    commit_block();
    run_for(50ms);
    EXPECT_EQ(get_client_height(), chain.get_height());
    EXPECT_FALSE(is_syncing());
  }
}

TEST_F(CatchUpTest, DistantFollowerStopsSyncingAtTheLagOfItsDownloads) {
  client_index = 4;
  chain.append_commits(20, {});
  behaviors[1] = behaviors[2] = behaviors[3] = [](SyncPeerMessage& /*message*/) { return 450ms; };
  start_server();
  restart_client();
  set_links(true);
  on_block_interval = [this] { commit_block(); };
  wait_until([this] { return !is_syncing(); });
}

TEST_F(CatchUpTest, ManySmallBlocksTakeFewRoundTripsOrAreSkippedByASmallerSnapshot) {
  constexpr Duration kRoundTrip = 240ms;
  behaviors[1] = behaviors[2] = behaviors[3] = [&](SyncPeerMessage& /*message*/) { return kRoundTrip; };
  start_server();
  for (const std::size_t snapshot_count : {0, 1}) {
    for (int index = 0; index < 5000; ++index) apply_commit(*server, chain.append_commit({.batch_count = 1}));
    chain.states.clear();
    disk.restore_image({});
    // The chain commits during each gap poll.
    behaviors[1] = [&](SyncPeerMessage& message) {
      if (find_response_body<GapResponse>(message) != nullptr) commit_block();
      return kRoundTrip;
    };
    EXPECT_LT(connect_and_catch_up(), 12 * kRoundTrip);
    EXPECT_EQ(count_restored_snapshots(), snapshot_count);
  }
}

TEST(RetentionLimitsTest, ASizeLimitCanKeepHeightsThatAnAgeLimitPrunes) {
  EXPECT_TRUE(RetentionLimits{.size_bytes = 1'000'000}.is_longer_than({.age_s = 10}));
  EXPECT_FALSE(RetentionLimits{.age_s = 10}.is_longer_than({.age_s = 10}));
  EXPECT_FALSE(RetentionLimits{.age_s = 10}.is_longer_than({}));
}

TEST_F(CatchUpTest, DistantValidatorOfAHaltedChainRequestsOnlyTheSmallerSnapshot) {
  start_server();
  for (int index = 0; index < 3000; ++index) apply_commit(*server, chain.append_commit({.batch_count = 1}));
  connect_and_catch_up();
  EXPECT_EQ(count_restored_snapshots(), 0) << "nearby peers";
  behaviors[1] = behaviors[2] = behaviors[3] = [](SyncPeerMessage& /*message*/) { return 240ms; };
  disk.restore_image({});
  requests.clear();
  connect_and_catch_up();
  EXPECT_EQ(count_restored_snapshots(), 1);
  EXPECT_EQ(count_requests<HeadersRequest>(), 0);
}

TEST_F(CatchUpTest, LargeGapIsClosedByASnapshotAndThenBackfilled) {
  options.sync.snapshot_sync_gap_bytes = 1000;
  options.sync.response_bytes = 100;  // Results take several slices.
  options.sync.window_bytes = 1;
  chain.append_varied_commits(60);
  connect_and_catch_up();
  EXPECT_EQ(count_restored_snapshots(), 1U);
  wait_for_backfill();
  restart_client();
  run_for(CatchUp::kStoredSnapshotDelay);
  EXPECT_EQ(get_client_height(), chain.get_height());
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, PrunedPeersServeASnapshotAndWhatHistoryTheyKeep) {
  server_options.storage = {.segment_bytes = 4000, .snapshot_interval_blocks = 2, .retention_age_s = 10};
  chain.append_commits(200, {});
  start_server();
  restart_client();
  run_for(5s);
  connect_and_catch_up();
  EXPECT_EQ(count_restored_snapshots(), 1U);
  const std::vector<ExecutedBlock> blocks = chain.list_blocks();
  run_for(1s);
  EXPECT_EQ(find_history_difference(*client->get_history(), chain.network, std::span{blocks}.last(20)), "");
  run_for(39s);
  EXPECT_EQ(find_history_difference(*client->get_history(), chain.network, std::span{blocks}.last(40)), "");
  const auto lost_height_count = client->metrics.get_gauge("sync_lost_heights", "").get();
  EXPECT_GT(lost_height_count, 0);
  EXPECT_EQ(
      find_history_difference(*client->get_history(), chain.network, std::span{blocks}.subspan(lost_height_count)), "");
}

TEST_F(CatchUpTest, OnePruningPeerCausesNoSnapshotDownloadOnASlowLink) {
  chain.append_commits(4, {.block_count = 16, .padding_bytes = 10'000});
  link_bytes_per_s = 60'000;
  behaviors[1] = [](SyncPeerMessage& message) {
    if (auto* const gap = find_response_body<GapResponse>(message)) {
      gap->gap_bytes = UINT64_MAX;
    } else if (auto* const response = std::get_if<SyncResponse>(&message)) {
      response->body = UnavailableResponse{};
    }
    return 0s;
  };
  behaviors[2] = behaviors[3] = [](SyncPeerMessage& message) {
    return find_response_body<HeadersResponse>(message) == nullptr ? 0s : 4s;
  };
  connect_and_catch_up();
  EXPECT_EQ(count_requests<SnapshotPieceRequest>(), 0U);
}

TEST_F(CatchUpTest, LostHistoryIsReportedUntilAPeerHasItAndDoesNotBlockOlderGaps) {
  options.storage = {.segment_bytes = 1, .snapshot_interval_blocks = 2, .min_compaction_gain_percent = 100};
  server_options.storage = options.storage;
  chain.append_commits(60, {});
  connect_and_catch_up();
  run_for(1s);
  const auto damage_block = [&](sim::SimulatedDisk& target, std::size_t index) {
    auto image = target.copy_image();
    flip_bit_within(image, encode(chain.commits[index].blocks[0].results->pages));
    target.restore_image(image);
  };
  const auto intact_image = server_disk.copy_image();
  damage_block(server_disk, 30);
  damage_block(disk, 30);
  damage_block(disk, 3);
  for (const std::int64_t expected_count : {1, 0}) {
    server.emplace(chain.network, 0, server_disk.open_file_system(), server_options,
                   TestNode::Parts::storage_sync_execution, now);
    if (expected_count == 1) restart_client();
    client->pause_component<ReplayerInput>();
    set_links(true);
    run_for(30s);
    EXPECT_EQ(client->metrics.get_gauge("sync_lost_heights", "").get(), expected_count);
    EXPECT_TRUE(client->get_history()->read_results({4}));
    set_links(false);
    server_disk.restore_image(intact_image);
  }
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, ManySmallCompactedBlocksTakeFewRequests) {
  server_options.storage.segment_bytes = 200'000;
  chain.append_commits(2000, {.batch_count = 1});
  start_server();
  restart_client();
  run_for(3s);
  ASSERT_THAT(list_file_names(server_disk.copy_image(), ".archive"), ::testing::Not(IsEmpty()));
  for (const std::uint64_t gap_bytes : {Options{}.snapshot_sync_gap_bytes, std::uint64_t{1}}) {
    options.sync.snapshot_sync_gap_bytes = gap_bytes;
    disk.restore_image({});
    requests.clear();
    connect_and_catch_up();
    wait_for_backfill();
    EXPECT_LT(requests.size(), 2000U / 16);
  }
}

TEST_F(CatchUpTest, DamagedLogIsRepairedByDownloadingTheGapOnly) {
  options.sync.window_bytes = 1;
  chain.append_commits(200, {});
  connect_and_catch_up();
  const std::size_t full_request_count = count_requests<BatchesRequest>();
  restart_with_flipped_bit(encode(chain.commits[20].blocks[0].committed.full_block.batches[0]));
  EXPECT_EQ(find_difference(), "");
  EXPECT_LT(count_requests<BatchesRequest>(), full_request_count / 3);
}

TEST_F(CatchUpTest, DamageBelowTheSnapshotIsRepairedByBackfill) {
  options.storage = {.segment_bytes = 4000, .snapshot_interval_blocks = 2, .min_compaction_gain_percent = 100};
  chain.append_commits(60, {});
  connect_and_catch_up();
  run_for(1s);
  restart_with_flipped_bit(encode(chain.commits[3].blocks[0].results->pages));
  run_for(5s);
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, ScrubOfSmallBlocksKeepsItsConfiguredRate) {
  options.storage = {.segment_bytes = 40'000,
                     .snapshot_interval_blocks = 2,
                     .min_compaction_gain_percent = 100,
                     .scrub_bytes_per_s = 100'000};
  chain.append_commits(500, {});
  connect_and_catch_up();
  run_for(1s);
  restart_with_flipped_bit(encode(chain.commits[0].blocks[0].results->pages));
  run_for(2s + std::chrono::seconds{disk.get_used_bytes() / options.storage.scrub_bytes_per_s});
  EXPECT_GT(count_requests<ResultsRequest>(), 0U);
}

TEST_F(CatchUpTest, DamagedArchiveIsRepairedByBackfill) {
  options.storage = {.segment_bytes = 4000, .snapshot_interval_blocks = 2};
  options.sync.window_bytes = 1;
  chain.append_commits(90, {});
  connect_and_catch_up();
  run_for(2s);
  const auto image = disk.copy_image();
  const auto archives = list_file_names(image, ".archive");
  restart_with_flipped_bit(ByteView{image.at(archives.at(0))}.subspan(500, 100));
  run_for(5s);
  EXPECT_GT(count_requests<ResultsRequest>(), 0U);
  EXPECT_EQ(find_difference(), "");
}

TEST_F(CatchUpTest, DamagedSnapshotIsReplaced) {
  options.storage.snapshot_interval_blocks = 40;
  chain.append_commits(20, {});
  connect_and_catch_up();
  run_for(1s);
  auto image = disk.copy_image();
  image.at("snapshot").back() ^= 1U;
  disk.restore_image(image);
  options.storage.snapshot_interval_blocks = 1000;
  connect_and_catch_up();
  EXPECT_EQ(count_restored_snapshots(), 0U);
  run_for(1s);
  restart_client();
  run_for(CatchUp::kStoredSnapshotDelay);
  EXPECT_EQ(count_restored_snapshots(), 1U);
  EXPECT_EQ(get_client_height(), chain.get_height());
}

}  // namespace
}  // namespace furrow::sync
