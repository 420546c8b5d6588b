#pragma once

#include <atomic>

#include "common/types.h"
#include "storage/file_system.h"

// A run is the sorted index of one range of heights. docs/history-index.md specifies its file.
namespace furrow::history_index {

// A key's fingerprint in the high bits, and in the low ones the offset of a block's height in the run.
using Entry = std::uint64_t;
inline constexpr Entry kHeightOffsetMask = (Entry{1} << 24U) - 1;

inline constexpr std::uint64_t kFormatVersion = 1;

struct RunHeader {
  std::uint64_t format_version = kFormatVersion;
  std::uint64_t fingerprint_seed = 0;
  Height first_height;
  Height last_height;
  // Of the id of the last block at or below last_height. It ties the run to one history.
  std::uint64_t block_id_prefix = 0;
  // 0 for a run in memory. Merging runs of one level gives a file of the next.
  std::uint64_t level = 0;
  std::uint64_t entry_count = 0;

  [[nodiscard]] std::string get_file_name() const;
  [[nodiscard]] std::uint64_t get_file_bytes() const;
};

struct Page {
  static constexpr std::size_t kEntryCount = 511;
  std::array<Entry, kEntryCount> entries{};
  std::uint64_t checksum = 0;
};

struct Run {
  RunHeader header;
  std::vector<Entry> entries;  // At level 0.
  mutable std::atomic<bool> is_damaged = false;
  bool is_merging = false;
};

// Fails for a file that is incomplete or has another format.
[[nodiscard]] Result<RunHeader> read_run_header(storage::FileSystem& directory, const std::string& name);

// Each failure marks the run as damaged. The arguments must outlive the reader.
class RunReader {
 public:
  RunReader(storage::FileSystem& directory, const Run& run) : directory_{directory}, run_{run} {}

  // Empty past the last page. Valid until the next call.
  [[nodiscard]] Result<std::span<const Entry>> read_page(std::uint64_t page_index);
  // The highest height of `fingerprint` up to `max_height`, which is in the run.
  [[nodiscard]] Result<std::optional<Height>> find_height(Entry fingerprint, Height max_height);

 private:
  [[nodiscard]] Result<void> load_page(std::uint64_t page_index);

  storage::FileSystem& directory_;
  const Run& run_;
  std::shared_ptr<storage::File> file_;
  std::unique_ptr<Page> page_;
};

// Writes the file of the run that replaces adjacent `inputs`, which must outlive it. It never syncs the file: a page
// that a power loss destroys fails its checksum, and the run is then built again.
class RunMerger {
 public:
  RunMerger(storage::FileSystem& directory, std::vector<Run*> inputs, std::uint64_t level);

  [[nodiscard]] const RunHeader& get_header() const { return header_; }
  [[nodiscard]] const std::vector<Run*>& get_inputs() const { return inputs_; }
  // Returns whether the file is complete.
  [[nodiscard]] Result<bool> write_pages(std::size_t max_page_count);

 private:
  struct Cursor {
    RunReader reader;
    std::uint64_t height_offset = 0;
    std::uint64_t next_page_index = 0;
    std::span<const Entry> entries;
  };

  struct Candidate {
    Entry entry = 0;
    std::size_t cursor_index = 0;
  };

  [[nodiscard]] Result<void> start_file();
  [[nodiscard]] Result<void> advance_cursor(std::size_t index);
  [[nodiscard]] Result<void> fill_page(Page& page);
  [[nodiscard]] Result<void> append_pages(std::span<const Page> pages);

  storage::FileSystem& directory_;
  std::vector<Run*> inputs_;
  RunHeader header_;
  std::vector<Cursor> cursors_;
  // A tournament tree: node i is the lower of nodes 2i and 2i + 1, and the second half has the next entry of each
  // cursor.
  std::vector<Candidate> tournament_;
  std::shared_ptr<storage::File> file_;
  std::uint64_t written_entry_count_ = 0;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace furrow::history_index
