// A running validator that falls behind a live chain.

#include "sync/catch_up.h"
#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;

class LaggingValidatorTest : public SyncFixture {
 protected:
  LaggingValidatorTest() {
    options.sync.snapshot_sync_gap_bytes = 10'000;
    options.sync.backfill_bytes_per_s = 1;
    chain.append_commits(3, {});
  }

  void start_chain() {
    on_block_interval = [this] { commit_block(); };
  }

  void set_snapshot_bytes(std::uint64_t snapshot_bytes) {
    behaviors[1] = behaviors[2] = behaviors[3] = [=](SyncPeerMessage& message) {
      if (auto* const gap = find_response_body<GapResponse>(message)) gap->snapshot_bytes = snapshot_bytes;
      return 0s;
    };
  }

  // Execution handles one commit of at most 16 blocks in the time of 32, and restores snapshots at full speed.
  void run_slowly_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; run_for(kTick)) {
      client->resume_components();
      if (now.time_since_epoch() % 8s != 0s && !get_status().progress.starts_with("snapshot"))
        client->pause_component<ExecutionInput>();
    }
  }

  void disconnect_for(Duration duration) {
    set_links(false);
    for (const MonotonicTime end_time = now + duration; now < end_time; run_for(kTick)) client->peer_messages.clear();
    set_links(true);
  }

  [[nodiscard]] std::size_t count_downloads() const {
    return client->list_messages<ExecutionInput, BeginSnapshotRestore>().size();
  }
  [[nodiscard]] bool has_caught_up() const { return get_client_height() == chain.get_height(); }
};

TEST_F(LaggingValidatorTest, GapOfASimilarSizeAsTheSnapshotIsExecuted) {
  connect_and_catch_up();
  set_snapshot_bytes(100'000);
  start_chain();
  disconnect_for(30s);
  wait_until([&] { return has_caught_up(); });
  EXPECT_EQ(count_downloads(), 0U);
}

TEST_F(LaggingValidatorTest, GapOfManyTimesTheSnapshotsSizeIsSkipped) {
  connect_and_catch_up();
  set_snapshot_bytes(1'000);
  start_chain();
  disconnect_for(30s);
  wait_until([&] { return has_caught_up(); });
  EXPECT_EQ(count_downloads(), 1U);
}

TEST_F(LaggingValidatorTest, SlowMachineRepeatsASnapshotOnlyOnceTheChainWaits) {
  options.sync.window_bytes = 1;
  connect_and_catch_up();
  behaviors[1] = behaviors[2] = behaviors[3] = [this](SyncPeerMessage& message) {
    return find_response_body<SnapshotPieceResponse>(message) != nullptr && on_block_interval ? 4s : 0s;
  };
  start_chain();
  run_slowly_for(120s);
  EXPECT_EQ(count_downloads(), 1U);
  EXPECT_GT(chain.get_height(), get_client_height() + 100);
  on_block_interval = nullptr;
  run_slowly_for(4s);
  EXPECT_EQ(count_downloads(), 2U);
  EXPECT_TRUE(has_caught_up());
}

TEST_F(LaggingValidatorTest, NoSnapshotFollowsOneThatIsNotDurable) {
  options.storage.snapshot_write_bytes_per_s = 1;
  connect_and_catch_up();
  start_chain();
  for (int count = 0; count < 2; ++count) {
    disconnect_for(30s);
    wait_until([&] { return has_caught_up(); });
    EXPECT_EQ(count_downloads(), 1U);
  }
}

TEST_F(LaggingValidatorTest, SlowDownloadIsLeftForTheBlocksOnceTheChainWaits) {
  options.sync.snapshot_sync_gap_bytes = Options{}.snapshot_sync_gap_bytes;
  connect_and_catch_up();
  behaviors[1] = behaviors[2] = behaviors[3] = [this](SyncPeerMessage& message) -> std::optional<Duration> {
    if (find_response_body<SnapshotPieceResponse>(message) != nullptr) return 10s;
    auto* const response = std::get_if<SyncResponse>(&message);
    if (response == nullptr || count_requests<SnapshotPieceRequest>() > 0) return 0s;
    if (response->request_id == GapPoll::kRequestId) return std::nullopt;
    response->body = UnavailableResponse{};
    return 0s;
  };
  start_chain();
  wait_until([&] { return count_requests<SnapshotPieceRequest>() > 0; });
  on_block_interval = nullptr;
  EXPECT_LT(wait_until([&] { return has_caught_up(); }), 3s);
  EXPECT_EQ(count_restored_snapshots(), 0U);
}

TEST_F(LaggingValidatorTest, ReleasedStateIsNotRetainedByAnUnfinishedSnapshot) {
  options.execution.min_released_state_bytes = 0;
  options.storage.snapshot_interval_blocks = 2;
  options.storage.snapshot_write_bytes_per_s = 1;
  connect_and_catch_up();
  start_chain();
  disconnect_for(30s);
  wait_until([&] { return has_caught_up(); });
  ASSERT_THAT((client->list_messages<GatewayInput, StateReleased>()), testing::SizeIs(1));
  const Height restored_height = get_last_message<GatewayInput, StateReleased>().restored_height;
  wait_until([&] {
    return get_last_message<SnapshotWriterInput, WriteSnapshot>().pinned.get_header().height >= restored_height;
  });
  EXPECT_THAT((client->list_messages<StorageInput, SnapshotFinished>()),
              testing::Contains(testing::Field(&SnapshotFinished::height, std::nullopt)));
}

class CatchUpEstimatorTest : public ::testing::Test {
 protected:
  // Stores one commit per second, which is downloaded at once and has `block_duration` of block time.
  void store_commits(int commit_count, std::chrono::milliseconds block_duration, std::uint64_t action_count) {
    for (int index = 0; index < commit_count; ++index) {
      header.height = header.height + 1;
      header.time_ms += block_duration.count();
      estimator.record_downloaded_commit(header.height, {1, 128 * action_count, action_count}, now);
      now += 1s;
      estimator.record_stored_header(header, now);
    }
  }

  CatchUpEstimator estimator;
  ExecutionHeader header;
  MonotonicTime now;
};

TEST_F(CatchUpEstimatorTest, FollowsAChangeOfTheMachinesSpeed) {
  estimator.start_measurement(now);
  store_commits(600, 500ms, 10'000);
  EXPECT_FALSE(estimator.is_outpacing_chain());
  store_commits(6, 2s, 40'000);
  EXPECT_TRUE(estimator.is_outpacing_chain());
}

TEST_F(CatchUpEstimatorTest, SlowMachineExpectsASlowRestore) {
  estimator.start_measurement(now);
  store_commits(5, 500ms, 10'000);
  const auto is_snapshot_faster = [&](std::uint64_t height_count) {
    return estimator.is_snapshot_faster({header.height + height_count, 1e12}, 100 * kMebibyte, true);
  };
  EXPECT_FALSE(is_snapshot_faster(20));
  EXPECT_TRUE(is_snapshot_faster(200));
}

}  // namespace
}  // namespace furrow::sync
