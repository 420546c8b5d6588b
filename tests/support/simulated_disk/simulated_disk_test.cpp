#include "simulated_disk/simulated_disk.h"

#include <gtest/gtest.h>

#include <set>

namespace furrow::sim {
namespace {

using namespace std::chrono_literals;

Result<void> append_text(storage::File& file, std::string_view text) {
  const ByteView bytes = as_byte_view(text);
  return file.append({&bytes, 1});
}

std::shared_ptr<storage::File> create_synced_file(storage::FileSystem& file_system) {
  auto file = *file_system.create_file("log");
  EXPECT_TRUE(append_text(*file, "synced") && file->sync_data() && file_system.sync_directory());
  return file;
}

TEST(SimulatedDiskTest, PowerLossKeepsSyncedDataAndAnyPartOfTheRest) {
  std::set<std::size_t> sizes;
  std::set<std::size_t> file_counts;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedDisk disk{seed};
    const auto file_system = disk.open_file_system();
    const auto file = create_synced_file(*file_system);
    ASSERT_TRUE(append_text(*file, "ab") && file_system->create_file("unsynced"));
    disk.lose_power();
    EXPECT_TRUE(disk.contains_durably(as_byte_view("synced")));
    EXPECT_FALSE(append_text(*file, "late"));
    sizes.insert(disk.copy_image().at("log").size());
    file_counts.insert(disk.copy_image().size());
  }
  EXPECT_EQ(sizes, (std::set<std::size_t>{6, 7, 8}));
  EXPECT_EQ(file_counts, (std::set<std::size_t>{1, 2}));
}

TEST(SimulatedDiskTest, DataIsDurableOnlyAfterTheSyncLatency) {
  SimulatedDisk disk;
  disk.set_sync_latency(10ms);
  const auto file = create_synced_file(*disk.open_file_system());
  const MonotonicTime completion_time = disk.get_caller_time();
  EXPECT_GE(completion_time, MonotonicTime{10ms});
  disk.set_time(completion_time - 1us);
  EXPECT_FALSE(disk.contains_durably(as_byte_view("synced")));
  disk.set_time(completion_time);
  EXPECT_TRUE(disk.contains_durably(as_byte_view("synced")));
}

TEST(SimulatedDiskTest, ProcessCrashKeepsUnsyncedDataAndReleasesTheLock) {
  SimulatedDisk disk;
  const auto file_system = disk.open_file_system();
  ASSERT_TRUE(file_system->lock_directory());
  ASSERT_TRUE(append_text(*create_synced_file(*file_system), "ab"));
  EXPECT_FALSE(disk.open_file_system()->lock_directory());
  disk.crash_process();
  EXPECT_TRUE(disk.open_file_system()->lock_directory());
  EXPECT_EQ(disk.get_used_bytes(), 8);
  EXPECT_FALSE(disk.contains_durably(as_byte_view("syncedab")));
}

TEST(SimulatedDiskTest, FullDiskWritesAPrefixAndFails) {
  SimulatedDisk disk;
  disk.set_capacity(7);
  EXPECT_FALSE(append_text(*create_synced_file(*disk.open_file_system()), "ab"));
  EXPECT_EQ(disk.get_used_bytes(), 7);
}

}  // namespace
}  // namespace furrow::sim
