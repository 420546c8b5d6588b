#pragma once

#include "messages/component.h"
#include "storage/file_system.h"
#include "storage/options.h"

// The decisions that depend on free disk space.
namespace furrow::storage {

// Whether background work may write `byte_count` bytes and still leave the log space above Options::min_free_bytes.
[[nodiscard]] bool has_space_for(const FileSystem& file_system, const Options& options, std::uint64_t byte_count);
// See DiskStatus.
[[nodiscard]] bool is_reserve_exhausted(const Options& options, std::uint64_t free_bytes);

// Tells the mempool which requests the disk still has space for. The space between Options::nearly_full_free_bytes and
// Options::min_free_bytes is a reserve: its upper half for cancels and oracle prices, its lower half for the blocks
// that other validators fill.
class DiskSpaceMonitor {
 public:
  // See RecoveredDirectory::pruning_snapshot_height.
  DiskSpaceMonitor(const ComponentContext& context, const Options& options, const FileSystem& file_system,
                   std::optional<Height> pruning_snapshot_height);

  void note_snapshot(const SnapshotFinished& finished, MonotonicTime now);
  // Fails below Options::min_free_bytes, unless pruning is about to free space.
  [[nodiscard]] Result<void> update_status(MonotonicTime now);
  [[nodiscard]] bool is_nearly_full() const { return status_.is_nearly_full; }

 private:
  Outbox& outbox_;
  Options options_;
  const FileSystem& file_system_;
  Metric& free_bytes_;
  DiskStatus status_;
  std::optional<Height> pruning_snapshot_height_;
  MonotonicTime pruning_end_time_ = MonotonicTime::min();
};

}  // namespace furrow::storage
