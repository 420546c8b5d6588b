#pragma once

#include "storage/history.h"

// Writes succeed after another process has deleted, replaced or truncated a file, and a sealed segment fails only when
// it is read.
namespace furrow::storage {

[[nodiscard]] bool is_file_deleted(FileSystem& file_system, const std::string& name);
[[nodiscard]] bool is_segment_truncated(FileSystem& file_system, const SegmentDescription& segment);

// Checks the files of the segments in use, and a limited number of others from `first_segment` on. The heights that the
// latter have lost become missing, and their damaged index files are removed. Fails if a segment in use has lost data:
// an unsealed one, or a log segment from `first_live_segment` on. Returns the next call's `first_segment`.
[[nodiscard]] Result<SegmentNumber> check_segment_files(const History& history, SegmentNumber first_segment,
                                                        SegmentNumber first_live_segment);

}  // namespace furrow::storage
