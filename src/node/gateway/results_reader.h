#pragma once

#include <deque>
#include <mutex>

#include "messages/committed_history.h"

namespace furrow::gateway {

// A job that reads many blocks yields its worker after about this much, so that it cannot starve other queries.
class ReadBudget {
 public:
  void charge_block(const ProvenResults& block) {
    used_bytes_ += kBlockOverheadBytes + block.results->pages.bytes.size();
  }
  void charge_failure() { used_bytes_ += kBlockOverheadBytes; }
  [[nodiscard]] bool is_exhausted() const { return used_bytes_ >= kLimitBytes; }

 private:
  static constexpr std::size_t kLimitBytes = 2 * kMebibyte;
  static constexpr std::size_t kBlockOverheadBytes = 32 * kKibibyte;
  std::size_t used_bytes_ = 0;
};

// The committed history with a cache of the blocks read last: after a validator fails, its clients all ask the others
// for the same few blocks. Thread-safe.
class ResultsReader {
 public:
  static constexpr std::size_t kMaxCachedBytes = 32 * kMebibyte;
  static constexpr std::size_t kMaxCachedBlockCount = 16;

  explicit ResultsReader(std::shared_ptr<const CommittedHistory> history) : history_{std::move(history)} {}

  [[nodiscard]] const CommittedHistory& get_history() const { return *history_; }
  // As CommittedHistory::read_results.
  [[nodiscard]] Result<ProvenResults> read_results(Height height);

 private:
  std::shared_ptr<const CommittedHistory> history_;
  std::mutex mutex_;
  std::deque<ProvenResults> cached_blocks_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace furrow::gateway
