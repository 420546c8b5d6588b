#include "storage/segment_table.h"

namespace furrow::storage {

void SegmentEntries::add_entries(std::span<const IndexEntry> entries) {
  for (const IndexEntry& entry : entries) {
    entries_.set_value({entry.kind, entry.heights.last, entry_count_++}, entry);
    max_height_count_ = std::max(max_height_count_, entry.heights.last.value - entry.heights.after.value);
  }
}

std::optional<IndexEntry> SegmentEntries::find_newest_entry(EntryKind kind, Height height) const {
  std::optional<IndexEntry> found;
  std::size_t min_index = 0;
  entries_.visit_from({kind, height}, [&](const Key& key, const IndexEntry& entry) {
    if (key.kind != kind || key.last_height.value - height.value >= max_height_count_) return false;
    if (key.index >= min_index && entry.heights.contains(height)) {
      found = entry;
      min_index = key.index;
    }
    return true;
  });
  return found;
}

std::vector<IndexEntry> SegmentEntries::list_entries() const {
  std::vector<IndexEntry> entries(entry_count_);
  entries_.visit_from({}, [&](const Key& key, const IndexEntry& entry) {
    entries[key.index] = entry;
    return true;
  });
  return entries;
}

void SegmentDescription::add_entries(std::span<const IndexEntry> added_entries) {
  entries->add_entries(added_entries);
  for (const IndexEntry& entry : added_entries) summary.add_entry(entry, id.number);
}

void SegmentDescription::remove_heights(EntryKind kind, const std::vector<HeightRange>& ranges) {
  std::vector<HeightRange>& held_ranges = kind == EntryKind::commit ? summary.commit_ranges : summary.results_ranges;
  held_ranges = subtract_height_ranges(held_ranges, ranges);
}

std::vector<SegmentNumber> HeightMap::Holders::list_newest(std::size_t max_count) const {
  std::vector<SegmentNumber> numbers;
  complements.visit_from(0, [&](SegmentNumber complement, std::monostate /*value*/) {
    numbers.push_back(~complement);
    return numbers.size() < max_count;
  });
  return numbers;
}

void HeightMap::set_range(HeightRange heights, SegmentNumber segment, bool is_held) {
  for (const Height height : {heights.after, heights.last}) update_boundary(height, true);
  std::vector<std::pair<Height, Holders>> changed_intervals;
  intervals_.visit_from(heights.after + 1, [&](Height last, const Holders& holders) {
    return changed_intervals.emplace_back(last, holders).first < heights.last;
  });
  for (Height after = heights.after; auto& [last, holders] : changed_intervals) {
    is_held ? holders.complements.set_value(~segment, {}) : holders.complements.erase_key(~segment);
    holders.count = is_held ? holders.count + 1 : holders.count - 1;
    if (holders.count == 0) ranges_ = subtract_height_ranges(ranges_, {{after, last}});
    intervals_.set_value(last, std::move(holders));
    after = last;
  }
  if (is_held) add_height_range(ranges_, heights);
  for (const Height height : {heights.after, heights.last}) update_boundary(height, false);
}

std::optional<SegmentNumber> HeightMap::find_newest_segment(Height height) const {
  if (!find_height_range(ranges_, height)) return std::nullopt;
  return get_holders(height).list_newest(1).front();
}

std::set<SegmentNumber> HeightMap::list_segments(HeightRange heights) const {
  std::set<SegmentNumber> numbers;
  if (heights.last <= heights.after) return numbers;
  intervals_.visit_from(heights.after + 1, [&](Height last, const Holders& holders) {
    std::ranges::copy(holders.list_newest(), std::inserter(numbers, numbers.end()));
    return last < heights.last;
  });
  return numbers;
}

HeightMap::Holders HeightMap::get_holders(Height height) const {
  Holders found;
  intervals_.visit_from(height, [&](Height /*last*/, const Holders& holders) {
    found = holders;
    return false;
  });
  return found;
}

void HeightMap::update_boundary(Height height, bool is_forced) {
  if (height == Height{} || height == Height{UINT64_MAX}) return;
  const Holders holders = get_holders(height);
  const Holders next = get_holders(height + 1);
  if (!is_forced && holders.count == next.count && holders.list_newest() == next.list_newest())
    return intervals_.erase_key(height);
  intervals_.set_value(height, holders);
}

void SegmentTable::set_segment(SegmentDescription segment) {
  const SegmentSummary& summary = segment.summary;
  replace_summary(segment.id.number, summary);
  std::vector<SegmentDescription> referred_segments;
  segments_.visit_from(summary.first_referred_segment, [&](SegmentNumber number, const auto& earlier) {
    if (summary.last_referring_height == Height{} || number >= segment.id.number) return false;
    if (earlier->id.stream == Stream::log && earlier->needed_height < summary.last_referring_height)
      referred_segments.push_back(*earlier);
    return true;
  });
  for (SegmentDescription& referred : referred_segments)
    store_segment(std::move(referred), summary.last_referring_height);
  const Height last_height = summary.last_height;
  store_segment(std::move(segment), last_height);
}

void SegmentTable::remove_segment(SegmentNumber number) {
  const SegmentDescription* const segment = find_segment(number);
  if (segment == nullptr) return;
  replace_summary(number, {});
  pruning_order_.erase_key({segment->needed_height, number});
  unsealed_numbers_.erase_key(number);
  segments_.erase_key(number);
}

void SegmentTable::replace_summary(SegmentNumber number, const SegmentSummary& summary) {
  const SegmentDescription* const segment = find_segment(number);
  const SegmentSummary previous = segment != nullptr ? segment->summary : SegmentSummary{};
  total_bytes_ += summary.size_bytes - previous.size_bytes;
  for (const EntryKind kind : {EntryKind::commit, EntryKind::results}) {
    HeightMap& heights = heights_.at(static_cast<std::size_t>(kind));
    for (const HeightRange& range : subtract_height_ranges(previous.get_ranges(kind), summary.get_ranges(kind))) {
      heights.set_range(range, number, false);
    }
    for (const HeightRange& range : subtract_height_ranges(summary.get_ranges(kind), previous.get_ranges(kind))) {
      heights.set_range(range, number, true);
    }
  }
}

void SegmentTable::store_segment(SegmentDescription segment, Height min_needed_height) {
  const SegmentNumber number = segment.id.number;
  if (const SegmentDescription* const previous = find_segment(number))
    pruning_order_.erase_key({previous->needed_height, number});
  segment.needed_height = std::max(segment.needed_height, min_needed_height);
  pruning_order_.set_value({segment.needed_height, number}, {});
  segment.is_sealed() ? unsealed_numbers_.erase_key(number) : unsealed_numbers_.set_value(number, {});
  segments_.set_value(number, std::make_shared<const SegmentDescription>(std::move(segment)));
}

const SegmentDescription* SegmentTable::find_segment(SegmentNumber number) const {
  const auto* const segment = segments_.find_value(number);
  return segment != nullptr ? segment->get() : nullptr;
}

const SegmentDescription* SegmentTable::find_newest_segment(EntryKind kind, Height height) const {
  const auto number = get_heights(kind).find_newest_segment(height);
  return number ? find_segment(*number) : nullptr;
}

const SegmentDescription* SegmentTable::find_oldest_segment(
    const std::function<bool(const SegmentDescription&)>& predicate) const {
  const SegmentDescription* found = nullptr;
  pruning_order_.visit_from({}, [&](const std::pair<Height, SegmentNumber>& key, std::monostate /*value*/) {
    if (const SegmentDescription* const segment = find_segment(key.second); predicate(*segment)) found = segment;
    return found == nullptr;
  });
  return found;
}

std::vector<SegmentDescription> SegmentTable::list_unsealed_segments() const {
  std::vector<SegmentDescription> segments;
  unsealed_numbers_.visit_from(0, [&](SegmentNumber number, std::monostate /*value*/) {
    segments.push_back(*find_segment(number));
    return true;
  });
  return segments;
}

std::vector<SegmentDescription> SegmentTable::list_segments(SegmentNumber first_number) const {
  std::vector<SegmentDescription> segments;
  segments_.visit_from(first_number, [&](SegmentNumber /*number*/, const auto& segment) {
    segments.push_back(*segment);
    return true;
  });
  return segments;
}

std::vector<SegmentDescription> SegmentTable::list_segments_with(EntryKind kind, HeightRange heights) const {
  std::vector<SegmentDescription> segments;
  for (const SegmentNumber number : get_heights(kind).list_segments(heights)) segments.push_back(*find_segment(number));
  return segments;
}

bool SegmentTable::contains_range(EntryKind kind, HeightRange heights) const {
  const auto range = find_height_range(get_heights(kind).get_ranges(), heights.last);
  return range && range->after <= heights.after;
}

Height SegmentTable::get_last_height(EntryKind kind) const {
  return find_highest_height(get_heights(kind).get_ranges(), Height{UINT64_MAX});
}

std::uint64_t SegmentTable::estimate_log_bytes(HeightRange heights, EntryKind kind) const {
  const auto divide = [](std::uint64_t part, std::uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(whole);
  };
  double size_bytes = 0;
  for (const SegmentDescription& segment : list_segments_with(kind, heights)) {
    if (kind == EntryKind::results && segment.id.stream != Stream::results) continue;
    const std::vector<HeightRange>& ranges = segment.summary.get_ranges(kind);
    size_bytes += divide(count_heights(intersect_height_ranges(ranges, heights)), count_heights(ranges)) *
                  static_cast<double>(segment.summary.size_bytes);
  }
  return static_cast<std::uint64_t>(size_bytes);
}

}  // namespace furrow::storage
