#pragma once

#include "messages/storage.h"
#include "storage/options.h"
#include "storage/recovery.h"

// The two sides of the retention limits: what is removed, and what is downloaded.
namespace furrow::storage {

[[nodiscard]] bool has_retention_limit(const Options& options);

// Removes whole sealed segments, oldest first. Returns true if it must wait for the open archive to be sealed.
[[nodiscard]] Result<bool> prune_history(const History& history, const Options& options, const PruneHistory& request);

// At a start on a nearly full disk, prunes up to the stored snapshot before anything is written. If that frees too
// little, it sets `recovered.pruning_snapshot_height`, and removes the results that are recomputed or beyond the limit.
[[nodiscard]] Result<void> prune_full_disk(RecoveredDirectory& recovered, const Options& options);

// The highest range up to `request.last_height` that lacks blocks or results, unless pruning would remove it again.
[[nodiscard]] std::optional<HeightRange> find_missing_history(const History& history, const Options& options,
                                                              const FindMissingHistory& request);

}  // namespace furrow::storage
