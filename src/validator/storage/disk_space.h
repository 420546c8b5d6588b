#pragma once

#include "messages/component.h"
#include "storage/file_system.h"
#include "storage/options.h"

// The decisions that depend on free disk space.
namespace furrow::storage {

// Whether background work may write `byte_count` bytes and still leave the log room above Options::min_free_bytes.
[[nodiscard]] bool has_space_for(const FileSystem& file_system, const Options& options, std::uint64_t byte_count);

// Tells the mempool which requests the disk still has room for. The space between Options::nearly_full_free_bytes and
// Options::min_free_bytes is a reserve: its upper half for cancels and oracle prices, its lower half for the blocks
// that other validators fill.
class DiskSpaceMonitor {
 public:
  DiskSpaceMonitor(const ComponentContext& context, const Options& options, const FileSystem& file_system);

  // Fails below Options::min_free_bytes.
  [[nodiscard]] Result<void> update_status();
  [[nodiscard]] bool is_nearly_full() const { return status_.is_nearly_full; }

 private:
  Outbox& outbox_;
  Options options_;
  const FileSystem& file_system_;
  Metric& free_bytes_;
  DiskStatus status_;
};

}  // namespace furrow::storage
