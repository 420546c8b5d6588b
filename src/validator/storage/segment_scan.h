#pragma once

#include "storage/record_file.h"

namespace furrow::storage {

struct SegmentScan {
  FileScan file;
  // The commits and results in the file, except commits with a damaged batch in it.
  std::vector<IndexEntry> entries;
};

// Rebuilds a segment's index from its records.
[[nodiscard]] Result<SegmentScan> scan_segment(const RecordReader& reader, SegmentNumber segment);

}  // namespace furrow::storage
