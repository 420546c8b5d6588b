#include "inspect/replay.h"
#include "storage/snapshot_schedule.h"
#include "storage_fixture.h"

namespace furrow::storage {
namespace {

using namespace std::chrono_literals;

class SnapshotDeltaTest : public StorageFixture {
 protected:
  SnapshotDeltaTest() {
    options.storage.snapshot_interval_blocks = 2;
    chain.append_commits(20, {});
  }

  // Restores the stored snapshot, which checks it against the certified state hash, and returns its height.
  Height restore_snapshot() {
    node.reset();
    const auto directory =
        recover_directory({disk.open_file_system(), chain.network.chain.get_id()}, RecoveryMode::read_only);
    EXPECT_FALSE(directory->snapshot_error);
    if (!directory->snapshot) return {};
    const Height height = directory->snapshot->get_header().certificate.get_committed_height();
    const auto state = inspect::compute_state(chain.network.chain, *directory, height);
    EXPECT_TRUE(state) << state.error().message;
    return height;
  }

  [[nodiscard]] Height get_finished_height() const {
    const auto finished = node->list_messages<StorageInput, SnapshotFinished>();
    return finished.empty() ? Height{} : *std::ranges::max(finished, {}, &SnapshotFinished::height).height;
  }

  // Stores commits until the last snapshot is a delta, and returns the others.
  std::span<const StoreCommit> store_until_delta() {
    restart_node();
    std::span<const StoreCommit> commits{chain.commits};
    for (std::vector<WriteSnapshot> writes; writes.empty() || !writes.back().base_height;
         commits = commits.subspan(1)) {
      store_commits(commits.first(1));
      writes = node->list_messages<SnapshotWriterInput, WriteSnapshot>();
    }
    return commits;
  }
};

TEST_F(SnapshotDeltaTest, DeltasAlternateWithFullSnapshotsAndOnlyTheLastStaysPinned) {
  chain.append_commits(60, {});
  restart_node();
  store_commits(chain.commits);
  const auto writes = node->list_messages<SnapshotWriterInput, WriteSnapshot>();
  const auto full_count = std::ranges::count_if(writes, [](const WriteSnapshot& write) { return !write.base_height; });
  EXPECT_GT(full_count, 1);
  EXPECT_LT(2 * full_count, std::ssize(writes));
  EXPECT_GE((node->list_messages<SnapshotReaderInput, ReleaseSnapshot>().size()) + 1, writes.size());
  const Height height = get_finished_height();
  EXPECT_EQ(restore_snapshot(), height);
}

TEST_F(SnapshotDeltaTest, PowerLossAtEveryOperationKeepsTheLastFinishedSnapshot) {
  for (std::uint64_t operation_count = 0, is_complete = 0; is_complete == 0; ++operation_count) {
    SCOPED_TRACE(operation_count);
    restart_from_image({});
    disk.fail_operations_from(disk.get_operation_count() + operation_count);
    store_commits(std::span{chain.commits}.first(6));
    is_complete = node->stop_error ? 0 : 1;
    const Height height = get_finished_height();
    disk.lose_power();
    EXPECT_GE(restore_snapshot(), height);
  }
}

TEST_F(SnapshotDeltaTest, DeltaWithATornEndLeavesThePreviousSnapshot) {
  store_until_delta();
  const auto base_height = node->list_messages<SnapshotWriterInput, WriteSnapshot>().back().base_height;
  auto image = disk.copy_image();
  image.at(kSnapshotFileName).pop_back();
  disk.restore_image(image);
  EXPECT_EQ(restore_snapshot(), base_height);
}

TEST_F(SnapshotDeltaTest, DeltaThatWouldFillTheDiskLeavesThePreviousSnapshot) {
  const std::span<const StoreCommit> commits = store_until_delta();
  const Height height = get_finished_height();
  disk.set_capacity(options.storage.min_free_bytes * 3 / 2);
  store_commits(commits);
  EXPECT_FALSE(node->stop_error);
  EXPECT_EQ((node->list_messages<SnapshotReaderInput, ReleaseSnapshot>().size()),
            (node->list_messages<SnapshotWriterInput, WriteSnapshot>().size()));
  EXPECT_EQ(restore_snapshot(), height);
}

TEST(SnapshotScheduleTest, ByteLimitIsCheckedOncePerPeriodAtThePhase) {
  SnapshotSchedule schedule{{.snapshot_interval_bytes = 300'000, .snapshot_period_s = 20}, 0.25, {}};
  std::vector<std::uint64_t> start_times_s;
  for (std::uint64_t time_s = 1; time_s < 100; ++time_s) {
    const MonotonicTime now{std::chrono::seconds{time_s}};
    schedule.count_block({.batches = {{.size_bytes = time_s < 50 ? 6'000U : 1'000'000U}}});
    if (!schedule.try_start_snapshot({time_s}, now)) continue;
    start_times_s.push_back(time_s);
    schedule.finish_snapshot({Height{time_s}});
  }
  EXPECT_THAT(start_times_s, ::testing::ElementsAre(45, 65, 85));
}

TEST(SnapshotScheduleTest, ContentionMakesSnapshotsRarerUpToTheLimitOnActions) {
  const auto list_start_times = [](std::uint32_t actions_per_s) {
    std::uint64_t time_s = 1;
    SnapshotSchedule schedule{{.is_cpu_contended = [&] { return time_s < 52; }}, 0, {}};
    std::vector<std::uint64_t> start_times_s;
    for (; time_s <= 60; ++time_s) {
      schedule.count_block({.batches = {{.size_bytes = 120 * actions_per_s, .action_count = actions_per_s}}});
      if (!schedule.try_start_snapshot({time_s}, MonotonicTime{std::chrono::seconds{time_s} + 1ms})) continue;
      start_times_s.push_back(time_s);
      schedule.finish_snapshot({Height{time_s}, true});
    }
    return start_times_s;
  };
  EXPECT_THAT(list_start_times(10'000), ::testing::ElementsAre(5, 25, 45, 55, 60));
  EXPECT_THAT(list_start_times(40'000), ::testing::ElementsAre(5, 15, 25, 35, 45, 55, 60));
}

// The start time of each snapshot and whether it is a delta, under a load that is heavy from 10 s to 20 s.
std::vector<std::pair<int, bool>> list_snapshot_starts(int full_duration_s) {
  SnapshotSchedule schedule{{}, 0, {}};
  std::vector<std::pair<int, bool>> starts;
  for (int time_s = 1, end_time_s = 0; time_s <= 30; ++time_s) {
    const MonotonicTime now{std::chrono::seconds{time_s} + 1ms};
    const Height height{static_cast<std::uint64_t>(time_s)};
    const std::uint32_t action_count = time_s > 10 && time_s <= 20 ? 200'000 : 20'000;
    schedule.count_block({.batches = {{.size_bytes = 120 * action_count, .action_count = action_count}}});
    if (schedule.try_start_snapshot(height, now)) {
      starts.emplace_back(time_s, schedule.needs_base());
      end_time_s = time_s + (schedule.needs_base() ? 0 : full_duration_s);
    }
    if (time_s == end_time_s) schedule.finish_snapshot({height, true});
  }
  return starts;
}

TEST(SnapshotScheduleTest, HeavyLoadStartsSnapshotsBeforeTheEndOfThePeriod) {
  using Starts = std::vector<std::pair<int, bool>>;
  EXPECT_EQ(list_snapshot_starts(1), (Starts{{5, false},
                                             {10, true},
                                             {12, true},
                                             {14, true},
                                             {15, true},
                                             {17, true},
                                             {19, true},
                                             {20, true},
                                             {25, true},
                                             {30, true}}));
  EXPECT_EQ(list_snapshot_starts(12), (Starts{{5, false}, {18, true}, {20, true}, {25, true}, {30, true}}));
}

TEST(SnapshotScheduleTest, FullSnapshotFollowsTheLastDeltaAtOnceOnlyUnderHeavyLoad) {
  const Options options{.snapshot_interval_bytes = 0};
  const auto is_next_snapshot_due = [&](std::uint32_t action_count, const SnapshotFinished& finished) {
    SnapshotSchedule schedule{options, 0, {}};
    EXPECT_FALSE(schedule.try_start_snapshot({1}, {}));
    schedule.count_block({.batches = {{.action_count = action_count}}});
    EXPECT_TRUE(schedule.try_start_snapshot({1}, MonotonicTime{5s}));
    schedule.finish_snapshot(finished);
    return schedule.try_start_snapshot({2}, MonotonicTime{5s});
  };
  EXPECT_TRUE(is_next_snapshot_due(400'000, {Height{1}, false}));
  EXPECT_FALSE(is_next_snapshot_due(400'000, {Height{1}, true}));
  EXPECT_FALSE(is_next_snapshot_due(400'000, {}));
  EXPECT_FALSE(is_next_snapshot_due(100'000, {Height{1}, false}));
}

TEST_F(SnapshotDeltaTest, SnapshotThatIsTruncatedBetweenDeltasIsWrittenAgain) {
  const auto remaining_commits = store_until_delta();
  const auto file = *disk.open_file_system()->open_file(kSnapshotFileName);
  ASSERT_TRUE(file->truncate(kFirstRecordOffset + 1));
  store_commits(remaining_commits);
  EXPECT_FALSE(node->stop_error);
  const Height finished_height = get_finished_height();
  EXPECT_EQ(restore_snapshot(), finished_height);
}

TEST_F(SnapshotDeltaTest, SnapshotThatIsTruncatedWhileNothingCommitsIsWrittenAgain) {
  store_until_delta();
  const Height finished_height = get_finished_height();
  ASSERT_TRUE((*disk.open_file_system()->open_file(kSnapshotFileName))->truncate(0));
  node->run_for(7s);
  EXPECT_FALSE(node->stop_error);
  EXPECT_GE(restore_snapshot(), finished_height);
}

TEST(SnapshotScheduleTest, PhaseStaggersOnlyTheFirstSnapshot) {
  const auto count_blocks_until_start = [](SnapshotSchedule& schedule, Height height, MonotonicTime now) {
    std::size_t count = 0;
    for (; count < 1000 && !schedule.try_start_snapshot(height, now); ++count) schedule.count_block({});
    return count;
  };
  const Options options{.snapshot_interval_blocks = 100};
  SnapshotSchedule early{options, 0, {}};
  SnapshotSchedule late{options, 0.75, {}};
  EXPECT_EQ(count_blocks_until_start(early, {1}, {}), 50U);
  EXPECT_EQ(count_blocks_until_start(late, {1}, {}), 125U);
  early.finish_snapshot({Height{1}});
  late.finish_snapshot({Height{1}});
  EXPECT_EQ(count_blocks_until_start(early, {2}, MonotonicTime{49s}), 100U);
  EXPECT_EQ(count_blocks_until_start(late, {2}, MonotonicTime{50s}), 100U);
}

TEST(SnapshotScheduleTest, RestoredStateHasNoBase) {
  SnapshotSchedule schedule{{}, 0, {}};
  schedule.finish_snapshot({Height{1}, true});
  EXPECT_TRUE(schedule.needs_base());
  schedule.note_restored_state({3});
  EXPECT_TRUE(schedule.try_start_snapshot({3}, {}));
  EXPECT_FALSE(schedule.needs_base());
}

}  // namespace
}  // namespace furrow::storage
