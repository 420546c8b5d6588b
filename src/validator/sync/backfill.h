#pragma once

#include "common/token_bucket.h"
#include "sync/block_download.h"

namespace furrow::sync {

// Downloads the blocks and results that the history lacks below the committed height, after a snapshot or damage.
// It works in steps from the top of the highest gap, so recent history is available first. It reports a gap that no
// peer can fill, and goes on to the gaps below it.
class Backfill {
 public:
  static constexpr Duration kPollInterval = std::chrono::seconds{1};
  // A step that stalls for this long may start below what the peers retain, so it is retried with fewer heights.
  static constexpr Duration kStallTimeout = std::chrono::seconds{3};
  // The pause after a pass that left a gap.
  static constexpr Duration kRetryInterval = std::chrono::seconds{20};
  static constexpr std::uint64_t kMaxStepHeights = 4096;
  static constexpr std::uint64_t kMaxWindowBytes = 16 * kMebibyte;

  explicit Backfill(const DownloadContext& context);

  void handle_missing_history(const MissingHistoryFound& found, MonotonicTime now);
  void handle_stored_commit();
  [[nodiscard]] ResponseQuality handle_response(AnsweredRequest answered, MonotonicTime now);
  void advance(const ExecutionHeader& stored_header, NextDeadline& deadline);

 private:
  void advance_download(NextDeadline& deadline);
  void skip_unavailable_gap();
  void finish_pass(MonotonicTime now);

  DownloadContext context_;
  Metric& stored_blocks_;
  Metric& lost_heights_;
  std::uint64_t window_bytes_;
  TokenBucket pacer_;
  std::optional<BlockDownload> download_;
  HeightRange gap_;
  // The gaps that could not be filled in this pass over the history, descending, and those of the last pass.
  std::vector<HeightRange> unavailable_gaps_;
  std::vector<HeightRange> reported_gaps_;
  // Each pass starts at 1 and doubles, so that the latest blocks never wait for a step that stalls.
  std::uint64_t step_heights_ = 1;
  std::deque<std::uint64_t> unstored_commit_bytes_;
  std::uint64_t unstored_bytes_ = 0;
  bool is_poll_pending_ = false;
  MonotonicTime next_poll_time_ = MonotonicTime::min();
  // Time spent waiting for the rate limit, the disk or a link does not count as a stall.
  MonotonicTime resume_time_;
  bool is_paused_ = true;
};

}  // namespace furrow::sync
