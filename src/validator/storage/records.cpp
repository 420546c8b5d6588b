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

void add_height_range(std::vector<HeightRange>& ranges, HeightRange range) {
  if (range.last <= range.after) return;
  const auto begin = std::ranges::lower_bound(ranges, range.after, {}, &HeightRange::last);
  const auto end = std::ranges::upper_bound(begin, ranges.end(), range.last, {}, &HeightRange::after);
  if (begin != end) range = {std::min(range.after, begin->after), std::max(range.last, std::prev(end)->last)};
  ranges.insert(ranges.erase(begin, end), range);
}

std::vector<HeightRange> subtract_height_ranges(const std::vector<HeightRange>& ranges,
                                                const std::vector<HeightRange>& removed_ranges) {
  std::vector<HeightRange> difference;
  for (HeightRange range : ranges) {
    for (const HeightRange& removed : removed_ranges) {
      add_height_range(difference, {range.after, std::min(range.last, removed.after)});
      range.after = std::max(range.after, removed.last);
    }
    add_height_range(difference, range);
  }
  return difference;
}

std::vector<HeightRange> intersect_height_ranges(const std::vector<HeightRange>& ranges, HeightRange bounds) {
  std::vector<HeightRange> intersection;
  for (const HeightRange& range : ranges) {
    add_height_range(intersection, {std::max(range.after, bounds.after), std::min(range.last, bounds.last)});
  }
  return intersection;
}

std::uint64_t count_heights(const std::vector<HeightRange>& ranges) {
  std::uint64_t count = 0;
  for (const HeightRange& range : ranges) count += range.last.value - range.after.value;
  return count;
}

Height find_highest_height(const std::vector<HeightRange>& ranges, Height max_height) {
  const auto above = std::ranges::lower_bound(ranges, max_height, {}, &HeightRange::after);
  return above == ranges.begin() ? Height{} : std::min(max_height, std::prev(above)->last);
}

std::optional<HeightRange> find_height_range(const std::vector<HeightRange>& ranges, Height height) {
  const auto range = std::ranges::lower_bound(ranges, height, {}, &HeightRange::last);
  if (range == ranges.end() || !range->contains(height)) return std::nullopt;
  return *range;
}

}  // namespace furrow::storage
