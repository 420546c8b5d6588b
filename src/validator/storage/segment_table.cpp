#include "storage/segment_table.h"

namespace furrow::storage {

void HeightMap::add_range(HeightRange heights, SegmentNumber segment) {
  const auto end = split_interval(heights.last);
  for (auto interval = split_interval(heights.after); interval != end; ++interval) interval->second.insert(segment);
  add_height_range(ranges_, heights);
}

void HeightMap::remove_range(HeightRange heights, SegmentNumber segment) {
  const auto begin = split_interval(heights.after);
  const auto end = split_interval(heights.last);
  for (auto interval = begin; interval != end; ++interval) {
    interval->second.erase(segment);
    if (!interval->second.empty()) continue;
    ranges_ = subtract_height_ranges(ranges_, {{interval->first, std::next(interval)->first}});
  }
  merge_with_previous(end);
  merge_with_previous(begin);
}

std::optional<SegmentNumber> HeightMap::find_newest_segment(Height height) const {
  if (!find_height_range(ranges_, height)) return std::nullopt;
  return *std::prev(intervals_.lower_bound(height))->second.rbegin();
}

std::set<SegmentNumber> HeightMap::list_segments(HeightRange heights) const {
  std::set<SegmentNumber> segments;
  for (auto interval = std::prev(intervals_.upper_bound(heights.after));
       interval != intervals_.end() && interval->first < heights.last; ++interval) {
    segments.insert(interval->second.begin(), interval->second.end());
  }
  return segments;
}

HeightMap::Intervals::iterator HeightMap::split_interval(Height after) {
  return intervals_.try_emplace(after, std::prev(intervals_.upper_bound(after))->second).first;
}

void HeightMap::merge_with_previous(Intervals::iterator interval) {
  if (interval != intervals_.begin() && std::prev(interval)->second == interval->second) intervals_.erase(interval);
}

void SegmentTable::set_segment(SegmentDescription segment) {
  const SegmentNumber number = segment.id.number;
  remove_segment(number);
  const auto added = segments_.emplace(number, std::move(segment)).first;
  const SegmentSummary& summary = added->second.summary;
  total_bytes_ += summary.size_bytes;
  for (const EntryKind kind : {EntryKind::commit, EntryKind::results}) {
    for (const HeightRange& range : summary.get_ranges(kind)) {
      heights_.at(static_cast<std::size_t>(kind)).add_range(range, number);
    }
  }
  raise_needed_height(added->second, summary.last_height);
  if (summary.last_referring_height == Height{}) return;
  for (auto earlier = segments_.lower_bound(std::min(summary.first_referred_segment, number)); earlier != added;
       ++earlier) {
    if (earlier->second.id.stream == Stream::log) raise_needed_height(earlier->second, summary.last_referring_height);
  }
}

void SegmentTable::remove_segment(SegmentNumber number) {
  const auto removed = segments_.extract(number);
  if (!removed) return;
  const SegmentSummary& summary = removed.mapped().summary;
  total_bytes_ -= summary.size_bytes;
  pruning_order_.erase({removed.mapped().needed_height, number});
  for (const EntryKind kind : {EntryKind::commit, EntryKind::results}) {
    for (const HeightRange& range : summary.get_ranges(kind)) {
      heights_.at(static_cast<std::size_t>(kind)).remove_range(range, number);
    }
  }
}

void SegmentTable::raise_needed_height(SegmentDescription& segment, Height height) {
  pruning_order_.erase({segment.needed_height, segment.id.number});
  segment.needed_height = std::max(segment.needed_height, height);
  pruning_order_.emplace(segment.needed_height, segment.id.number);
}

}  // namespace furrow::storage
