#pragma once

#include "messages/storage.h"
#include "storage/options.h"
#include "storage/recovery.h"

// The two sides of the retention limits: what is removed, and what is downloaded.
namespace furrow::storage {

// Removes whole sealed segments, oldest first.
[[nodiscard]] Result<void> prune_history(Catalog& catalog, const Options& options, const PruneHistory& request);

// At a start on a nearly full disk, prunes before anything is written. The stored snapshot must be readable for that.
[[nodiscard]] Result<void> prune_full_disk(const RecoveredDirectory& recovered, const Options& options);

// The highest range up to `request.last_height` that lacks blocks or results, unless pruning would remove it again.
[[nodiscard]] std::optional<HeightRange> find_missing_history(const History& history, const Options& options,
                                                              const FindMissingHistory& request);

}  // namespace furrow::storage
