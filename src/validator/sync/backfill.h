#pragma once

#include "common/token_bucket.h"
#include "sync/block_download.h"
#include "sync/history_sources.h"

namespace furrow::sync {

// Downloads the blocks and results that the history lacks below the committed height, after a snapshot or damage. It
// works in steps, which HistorySources chooses, and asks storage after each what is still missing. The replayer
// recomputes the results that no peer has.
class Backfill {
 public:
  static constexpr Duration kPollInterval = std::chrono::seconds{1};
  // A step that stalls for this long is chosen again, from the peers' newer answers and with fewer heights.
  static constexpr Duration kStallTimeout = std::chrono::seconds{3};
  // Steps start small and double, so that the latest blocks come soon and a retention limit is not overshot by much.
  static constexpr std::uint64_t kInitialStepHeights = 16;
  static constexpr std::uint64_t kMaxStepHeights = 4096;
  static constexpr std::uint64_t kMaxWindowBytes = 16 * kMebibyte;

  Backfill(const DownloadContext& context, SyncRequestId first_request_id, SyncRequestId first_block_request_id);

  [[nodiscard]] std::array<HistorySources*, 2> list_sources() { return {&sources_, &block_sources_}; }
  void handle_missing_history(const MissingHistoryFound& found, MonotonicTime now);
  void handle_stored_commit();
  [[nodiscard]] ResponseQuality handle_response(AnsweredRequest answered, MonotonicTime now);
  // Fills the gaps up to `stored_header`, and only those within `scope` unless that is empty.
  void advance(const ExecutionHeader& stored_header, const std::vector<HeightRange>& scope, NextDeadline& deadline);

  // Call it instead of advance() while catch-up needs the link.
  void pause_download() {
    is_paused_ = true;
    next_poll_time_ = MonotonicTime::min();
  }

  // Whether the node has all retained heights that it can get, by a check of at least those up to `min_checked_height`.
  [[nodiscard]] bool is_complete(Height min_checked_height) const {
    return checked_.scope.empty() && checked_.height >= min_checked_height && !sources_.is_waiting() &&
           !block_sources_.is_waiting();
  }
  // Whether storage has reported that it lacks no retained height of `scope`.
  [[nodiscard]] bool has_stored(const std::vector<HeightRange>& scope) const {
    return checked_.scope == scope && sources_.get_gaps().empty();
  }
  [[nodiscard]] std::uint64_t count_missing_heights() const { return sources_.count_missing_heights(); }
  [[nodiscard]] Height get_reported_pruned_height() const { return sources_.get_reported_pruned_height(); }

 private:
  // The extent of one FindMissingHistory.
  struct Check {
    std::optional<Height> height;
    std::vector<HeightRange> scope;
  };

  // For the results up to `max_height` that no peer serves.
  void request_replay(Height max_height);
  void start_step(NextDeadline& deadline);
  void advance_download(NextDeadline& deadline);
  [[nodiscard]] bool has_step_timed_out(NextDeadline& deadline) const;
  void finish_step(MonotonicTime now);

  DownloadContext context_;
  HistorySources sources_;
  // Blocks whose results no peer has are downloaded too, because a replay can recompute the results.
  HistorySources block_sources_;
  HistorySources* step_sources_ = &sources_;
  Metric& stored_blocks_;
  std::uint64_t window_bytes_;
  TokenBucket pacer_;
  std::optional<BlockDownload> download_;
  HistorySources::Step step_;
  HistorySources::StepOutcome outcome_;
  std::uint64_t step_heights_ = kInitialStepHeights;
  std::deque<std::uint64_t> unstored_commit_bytes_;
  std::uint64_t unstored_bytes_ = 0;
  std::optional<Check> pending_check_;
  Check checked_;
  // No step has started since the last check, which found enough free space.
  bool can_start_step_ = false;
  MonotonicTime next_poll_time_ = MonotonicTime::min();
  // Time spent waiting for the rate limit or the disk counts neither as a stall nor in a step's duration.
  MonotonicTime resume_time_;
  MonotonicTime advance_time_;
  bool is_paused_ = true;
  bool is_replay_requested_ = false;
};

}  // namespace furrow::sync
