#pragma once

#include "common/codec.h"
#include "common/types.h"

namespace furrow {

// The heights above `after`, up to and including `last`.
struct HeightRange {
  Height after;
  Height last;
  FURROW_RECORD(HeightRange, after, last)

  [[nodiscard]] bool contains(Height height) const { return after < height && height <= last; }
};

// Adds `range` to `ranges`, which ascend and neither overlap nor touch.
void add_height_range(std::vector<HeightRange>& ranges, HeightRange range);
[[nodiscard]] std::vector<HeightRange> subtract_height_ranges(const std::vector<HeightRange>& ranges,
                                                              const std::vector<HeightRange>& removed_ranges);
[[nodiscard]] std::vector<HeightRange> intersect_height_ranges(const std::vector<HeightRange>& ranges,
                                                               HeightRange bounds);
[[nodiscard]] std::vector<HeightRange> find_common_heights(const std::vector<HeightRange>& ranges,
                                                           const std::vector<HeightRange>& other_ranges);
[[nodiscard]] std::uint64_t count_heights(const std::vector<HeightRange>& ranges);
// Whether `ranges` are not empty, ascend and neither overlap nor touch, as the other functions require.
[[nodiscard]] bool are_ranges_normalized(const std::vector<HeightRange>& ranges);
// The highest height of `ranges` up to `max_height`, or 0.
[[nodiscard]] Height find_highest_height(const std::vector<HeightRange>& ranges, Height max_height);
[[nodiscard]] std::optional<HeightRange> find_height_range(const std::vector<HeightRange>& ranges, Height height);

}  // namespace furrow
