#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;

// The gap has many small blocks. Their bytes are below snapshot_sync_gap_bytes, but their cost per height is above it.
class SnapshotChoiceTest : public SyncFixture {
 protected:
  static constexpr std::size_t kBlockCount = 1500;
  static constexpr std::uint64_t kSnapshotBytes = 3 * kMebibyte;  // More than the blocks' bytes.

  SnapshotChoiceTest() {
    options.sync.snapshot_sync_gap_bytes = 8 * kMebibyte;
    chain.append_commits(kBlockCount, {.batch_count = 1});
    for (const PeerIndex peer : {1, 2, 3}) set_snapshot_bytes(peer, kSnapshotBytes);
  }

  void set_snapshot_bytes(PeerIndex peer, std::uint64_t snapshot_bytes) {
    behaviors[peer] = [=](SyncPeerMessage& message) {
      if (auto* const gap = find_response_body<GapResponse>(message)) gap->snapshot_bytes = snapshot_bytes;
      return 0s;
    };
  }

  // Execution handles one window of about 60 blocks per second. Returns the duration of the catch-up.
  Duration catch_up_with_slow_execution() {
    options.sync.window_bytes = 800 * kKibibyte;
    start_server();
    restart_client();
    set_links(true);
    return wait_until([&] {
      client->resume_components();
      if (now.time_since_epoch() % 1s != 0s && count_requests<SnapshotPieceRequest>() == 0)
        client->pause_component<ExecutionInput>();
      return get_client_height() == chain.get_height();
    });
  }
};

TEST_F(SnapshotChoiceTest, SlowLinkDownloadsTheBlocksInsteadOfALargerSnapshot) {
  link_bytes_per_s = 50'000;
  set_snapshot_bytes(1, 0);  // One false answer changes nothing.
  EXPECT_GT(connect_and_catch_up(), 10s);
  EXPECT_EQ(count_requests<SnapshotPieceRequest>(), 0U);
}

TEST_F(SnapshotChoiceTest, SlowLinkDownloadsASmallerSnapshot) {
  link_bytes_per_s = 50'000;
  for (const PeerIndex peer : {1, 2, 3}) set_snapshot_bytes(peer, 100'000);
  connect_and_catch_up();
  EXPECT_EQ(count_restored_snapshots(), 1U);
}

TEST_F(SnapshotChoiceTest, SlowExecutionDownloadsASnapshotBelowTheThreshold) {
  options.sync.snapshot_sync_gap_bytes = Options{}.snapshot_sync_gap_bytes;
  for (const PeerIndex peer : {1, 2, 3}) set_snapshot_bytes(peer, 500'000);
  EXPECT_LT(catch_up_with_slow_execution(), 6s);
  EXPECT_EQ(count_restored_snapshots(), 1U);
  client->resume_components();
  wait_for_backfill();
}

TEST_F(SnapshotChoiceTest, SlowExecutionContinuesIfTheSnapshotWouldTakeLonger) {
  for (const PeerIndex peer : {1, 2, 3}) set_snapshot_bytes(peer, 1024 * kMebibyte);
  EXPECT_GT(catch_up_with_slow_execution(), 10s);
  EXPECT_EQ(count_requests<SnapshotPieceRequest>(), 0U);
}

TEST_F(SnapshotChoiceTest, VeryHighThresholdForcesAReplayHoweverSlow) {
  options.sync.snapshot_sync_gap_bytes = 1'000'000'000'000'000;
  for (const PeerIndex peer : {1, 2, 3}) set_snapshot_bytes(peer, 0);
  EXPECT_GT(catch_up_with_slow_execution(), 10s);
  EXPECT_EQ(count_requests<SnapshotPieceRequest>(), 0U);
}

}  // namespace
}  // namespace furrow::sync
