#include "sync/backfill.h"

namespace furrow::sync {

Backfill::Backfill(const DownloadContext& context)
    : context_{context},
      stored_blocks_{context.component.metrics.get_counter("sync_backfilled_blocks_total",
                                                           "Blocks downloaded to fill gaps in the history.")},
      window_bytes_{std::min(context.options.window_bytes, kMaxWindowBytes)},
      pacer_{context.options.backfill_bytes_per_s} {}

void Backfill::handle_missing_history(const MissingHistoryFound& found, MonotonicTime now) {
  is_poll_pending_ = false;
  next_poll_time_ = now + kPollInterval;
  if (!found.heights) return;
  const Height last = found.heights->last;
  step_heights_ = std::min(step_heights_, last.value - found.heights->after.value);
  download_.emplace(context_, HeightRange{last - step_heights_, last}, BlockDownload::Content::blocks_and_results);
  is_paused_ = true;
}

void Backfill::handle_stored_commit() {
  unstored_bytes_ -= unstored_commit_bytes_.front();
  unstored_commit_bytes_.pop_front();
}

ResponseQuality Backfill::handle_response(AnsweredRequest answered, MonotonicTime now) {
  return download_ ? download_->handle_response(std::move(answered), now) : ResponseQuality::useful;
}

void Backfill::advance(const ExecutionHeader& stored_header, NextDeadline& deadline) {
  if (download_) advance_download(deadline);
  if (download_ || is_poll_pending_ || !unstored_commit_bytes_.empty() || !deadline.poll_timer(next_poll_time_)) return;
  is_poll_pending_ = true;
  context_.component.outbox.send<HistoryReaderInput>(FindMissingHistory{stored_header});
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
      size_bytes += estimate_window_bytes(*committed.full_block.block) + results->pages.bytes.size();
    }
    pacer_.charge_bytes(size_bytes, now);
    unstored_bytes_ += unstored_commit_bytes_.emplace_back(size_bytes);
    stored_blocks_.add(std::ssize(commit->blocks));
    context_.component.outbox.send<SnapshotWriterInput>(std::move(*commit));
  }
  if (download_->is_finished()) {
    step_heights_ = std::clamp(2 * step_heights_, std::uint64_t{16}, kMaxStepHeights);
    next_poll_time_ = now;
    return download_.reset();
  }
  if (std::exchange(is_paused_, !can_store()) || is_paused_) resume_time_ = now;
  if (deadline.poll_timer(std::max(resume_time_, download_->get_progress_time()) + kStallTimeout)) {
    next_poll_time_ = step_heights_ == 1 ? now + kRetryInterval : now;
    step_heights_ = std::max<std::uint64_t>(1, step_heights_ / 4);
    return download_.reset();
  }
  download_->send_requests(window_bytes_, deadline);
}

}  // namespace furrow::sync
