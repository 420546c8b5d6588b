#include "storage/records.h"

#include <algorithm>

namespace furrow::storage {

bool CommitRecord::is_well_formed() const {
  if (blocks.empty() || certificate.data.committed_header != blocks.back().header) return false;
  Height previous_height = blocks.front().stored.block->parent_height;
  for (const auto& [stored, header, invalid_signature_indexes] : blocks) {
    if (stored.block.get_digest() != header.block_id || stored.block->height != header.height ||
        stored.block->parent_height != previous_height || header.height <= previous_height ||
        stored.batch_locations.size() != stored.block->batches.size()) {
      return false;
    }
    previous_height = header.height;
  }
  return true;
}

bool ArchivedCommit::is_well_formed() const {
  Height previous_height = parent_height;
  for (const ExecutionHeader& header : proof.headers) {
    if (header.height <= previous_height) return false;
    previous_height = header.height;
  }
  return proof.certificate.get_committed_height() > previous_height;
}

void SegmentSummary::add_entry(const IndexEntry& entry, SegmentNumber segment) {
  add_height_range(entry.kind == EntryKind::commit ? commit_ranges : results_ranges, entry.heights);
  last_height = std::max(last_height, entry.heights.last);
  last_time_ms = std::max(last_time_ms, entry.time_ms);
  if (entry.first_segment < segment) {
    const bool is_first_reference = last_referring_height == Height{};
    if (is_first_reference || entry.first_segment < first_referred_segment)
      first_referred_segment = entry.first_segment;
    last_referring_height = std::max(last_referring_height, entry.heights.last);
  }
}

IndexEntry make_index_entry(const CommitRecord& commit, SegmentNumber segment, RecordLocation location) {
  for (const CommittedBlockRecord& block : commit.blocks) {
    for (const BatchLocation& batch : block.stored.batch_locations) segment = std::min(segment, batch.segment);
  }
  const ExecutionHeader& last_header = commit.blocks.back().header;
  const HeightRange heights{commit.blocks.front().stored.block->parent_height, last_header.height};
  return {EntryKind::commit, heights, last_header.time_ms, location, segment};
}

IndexEntry make_index_entry(const ArchivedCommit& commit, SegmentNumber segment, RecordLocation location) {
  const ExecutionHeader& last_header = *commit.proof.certificate.data.committed_header;
  return {EntryKind::commit, {commit.parent_height, last_header.height}, last_header.time_ms, location, segment};
}

IndexEntry make_index_entry(const ResultsRecordPrefix& results, SegmentNumber segment, RecordLocation location) {
  return {EntryKind::results, results.heights, results.time_ms, location, segment};
}

}  // namespace furrow::storage
