#include "sync/pin_schedule.h"
#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;

// The parameter is the validator count. The chain keeps committing, and time is simulated.
class SlowDownloadTest : public SyncFixture, public ::testing::WithParamInterface<PeerIndex> {
 protected:
  static constexpr PeerIndex kGreedyRequester = 5000;

  SlowDownloadTest() : SyncFixture{GetParam()} {
    options.sync.backfill_bytes_per_s = 1;
    on_block_interval = [this] {
      commit_block({.batch_count = 0});
      if (is_greedy_requester_active) occupy_pins();
    };
  }

  // Returns the size of the snapshot.
  std::size_t prepare_snapshot_download() {
    chain.append_commits(5, {.batch_count = 600});
    const auto snapshot = chain.states.at(chain.get_height())->create_snapshot();
    std::size_t size_bytes = 0;
    for (std::uint32_t index = 0; index < snapshot->get_chunk_count(); ++index) {
      size_bytes += snapshot->read_chunk(index).size();
    }
    return size_bytes;
  }

  void slow_link_to_transfer_time(std::chrono::seconds transfer_time) {
    min_chunk_bytes = 500'000;
    const std::size_t chunk_count = chain.states.at(chain.get_height())->create_snapshot()->get_chunk_count();
    link_bytes_per_s = chunk_count * min_chunk_bytes / transfer_time.count();
  }

  void occupy_pins() {
    server->send<SyncInput>(FromPeer<SyncPeerMessage>{kGreedyRequester, SnapshotQuery{}});
    for (Height height; height <= chain.get_height(); height = height + 8) {
      server->send<SyncInput>(FromPeer<SyncPeerMessage>{kGreedyRequester, SnapshotRenewal{height}});
    }
  }

  void set_faulty_behavior(const Behavior& behavior) {
    for (PeerIndex peer = 1; peer < GetParam(); peer += 3) behaviors[peer] = behavior;
  }

  static std::optional<Duration> delay_pieces(SyncPeerMessage& message) {
    return find_response_body<SnapshotPieceResponse>(message) == nullptr ? 0s : 25s;
  }

  // Returns the time from the connection until a snapshot is restored.
  Duration restore_snapshot(Duration timeout = kTimeout) {
    start_server();
    restart_client();
    run_for(kMinPinLifetime + 2 * get_pin_period(PinClass::seconds));
    restart_client();
    set_links(true);
    const MonotonicTime start_time = now;
    while (count_restored_snapshots() == 0 && now < start_time + timeout) run_for(100ms);
    EXPECT_EQ(count_restored_snapshots(), 1U) << get_status().progress;
    return now - start_time;
  }

  // Leaves the client only the snapshot, as peers that have pruned do.
  void withhold_old_blocks() {
    server_options.storage = {.segment_bytes = 1, .snapshot_interval_blocks = 2, .retention_bytes = 1};
  }

  void start_slow_download() {
    prepare_snapshot_download();
    slow_link_to_transfer_time(30s);
    withhold_old_blocks();
    start_server();
    restart_client();
    run_for(5s);
    set_links(true);
    wait_until([&] { return count_requests<SnapshotPieceRequest>() > 0; });
  }

  void disconnect_until_pins_expire() {
    set_links(false);
    for (const MonotonicTime heal_time = now + kMinPinLifetime + 2s; now < heal_time; run_for(kTick))
      client->peer_messages.clear();
    min_chunk_bytes = 0;
    link_bytes_per_s = 100 * kMebibyte;
    set_links(true);
  }

  std::int64_t count_failed_attempts() { return client->metrics.get_counter("sync_failed_snapshots_total", "").get(); }

  bool is_greedy_requester_active = false;
};

TEST_P(SlowDownloadTest, SnapshotFromPruningPeersTakesOneAttemptAndAboutItsTransferTime) {
  prepare_snapshot_download();
  slow_link_to_transfer_time(30s);
  withhold_old_blocks();
  EXPECT_LT(restore_snapshot(), 45s);
  wait_until([&] { return !is_syncing(); });
  EXPECT_EQ(count_restored_snapshots(), 1U);
  EXPECT_EQ(count_failed_attempts(), 0);
}

TEST_P(SlowDownloadTest, BlocksTakeAboutTheirTransferTime) {
  chain.append_commits(95, {.padding_bytes = 100'000});
  link_bytes_per_s = 19'000'000 / 30;
  EXPECT_LT(connect_and_catch_up(), 45s);
  EXPECT_EQ(count_requests<SnapshotPieceRequest>(), 0U);
}

TEST_P(SlowDownloadTest, OccupiedPinsAndSlowServersCostLittle) {
  prepare_snapshot_download();
  withhold_old_blocks();
  is_greedy_requester_active = true;
  set_faulty_behavior(delay_pieces);
  EXPECT_LT(restore_snapshot(), 5s);
}

TEST_P(SlowDownloadTest, EvictedDownloadFinishesOnAReservedPin) {
  prepare_snapshot_download();
  slow_link_to_transfer_time(30s);
  withhold_old_blocks();
  is_greedy_requester_active = true;
  options.sync.window_bytes = 1;
  restore_snapshot(150s);
}

TEST_P(SlowDownloadTest, PinsThatExpireDuringAPartitionCauseNoWaitForAReservedPin) {
  start_slow_download();
  disconnect_until_pins_expire();
  run_for(10s);
  EXPECT_EQ(count_failed_attempts(), 1);
  EXPECT_EQ(count_restored_snapshots(), 1U) << get_status().progress;
}

TEST_P(SlowDownloadTest, ChunksThatAreCheckedAfterALinkLossCauseNoWaitForAReservedPin) {
  int piece_count = 0;
  const auto drop_first_chunk = [&](SyncPeerMessage& message) -> std::optional<Duration> {
    if (find_response_body<SnapshotPieceResponse>(message) != nullptr && ++piece_count == 2) return std::nullopt;
    return 0s;
  };
  for (PeerIndex peer = 1; peer < GetParam(); ++peer) behaviors[peer] = drop_first_chunk;
  start_slow_download();
  wait_until([&] { return !client->list_messages<SyncInput, SnapshotManifestChecked>().empty(); });
  client->pause_component<ExecutionInput>();
  const auto chunk_count = client->list_messages<SyncInput, SnapshotManifestChecked>().front().chunk_count;
  link_bytes_per_s = 100 * kMebibyte;
  wait_until([&] { return client->list_messages<ExecutionInput, RestoreSnapshotChunk>().size() + 1 == chunk_count; });
  disconnect_until_pins_expire();
  client->resume_components();
  run_for(10s);
  EXPECT_EQ(count_failed_attempts(), 1);
  EXPECT_EQ(count_restored_snapshots(), 1U) << get_status().progress;
}

TEST_P(SlowDownloadTest, SecondAttemptKeepsTheVerifiedChunks) {
  const std::size_t snapshot_bytes = prepare_snapshot_download();
  withhold_old_blocks();
  std::size_t served_bytes = 0;
  for (PeerIndex peer = 1; peer < GetParam(); ++peer) {
    behaviors[peer] = [&](SyncPeerMessage& message) {
      const auto* const piece = find_response_body<SnapshotPieceResponse>(message);
      if (piece != nullptr && served_bytes > snapshot_bytes / 3 && count_failed_attempts() == 0) {
        std::get<SyncResponse>(message).body = UnavailableResponse{};
      } else if (piece != nullptr) {
        served_bytes += piece->bytes.size();
      }
      return 0ms;
    };
  }
  restore_snapshot();
  EXPECT_EQ(count_failed_attempts(), 1);
  EXPECT_LT(served_bytes, snapshot_bytes * 11 / 10);
}

TEST_P(SlowDownloadTest, SlowMinorityIsAbandonedForOtherSources) {
  prepare_snapshot_download();
  withhold_old_blocks();
  for (PeerIndex peer = 1; peer < GetParam(); ++peer) {
    behaviors[peer] = [this](SyncPeerMessage& message) {
      if (find_response_body<SnapshotPieceResponse>(message) != nullptr && count_failed_attempts() == 0) {
        std::get<SyncResponse>(message).body = UnavailableResponse{};
      }
      return 0ms;
    };
  }
  set_faulty_behavior(delay_pieces);
  on_block_interval = [this] {
    commit_block({.batch_count = 0});
    const auto* const request = requests.empty() ? nullptr : std::get_if<SnapshotPieceRequest>(&requests.back().body);
    for (PeerIndex peer = 1; request != nullptr && count_failed_attempts() == 0 && peer < GetParam(); ++peer) {
      if (peer % 3 != 1) client->send<SyncInput>(FromPeer<SyncPeerMessage>{peer, SnapshotWithdrawal{request->height}});
    }
  };
  EXPECT_LT(restore_snapshot(), 20s);
  EXPECT_EQ(count_failed_attempts(), 1);
}

INSTANTIATE_TEST_SUITE_P(Sizes, SlowDownloadTest, ::testing::Values(4, 100));

}  // namespace
}  // namespace furrow::sync
