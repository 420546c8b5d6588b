#include "sync/backfill.h"

#include "common/assert.h"

namespace furrow::sync {

Backfill::Backfill(const DownloadContext& context, SyncRequestId first_request_id, SyncRequestId first_block_request_id)
    : context_{context},
      sources_{context, first_request_id, true},
      block_sources_{context, first_block_request_id, false},
      stored_blocks_{context.component.metrics.get_counter("sync_backfilled_blocks_total",
                                                           "Blocks downloaded to fill gaps in the history.")},
      window_bytes_{std::min(context.options.window_bytes, kMaxWindowBytes)},
      pacer_{make_pacer(context.options.backfill_bytes_per_s)} {}

void Backfill::handle_missing_history(const MissingHistoryFound& found, MonotonicTime now) {
  FURROW_ASSERT(pending_check_ && !download_, "{} gaps answer no check", found.gaps.size());
  checked_ = *std::exchange(pending_check_, {});
  next_poll_time_ = now + kPollInterval;
  sources_.set_pruned_height(found.pruned_height, found.is_disk_short || !checked_.scope.empty());
  sources_.set_gaps(checked_.scope.empty() ? found.gaps : find_common_heights(found.gaps, checked_.scope), now);
  if (checked_.scope.empty()) block_sources_.set_gaps(found.block_gaps, now);
  // The results in a scope delay a snapshot download, and the replay that they replace would write more than they do.
  const bool has_free_space = checked_.scope.empty() ? !found.is_disk_short : !found.is_reserve_exhausted;
  can_start_step_ = has_free_space && !sources_.get_gaps().empty();
  if (!can_start_step_) step_heights_ = kInitialStepHeights;
  if (checked_.scope.empty()) request_replay(has_free_space ? found.replayable_height : Height{});
}

void Backfill::request_replay(Height max_height) {
  std::vector<HeightRange> heights = intersect_height_ranges(sources_.list_lost_ranges(), {.last = max_height});
  if (std::exchange(is_replay_requested_, !heights.empty()) || is_replay_requested_)
    context_.component.outbox.send<ReplayerInput>(RecomputeResults{std::move(heights)});
}

void Backfill::handle_stored_commit() {
  FURROW_ASSERT(!unstored_commit_bytes_.empty(), "no commit awaits storage; unstored_bytes={}", unstored_bytes_);
  unstored_bytes_ -= unstored_commit_bytes_.front();
  unstored_commit_bytes_.pop_front();
}

ResponseQuality Backfill::handle_response(AnsweredRequest answered, MonotonicTime now) {
  return download_ ? download_->handle_response(std::move(answered), now) : answered.get_presumed_quality();
}

void Backfill::advance(const ExecutionHeader& stored_header, const std::vector<HeightRange>& scope,
                       NextDeadline& deadline) {
  if (download_) advance_download(deadline);
  for (HistorySources* sources : list_sources()) sources->advance(deadline);
  if (download_ || pending_check_ || !unstored_commit_bytes_.empty()) return;
  if (deadline.poll_timer(next_poll_time_)) {
    pending_check_ = {stored_header.height, scope};
    context_.component.outbox.send<HistoryReaderInput>(FindMissingHistory{stored_header});
  } else if (can_start_step_) {
    start_step(deadline);
  }
}

void Backfill::start_step(NextDeadline& deadline) {
  std::optional<HistorySources::Step> step;
  const auto choose_step = [&](HistorySources& sources) {
    if (step) return;
    step = sources.choose_step(step_heights_, deadline);
    step_sources_ = &sources;
  };
  if (!sources_.is_waiting() && block_sources_.is_waiting()) choose_step(block_sources_);
  choose_step(sources_);
  if (!sources_.is_waiting()) choose_step(block_sources_);
  if (!step) return;
  step_ = *step;
  outcome_ = {};
  can_start_step_ = false;
  is_paused_ = true;
  download_.emplace(
      context_, step_.heights,
      step_sources_ == &sources_ ? BlockDownload::Content::blocks_and_results : BlockDownload::Content::blocks);
  advance_download(deadline);
}

void Backfill::advance_download(NextDeadline& deadline) {
  const MonotonicTime now = deadline.get_now();
  const auto can_store = [&] {
    return unstored_bytes_ < window_bytes_ && deadline.poll_timer(pacer_.get_ready_time());
  };
  while (can_store()) {
    auto commit = download_->take_commit();
    if (!commit) break;
    std::uint64_t size_bytes = 0;
    for (const auto& [committed, results] : commit->blocks) {
      size_bytes += estimate_window_bytes(*committed.full_block.block) + (results ? results->pages.bytes.size() : 0);
    }
    pacer_.charge_tokens(size_bytes, now);
    unstored_bytes_ += unstored_commit_bytes_.emplace_back(size_bytes);
    outcome_.stored_bytes += size_bytes;
    resume_time_ = now;
    stored_blocks_.add(std::ssize(commit->blocks));
    context_.component.outbox.send<SnapshotWriterInput>(std::move(*commit));
  }
  const bool was_paused = std::exchange(is_paused_, !can_store());
  if (!was_paused) outcome_.duration += now - advance_time_;
  advance_time_ = now;
  if (was_paused || is_paused_) resume_time_ = now;
  const std::vector<PeerIndex> peers = step_sources_->list_peers(step_.heights);
  if (download_->is_finished() || peers.empty() || has_step_timed_out(deadline)) return finish_step(now);
  download_->send_requests(peers, window_bytes_, deadline);
}

bool Backfill::has_step_timed_out(NextDeadline& deadline) const {
  if (step_.claimant) {
    const Duration timeout =
        step_sources_->get_step_timeout(*step_.claimant, outcome_.stored_bytes + download_->get_verified_bytes());
    if (deadline.poll_timer(deadline.get_now() + timeout - outcome_.duration)) return true;
  }
  return context_.pool.poll_stall_timer(std::max(resume_time_, download_->get_progress_time()), kStallTimeout,
                                        deadline);
}

void Backfill::finish_step(MonotonicTime now) {
  outcome_.is_finished = download_->is_finished();
  download_.reset();
  step_sources_->finish_step(step_, outcome_, now);
  step_heights_ =
      std::clamp<std::uint64_t>(outcome_.is_finished ? 2 * step_heights_ : step_heights_ / 4, 1, kMaxStepHeights);
  next_poll_time_ = now;
}

}  // namespace furrow::sync
