#include "protocol/height_ranges.h"

#include <algorithm>

namespace furrow {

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
    for (auto removed = std::ranges::upper_bound(removed_ranges, range.after, {}, &HeightRange::last);
         removed != removed_ranges.end() && removed->after < range.last; ++removed) {
      add_height_range(difference, {range.after, removed->after});
      range.after = removed->last;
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

std::vector<HeightRange> find_common_heights(const std::vector<HeightRange>& ranges,
                                             const std::vector<HeightRange>& other_ranges) {
  return subtract_height_ranges(ranges, subtract_height_ranges(ranges, other_ranges));
}

bool are_ranges_normalized(const std::vector<HeightRange>& ranges) {
  const auto is_empty = [](const HeightRange& range) { return range.last <= range.after; };
  const auto are_unordered = [](const HeightRange& lower, const HeightRange& upper) {
    return upper.after <= lower.last;
  };
  return std::ranges::none_of(ranges, is_empty) && std::ranges::adjacent_find(ranges, are_unordered) == ranges.end();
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

}  // namespace furrow
