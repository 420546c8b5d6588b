#pragma once

#include <atomic>
#include <boost/smart_ptr/atomic_shared_ptr.hpp>

#include "storage/data_directory.h"
#include "storage/segment_table.h"

namespace furrow::storage {

struct LocatedEntry {
  SegmentNumber segment = 0;
  IndexEntry entry;
  bool operator==(const LocatedEntry&) const = default;
};

// What a data directory held at one moment. A segment's file may have been removed since.
struct CatalogView : SegmentTable {
  Height marked_height;            // Of the pruning marker. No higher height is missing because of pruning.
  Height pruned_height;            // The highest height that was pruned since the start.
  std::uint64_t logged_bytes = 0;  // Added to log segments since the start.
  // The headers that have no commit record: that of height 0, and that of the last restored snapshot.
  std::optional<ExecutionHeader> genesis_header;
  std::optional<ExecutionHeader> restored_header;
};

// Publishes immutable views of the segments. A change replaces the current view with a changed copy, so no thread waits
// for another's lookup or I/O. Each segment has one writer at a time; a reader changes it only to report damage.
class Catalog {
 public:
  using View = boost::shared_ptr<const CatalogView>;

  explicit Catalog(DataDirectory directory, CatalogView view = {});

  [[nodiscard]] const DataDirectory& get_directory() const { return directory_; }
  [[nodiscard]] View get_view() const { return view_.load(); }

  [[nodiscard]] SegmentId allocate_segment_id(Stream stream) { return {stream, next_segment_number_++}; }
  void reserve_segment_number(SegmentNumber number) { next_segment_number_ = number + 1; }
  void add_unsealed_segment(SegmentId id, const RecordReader& reader);
  void add_entries(SegmentNumber segment, const std::vector<IndexEntry>& entries, std::uint64_t size_bytes);
  void add_base_header(const ExecutionHeader& header);

  // The entries must be durable. A later start counts the segment as sealed, and ignores what is appended afterwards.
  [[nodiscard]] Result<void> write_index(SegmentNumber segment) const;
  // Cuts unused bytes from the segment, fsyncs it and writes its index file.
  [[nodiscard]] Result<void> seal_segment(SegmentNumber segment);
  [[nodiscard]] Result<void> sync_results_segments() const;
  // `needed_height` is the highest commit that becomes unreadable.
  [[nodiscard]] Result<void> remove_segment(SegmentId id, Height needed_height);
  // Like remove_segment(), but changes no file.
  void forget_segment(SegmentNumber segment, Height needed_height);
  [[nodiscard]] Result<void> raise_pruning_marker(Height height);
  // Moves the marker below the pruned heights that have been downloaded again.
  [[nodiscard]] Result<void> lower_pruning_marker();
  // Like remove_segment() for a sealed segment, but keeps its file under one of kRecycledSegmentFileNames.
  [[nodiscard]] Result<void> recycle_segment(SegmentId id, Height needed_height = {});
  // Forgets the commits of `segment` up to the last one with a batch in a segment that `remaining` lacks.
  void drop_orphaned_commits(const SegmentDescription& segment, const SegmentTable& remaining);

  [[nodiscard]] Result<RecordReader> open_segment(SegmentNumber segment) const;
  // Reads the index file if necessary, or rebuilds it from the segment.
  [[nodiscard]] SegmentEntries load_entries(const SegmentDescription& segment);
  // These two forget heights of a segment until restore_entries() or the next start, so that they count as missing
  // unless there is another copy.
  void discard_entry(const LocatedEntry& located, const Error& cause);
  void discard_unlisted_heights(SegmentNumber segment, const SegmentEntries& entries);
  // `readable_entries` are among those of the segment's index file, or of its own entries if it has no such file.
  void restore_entries(SegmentNumber segment, const std::vector<IndexEntry>& readable_entries, bool has_index_file);
  [[nodiscard]] Result<SegmentIndex> read_index(SegmentId id) const;

 private:
  // `change` runs again if another thread has published a view meanwhile.
  void update_view(const std::function<void(CatalogView&)>& change);
  // Does nothing if the segment has been removed.
  void update_segment(SegmentNumber segment, const std::function<void(SegmentDescription&)>& change);
  [[nodiscard]] Result<void> set_pruning_marker(Height height);

  DataDirectory directory_;
  std::atomic<SegmentNumber> next_segment_number_ = 1;
  // ThreadSanitizer reports false races in libstdc++ 12's std::atomic<std::shared_ptr>.
  boost::atomic_shared_ptr<const CatalogView> view_;
};

}  // namespace furrow::storage
