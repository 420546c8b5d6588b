#pragma once

#include "sync/block_download.h"
#include "sync/gap_poll.h"
#include "sync/lag_tracker.h"
#include "sync/snapshot_download.h"
#include "sync/stored_snapshot_restore.h"

namespace furrow::sync {

// Brings execution to the highest certified commit: from the stored snapshot and log as far as they reach, and then
// from peers' blocks, or from their snapshot if that is faster or the blocks cannot be had.
class CatchUp {
 public:
  // After this long without progress, a snapshot is tried.
  static constexpr Duration kStallTimeout = std::chrono::seconds{3};
  // At start, the stored snapshot's last chunk waits this long for the gap poll, which may show that it is too old.
  static constexpr Duration kStoredSnapshotDelay = std::chrono::milliseconds{500};
  // A node that executes more slowly than the chain grows takes a snapshot this often, which bounds its lag.
  static constexpr Duration kSlowNodeSnapshotInterval = std::chrono::minutes{10};

  CatchUp(const DownloadContext& context, const LagTracker& lag)
      : context_{context}, lag_{lag}, gap_poll_{context, estimator_} {}

  void open_storage(StorageOpened opened, MonotonicTime now);
  void note_executed_height(Height height, MonotonicTime now);
  // The window is released by storage, so that a slow disk slows the download too.
  void note_stored_commit(const CommitStored& commit, MonotonicTime now);
  void handle_stored_blocks(StoredBlocksRead read);
  void handle_stored_chunk(StoredSnapshotChunkRead read);
  void handle_offer(PeerIndex peer, SnapshotOffer offer, MonotonicTime now);
  void handle_withdrawal(PeerIndex peer, SnapshotWithdrawal withdrawal);
  void remove_peer(PeerIndex peer);
  void handle_gap(PeerIndex peer, const GapResponse& response) { gap_poll_.add_answer(peer, response); }
  [[nodiscard]] ResponseQuality handle_response(AnsweredRequest answered, MonotonicTime now);

  template <typename Check>
  void handle_check(const Check& check, MonotonicTime now) {
    if (stored_snapshot_) stored_snapshot_->handle_check(check, now);
    if (snapshot_download_) snapshot_download_->handle_check(check, now);
  }

  // The results that only a replay can recompute, if a snapshot download waits for them, and otherwise nothing.
  [[nodiscard]] std::vector<HeightRange> list_awaited_results() const;
  // Backfill has made those results durable, so the rest of the replay may be skipped.
  void note_results_stored() { missing_results_.clear(); }

  void advance(NextDeadline& deadline);
  [[nodiscard]] std::string describe_progress() const;

 private:
  struct UnstoredCommit {
    Height height;
    std::uint64_t window_bytes = 0;
  };

  // A downloaded state replaces the stored snapshot, from which alone missing_results_ may be computable.
  [[nodiscard]] bool is_replay_required() const {
    return !missing_results_.empty() && stored_height_ < missing_results_.back().last;
  }
  // Returns whether a snapshot is being restored.
  bool advance_snapshots(NextDeadline& deadline);
  void start_snapshot_download(Height after_height, MonotonicTime now);
  void advance_snapshot_download(NextDeadline& deadline);
  // Whether the chain waits, and the blocks would now be faster than the rest of the download.
  [[nodiscard]] bool should_return_to_blocks(NextDeadline& deadline);
  void choose_first_snapshot(NextDeadline& deadline);
  [[nodiscard]] Duration get_stall_timeout() const;
  // Returns whether the blocks seem to be unavailable.
  bool check_stall(NextDeadline& deadline);
  // For CatchUpPosition::stored_bytes.
  [[nodiscard]] std::optional<std::uint64_t> estimate_stored_bytes() const;
  [[nodiscard]] CatchUpPosition get_position(NextDeadline& deadline) const;
  [[nodiscard]] bool needs_snapshot(NextDeadline& deadline);
  void advance_blocks(NextDeadline& deadline);
  void stop_block_download();
  void apply_commit(ApplyCommittedBlocks commit);
  [[nodiscard]] std::uint64_t get_free_window_bytes() const;

  DownloadContext context_;
  const LagTracker& lag_;
  CatchUpEstimator estimator_;
  GapPoll gap_poll_;
  Metric& failed_snapshots_ = context_.component.metrics.get_counter(
      "sync_failed_snapshots_total", "Attempts to download a snapshot that were abandoned.");

  Height executed_height_;
  Height stored_height_;
  bool is_state_durable_ = true;
  Height target_height_;
  MonotonicTime target_time_;  // When target_height_ last rose.
  // When this catch-up last restored a peer's snapshot.
  std::optional<MonotonicTime> restore_time_;
  // The executed height at the last return from a download to the blocks, which must advance it before the next one.
  Height return_height_;
  // The executed height when the last snapshot download ended.
  Height restored_height_;
  // The last block that execution has or was sent.
  Height applied_height_;
  std::deque<UnstoredCommit> unstored_commits_;
  std::uint64_t unstored_bytes_ = 0;
  std::optional<MonotonicTime> first_request_time_;  // The end of the wait for the gap poll.
  MonotonicTime progress_time_;
  MonotonicTime next_snapshot_time_ = MonotonicTime::min();

  // The highest commit that the disk held at the start.
  Height stored_log_height_;
  std::uint64_t history_bytes_ = 0;           // See StorageOpened.
  std::vector<HeightRange> missing_results_;  // See StorageOpened.
  bool is_snapshot_deferred_ = false;
  bool is_log_read_pending_ = false;
  // The last read found that the next block is missing.
  bool is_log_gap_reached_ = false;
  std::optional<Height> missing_after_height_;

  // The stored snapshot, until it is chosen, fails or is overtaken.
  std::optional<BeginSnapshotRestore> candidate_snapshot_;
  MonotonicTime stored_snapshot_time_;
  std::optional<StoredSnapshotRestore> stored_snapshot_;
  SnapshotAttemptHistory snapshot_attempts_;
  std::optional<SnapshotDownload> snapshot_download_;
  MonotonicTime snapshot_start_time_;
  std::optional<BlockDownload> block_download_;
};

}  // namespace furrow::sync
