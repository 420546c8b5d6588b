#pragma once

#include "gateway/environment.h"

namespace furrow::gateway {

// Updates the history index on its own thread as blocks commit. For the I/O thread only.
class IndexUpdater {
 public:
  IndexUpdater(const Environment& environment, history_index::Index& index, JobRunner runner)
      : environment_{environment}, index_{index}, runner_{runner} {}

  void handle_committed_blocks(std::span<const ProvenResults> blocks) {
    if (!environment_.is_open()) return;
    for (const ProvenResults& block : blocks) {
      environment_.results->get_history().add_block(block);
      unindexed_bytes_ += block.results->pages.bytes.size();
    }
    start_due_update();
  }

 private:
  void start_due_update() {
    const ExecutionHeader& header = environment_.state->get_header();
    const bool is_due = header.time_ms >= next_update_time_ms_ || unindexed_bytes_ >= kMaxUnindexedBytes;
    if (!is_due || !runner_.has_idle_worker()) return;
    next_update_time_ms_ = header.time_ms + kUpdateIntervalMs;
    unindexed_bytes_ = 0;
    runner_.run_job(
        [&index = index_, results = environment_.results, height = header.height] {
          index.update_runs(results->get_history(), height);
          return std::monostate{};
        },
        [this](std::monostate) { start_due_update(); });
  }

  // A lookup reads the blocks since the last update in full.
  static constexpr UnixTimeMs kUpdateIntervalMs = 1'000;
  static constexpr std::size_t kMaxUnindexedBytes = 2 * kMebibyte;

  const Environment& environment_;
  history_index::Index& index_;
  JobRunner runner_;
  UnixTimeMs next_update_time_ms_ = 0;
  std::size_t unindexed_bytes_ = 0;
};

}  // namespace furrow::gateway
