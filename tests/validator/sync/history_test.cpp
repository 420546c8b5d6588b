#include <gtest/gtest-spi.h>

#include "sync/archive_holders.h"
#include "sync/backfill.h"
#include "sync/catch_up.h"
#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;
using ::testing::IsEmpty;

// A node keeps every result that it has reported, and is not complete while it lacks one that a peer has.
class HistoryTest : public SyncFixture {
 protected:
  explicit HistoryTest(std::size_t validator_count = 4) : SyncFixture{validator_count} {}

  [[nodiscard]] std::string find_difference(HeightRange heights) const {
    std::vector<ExecutedBlock> blocks = chain.list_blocks();
    std::erase_if(blocks, [&](const ExecutedBlock& block) { return !heights.contains(block.committed.header.height); });
    return find_history_difference(*client->get_history(), chain.network, blocks);
  }
  [[nodiscard]] bool is_complete() const { return !is_syncing() && !get_status().is_backfilling; }
  Duration wait_until_complete() {
    return wait_until([this] { return is_complete(); });
  }
  [[nodiscard]] std::int64_t count_lost_heights() { return client->metrics.get_gauge("sync_lost_heights", "").get(); }

  void restart_server(const sim::SimulatedDisk::Image& image) {
    server_disk.restore_image(image);
    server.emplace(chain.network, 0, server_disk.open_file_system(), server_options,
                   TestNode::Parts::storage_sync_execution, now);
  }

  std::optional<Height> restart_and_fetch_pruned_height() {
    connect_and_catch_up();
    run_for(5s);
    const SyncRequest request{1, HistoryRequest{std::vector{HeightRange{.last = chain.get_height()}}}};
    client->process_message<SyncInput>(FromPeer<SyncPeerMessage>{1, request});
    for (auto& [peer, message] : client->peer_messages) {
      if (const auto* history = find_response_body<HistoryResponse>(message)) return history->pruned_height;
    }
    return std::nullopt;
  }

  void catch_up_by_snapshot() {
    options.sync.snapshot_sync_gap_bytes = 1;
    connect_and_catch_up();
    ASSERT_EQ(count_restored_snapshots(), 1U);
  }

  // Commits `block_count` blocks on both nodes, and removes their results from the client's disk, as a power loss may.
  void commit_and_lose_results(std::size_t block_count) {
    const auto durable_names = list_file_names(disk.copy_image(), ".results");
    connect_and_catch_up();
    for (std::size_t index = 0; index < block_count; ++index) {
      commit_block();
      apply_commit(*client, chain.commits.back());
    }
    auto image = disk.copy_image();
    for (const std::string& name : list_file_names(image, ".results")) {
      if (std::ranges::count(durable_names, name) == 0) image.erase(name);
    }
    disk.restore_image(image);
  }

  // The peer answers truthfully which heights it has, but serves no results.
  static std::optional<Duration> withhold_results(SyncPeerMessage& message) {
    if (find_response_body<ResultsResponse>(message) != nullptr)
      std::get<SyncResponse>(message).body = UnavailableResponse{};
    return 0s;
  }
  static std::optional<Duration> deny_history(SyncPeerMessage& message) {
    if (auto* const history = find_response_body<HistoryResponse>(message)) history->ranges.clear();
    return withhold_results(message);
  }
  static std::optional<Duration> drop_history_answers(SyncPeerMessage& message) {
    return find_response_body<HistoryResponse>(message) == nullptr ? std::optional<Duration>{0s} : std::nullopt;
  }
};

TEST_F(HistoryTest, HeightsThatTheNodeHasPrunedAreLostOnlyOnceItHasNoRetentionLimit) {
  options.storage = {.segment_bytes = 4000, .snapshot_interval_blocks = 2, .retention_age_s = 2};
  restart_client();
  connect_and_catch_up();
  for (int index = 0; index < 60; ++index) {
    commit_block();
    apply_commit(*client, chain.commits.back());
    run_for(250ms);
  }
  ASSERT_FALSE(client->get_history()->read_block({5}));
  for (const std::uint64_t retention_bytes : {1000 * kMebibyte, std::size_t{0}}) {
    options.storage = {.retention_bytes = retention_bytes};
    set_links(false);
    restart_server(disk.copy_image());
    restart_client();
    connect_and_catch_up();
    run_for(30s);
    EXPECT_EQ(count_lost_heights() > 0, retention_bytes == 0);
    EXPECT_EQ(get_status().missing_height_count > 0, retention_bytes == 0);
  }
}

TEST_F(HistoryTest, PeersSizeLimitCausesNoBackfillFarBeyondTheNodesAgeLimit) {
  options.storage.retention_age_s = 5;
  server_options.storage.retention_bytes = 1000 * kMebibyte;
  chain.append_commits(300, {});
  catch_up_by_snapshot();
  wait_until_complete();
  EXPECT_EQ(find_difference({{285}, {300}}), "");
  EXPECT_LT(client->metrics.get_counter("sync_backfilled_blocks_total", "").get(), 100);
}

TEST_F(HistoryTest, LostResultsAreRecomputedBeforeASnapshotIsDownloaded) {
  options.storage.snapshot_interval_blocks = 10;
  chain.append_commits(5, {});
  connect_and_catch_up();
  run_for(1s);
  options.storage.snapshot_interval_blocks = 1000;
  commit_and_lose_results(10);
  for (int index = 0; index < 200; ++index) commit_block({.padding_bytes = 1000});
  options.sync = {.window_bytes = 1, .snapshot_sync_gap_bytes = 1};
  behaviors[1] = behaviors[2] = behaviors[3] = [](SyncPeerMessage& message) { return *deny_history(message) + 100ms; };
  connect_and_catch_up();
  EXPECT_GT(count_requests<SnapshotPieceRequest>(), 0U);
  disk.lose_power();
  restart_client();
  EXPECT_EQ(find_difference({{0}, {15}}), "");
}

// The parameter is the capacity of the client's disk in MiB.
class DiskCapacityTest : public HistoryTest, public ::testing::WithParamInterface<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Capacities, DiskCapacityTest, ::testing::Values(100'000, 1900, 600));

TEST_P(DiskCapacityTest, ReplayIsSkippedOnceTheLostResultsAreDownloaded) {
  disk.set_capacity(GetParam() * kMebibyte);
  commit_and_lose_results(40);
  options.sync = {.window_bytes = 1, .snapshot_sync_gap_bytes = 1};
  // The replay stops at its first block, which is damaged here and slow to download.
  const Batch first_batch = chain.commits[0].blocks[0].committed.full_block.batches[0];
  auto image = disk.copy_image();
  flip_bit_within(image, encode(first_batch));
  disk.restore_image(image);
  behaviors[1] = behaviors[2] = behaviors[3] = [&](SyncPeerMessage& message) {
    const auto* const response = find_response_body<BatchesResponse>(message);
    return response != nullptr && response->batches.front() == first_batch ? 20s : 0s;
  };
  restart_client();
  ASSERT_FALSE((get_last_message<SyncInput, StorageOpened>().missing_results.empty()));
  set_links(true);
  EXPECT_LT(wait_until([this] { return count_requests<SnapshotPieceRequest>() > 0; }), 5s);
  disk.lose_power();
  restart_client();
  EXPECT_THAT((client->list_messages<SyncInput, StorageOpened>().at(0).missing_results), IsEmpty());
}

TEST_F(HistoryTest, StartWithoutTheSnapshotRecomputesResultsThatNoPeerHas) {
  options.storage.snapshot_interval_blocks = 2;
  commit_and_lose_results(20);
  options.sync = {.window_bytes = 1, .snapshot_sync_gap_bytes = 1};
  behaviors[1] = behaviors[2] = behaviors[3] = deny_history;
  connect_and_catch_up();
  wait_until_complete();
  ASSERT_GT(count_lost_heights(), 0);
  auto image = disk.copy_image();
  image.erase("snapshot");
  disk.restore_image(image);
  connect_and_catch_up();
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
}

TEST_F(HistoryTest, ReplayRewritesDamagedResultsThatAnIndexStillLists) {
  options.storage = {.segment_bytes = 1, .min_compaction_gain_percent = 100};
  chain.append_commits(60, {});
  connect_and_catch_up();
  restart_client();
  auto image = disk.copy_image();
  flip_bit_within(image, encode(chain.commits[3].blocks[0].results->pages));
  disk.restore_image(image);
  restart_client();
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
}

// The results of the listed commits are damaged on the client's disk, below its snapshot, and no peer has them.
class DamagedResultsTest : public HistoryTest {
 protected:
  void damage_results(const std::vector<std::size_t>& commit_indexes) {
    options.storage = {.segment_bytes = 1, .min_compaction_gain_percent = 100};
    options.storage.snapshot_interval_blocks = 10;
    connect_and_catch_up();
    for (int index = 0; index < 60; ++index) apply_commit(*client, chain.append_commit({}));
    server.reset();
    start_server();
    run_for(10s);
    restart_client();
    ASSERT_GT((get_last_message<SyncInput, StorageOpened>().snapshot->certificate->get_committed_height()), Height{40});
    auto image = disk.copy_image();
    for (const std::size_t index : commit_indexes)
      flip_bit_within(image, encode(chain.commits[index].blocks[0].results->pages));
    disk.restore_image(image);
    behaviors[1] = behaviors[2] = behaviors[3] = deny_history;
  }
  [[nodiscard]] std::size_t count_recomputed_commits() const {
    return client->list_messages<ReplayerInput, BackfillStored>().size();
  }
};

TEST_F(DamagedResultsTest, AreRecomputedWhileTheNodeRuns) {
  damage_results({3, 35});
  connect_and_catch_up();
  wait_until([this] { return count_recomputed_commits() >= 2; });
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
  run_for(5s);
  EXPECT_EQ(count_lost_heights(), 0);
  const std::size_t message_count = client->list_messages<ReplayerInput, StoredBlocksRead>().size();
  run_for(30s);
  EXPECT_EQ((client->list_messages<ReplayerInput, StoredBlocksRead>().size()), message_count);
  disk.lose_power();
  restart_client();
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
}

TEST_F(DamagedResultsTest, AreRecomputedOnceADamagedEarlierBlockIsDownloaded) {
  damage_results({30});
  auto image = disk.copy_image();
  flip_bit_within(image, encode(chain.commits[3].blocks[0].committed.full_block.batches[0]));
  disk.restore_image(image);
  behaviors[1] = behaviors[2] = behaviors[3] = [](SyncPeerMessage& message) {
    if (auto* const history = find_response_body<HistoryResponse>(message))
      history->ranges = intersect_height_ranges(history->ranges, {.last = Height{10}});
    return 0s;
  };
  connect_and_catch_up();
  wait_until([this] { return count_recomputed_commits() >= 1; });
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
}

TEST_F(HistoryTest, OwnLogIsReplayedUpToTheThresholdAlthoughPeersHavePrunedIt) {
  chain.append_commits(60, {});
  connect_and_catch_up();
  auto image = disk.copy_image();
  image.erase("snapshot");
  behaviors[1] = behaviors[2] = behaviors[3] = [](SyncPeerMessage& message) {
    if (auto* const gap = find_response_body<GapResponse>(message)) gap->gap_bytes = GapResponse::kUnavailableBytes;
    return 0s;
  };
  const auto is_snapshot_downloaded = [&](std::uint64_t max_gap_bytes) {
    options.sync = {.window_bytes = 1, .snapshot_sync_gap_bytes = max_gap_bytes};
    set_links(false);
    client.reset();
    disk.restore_image(image);
    client.emplace(chain.network, 0, disk.open_file_system(), options, TestNode::Parts::storage_sync_execution, now,
                   boost::mp11::mp_find<Envelope, ExecutionInput>::value);
    set_links(true);
    run_for(5s);
    return count_requests<SnapshotPieceRequest>() > 0;
  };
  EXPECT_FALSE(is_snapshot_downloaded(1'000'000'000));
  EXPECT_TRUE(is_snapshot_downloaded(1));
}

TEST_F(HistoryTest, PrunedHeightsWithinTheOwnLogCauseNoSnapshotAtItsEnd) {
  chain.append_commits(60, {});
  connect_and_catch_up();
  auto image = disk.copy_image();
  image.erase("snapshot");
  set_links(false);
  client.reset();
  requests.clear();
  for (int index = 0; index < 60; ++index) apply_commit(*server, chain.append_commit({}));
  behaviors[1] = behaviors[2] = behaviors[3] = [](SyncPeerMessage& message) {
    if (auto* const gap = find_response_body<GapResponse>(message)) gap->gap_bytes = GapResponse::kUnavailableBytes;
    return 0s;
  };
  options.sync = {.window_bytes = 1, .snapshot_sync_gap_bytes = 1'000'000'000};
  disk.restore_image(image);
  client.emplace(chain.network, 0, disk.open_file_system(), options, TestNode::Parts::storage_sync_execution, now,
                 boost::mp11::mp_find<Envelope, ExecutionInput>::value);
  set_links(true);
  run_for(2500ms);
  ASSERT_GT(count_requests<GapRequest>(), 0U);
  behaviors.clear();  // The peers have all blocks above the client's log.
  client->resume_components();
  wait_until([this] { return get_client_height() == chain.get_height(); });
  EXPECT_EQ(count_requests<SnapshotPieceRequest>(), 0U);
}

TEST_F(HistoryTest, HistoryIsScarceUnlessTheNodeAndAQuorumHoldIt) {
  const auto is_scarce = [this] { return get_last_message<ConsensusInput, SyncStatus>().is_history_scarce; };
  const auto ask_for_history = [this](PeerIndex peer) {
    const SyncRequest request{1, HistoryRequest{std::vector{HeightRange{.last = Height{5}}}}};
    client->process_message<SyncInput>(FromPeer<SyncPeerMessage>{peer, request});
    std::erase_if(client->peer_messages, [](auto& sent) { return std::holds_alternative<SyncResponse>(sent.second); });
    run_for(100ms);
  };
  chain.append_commits(20, {});
  behaviors[1] = behaviors[2] = behaviors[3] = withhold_results;
  catch_up_by_snapshot();
  run_for(2s);
  EXPECT_TRUE(is_scarce());
  behaviors.clear();
  wait_until([&] { return !is_scarce(); });
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");

  ask_for_history(1);
  EXPECT_FALSE(is_scarce());
  ask_for_history(2);
  EXPECT_TRUE(is_scarce());
  const auto can_replace_keys = [this](const std::vector<PeerIndex>& validators) {
    return get_last_message<ConsensusInput, SyncStatus>().can_replace_keys(validators);
  };
  EXPECT_TRUE(can_replace_keys({1, 2}));
  EXPECT_FALSE(can_replace_keys({0}));
  EXPECT_FALSE(can_replace_keys({1, 3}));
  ask_for_history(3);
  EXPECT_FALSE(can_replace_keys({1})) << "fewer than f + 1 holders remain";
  wait_until([&] { return !is_scarce(); });
}

TEST_F(HistoryTest, ConnectingPeerIsNoHolderUntilItCouldHaveShownAGap) {
  const auto is_scarce = [this] { return get_last_message<ConsensusInput, SyncStatus>().is_history_scarce; };
  const auto send_request = [this](const SyncRequestBody& body) {
    client->process_message<SyncInput>(FromPeer<SyncPeerMessage>{2, SyncRequest{1, body}});
    std::erase_if(client->peer_messages, [](auto& sent) { return std::holds_alternative<SyncResponse>(sent.second); });
  };
  const auto expect_scarcity_for = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      run_for(100ms);
      ASSERT_TRUE(is_scarce());
    }
  };
  chain.append_commits(20, {});
  connect_and_catch_up();
  wait_until_complete();
  for (const PeerIndex peer : {1, 2}) client->send<SyncInput>(LinkChanged{peer, false});
  run_for(10s);

  // The peer has not opened its storage.
  behaviors[2] = [](SyncPeerMessage& /*message*/) { return std::nullopt; };
  client->send<SyncInput>(LinkChanged{2, true});
  expect_scarcity_for(10s);
  EXPECT_TRUE((get_last_message<ConsensusInput, SyncStatus>().can_replace_keys({1})));
  client->process_message<SyncInput>(FromPeer<SyncPeerMessage>{2, CommitAnnouncement{}});
  // It asks for no history until it has caught up.
  for (int poll_count = 0; poll_count < 3; ++poll_count) {
    expect_scarcity_for(4s);
    send_request(GapRequest{Height{5}});
  }
  run_for(6s);
  EXPECT_FALSE(is_scarce());
  send_request(GapRequest{Height{5}});
  run_for(100ms);
  EXPECT_FALSE(is_scarce()) << "a holder that lags keeps its history";
}

TEST_F(HistoryTest, NodeThatLacksHistoryCountsNoPeerWithTheSameGapAsAHolder) {
  const auto list_holders = [this] { return get_last_message<ConsensusInput, SyncStatus>().scarce_history_holders; };
  chain.append_commits(20, {});
  behaviors[1] = behaviors[2] = behaviors[3] = withhold_results;
  catch_up_by_snapshot();
  run_for(2s);
  EXPECT_EQ(list_holders(), (std::vector<PeerIndex>{1, 2, 3}));
  const SyncRequest request{1, HistoryRequest{std::vector{HeightRange{.last = Height{5}}}}};
  client->process_message<SyncInput>(FromPeer<SyncPeerMessage>{2, request});
  std::erase_if(client->peer_messages, [](auto& sent) { return std::holds_alternative<SyncResponse>(sent.second); });
  run_for(100ms);
  EXPECT_EQ(list_holders(), (std::vector<PeerIndex>{1, 3}));
}

class ArchiveReportTest : public HistoryTest {
 protected:
  ArchiveReportTest() {
    options.storage.retention_age_s = 3'600;
    chain.append_commits(5, {});
    for (const PeerIndex peer : {1, 2, 3}) {
      behaviors[peer] = [](SyncPeerMessage& message) {
        return decode_history_report(message) ? std::nullopt : std::optional<Duration>{0s};
      };
    }
    connect_and_catch_up();
    wait_until_complete();
    send_report(1, {.has_limit = true, .is_backfilling = false});
    for (const PeerIndex peer : {2, 3}) send_report(peer, {.is_backfilling = false, .is_complete_archive = true});
  }

  void send_report(PeerIndex peer, const HistoryReport& report) {
    client->process_message<SyncInput>(FromPeer<SyncPeerMessage>{peer, encode_history_report(report)});
    run_for(2 * ArchiveHolders::kUpdateInterval);
  }
  void reconnect_peer(PeerIndex peer) {
    for (const bool is_up : {false, true}) client->send<SyncInput>(LinkChanged{peer, is_up});
    run_for(2 * ArchiveHolders::kUpdateInterval);
  }
  [[nodiscard]] bool can_replace_keys(const std::vector<PeerIndex>& validators) const {
    return get_last_message<ConsensusInput, SyncStatus>().can_replace_keys(validators);
  }
};

TEST_F(ArchiveReportTest, NoChangeReplacesTheLastCompleteArchive) {
  EXPECT_TRUE(can_replace_keys({1, 3}));
  EXPECT_FALSE(can_replace_keys({2, 3}));

  send_report(2, {.is_backfilling = true});
  EXPECT_TRUE(can_replace_keys({2}));
  EXPECT_FALSE(can_replace_keys({3}));
  send_report(2, {.is_backfilling = false, .is_complete_archive = true});
  EXPECT_TRUE(can_replace_keys({3}));
}

TEST_F(ArchiveReportTest, NoChangeReplacesARestartedArchiveThatMayBeTheLastCompleteOne) {
  reconnect_peer(3);
  EXPECT_TRUE(can_replace_keys({3})) << "archive 2 is complete";
  send_report(2, {.is_backfilling = true});
  EXPECT_FALSE(can_replace_keys({3}));
  EXPECT_FALSE(can_replace_keys({2})) << "archive 3 may have lost its disk";
  send_report(3, {.is_backfilling = false, .is_complete_archive = true});
  wait_until([&] { return can_replace_keys({2}); });
  for (const PeerIndex peer : {2, 3}) reconnect_peer(peer);
  EXPECT_FALSE(can_replace_keys({2}));
  EXPECT_FALSE(can_replace_keys({3}));
  send_report(2, {.is_backfilling = false, .is_complete_archive = true});
  EXPECT_FALSE(can_replace_keys({3})) << "archive 2 may not know yet that it is behind";
  wait_until([&] { return can_replace_keys({3}); });
}

TEST_F(ArchiveReportTest, PeerWithoutAReportMayBeAnArchiveButIsNoSuccessor) {
  for (const PeerIndex peer : {1, 2}) reconnect_peer(peer);
  run_for(10s);
  EXPECT_FALSE(can_replace_keys({3}));
  send_report(3, {.has_limit = true, .is_backfilling = false});
  EXPECT_FALSE(can_replace_keys({1}));
}

TEST_F(ArchiveReportTest, PeerWithoutAReportIsAskedForItsLimits) {
  server_options.storage.retention_age_s = 3'600;
  restart_server(server_disk.copy_image());
  for (const PeerIndex peer : {2, 3}) send_report(peer, {.has_limit = true, .is_backfilling = false});
  reconnect_peer(1);
  EXPECT_FALSE(can_replace_keys({1}));
  run_for(10s);
  EXPECT_TRUE(can_replace_keys({1}));
}

TEST_F(ArchiveReportTest, PeerThatReportsABackfillIsNoHolderWithoutAnyRequest) {
  for (const PeerIndex peer : {1, 2}) send_report(peer, {.is_backfilling = true});
  run_for(10s);
  EXPECT_TRUE((get_last_message<ConsensusInput, SyncStatus>().is_history_scarce));
}

TEST_F(HistoryTest, NodeThatRestoresItsSnapshotForLongReportsABackfill) {
  options.storage.snapshot_interval_blocks = 2;
  chain.append_commits(20, {});
  connect_and_catch_up();
  run_for(1s);
  restart_client();
  client->pause_component<HistoryReaderInput>();
  client->send<SyncInput>(LinkChanged{1, true});
  for (const MonotonicTime end_time = now + HistoryHolders::kGapLifetime - 1s; now < end_time;)
    client->run_until(now += 100ms);
  EXPECT_TRUE(std::ranges::any_of(client->peer_messages, [](const auto& sent) {
    const std::optional<HistoryReport> report = decode_history_report(sent.second);
    return report && report->is_backfilling && !report->view;
  }));
}

TEST_F(HistoryTest, AnnouncedCertificateIsPassedToConsensus) {
  chain.append_commit({});
  connect_and_catch_up();
  const auto inputs = client->list_messages<AuthenticatorInput, FromPeer<ConsensusPeerMessage>>();
  EXPECT_EQ(std::get<Certificates>(inputs.at(0).message).highest_qc, *chain.commits.back().certificate);
}

TEST_F(HistoryTest, DownloadedStateIsReportedOnlyOnceItIsDurable) {
  options.sync.snapshot_sync_gap_bytes = 1;
  chain.append_commits(20, {});
  start_server();
  restart_client();
  client->pause_component<SnapshotWriterInput>();
  set_links(true);
  wait_until([this] { return get_client_height() == chain.get_height(); });
  commit_block();
  apply_commit(*client, chain.commits.back());
  run_for(1s);
  EXPECT_TRUE(is_syncing() && get_status().is_saving_state);
  EXPECT_EQ(count_restored_snapshots(), 0U);
  EXPECT_THAT((client->list_messages<GatewayInput, StoreCommit>()), IsEmpty());
  EXPECT_GE((get_last_message<ConsensusInput, StorageProgress>().stored_height), Height{20});

  client->resume_components();
  wait_until([this] { return !is_syncing(); });
  EXPECT_EQ((get_last_message<GatewayInput, StoreRestoredState>().header.height), chain.get_height());
  disk.lose_power();
  restart_client();
  run_for(CatchUp::kStoredSnapshotDelay);
  EXPECT_EQ(get_client_height(), chain.get_height());
}

TEST_F(HistoryTest, NodeIsCompleteOnlyWithTheHistoryOfItsPeers) {
  options.sync.backfill_bytes_per_s = 100'000;
  chain.append_varied_commits(100);
  behaviors[1] = deny_history;
  catch_up_by_snapshot();
  run_for(1s);
  EXPECT_GT(get_status().missing_height_count, 0U);
  wait_until_complete();
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
  EXPECT_EQ(get_status().missing_height_count, 0U);
}

TEST_F(HistoryTest, NodeIsIncompleteUntilAQuorumHasAnswered) {
  chain.append_commits(20, {});
  behaviors = {{1, deny_history}, {2, drop_history_answers}, {3, drop_history_answers}};
  catch_up_by_snapshot();
  run_for(60s);
  EXPECT_FALSE(is_complete());
  behaviors.erase(2);
  wait_until_complete();
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
}

TEST_F(HistoryTest, NodeIsIncompleteWhileFreeSpaceIsShort) {
  chain.append_commits(20, {});
  disk.set_capacity(3 * options.storage.nearly_full_free_bytes / 2);
  catch_up_by_snapshot();
  run_for(60s);
  EXPECT_FALSE(is_complete());
  EXPECT_EQ(get_status().missing_height_count, 20U);
}

TEST_F(HistoryTest, FalseClaimDelaysCompletionOnceAndBriefly) {
  chain.append_commits(20, {});
  behaviors = {{1, withhold_results}, {2, deny_history}, {3, deny_history}};
  catch_up_by_snapshot();
  client->pause_component<ReplayerInput>();
  EXPECT_LT(wait_until_complete(), 2 * HistorySources::kMaxDebt);
  for (int index = 0; index < 600; ++index) {
    if (index % 100 == 0) {
      for (const bool is_up : {false, true}) client->send<SyncInput>(LinkChanged{1, is_up});
    }
    run_for(100ms);
    ASSERT_TRUE(is_complete());
    ASSERT_EQ(count_lost_heights(), 20);
  }
  EXPECT_EQ(get_status().missing_height_count, 20U);
}

struct PrunedGap {
  std::uint64_t retention_bytes = 0;
  std::size_t pruning_peer_count = 0;
  std::int64_t expected_lost_count = 0;
};

class PrunedGapTest : public HistoryTest, public testing::WithParamInterface<PrunedGap> {};

TEST_P(PrunedGapTest, IsNotLostIfMoreThanFPeersWithNoLowerLimitHavePrunedIt) {
  server_options.storage.retention_bytes = 100 * kMebibyte;
  options.storage.retention_bytes = GetParam().retention_bytes;
  chain.append_commits(20, {});
  for (PeerIndex peer = 1; peer <= 3; ++peer) {
    behaviors[peer] = [peer](SyncPeerMessage& message) {
      auto* const history = find_response_body<HistoryResponse>(message);
      if (history != nullptr && peer <= GetParam().pruning_peer_count) history->pruned_height = {15};
      return deny_history(message);
    };
  }
  catch_up_by_snapshot();
  wait_until_complete();
  EXPECT_EQ(count_lost_heights(), GetParam().expected_lost_count);
  EXPECT_EQ(static_cast<std::int64_t>(get_status().missing_height_count), GetParam().expected_lost_count);
  run_for(2s);
  const Height marked_height = client->list_messages<SyncInput, MissingHistoryFound>().back().pruned_height;
  EXPECT_EQ(20 - static_cast<std::int64_t>(marked_height.value), GetParam().expected_lost_count);
}

INSTANTIATE_TEST_SUITE_P(Limits, PrunedGapTest,
                         testing::Values(PrunedGap{100 * kMebibyte, 2, 5}, PrunedGap{100 * kMebibyte, 1, 20},
                                         PrunedGap{200 * kMebibyte, 3, 20}, PrunedGap{0, 3, 20}));

TEST_F(HistoryTest, NodeReportsNoHeightsThatItPrunedUnderALowerLimit) {
  options.storage = {.segment_bytes = 1, .snapshot_interval_blocks = 2, .min_compaction_gain_percent = 100};
  options.storage.retention_age_s = 3;
  connect_and_catch_up();
  for (int index = 0; index < 60; ++index) {
    commit_block();
    apply_commit(*client, chain.commits.back());
  }
  run_for(5s);
  behaviors[1] = behaviors[2] = behaviors[3] = deny_history;
  EXPECT_GT(restart_and_fetch_pruned_height(), Height{});
  options.storage.retention_age_s = 3'600;
  EXPECT_EQ(restart_and_fetch_pruned_height(), Height{});
  disk.set_capacity(3 * options.storage.nearly_full_free_bytes / 2);
  EXPECT_EQ(restart_and_fetch_pruned_height(), Height{});
}

// Expected to fail: a known issue. The marker does not record the limits under which its heights were pruned.
TEST_F(HistoryTest, RestartedNodeStillReportsTheHeightsThatItsPeersHadPruned) {
  server_options.storage.retention_bytes = options.storage.retention_bytes = 100 * kMebibyte;
  chain.append_commits(20, {});
  behaviors[1] = behaviors[2] = behaviors[3] = [](SyncPeerMessage& message) {
    if (auto* const history = find_response_body<HistoryResponse>(message)) history->pruned_height = {20};
    return deny_history(message);
  };
  catch_up_by_snapshot();
  ASSERT_EQ(restart_and_fetch_pruned_height(), Height{20});
  behaviors[1] = behaviors[2] = behaviors[3] = deny_history;
  const std::optional<Height> pruned_height = restart_and_fetch_pruned_height();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pruned_height, Height{20}), "pruned_height");
}

TEST_F(HistoryTest, GapAtAllPeersDoesNotBlockOlderHeights) {
  server_options.storage = {.segment_bytes = 1, .snapshot_interval_blocks = 2, .min_compaction_gain_percent = 100};
  chain.append_commits(60, {});
  start_server();
  restart_client();
  run_for(1s);
  auto image = server_disk.copy_image();
  for (const std::size_t index : {10, 30, 31, 50})
    flip_bit_within(image, encode(chain.commits[index].blocks[0].committed.full_block.batches[0]));
  restart_server(image);
  // The peers find the other damage only when they try to serve it.
  ASSERT_FALSE(server->get_history()->read_block({11}) || server->get_history()->read_block({51}));
  run_for(1s);
  catch_up_by_snapshot();
  run_for(30s);
  EXPECT_TRUE(is_complete());
  EXPECT_EQ(find_difference({{0}, {10}}) + find_difference({{11}, {30}}) + find_difference({{32}, {50}}), "");
  EXPECT_EQ(count_lost_heights(), 4);
}

TEST_F(HistoryTest, LostResultBlocksNeitherItsOwnBlockNorTheRestOfItsCommit) {
  server_options.storage = {.segment_bytes = 1, .snapshot_interval_blocks = 2, .min_compaction_gain_percent = 100};
  chain.append_varied_commits(40);
  start_server();
  restart_client();
  run_for(1s);
  const std::array damaged_blocks{chain.commits[6].blocks.at(0), chain.commits[20].blocks.at(2)};
  auto image = server_disk.copy_image();
  for (const ExecutedBlock& block : damaged_blocks) flip_bit_within(image, encode(block.results->pages));
  restart_server(image);
  run_for(1s);
  server->pause_component<ReplayerInput>();
  catch_up_by_snapshot();
  client->pause_component<ReplayerInput>();
  wait_until_complete();
  for (const ExecutedBlock& block : chain.list_blocks())
    EXPECT_TRUE(client->get_history()->read_block(block.committed.header.height));
  run_for(1s);
  EXPECT_EQ(get_status().missing_height_count, damaged_blocks.size());
  client->resume_components();
  wait_for_backfill();
}

TEST_F(HistoryTest, ClaimedHeightThatNoPeerServesDoesNotBlockOlderOnes) {
  chain.append_commits(60, {});
  const Batch withheld_batch = chain.commits.back().blocks[0].committed.full_block.batches.back();
  behaviors[1] = behaviors[2] = behaviors[3] = [&](SyncPeerMessage& message) {
    const auto* const response = find_response_body<BatchesResponse>(message);
    if (response != nullptr && response->batches.back() == withheld_batch) std::get<SyncResponse>(message).body = {};
    return 0s;
  };
  catch_up_by_snapshot();
  run_for(50s);
  EXPECT_EQ(find_difference({{0}, {59}}), "");
  EXPECT_FALSE(is_complete());
}

class LargeClusterHistoryTest : public HistoryTest {
 protected:
  LargeClusterHistoryTest() : HistoryTest{100} {}
};

TEST_F(LargeClusterHistoryTest, OnlyHolderIsFoundAmongFalseClaims) {
  chain.append_varied_commits(60);
  for (PeerIndex peer = 1; peer < 99; ++peer) behaviors[peer] = peer <= 33 ? withhold_results : deny_history;
  catch_up_by_snapshot();
  wait_until_complete();
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
}

// The parameter is the client's index: that of a validator, or of a follower.
class ArchiveTest : public HistoryTest, public ::testing::WithParamInterface<PeerIndex> {
 protected:
  static constexpr Height kPrunedHeight{10};

  template <std::uint64_t LastHeight = kPrunedHeight.value>
  static std::optional<Duration> deny_pruned_heights(SyncPeerMessage& message) {
    if (auto* const gap = find_response_body<GapResponse>(message)) gap->gap_bytes = UINT64_MAX;
    if (auto* const history = find_response_body<HistoryResponse>(message))
      history->ranges = subtract_height_ranges(history->ranges, {HeightRange{.last = {LastHeight}}});
    return 0s;
  }
};

TEST_P(ArchiveTest, OutageWithinThePeersRetentionLosesNoHeight) {
  client_index = GetParam();
  server_options.storage = {
      .segment_bytes = 1, .snapshot_interval_blocks = 2, .min_compaction_gain_percent = 100, .retention_age_s = 30};
  options.sync.snapshot_sync_gap_bytes = 100'000;
  const TestChain::Shape shape{.padding_bytes = 10'000};
  chain.append_commits(112, shape);
  on_block_interval = [&] { commit_block(shape); };
  link_bytes_per_s = 250'000;
  connect_and_catch_up();
  wait_until_complete();
  EXPECT_EQ(find_difference({{0}, {112}}), "");
  EXPECT_EQ(count_restored_snapshots() > 0, chain.network.chain.is_validator(client_index));
  const auto commits = client->list_messages<SnapshotWriterInput, StoreBackfill>();
  EXPECT_TRUE(std::ranges::is_sorted(
      commits, {}, [](const StoreBackfill& commit) { return commit.certificate->get_committed_height(); }));
}

TEST_P(ArchiveTest, LargeBlocksOfASinglePruningHolderDelayTheOtherHeightsOnlyBriefly) {
  client_index = GetParam();
  server_options.storage.retention_age_s = 3600;
  chain.append_commits(kPrunedHeight.value, {.batch_count = 8, .padding_bytes = 100'000});
  chain.append_commits(100, {});
  behaviors[2] = behaviors[3] = deny_pruned_heights<>;
  link_bytes_per_s = 400'000;
  catch_up_by_snapshot();
  run_for(2 * HistorySources::kMaxDebt);
  EXPECT_EQ(find_difference({kPrunedHeight, chain.get_height()}), "");
  EXPECT_FALSE(is_complete());
  EXPECT_EQ(count_lost_heights(), 0);
  wait_for_backfill();
}

TEST_P(ArchiveTest, BlockThatExceedsAShortStepIsNotReportedAsLost) {
  client_index = GetParam();
  server_options.storage.retention_age_s = 3600;
  chain.append_commit({.batch_count = 24, .padding_bytes = 100'000});
  chain.append_commits(100, {});
  behaviors[2] = behaviors[3] = deny_pruned_heights<>;
  link_bytes_per_s = 350'000;
  catch_up_by_snapshot();
  wait_until([&] { return is_complete() || count_lost_heights() > 0; });
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
}

TEST_P(ArchiveTest, SinglePruningHolderGetsAsMuchTimeAsALongStepOfOtherHeights) {
  client_index = GetParam();
  server_options.storage.retention_age_s = 3600;
  options.sync.backfill_bytes_per_s = 200'000;
  chain.append_commits(200, {});
  chain.append_commits(100, {.padding_bytes = 20'000});
  behaviors[2] = behaviors[3] = deny_pruned_heights<200>;
  catch_up_by_snapshot();
  wait_until([&] { return client->get_history()->read_block({200}).has_value(); });
  EXPECT_FALSE(client->get_history()->read_block({300}));
}

TEST_P(ArchiveTest, HeightsOfASinglePruningHolderDoNotWaitForAllOthers) {
  client_index = GetParam();
  server_options.storage.retention_age_s = 3600;
  chain.append_commits(200, {.padding_bytes = 10'000});
  behaviors[2] = behaviors[3] = deny_pruned_heights<>;
  link_bytes_per_s = 250'000;
  catch_up_by_snapshot();
  wait_until([&] { return find_difference({{0}, kPrunedHeight}).empty(); });
  EXPECT_GT(get_status().missing_height_count, 100U);
  wait_until_complete();
  EXPECT_EQ(find_difference({{0}, chain.get_height()}), "");
}

INSTANTIATE_TEST_SUITE_P(Roles, ArchiveTest, ::testing::Values(0, 4));

}  // namespace
}  // namespace furrow::sync
