#include "sync/backfill.h"

#include "common/assert.h"
#include "common/log.h"

namespace furrow::sync {
namespace {

std::int64_t count_heights(const std::vector<HeightRange>& ranges) {
  std::uint64_t count = 0;
  for (const HeightRange& range : ranges) count += range.last.value - range.after.value;
  return static_cast<std::int64_t>(count);
}

}  // namespace

Backfill::Backfill(const DownloadContext& context)
    : context_{context},
      stored_blocks_{context.component.metrics.get_counter("sync_backfilled_blocks_total",
                                                           "Blocks downloaded to fill gaps in the history.")},
      lost_heights_{context.component.metrics.get_gauge(
          "sync_lost_heights", "Heights that this node should keep, lacks, and cannot download.")},
      window_bytes_{std::min(context.options.window_bytes, kMaxWindowBytes)},
      pacer_{make_pacer(context.options.backfill_bytes_per_s)} {}

void Backfill::handle_missing_history(const MissingHistoryFound& found, MonotonicTime now) {
  FURROW_ASSERT(is_poll_pending_ && !download_, "is_poll_pending={}", is_poll_pending_);
  is_poll_pending_ = false;
  next_poll_time_ = now + kPollInterval;
  if (!found.heights) return finish_pass(now);
  gap_ = *found.heights;
  const Height last = found.heights->last;
  step_heights_ = std::min(step_heights_, last.value - found.heights->after.value);
  download_.emplace(context_, HeightRange{last - step_heights_, last}, BlockDownload::Content::blocks_and_results);
  is_paused_ = true;
}

void Backfill::handle_stored_commit() {
  FURROW_ASSERT(!unstored_commit_bytes_.empty(), "no commit awaits storage; unstored_bytes={}", unstored_bytes_);
  unstored_bytes_ -= unstored_commit_bytes_.front();
  unstored_commit_bytes_.pop_front();
}

ResponseQuality Backfill::handle_response(AnsweredRequest answered, MonotonicTime now) {
  return download_ ? download_->handle_response(std::move(answered), now) : answered.get_presumed_quality();
}

void Backfill::advance(const ExecutionHeader& stored_header, NextDeadline& deadline) {
  if (download_) advance_download(deadline);
  if (download_ || is_poll_pending_ || !unstored_commit_bytes_.empty() || !deadline.poll_timer(next_poll_time_)) return;
  is_poll_pending_ = true;
  const Height last_height = unavailable_gaps_.empty() ? stored_header.height : unavailable_gaps_.back().after;
  context_.component.outbox.send<HistoryReaderInput>(FindMissingHistory{stored_header, last_height});
}

void Backfill::skip_unavailable_gap() {
  unavailable_gaps_.push_back(gap_);
  lost_heights_.set(std::max(count_heights(unavailable_gaps_), count_heights(reported_gaps_)));
  if (std::ranges::find(reported_gaps_, gap_) != reported_gaps_.end()) return;
  log_message(LogLevel::warning,
              "sync: the history lacks heights {} to {}, and none of {} connected validators serves them; only a "
              "backup or a node that has not pruned them can restore them",
              gap_.after + 1, gap_.last, context_.links.get_connected_peers().size());
}

void Backfill::finish_pass(MonotonicTime now) {
  if (!unavailable_gaps_.empty()) next_poll_time_ = now + kRetryInterval;
  lost_heights_.set(count_heights(unavailable_gaps_));
  reported_gaps_ = std::move(unavailable_gaps_);
  unavailable_gaps_.clear();
  step_heights_ = 1;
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
    pacer_.charge_tokens(size_bytes, now);
    unstored_bytes_ += unstored_commit_bytes_.emplace_back(size_bytes);
    stored_blocks_.add(std::ssize(commit->blocks));
    context_.component.outbox.send<SnapshotWriterInput>(std::move(*commit));
  }
  if (download_->is_finished()) {
    step_heights_ = std::min(2 * step_heights_, kMaxStepHeights);
    next_poll_time_ = now;
    return download_.reset();
  }
  const bool was_paused = is_paused_;
  is_paused_ = !can_store() || context_.links.get_connected_peers().empty();
  if (was_paused || is_paused_) resume_time_ = now;
  if (context_.pool.poll_stall_timer(std::max(resume_time_, download_->get_progress_time()), kStallTimeout, deadline)) {
    if (step_heights_ == 1) skip_unavailable_gap();
    next_poll_time_ = now;
    step_heights_ = std::max<std::uint64_t>(1, step_heights_ / 4);
    return download_.reset();
  }
  download_->send_requests(window_bytes_, deadline);
}

}  // namespace furrow::sync
