#pragma once

#include <map>
#include <set>

#include "storage/file_names.h"

namespace furrow::storage {

struct SegmentDescription {
  SegmentId id;
  SegmentSummary summary;
  bool is_sealed = false;
  // After a failed read, the entries in memory differ from the index file, so they are never evicted.
  bool has_modified_entries = false;
  // The highest commit that has a record or a batch in the segment.
  Height needed_height;
};

// Maps each height to the segments that hold a copy of it.
class HeightMap {
 public:
  void add_range(HeightRange heights, SegmentNumber segment);
  void remove_range(HeightRange heights, SegmentNumber segment);

  // The heights that have at least one copy.
  [[nodiscard]] const std::vector<HeightRange>& get_ranges() const { return ranges_; }
  [[nodiscard]] std::optional<SegmentNumber> find_newest_segment(Height height) const;
  [[nodiscard]] std::set<SegmentNumber> list_segments(HeightRange heights) const;

 private:
  // An element covers the heights above its key, up to the next key. Adjacent elements differ.
  using Intervals = std::map<Height, std::set<SegmentNumber>>;

  Intervals::iterator split_interval(Height after);
  void merge_with_previous(Intervals::iterator interval);

  Intervals intervals_{{Height{}, {}}};
  std::vector<HeightRange> ranges_;
};

// The descriptions of all segments. No operation takes longer with more segments, except logarithmically.
class SegmentTable {
 public:
  using PruningOrder = std::set<std::pair<Height, SegmentNumber>>;

  // Adds or replaces the description, and raises the needed_height of the log segments that it refers to.
  void set_segment(SegmentDescription segment);
  void remove_segment(SegmentNumber number);

  [[nodiscard]] const std::map<SegmentNumber, SegmentDescription>& get_segments() const { return segments_; }
  [[nodiscard]] const HeightMap& get_heights(EntryKind kind) const {
    return heights_.at(static_cast<std::size_t>(kind));
  }
  // By needed_height.
  [[nodiscard]] const PruningOrder& get_pruning_order() const { return pruning_order_; }
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  void raise_needed_height(SegmentDescription& segment, Height height);

  std::map<SegmentNumber, SegmentDescription> segments_;
  std::array<HeightMap, 2> heights_;
  PruningOrder pruning_order_;
  std::uint64_t total_bytes_ = 0;
};

}  // namespace furrow::storage
