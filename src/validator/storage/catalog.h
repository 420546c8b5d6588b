#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>
#include <mutex>

#include "storage/data_directory.h"
#include "storage/segment_table.h"
#include "storage/update_queue.h"

namespace furrow::storage {

struct LocatedEntry {
  SegmentNumber segment = 0;
  IndexEntry entry;
  bool operator==(const LocatedEntry&) const = default;
};

// Knows which segment holds which heights. Ranges may overlap and have gaps. Only a summary of each sealed segment
// stays in memory; its index is read on demand. Thread-safe, and never holds its mutex during I/O.
class Catalog {
 public:
  // The most sealed segments whose file and index are kept open.
  static constexpr std::size_t kMaxOpenSegments = 16;

  explicit Catalog(DataDirectory directory) : directory_{std::move(directory)} {}

  [[nodiscard]] const DataDirectory& get_directory() const { return directory_; }

  // These three are all that a new commit needs, and take no lock. The next other call applies their updates. Each
  // segment is sealed when it is full, which bounds the waiting ones.
  [[nodiscard]] SegmentId allocate_segment_id(Stream stream) { return {stream, next_segment_number_++}; }
  void add_unsealed_segment(SegmentId id, RecordReader reader);
  void add_entries(SegmentNumber segment, std::vector<IndexEntry> entries, std::uint64_t size_bytes);

  // For recovery, in ascending order.
  void reserve_segment_number(SegmentNumber number) { next_segment_number_ = number + 1; }
  void add_sealed_segment(SegmentId id, SegmentSummary summary);
  // Forgets the first commits after each gap if they had batches in it.
  void drop_commits_orphaned_by_gaps();

  // The entries must be durable. A later start counts the segment as sealed, and ignores what is appended afterwards.
  [[nodiscard]] Result<void> write_index(SegmentNumber segment);
  // Cuts unused bytes from the segment, fsyncs it and writes its index file.
  [[nodiscard]] Result<void> seal_segment(SegmentNumber segment);
  [[nodiscard]] Result<void> sync_results_segments();
  // `needed_height` is the highest commit that becomes unreadable.
  [[nodiscard]] Result<void> remove_segment(SegmentId id, Height needed_height);
  // Removes a segment whose commits all have another copy, and keeps its file as kRecycledSegmentFileName.
  [[nodiscard]] Result<void> recycle_segment(SegmentId id);

  // Returns any one copy. It may read or rebuild an index, and forgets the commits that it finds to be orphaned.
  [[nodiscard]] std::optional<LocatedEntry> load_entry(EntryKind kind, Height height);
  [[nodiscard]] Result<RecordReader> open_segment(SegmentNumber segment);
  // Forgets the entry until the next start, so that its heights count as missing unless there is another copy.
  void discard_entry(const LocatedEntry& located, const Error& cause);

  [[nodiscard]] std::vector<HeightRange> get_ranges(EntryKind kind);
  [[nodiscard]] bool contains_range(EntryKind kind, HeightRange heights);
  [[nodiscard]] Height get_last_commit_height();
  // The highest height that was pruned since the start.
  [[nodiscard]] Height get_pruned_height();
  [[nodiscard]] std::uint64_t get_total_bytes();
  // Counts the bytes that were added to log segments.
  [[nodiscard]] std::uint64_t get_logged_bytes();
  // Interpolates the size of the segments that hold the commits of `heights`.
  [[nodiscard]] std::uint64_t estimate_log_bytes(HeightRange heights);
  // Both lists ascend.
  [[nodiscard]] std::vector<SegmentDescription> list_segments(SegmentNumber first_number = 0);
  [[nodiscard]] std::vector<SegmentDescription> list_segments_with(EntryKind kind, HeightRange heights);
  // The segment with the lowest needed_height among those that satisfy `predicate`.
  [[nodiscard]] std::optional<SegmentDescription> find_oldest_segment(
      const std::function<bool(const SegmentDescription&)>& predicate);

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct SegmentAdded {
    SegmentId id;
    RecordReader reader;
  };
  struct EntriesAdded {
    SegmentNumber segment = 0;
    std::vector<IndexEntry> entries;
    std::uint64_t size_bytes = 0;
  };
  // An unsealed segment always has both.
  struct OpenSegment {
    std::optional<RecordReader> reader;
    std::optional<std::vector<IndexEntry>> entries;
  };

  [[nodiscard]] Lock lock_and_update();
  [[nodiscard]] Result<std::vector<IndexEntry>> read_index(SegmentId id) const;
  void load_index(SegmentId id);
  void forget_segment(SegmentNumber segment, Height needed_height);

  // All of the following require the mutex.
  void apply_update(SegmentAdded& update);
  void apply_update(const EntriesAdded& update);
  // Returns a segment that holds `height`, with its index loaded and no orphaned commit. It may release `lock`
  // meanwhile.
  std::optional<SegmentNumber> load_segment_with(EntryKind kind, Height height, Lock& lock);
  // Returns null unless the index is loaded.
  [[nodiscard]] std::vector<IndexEntry>* find_entries(SegmentNumber segment);
  // Forgets the commits up to the last one with a batch in a pruned or compacted segment. Returns false if there is
  // none.
  bool drop_orphaned_commits(SegmentNumber segment);
  void update_summary(SegmentNumber segment, bool has_modified_entries);
  void retain_open_segment(SegmentNumber segment);

  DataDirectory directory_;
  std::atomic<SegmentNumber> next_segment_number_ = 1;
  UpdateQueue<std::variant<SegmentAdded, EntriesAdded>> updates_;

  std::mutex mutex_;
  SegmentTable table_;
  const std::map<SegmentNumber, SegmentDescription>& segments_ = table_.get_segments();
  std::map<SegmentNumber, OpenSegment> open_segments_;
  boost::circular_buffer<SegmentNumber> eviction_order_{kMaxOpenSegments};
  Height pruned_height_;
  std::uint64_t logged_bytes_ = 0;
};

}  // namespace furrow::storage
