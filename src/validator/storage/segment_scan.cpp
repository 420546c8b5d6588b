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

// Whether the segment holds the parent block of `commit`, but not that block's commit.
bool has_uncommitted_parent(const CommitRecord& commit, const RecordReader& reader, const SegmentScan& scan) {
  const Height parent_height = commit.blocks.front().stored.block->parent_height;
  const auto commits_parent = [&](const IndexEntry& entry) {
    return entry.kind == EntryKind::commit && entry.heights.contains(parent_height);
  };
  const auto is_parent = [&](const ScannedRecord& record) {
    if (record.type != kRecordType<BlockRecord>) return false;
    const auto stored = reader.read_record<BlockRecord>(record.location);
    return stored && stored->block.get_digest() == commit.blocks.front().stored.block->parent_id;
  };
  return std::none_of(scan.entries.rbegin(), scan.entries.rend(), commits_parent) &&
         std::ranges::any_of(scan.file.records, is_parent);
}

}  // namespace

Result<CommitRecord> read_logged_commit(const RecordReader& reader, ScannedRecord record) {
  if (record.type != kRecordType<CommitReference>) return reader.read_record<CommitRecord>(record.location);
  auto reference = reader.read_record<CommitReference>(record.location);
  if (!reference) return reference.error();
  auto block = reader.read_record<BlockRecord>(reference->block);
  if (!block) return block.error();
  const auto safety = reader.read_record<SafetyRecord>(reference->safety);
  if (!safety) return safety.error();
  CommitRecord commit{.certificate = get_commit_certificate(*safety)};
  commit.blocks.push_back({std::move(*block), commit.certificate.data.committed_header.value_or(ExecutionHeader{}),
                           std::move(reference->invalid_signature_indexes)});
  return commit;
}

Result<SegmentScan> scan_segment(const RecordReader& reader, SegmentNumber segment) {
  auto file_scan = reader.scan_records();
  if (!file_scan) return file_scan.error();
  SegmentScan scan{std::move(*file_scan)};
  bool ignores_commits = false;
  for (const auto& [type, location] : scan.file.records) {
    if (type == kRecordType<CommitRecord> || type == kRecordType<CommitReference>) {
      const auto commit = read_logged_commit(reader, {type, location});
      if (!commit || !commit->is_well_formed() || has_damaged_batch(*commit, segment, scan.file)) continue;
      // A power loss can keep a commit and lose its parent's, on every validator at once. Consensus commits both blocks
      // again only if the later commit does not count.
      ignores_commits =
          ignores_commits || (location.offset > scan.file.torn_offset && has_uncommitted_parent(*commit, reader, scan));
      if (!ignores_commits) scan.entries.push_back(make_index_entry(*commit, segment, location));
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
