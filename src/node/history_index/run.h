#pragma once

#include <atomic>
#include <functional>

#include "history_index/market_record.h"
#include "protocol/height_ranges.h"
#include "storage/file_system.h"

// A run is the sorted index of one range of heights. docs/history-index.md specifies its file.
namespace furrow::history_index {

// A key's fingerprint in the high bits, and in the low ones the offset of a block's height in the run.
using Entry = std::uint64_t;
inline constexpr Entry kHeightOffsetMask = (Entry{1} << 24U) - 1;

inline constexpr std::uint64_t kFormatVersion = 3;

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
  std::uint64_t record_count = 0;
  UnixTimeMs first_time_ms = 0;  // No block below first_height is later, and no block of the run is earlier.

  [[nodiscard]] std::string get_file_name() const;
  [[nodiscard]] std::uint64_t get_file_bytes() const;
};

struct Page {
  static constexpr std::size_t kEntryCount = 511;
  static constexpr std::size_t kRecordCount = kEntryCount * sizeof(Entry) / sizeof(MarketRecord);
  std::array<Entry, kEntryCount> entries{};
  std::uint64_t checksum = 0;
};

struct Run {
  RunHeader header;
  // Both are filled at level 0 only.
  std::vector<Entry> entries;
  std::vector<MarketRecord> records;
  mutable std::atomic<bool> is_damaged = false;
  bool is_merging = false;
};

// Selects market records. The upper bounds are exclusive.
struct RecordRange {
  Series series{};
  std::uint32_t first_market = 0;
  std::uint32_t end_market = 0;
  UnixTimeMs start_ms = 0;
  UnixTimeMs end_ms = 0;
};

// Fails for a file that is incomplete or has another format.
[[nodiscard]] Result<RunHeader> read_run_header(storage::FileSystem& directory, const std::string& name);

// Each failure marks the run as damaged. The arguments must outlive the reader.
class RunReader {
 public:
  struct Neighbors {
    std::optional<Entry> at_or_below;
    std::optional<Entry> above;
  };

  RunReader(storage::FileSystem& directory, const Run& run) : directory_{directory}, run_{run} {}

  // Empty past the last page. Valid until the next call.
  [[nodiscard]] Result<std::span<const Entry>> read_page(std::uint64_t page_index);
  [[nodiscard]] Result<Neighbors> find_neighbors(Entry target);
  // `index` is below the run's record_count.
  [[nodiscard]] Result<MarketRecord> read_record(std::uint64_t index);
  // Returns them in the order of their keys.
  [[nodiscard]] Result<std::vector<MarketRecord>> read_records(const RecordRange& range);
  // The sum of the order's records of Series::order_reductions.
  [[nodiscard]] Result<std::uint64_t> sum_reduced_lots(exchange::OrderId order_id, HeightRange heights);

 private:
  // The lowest index from `begin` on whose key is at least `key`, or the run's record_count.
  [[nodiscard]] Result<std::uint64_t> seek_record(std::uint64_t begin, const RecordKey& key);
  [[nodiscard]] Result<void> read_checked_page(std::uint64_t page_index);
  [[nodiscard]] Result<void> load_page(std::uint64_t page_index);

  storage::FileSystem& directory_;
  const Run& run_;
  std::shared_ptr<storage::File> file_;
  std::unique_ptr<Page> page_;
  std::optional<std::uint64_t> loaded_page_index_;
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
  // Calls `visit` for each record of the output, in order.
  [[nodiscard]] Result<void> merge_records(const std::function<Result<void>(const MarketRecord&)>& visit);
  [[nodiscard]] Result<void> write_records();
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
