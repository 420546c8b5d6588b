#pragma once

#include "storage/record_file.h"

namespace furrow::storage {

struct SegmentScan {
  FileScan file;
  // The commits and results in the file, except commits with a damaged batch in it, and those that follow
  // the torn commit of a stored block.
  std::vector<IndexEntry> entries;
};

// Reads a CommitRecord, or the one that a CommitReference stands for. It need not be well-formed.
[[nodiscard]] Result<CommitRecord> read_logged_commit(const RecordReader& reader, ScannedRecord record);

// Rebuilds a segment's index from its records.
[[nodiscard]] Result<SegmentScan> scan_segment(const RecordReader& reader, SegmentNumber segment);

}  // namespace furrow::storage
