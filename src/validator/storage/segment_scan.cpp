#include "storage/segment_scan.h"

namespace furrow::storage {
namespace {

bool is_damaged(RecordLocation location, const FileScan& scan) {
  const auto range = std::ranges::upper_bound(scan.damaged_ranges, location.offset, {}, &ByteRange::end);
  return range != scan.damaged_ranges.end() && range->begin < get_end_offset(location);
}

bool has_damaged_batch(const CommitRecord& commit, SegmentNumber segment, const FileScan& scan) {
  for (const CommittedBlockRecord& block : commit.blocks) {
    for (const BatchLocation& batch : block.stored.batch_locations) {
      if (batch.segment == segment && is_damaged(batch.record, scan)) return true;
    }
  }
  return false;
}

}  // namespace

Result<SegmentScan> scan_segment(const RecordReader& reader, SegmentNumber segment) {
  auto file_scan = reader.scan_records();
  if (!file_scan) return file_scan.error();
  SegmentScan scan{std::move(*file_scan)};
  for (const auto& [type, location] : scan.file.records) {
    if (type == kRecordType<CommitRecord>) {
      const auto commit = reader.read_record<CommitRecord>(location);
      if (!commit || !commit->is_well_formed() || has_damaged_batch(*commit, segment, scan.file)) continue;
      scan.entries.push_back(make_index_entry(*commit, segment, location));
    } else if (type == kRecordType<ArchivedCommit>) {
      const auto commit = reader.read_record<ArchivedCommit>(location);
      if (!commit || !commit->is_well_formed() || is_damaged(commit->blocks, scan.file)) continue;
      scan.entries.push_back(make_index_entry(*commit, segment, location));
    } else if (type == kRecordType<ResultsRecord> || type == kRecordType<ArchivedRun>) {
      const auto prefix = reader.read_scanned_prefix<ResultsRecordPrefix>(location);
      if (prefix && prefix->heights != HeightRange{})
        scan.entries.push_back(make_index_entry(*prefix, segment, location));
    }
  }
  return scan;
}

}  // namespace furrow::storage
