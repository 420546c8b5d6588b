#pragma once

#include "messages/component.h"
#include "storage/file_system.h"
#include "storage/options.h"

namespace furrow::storage {

// Each component blocks on the disk, so each needs its own thread.
struct StorageComponents {
  std::unique_ptr<Component<StorageInput>> log_writer;
  std::unique_ptr<Component<HistoryReaderInput>> history_reader;
  std::unique_ptr<Component<SnapshotWriterInput>> snapshot_writer;
};

// Locks the data directory and recovers the log. Fails if the directory is locked, unwritable, or belongs to another
// chain or format version. Torn and damaged files are not a failure.
[[nodiscard]] Result<StorageComponents> open_storage(const ComponentContext& context,
                                                     std::shared_ptr<FileSystem> file_system, const Options& options);

}  // namespace furrow::storage
