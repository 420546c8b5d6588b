#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <mutex>

#include "storage/file_names.h"
#include "storage/record_file.h"

namespace furrow::storage {

// The files of one chain in one directory.
struct DataDirectory {
  std::shared_ptr<FileSystem> file_system;
  Hash chain_id;
  std::uint64_t secret_seed = 0;

  [[nodiscard]] Result<RecordWriter> create_writer(const std::string& name) const;
  // Renames the spare segment, and overwrites its zeros.
  [[nodiscard]] Result<RecordWriter> create_writer_from_spare(const std::string& name) const;
  // Unlike RecordReader::open, it also fails for a damaged file header.
  [[nodiscard]] Result<RecordReader> open_reader(const std::string& name) const;
};

struct SegmentDescription {
  SegmentId id;
  SegmentSummary summary;
  bool is_sealed = false;
  // After a failed read, the entries in memory differ from the index file, so they are never evicted.
  bool has_modified_entries = false;
};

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
  static constexpr std::size_t kMaxOpenSegments = 8;

  explicit Catalog(DataDirectory directory) : directory_{std::move(directory)} {}

  [[nodiscard]] const DataDirectory& get_directory() const { return directory_; }

  [[nodiscard]] SegmentId allocate_segment_id(Stream stream);
  void add_sealed_segment(SegmentId id, SegmentSummary summary);
  void add_unsealed_segment(SegmentId id, RecordReader reader);
  void add_entries(SegmentNumber segment, std::span<const IndexEntry> entries, std::uint64_t size_bytes);
  // Cuts unused zeros from the segment, fsyncs it and writes its index file.
  [[nodiscard]] Result<void> seal_segment(SegmentNumber segment);
  [[nodiscard]] Result<void> sync_results_segments();
  // `needed_height` is the highest commit that becomes unreadable.
  [[nodiscard]] Result<void> remove_segment(SegmentId id, Height needed_height);

  // Returns any one copy.
  [[nodiscard]] std::optional<LocatedEntry> find_entry(EntryKind kind, Height height);
  [[nodiscard]] Result<RecordReader> open_segment(SegmentNumber segment);
  // Forgets the entry until the next start, so that its heights count as missing unless there is another copy.
  void discard_entry(const LocatedEntry& located, const Error& cause);

  [[nodiscard]] std::vector<HeightRange> get_ranges(EntryKind kind) const;
  [[nodiscard]] bool contains_range(EntryKind kind, HeightRange heights) const;
  [[nodiscard]] Height get_last_commit_height() const;
  // The highest height that was pruned since the start.
  [[nodiscard]] Height get_pruned_height() const;
  [[nodiscard]] std::uint64_t get_total_bytes() const;
  // Interpolates the bytes of blocks and batches that hold `heights`.
  [[nodiscard]] std::uint64_t estimate_log_bytes(HeightRange heights) const;
  [[nodiscard]] std::vector<SegmentDescription> list_segments() const;

 private:
  struct Segment : SegmentDescription {
    std::optional<RecordReader> reader;
    std::optional<std::vector<IndexEntry>> entries;
  };

  [[nodiscard]] Result<std::vector<IndexEntry>> read_index(SegmentId id);
  void load_index(SegmentId id);
  // These require the mutex. For the first, some segment must hold `height`.
  [[nodiscard]] Segment& find_segment(EntryKind kind, Height height);
  // Forgets the commits up to the last one with a batch in a pruned or compacted segment. Returns false if there is
  // none.
  [[nodiscard]] bool drop_orphaned_commits(Segment& segment);
  void replace_entries(Segment& segment, std::vector<IndexEntry> entries);
  void retain_open_segment(SegmentNumber segment);
  void add_ranges(const SegmentSummary& summary);
  void rebuild_ranges();

  DataDirectory directory_;
  mutable std::mutex mutex_;
  std::map<SegmentNumber, Segment> segments_;
  boost::circular_buffer<SegmentNumber> open_segments_{kMaxOpenSegments};
  std::array<std::vector<HeightRange>, 2> ranges_by_kind_;
  SegmentNumber next_segment_number_ = 1;
  Height pruned_height_;
};

}  // namespace furrow::storage
