#pragma once

#include <deque>

#include "sync/pin_schedule.h"

namespace furrow::sync {

// The blocks of one commit, or a sum of commits.
struct BlockAmounts {
  std::uint64_t height_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t action_count = 0;

  void add_amounts(const BlockAmounts& other) {
    height_count += other.height_count;
    size_bytes += other.size_bytes;
    action_count += other.action_count;
  }
};

// What separates a node from a peer's height.
struct RemainingBlocks {
  Height last_height;
  double size_bytes = 0;      // An upper bound on the size of the unstored blocks.
  double transfer_bytes = 0;  // Those whose download counts.
};

// Measures the last seconds of a block download, and estimates whether a snapshot would reach a peer's height sooner.
// The chain grows during either, so its rate does not matter for that. Execution time counts only while a verified
// commit awaits execution or storage, so neither a slow link nor a slow peer makes them look slow.
class CatchUpEstimator {
 public:
  // The round trips and the execution of one height cost about as much as this many bytes of requests.
  static constexpr double kHeightCostBytes = 8.0 * kKibibyte;

  // A measurement stays valid after stop_measurement(), until the next one starts.
  void start_measurement(MonotonicTime now);
  void stop_measurement() { download_.reset(); }
  void record_downloaded_commit(Height height, const BlockAmounts& amounts, MonotonicTime now);
  void record_stored_header(const ExecutionHeader& header, MonotonicTime now);
  // `fraction` of the chunks of a running attempt have taken `duration`.
  void record_snapshot_progress(double fraction, Duration duration);
  // `duration` runs from the query for offers to the restore or the failure.
  void record_snapshot_attempt(Duration duration);

  [[nodiscard]] bool has_estimate() const;
  // Whether blocks are stored clearly faster than the chain produced them. A node that is slower falls behind again
  // after each snapshot.
  [[nodiscard]] bool is_outpacing_chain() const;
  [[nodiscard]] bool is_snapshot_faster(const RemainingBlocks& blocks, std::uint64_t snapshot_bytes,
                                        bool is_chain_waiting) const;

 private:
  using Seconds = std::chrono::duration<double>;

  // Consecutive stored commits.
  struct Window {
    BlockAmounts amounts;
    Duration duration{};
    Duration busy_duration{};
    Duration block_duration{};
  };
  struct DownloadedCommit {
    Height height;
    BlockAmounts amounts;
  };
  struct Download {
    MonotonicTime start_time;
    MonotonicTime store_time = start_time;  // Of the last stored commit.
    MonotonicTime busy_start_time;          // Since when the first of unstored_commits has been the first.
    std::uint64_t downloaded_bytes = 0;
    std::deque<DownloadedCommit> unstored_commits;  // Options::window_bytes limits them.
  };

  [[nodiscard]] Window sum_windows() const;
  [[nodiscard]] Seconds estimate_snapshot_duration(std::uint64_t snapshot_bytes, bool is_chain_waiting) const;

  std::optional<Download> download_;
  Window window_;
  Window previous_window_;
  Height stored_height_;
  std::optional<UnixTimeMs> stored_time_ms_;
  // A lower bound: the highest average since a download's start. Execution limits the average once the window is full.
  double link_bytes_per_s_ = 0;
  Duration snapshot_attempt_duration_{};
  double snapshot_fraction_ = 0;
  Duration snapshot_duration_{};
};

}  // namespace furrow::sync
