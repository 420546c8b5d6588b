#include "sync/catch_up.h"

#include "common/assert.h"
#include "common/log.h"

namespace furrow::sync {
namespace {

// One read of the stored log is at most this fraction of the window, so that reading overlaps with execution.
constexpr std::uint64_t kLogReadsPerWindow = 8;
// Above GapPoll::kMinSnapshotGapHeights, the first request for blocks waits up to this long for the gap poll. A
// snapshot would queue behind the responses.
constexpr Duration kGapPollTimeout = std::chrono::milliseconds{600};

}  // namespace

void CatchUp::open_storage(StorageOpened opened, MonotonicTime now) {
  progress_time_ = now;
  if (opened.certificate) stored_log_height_ = opened.certificate->get_committed_height();
  candidate_snapshot_ = std::move(opened.snapshot);
  missing_results_ = std::move(opened.missing_results);
  history_bytes_ = opened.history_bytes;
  gap_poll_.set_retention(opened.retention);
  stored_snapshot_time_ = now + kStoredSnapshotDelay;
}

void CatchUp::note_executed_height(Height height, MonotonicTime now) {
  FURROW_ASSERT(height >= executed_height_, "height={} executed_height={}", height, executed_height_);
  executed_height_ = height;
  applied_height_ = std::max(applied_height_, height);
  progress_time_ = now;
}

void CatchUp::note_stored_commit(const CommitStored& commit, MonotonicTime now) {
  const Height height = commit.header.height;
  FURROW_ASSERT(height >= stored_height_, "height={} stored_height={}", height, stored_height_);
  stored_height_ = height;
  is_state_durable_ = !commit.is_withheld;
  estimator_.record_stored_header(commit.header, now);
  for (; !unstored_commits_.empty() && unstored_commits_.front().height <= height; unstored_commits_.pop_front()) {
    unstored_bytes_ -= unstored_commits_.front().window_bytes;
  }
}

void CatchUp::handle_stored_blocks(StoredBlocksRead read) {
  FURROW_ASSERT(is_log_read_pending_, "the blocks above height {} answer no read", read.after_height);
  is_log_read_pending_ = false;
  is_log_gap_reached_ = read.commits.empty();
  if (is_log_gap_reached_) missing_after_height_ = read.after_height;
  if (read.after_height > applied_height_) return;
  for (ApplyCommittedBlocks& commit : read.commits) apply_commit(std::move(commit));
}

void CatchUp::handle_stored_chunk(StoredSnapshotChunkRead read) {
  if (stored_snapshot_) stored_snapshot_->handle_chunk(std::move(read));
}

void CatchUp::remove_peer(PeerIndex peer) {
  gap_poll_.remove_peer(peer);
  if (snapshot_download_ && context_.component.chain.is_validator(peer))
    snapshot_download_->get_sources().note_link_loss(peer);
}

void CatchUp::handle_offer(PeerIndex peer, SnapshotOffer offer, MonotonicTime now) {
  if (snapshot_download_) snapshot_download_->get_sources().add_offer(peer, std::move(offer), now);
}

void CatchUp::handle_withdrawal(PeerIndex peer, SnapshotWithdrawal withdrawal) {
  if (snapshot_download_) snapshot_download_->get_sources().withdraw_offer(peer, withdrawal.height);
}

ResponseQuality CatchUp::handle_response(AnsweredRequest answered, MonotonicTime now) {
  if (std::holds_alternative<SnapshotPieceRequest>(answered.request)) {
    return snapshot_download_ ? snapshot_download_->handle_response(std::move(answered))
                              : answered.get_presumed_quality();
  }
  return block_download_ ? block_download_->handle_response(std::move(answered), now) : answered.get_presumed_quality();
}

void CatchUp::advance(NextDeadline& deadline) {
  if (std::exchange(target_height_, lag_.get_target_height()) != lag_.get_target_height())
    target_time_ = deadline.get_now();
  if (advance_snapshots(deadline)) return;
  if (!lag_.needs_blocks()) {
    stop_block_download();
    snapshot_download_.reset();
    snapshot_attempts_ = {};
    estimator_ = {};
    gap_poll_.reset();
    first_request_time_.reset();
    restore_time_.reset();
    progress_time_ = deadline.get_now();
    return;
  }
  if (block_download_) progress_time_ = std::max(progress_time_, block_download_->get_progress_time());
  if (needs_snapshot(deadline) && !snapshot_download_ && !context_.links.get_connected_peers().empty()) {
    stop_block_download();
    start_snapshot_download(executed_height_, deadline.get_now());
    if (advance_snapshots(deadline)) return;
  }
  advance_blocks(deadline);
}

bool CatchUp::advance_snapshots(NextDeadline& deadline) {
  if (!candidate_snapshot_ && !stored_snapshot_ && !snapshot_download_) return false;
  if (candidate_snapshot_ && !snapshot_download_) choose_first_snapshot(deadline);
  if (snapshot_download_) advance_snapshot_download(deadline);
  if (stored_snapshot_ && stored_snapshot_->is_finished(executed_height_)) {
    gap_poll_.set_snapshot_bytes(stored_snapshot_->get_restored_bytes());
    stored_snapshot_.reset();
    candidate_snapshot_.reset();
  }
  // Offers of a longer class take minutes, so blocks are downloaded meanwhile.
  const bool is_downloading = snapshot_download_ && (!snapshot_download_->is_waiting_for_offers() ||
                                                     snapshot_attempts_.pin_class == PinClass::seconds);
  const bool is_restoring = candidate_snapshot_ || stored_snapshot_ || is_downloading;
  if (is_restoring || !snapshot_download_) progress_time_ = deadline.get_now();
  if (is_restoring) stop_block_download();
  return is_restoring;
}

void CatchUp::start_snapshot_download(Height after_height, MonotonicTime now) {
  snapshot_download_.emplace(context_, snapshot_attempts_, after_height, now);
  snapshot_start_time_ = now;
  gap_poll_.clear_answers();
}

void CatchUp::advance_snapshot_download(NextDeadline& deadline) {
  const Result<bool> is_finished = snapshot_download_->advance(executed_height_, lag_.get_target_height(), deadline);
  if (is_finished.has_error()) {
    log_message(LogLevel::warning, "sync: abandoning a download at \"{}\": {}", snapshot_download_->describe_progress(),
                is_finished.error().message);
    failed_snapshots_.add();
    snapshot_download_->get_sources().record_failure(deadline.get_now());
  } else if (*is_finished) {
    gap_poll_.set_snapshot_bytes(snapshot_download_->get_verified_bytes());
    restore_time_ = deadline.get_now();
    // A restore discards the blocks that await execution, also those above it. Execution ignores a repeated one.
    applied_height_ = executed_height_;
    stop_block_download();
    for (; !unstored_commits_.empty() && unstored_commits_.back().height > applied_height_;
         unstored_commits_.pop_back())
      unstored_bytes_ -= unstored_commits_.back().window_bytes;
  } else if (should_return_to_blocks(deadline)) {
    log_message(LogLevel::info, "sync: leaving a download at \"{}\": nothing commits, and the blocks are faster",
                snapshot_download_->describe_progress());
    return_height_ = executed_height_;
  } else {
    return;
  }
  snapshot_download_.reset();
  gap_poll_.clear_answers();
  estimator_.record_snapshot_attempt(deadline.get_now() - snapshot_start_time_);
  restored_height_ = executed_height_;
  next_snapshot_time_ = deadline.get_now() + kStallTimeout;
  if (candidate_snapshot_) choose_first_snapshot(deadline);
}

bool CatchUp::should_return_to_blocks(NextDeadline& deadline) {
  const CatchUpPosition position = get_position(deadline);
  if (!position.is_chain_waiting || executed_height_ <= return_height_ || snapshot_download_->is_delivered())
    return false;
  estimator_.record_snapshot_progress(snapshot_download_->get_verified_fraction(),
                                      deadline.get_now() - snapshot_download_->get_start_time());
  return gap_poll_.is_gap_large(position, deadline) == false && gap_poll_.are_blocks_available();
}

// Restoring the stored snapshot and then a downloaded one would take twice the time and the memory. So its chunks are
// read during the gap poll, but the restore completes only if the poll does not call for a download.
void CatchUp::choose_first_snapshot(NextDeadline& deadline) {
  const Height height = candidate_snapshot_->certificate->get_committed_height();
  if (executed_height_ >= height) return candidate_snapshot_.reset();
  if (!stored_snapshot_) {
    stored_snapshot_.emplace(context_.component.outbox, *candidate_snapshot_, get_chunk_window(context_.options));
  }
  if (!is_replay_required() && !deadline.poll_timer(stored_snapshot_time_)) {
    const std::optional<bool> is_gap_large = gap_poll_.is_gap_large({.applied_height = height}, deadline);
    if (!is_gap_large) return;
    if (*is_gap_large) {
      stored_snapshot_time_ = deadline.get_now();  // It is the fallback.
      stored_snapshot_.reset();
      start_snapshot_download(height, deadline.get_now());
      return;
    }
  }
  candidate_snapshot_.reset();
  stored_snapshot_->allow_completion();
}

Duration CatchUp::get_stall_timeout() const {
  if (gap_poll_.are_blocks_available()) return ResponseTimer::kMaxTimeout;
  // The few peers that are ahead may all lack the blocks, and be outvoted in the poll by those that are behind too.
  return gap_poll_.count_large_answers() > 0 ? GapPoll::kPollInterval : kStallTimeout;
}

bool CatchUp::check_stall(NextDeadline& deadline) {
  if (!context_.pool.poll_stall_timer(progress_time_, get_stall_timeout(), deadline)) return false;
  progress_time_ = deadline.get_now();
  deadline.schedule_wakeup(progress_time_ + kStallTimeout);
  return stored_height_ == applied_height_ && !is_log_read_pending_ && (is_log_gap_reached_ || !is_replay_required());
}

std::optional<std::uint64_t> CatchUp::estimate_stored_bytes() const {
  if (applied_height_ >= stored_log_height_ || is_log_gap_reached_) return std::nullopt;
  return history_bytes_ / stored_log_height_.value * (stored_log_height_.value - applied_height_.value);
}

// A second snapshot helps only a node that can follow the chain from there. Until the first is durable, its writer also
// retains it.
CatchUpPosition CatchUp::get_position(NextDeadline& deadline) const {
  const bool is_chain_waiting =
      deadline.poll_timer(target_time_ + get_commit_timeout(context_.component.chain, PinClass::seconds));
  const bool is_repetition_useless = restore_time_ && !estimator_.is_outpacing_chain() &&
                                     deadline.get_now() < *restore_time_ + kSlowNodeSnapshotInterval;
  return {.applied_height = applied_height_,
          .unstored_bytes = unstored_bytes_,
          .stored_bytes = estimate_stored_bytes(),
          .has_state = executed_height_ != Height{},
          .is_chain_waiting = is_chain_waiting,
          .prefers_blocks = !is_chain_waiting && (!is_state_durable_ || is_repetition_useless)};
}

bool CatchUp::needs_snapshot(NextDeadline& deadline) {
  if (check_stall(deadline)) {
    log_message(LogLevel::info, "sync: no peer serves the blocks above height {}", applied_height_);
    return true;
  }
  // A snapshot can be faster even than the execution of the blocks that are already downloaded.
  const Height reached_height = estimator_.has_estimate() ? executed_height_ : applied_height_;
  // Restored states must not pile up in front of a stalled disk.
  if (!lag_.is_syncing() || reached_height >= lag_.get_target_height() || stored_height_ < restored_height_ ||
      !deadline.poll_timer(next_snapshot_time_)) {
    gap_poll_.clear_answers();
    return false;
  }
  gap_poll_.note_target_height(lag_.get_target_height());
  const std::optional<bool> is_gap_large = gap_poll_.is_gap_large(get_position(deadline), deadline);
  if (is_gap_large) first_request_time_ = deadline.get_now();
  if (!is_gap_large.value_or(false)) return false;
  is_snapshot_deferred_ = is_replay_required();
  if (is_snapshot_deferred_) gap_poll_.clear_answers();  // The replay outdates them.
  return !is_snapshot_deferred_;
}

std::vector<HeightRange> CatchUp::list_awaited_results() const {
  return is_snapshot_deferred_ && is_replay_required() ? missing_results_ : std::vector<HeightRange>{};
}

void CatchUp::advance_blocks(NextDeadline& deadline) {
  if (block_download_) {
    block_download_->update_range({applied_height_, lag_.get_target_height()});
    while (get_free_window_bytes() > 0) {
      auto downloaded = block_download_->take_commit();
      if (!downloaded) break;
      ApplyCommittedBlocks commit{.certificate = std::move(downloaded->certificate)};
      const Height height = commit.certificate->get_committed_height();
      BlockAmounts amounts{.height_count = count_heights({{applied_height_, height}})};
      for (ExecutedBlock& executed : downloaded->blocks) {
        const Block& block = commit.blocks.emplace_back(std::move(executed.committed)).full_block.block;
        amounts.size_bytes += sizeof(ExecutionHeader) + block.get_encoded_size() + block->get_payload_bytes();
        amounts.action_count += block->get_action_count();
      }
      estimator_.record_downloaded_commit(height, amounts, deadline.get_now());
      apply_commit(std::move(commit));
    }
  }
  // Inside a gap, the log is tried again at each new height, because it may continue there.
  if (applied_height_ < stored_log_height_ && missing_after_height_ != applied_height_ && !is_log_read_pending_ &&
      get_free_window_bytes() > 0) {
    is_log_read_pending_ = true;
    context_.component.outbox.send<HistoryReaderInput>(
        ReadStoredBlocks{applied_height_, context_.options.window_bytes / kLogReadsPerWindow});
  }
  if (applied_height_ < stored_log_height_ && !is_log_gap_reached_) return stop_block_download();
  if (!block_download_) {
    if (!first_request_time_) first_request_time_ = deadline.get_now() + kGapPollTimeout;
    const bool is_polled =
        lag_.is_syncing() && lag_.get_target_height() > applied_height_ + GapPoll::kMinSnapshotGapHeights;
    if (is_polled && !deadline.poll_timer(*first_request_time_)) return;
    block_download_.emplace(context_, HeightRange{applied_height_, lag_.get_target_height()},
                            BlockDownload::Content::blocks);
    estimator_.start_measurement(deadline.get_now());
  }
  block_download_->send_requests(context_.links.get_connected_peers(), get_free_window_bytes(), deadline);
}

void CatchUp::stop_block_download() {
  block_download_.reset();
  estimator_.stop_measurement();
}

void CatchUp::apply_commit(ApplyCommittedBlocks commit) {
  const Height height = commit.certificate->get_committed_height();
  if (height <= applied_height_) return;
  const Height parent_height = commit.blocks.front().full_block.block->parent_height;
  FURROW_ASSERT(parent_height <= applied_height_ && commit.blocks.back().header.height == height,
                "parent_height={} applied_height={} certified_height={}", parent_height, applied_height_, height);
  applied_height_ = height;
  UnstoredCommit& unstored = unstored_commits_.emplace_back(UnstoredCommit{height});
  for (const CommittedBlock& block : commit.blocks)
    unstored.window_bytes += estimate_window_bytes(*block.full_block.block);
  unstored_bytes_ += unstored.window_bytes;
  context_.component.outbox.send<ExecutionInput>(std::move(commit));
}

std::uint64_t CatchUp::get_free_window_bytes() const {
  return context_.options.window_bytes - std::min(context_.options.window_bytes, unstored_bytes_);
}

std::string CatchUp::describe_progress() const {
  if (stored_snapshot_) return stored_snapshot_->describe_progress();
  if (snapshot_download_) return snapshot_download_->describe_progress();
  if (!lag_.needs_blocks()) return "waiting for peers to report their commits";
  const bool is_from_log = executed_height_ < stored_log_height_ && !is_log_gap_reached_;
  return fmt::format("{}: height {} of {}", is_from_log ? "stored log" : "blocks", executed_height_,
                     lag_.get_target_height());
}

}  // namespace furrow::sync
