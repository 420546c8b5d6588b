#pragma once

#include "storage/catalog.h"

// Writes to a file that another process has deleted succeed, and a deleted sealed segment fails only when it is read.
namespace furrow::storage {

[[nodiscard]] bool is_file_deleted(FileSystem& file_system, const std::string& name);

// Removes the segments whose files are deleted from the catalog, so that their heights count as missing. Fails if one
// of them is still being written, or is a log segment from `first_live_segment` on.
[[nodiscard]] Result<void> forget_deleted_segments(Catalog& catalog, SegmentNumber first_live_segment);

}  // namespace furrow::storage
