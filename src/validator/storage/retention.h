#pragma once

#include "messages/storage.h"
#include "storage/history.h"
#include "storage/options.h"

// The two sides of the retention limits: what is removed, and what is downloaded.
namespace furrow::storage {

// Removes whole sealed segments, oldest first.
[[nodiscard]] Result<void> prune_history(Catalog& catalog, const Options& options, const PruneHistory& request);

// The highest range up to `committed_header` that lacks blocks or results, unless pruning would remove it again.
[[nodiscard]] std::optional<HeightRange> find_missing_history(const History& history, const Options& options,
                                                              const ExecutionHeader& committed_header);

}  // namespace furrow::storage
