#include <ranges>

#include "history_index/index.h"

// Reads the market records of a time range from the runs, and from the blocks that no run covers.
namespace furrow::history_index {
namespace {

// The work of one scan, in bytes of results.
constexpr std::size_t kMaxScanBytes = 16 * kMebibyte;
constexpr std::size_t kReadOverheadBytes = 8 * kKibibyte;
// A scan reads eight blocks however large they are.
constexpr std::size_t kMaxBlockCostBytes = kMaxScanBytes / 8;
constexpr std::size_t kMaxCachedBlockCount = 512;

}  // namespace

Result<std::shared_ptr<const Run>> Index::summarize_block(const CommittedHistory& history, Height height,
                                                          std::size_t& used_bytes) const {
  std::unique_lock lock{block_cache_mutex_};
  if (const auto cached = block_cache_.find(height); cached != block_cache_.end()) return cached->second;
  lock.unlock();
  const Result<ProvenResults> block = history.read_results(height);
  if (!block) return block.error();
  const ExecutionHeader& header = block->header;
  // A view change may have skipped the height.
  const ByteView receipts = header.height == height ? ByteView{block->results->pages.bytes} : ByteView{};
  used_bytes += std::min(kMaxBlockCostBytes, receipts.size() + (block->decoded_archive_bytes / 2));
  const auto run = std::make_shared<Run>();
  for_each_encoded<Receipt>(receipts, [&](const Receipt& receipt) {
    for_each_encoded<exchange::Event>(receipt.encoded_events, [&](const exchange::Event& event) {
      append_market_records(header, event, run->records);
    });
  });
  combine_records(run->records);
  run->header = {.first_height = height,
                 .last_height = height,
                 .record_count = run->records.size(),
                 .first_time_ms = header.time_ms};
  lock.lock();
  block_cache_[height] = run;
  if (block_cache_.size() > kMaxCachedBlockCount) block_cache_.erase(block_cache_.begin());
  return std::shared_ptr<const Run>{run};
}

std::optional<RecordScan> Index::try_scan_records(const CommittedHistory& history, const RecordRange& range,
                                                  Height max_height, std::size_t min_record_count) const {
  RecordScan scan{.height = max_height, .covered_from_ms = range.end_ms, .unread_height = max_height};
  std::size_t used_bytes = 0;
  for (Height& cursor = scan.unread_height; scan.covered_from_ms > range.start_ms; used_bytes += kReadOverheadBytes) {
    if (cursor == Height{}) {
      scan.covered_from_ms = 0;
      break;
    }
    if (scan.records.size() >= min_record_count || used_bytes >= kMaxScanBytes) break;
    const auto read_run = [&](const Run& run) {
      const auto records = RunReader{*directory_, run}.read_records(range);
      if (!records) return false;
      scan.records.insert(scan.records.end(), records->rbegin(), records->rend());
      // The previous block can have the same time.
      scan.covered_from_ms = std::min(scan.covered_from_ms, run.header.first_time_ms + 1);
      cursor = std::max(run.header.first_height, Height{1}) - 1;
      return true;
    };
    {
      const std::shared_lock lock{mutex_};
      if (const Run* run = find_run(cursor)) {
        if (cursor != max_height && run->header.last_height != cursor) return std::nullopt;
        if (read_run(*run)) {
          scan.height = std::max(scan.height, run->header.last_height);
          continue;
        }
      }
    }
    const auto block = summarize_block(history, cursor, used_bytes);
    scan.is_history_missing = !block || !read_run(**block);
    if (scan.is_history_missing) break;
  }
  std::ranges::reverse(scan.records);
  return scan;
}

RecordScan Index::scan_records(const CommittedHistory& history, const RecordRange& range, Height max_height,
                               std::size_t min_record_count) const {
  while (true) {
    if (auto scan = try_scan_records(history, range, max_height, min_record_count)) return *std::move(scan);
  }
}

Result<std::uint64_t> Index::sum_reduced_lots(const CommittedHistory& history, exchange::OrderId order_id,
                                              HeightRange heights) const {
  std::uint64_t lots = 0;
  const auto read_run = [&](const Run& run) {
    const Result<std::uint64_t> run_lots = RunReader{*directory_, run}.sum_reduced_lots(order_id, heights);
    if (!run_lots) return false;
    lots += *run_lots;
    heights.last = run.header.first_height - 1;
    return true;
  };
  for (std::size_t used_bytes = 0; heights.last > heights.after;) {
    {
      const std::shared_lock lock{mutex_};
      if (const Run* run = find_run(heights.last); run != nullptr && read_run(*run)) continue;
    }
    if (used_bytes >= kMaxScanBytes) return make_error("height {} is not yet indexed", heights.last);
    used_bytes += kReadOverheadBytes;
    const auto block = summarize_block(history, heights.last, used_bytes);
    if (!block) return block.error();
    read_run(**block);
  }
  return lots;
}

}  // namespace furrow::history_index
