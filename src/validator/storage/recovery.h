#pragma once

#include "storage/checkpoint.h"
#include "storage/snapshot_file.h"

namespace furrow::storage {

struct RecoveredDirectory {
  std::shared_ptr<History> history;
  Checkpoint checkpoint;
  std::optional<SnapshotFileReader> snapshot;
  // Why an existing snapshot file cannot be opened.
  std::optional<Error> snapshot_error;
  // The segments whose file header is damaged or unreadable.
  std::vector<std::string> ignored_files;
  bool has_unreadable_log_segment = false;
  // Set if the disk is full and pruning needs a snapshot of this height, which may therefore use the last free space.
  std::optional<Height> pruning_snapshot_height;
};

enum class RecoveryMode : std::uint8_t { repair, read_only };

// Reads the index summaries and scans the unsealed segments. RecoveryMode::repair also cuts torn tails, removes useless
// files, and trusts nothing that an earlier process left in the page cache.
[[nodiscard]] Result<RecoveredDirectory> recover_directory(const DataDirectory& directory, RecoveryMode mode);

}  // namespace furrow::storage
