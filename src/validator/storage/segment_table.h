#pragma once

#include <functional>
#include <set>

#include "storage/file_names.h"
#include "storage/persistent_map.h"
#include "storage/record_file.h"

namespace furrow::storage {

// The index of one segment. Cheap to copy.
class SegmentEntries {
 public:
  void add_entries(std::span<const IndexEntry> entries);
  [[nodiscard]] std::optional<IndexEntry> find_newest_entry(EntryKind kind, Height height) const;
  // In the order of their addition.
  [[nodiscard]] std::vector<IndexEntry> list_entries() const;

 private:
  struct Key {
    EntryKind kind{};
    Height last_height;
    std::size_t index = 0;  // In the order of addition.
    auto operator<=>(const Key&) const = default;
  };

  PersistentMap<Key, IndexEntry> entries_;
  std::size_t entry_count_ = 0;
  std::uint64_t max_height_count_ = 0;  // Of one entry.
};

struct SegmentDescription {
  SegmentId id;
  // Its ranges omit the heights that are known to be unreadable, although the index still lists them.
  SegmentSummary summary;
  // The file of a segment that is not sealed yet.
  std::shared_ptr<const RecordReader> open_file;
  // Absent if the index file has them.
  std::optional<SegmentEntries> entries;
  bool is_damaged = false;
  // A read failed during its scan. It gets no index file, so that the next start scans it again.
  bool has_unscanned_bytes = false;
  // The highest commit that has a record or a batch in the segment.
  Height needed_height;

  [[nodiscard]] bool is_sealed() const { return !open_file; }
  // Whether the file may hold heights that `summary` omits.
  [[nodiscard]] bool may_hold_unlisted_heights() const { return is_damaged || has_unscanned_bytes; }
  // Requires `entries`.
  void add_entries(std::span<const IndexEntry> added_entries);
  void remove_heights(EntryKind kind, const std::vector<HeightRange>& ranges);
};

// Maps each height to the segments that hold a copy of it.
class HeightMap {
 public:
  HeightMap() { intervals_.set_value(Height{UINT64_MAX}, {}); }

  // `is_held` must be a change for each of `heights`.
  void set_range(HeightRange heights, SegmentNumber segment, bool is_held);

  // The heights that have at least one copy.
  [[nodiscard]] const std::vector<HeightRange>& get_ranges() const { return ranges_; }
  [[nodiscard]] std::optional<SegmentNumber> find_newest_segment(Height height) const;
  [[nodiscard]] std::set<SegmentNumber> list_segments(HeightRange heights) const;

 private:
  // The segments that hold an interval.
  struct Holders {
    PersistentMap<SegmentNumber, std::monostate> complements;  // Of their numbers, so that the newest comes first.
    std::size_t count = 0;

    [[nodiscard]] std::vector<SegmentNumber> list_newest(std::size_t max_count = SIZE_MAX) const;
  };

  [[nodiscard]] Holders get_holders(Height height) const;
  // Ends an interval at `height` if `is_forced` or the next height has other segments, and otherwise does not.
  void update_boundary(Height height, bool is_forced);

  // An element covers the heights above the previous key, up to its own. Adjacent elements differ.
  PersistentMap<Height, Holders> intervals_;
  std::vector<HeightRange> ranges_;
};

// The descriptions of all segments, whose ranges may overlap and have gaps. Cheap to copy. No operation on one segment
// takes longer with more segments, except logarithmically.
class SegmentTable {
 public:
  // Adds or replaces the description, and raises the needed_height of the log segments that it refers to.
  void set_segment(SegmentDescription segment);
  void remove_segment(SegmentNumber number);

  // These three return null if there is no such segment. The pointer is valid until the next change.
  [[nodiscard]] const SegmentDescription* find_segment(SegmentNumber number) const;
  [[nodiscard]] const SegmentDescription* find_newest_segment(EntryKind kind, Height height) const;
  // The segment with the lowest needed_height among those that satisfy `predicate`.
  [[nodiscard]] const SegmentDescription* find_oldest_segment(
      const std::function<bool(const SegmentDescription&)>& predicate) const;
  // These lists ascend.
  [[nodiscard]] std::vector<SegmentDescription> list_unsealed_segments() const;
  [[nodiscard]] std::vector<SegmentDescription> list_segments(SegmentNumber first_number = 0) const;
  [[nodiscard]] std::vector<SegmentDescription> list_segments_with(EntryKind kind, HeightRange heights) const;

  [[nodiscard]] std::vector<HeightRange> get_ranges(EntryKind kind) const { return get_heights(kind).get_ranges(); }
  [[nodiscard]] bool contains_range(EntryKind kind, HeightRange heights) const;
  [[nodiscard]] Height get_last_height(EntryKind kind) const;
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }
  // Interpolates the size of the segments that hold the commits of `heights`, or of the results segments.
  [[nodiscard]] std::uint64_t estimate_log_bytes(HeightRange heights, EntryKind kind = EntryKind::commit) const;

 private:
  [[nodiscard]] const HeightMap& get_heights(EntryKind kind) const {
    return heights_.at(static_cast<std::size_t>(kind));
  }
  void replace_summary(SegmentNumber number, const SegmentSummary& summary);
  void store_segment(SegmentDescription segment, Height min_needed_height);

  PersistentMap<SegmentNumber, std::shared_ptr<const SegmentDescription>> segments_;
  std::array<HeightMap, 2> heights_;
  PersistentMap<std::pair<Height, SegmentNumber>, std::monostate> pruning_order_;  // By needed_height.
  PersistentMap<SegmentNumber, std::monostate> unsealed_numbers_;
  std::uint64_t total_bytes_ = 0;
};

}  // namespace furrow::storage
