#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "history_index/index.h"

namespace furrow::gateway {

// Bounds the work of one job that reads the history, in bytes of results.
class ReadBudget {
 public:
  // For a job that continues in later turns.
  static constexpr std::size_t kSliceBytes = 2 * kMebibyte;
  // For a query that must be answered in one turn.
  static constexpr std::size_t kQueryBytes = 16 * kMebibyte;
  // Such a query reads eight blocks however large they are.
  static constexpr std::size_t kMaxBlockCostBytes = kQueryBytes / 8;
  // A page of an account's history takes no further row after this.
  static constexpr std::size_t kPageBytes = kMebibyte;

  explicit ReadBudget(std::size_t limit_bytes = kSliceBytes) : limit_bytes_{limit_bytes} {}

  void charge_bytes(std::size_t size_bytes) { used_bytes_ += size_bytes; }
  void charge_reads(std::size_t read_count = 1) { charge_bytes(read_count * kReadOverheadBytes); }
  void charge_block(const ProvenResults& block, std::size_t max_bytes = SIZE_MAX) {
    // Unlike the block's own results, the rest of an archive is only decompressed and hashed.
    charge_bytes(std::min(max_bytes,
                          kReadOverheadBytes + block.results->pages.bytes.size() + (block.decoded_archive_bytes / 2)));
  }
  // A block in memory is only filtered. Every search reads those of the last second, which the index lacks.
  void charge_recent_block(const ProvenResults& block) {
    charge_bytes(std::min(kMaxBlockCostBytes, block.results->pages.bytes.size() / 4));
  }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] bool is_exhausted() const { return used_bytes_ >= limit_bytes_; }

 private:
  static constexpr std::size_t kReadOverheadBytes = 8 * kKibibyte;
  std::size_t limit_bytes_;
  std::size_t used_bytes_ = 0;
};

[[nodiscard]] inline Error report_read_limit(Height height) {
  return make_error("the search reached its read limit at height {}; the index may still be incomplete", height);
}

// The committed history, with the latest blocks in memory: the index reads each of them, and after a validator fails,
// its clients all ask the others for them. Thread-safe.
class RecentHistory final : public CommittedHistory {
 public:
  explicit RecentHistory(std::shared_ptr<const CommittedHistory> history) : history_{std::move(history)} {}

  // Blocks are added in ascending height.
  void add_block(const ProvenResults& block);
  // Returns the block only if it is in memory.
  [[nodiscard]] std::optional<ProvenResults> find_block(Height height) const;

  [[nodiscard]] Result<ExecutionHeader> read_header(Height height) const override;
  [[nodiscard]] Result<FullBlock> read_block(Height height) const override { return history_->read_block(height); }
  [[nodiscard]] Result<FinalityProof> read_finality(Height height) const override;
  [[nodiscard]] Result<ProvenResults> read_results(Height height) const override;
  [[nodiscard]] HeightRange find_heights_at_time(UnixTimeMs time_ms) const override {
    return history_->find_heights_at_time(time_ms);
  }
  [[nodiscard]] Height find_stored_height(Height max_height) const override {
    return history_->find_stored_height(max_height);
  }

 private:
  // About half a second of results at a million orders per second. At lower rates the age is the limit.
  static constexpr std::size_t kCapacityBytes = 32 * kMebibyte;
  static constexpr UnixTimeMs kMaxAgeMs = 3'000;

  std::shared_ptr<const CommittedHistory> history_;
  mutable std::mutex mutex_;
  std::deque<ProvenResults> blocks_;
  std::size_t size_bytes_ = 0;
};

// What queries read: the history, its index, and a cache of the blocks that they read last. Thread-safe.
class ResultsReader {
 public:
  // `index` must outlive every call.
  ResultsReader(std::shared_ptr<const CommittedHistory> history, const history_index::Index& index)
      : history_{std::move(history)}, index_{index} {}

  [[nodiscard]] RecentHistory& get_history() { return history_; }
  [[nodiscard]] const history_index::Index& get_index() const { return index_; }
  // As CommittedHistory::read_results.
  [[nodiscard]] Result<ProvenResults> read_results(Height height);
  // A height up to that of `committed` above which no block of that chain is earlier than `time_ms`.
  [[nodiscard]] Height find_height_before(UnixTimeMs time_ms, const ExecutionHeader& committed) const {
    if (time_ms > committed.time_ms) return committed.height;
    return std::min(committed.height, history_.find_heights_at_time(time_ms).last);
  }

 private:
  static constexpr std::size_t kCapacityBytes = 32 * kMebibyte;

  RecentHistory history_;
  const history_index::Index& index_;
  std::mutex mutex_;
  std::map<Height, ProvenResults> cached_blocks_;
  std::deque<Height> eviction_order_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace furrow::gateway
