#include "sync/lag_tracker.h"

namespace furrow::sync {

LagTracker::LagTracker(const Chain& chain, PeerIndex self)
    : grace_period_{std::chrono::milliseconds{200} + chain.get_block_interval()},
      syncing_lag_{std::chrono::seconds{2} + 4 * chain.get_block_interval()},
      syncing_height_count_{static_cast<std::uint64_t>(syncing_lag_ / chain.get_block_interval())},
      self_{self},
      is_follower_{!chain.is_validator(self)},
      required_report_count_{is_follower_ ? 2 : chain.get_quorum_size()} {}

void LagTracker::add_target(const ExecutionHeader& header, MonotonicTime now) {
  if (header.height <= target_.height) return;
  target_ = header;
  if (unreached_targets_.empty() || (unreached_targets_.size() < kMaxUnreachedTargets &&
                                     now >= unreached_targets_.back().arrival_time + kTargetResolution)) {
    unreached_targets_.push_back({.arrival_time = now});
  }
  unreached_targets_.back().height = header.height;
}

void LagTracker::add_startup_report(PeerIndex source) {
  if (source != self_ && startup_reporters_.size() >= required_report_count_) return;
  startup_reporters_.insert(source);
  startup_height_ = target_.height;
}

void LagTracker::update_state(const ExecutionHeader& committed_header, Duration round_trip, NextDeadline& deadline) {
  while (!unreached_targets_.empty() && unreached_targets_.front().height <= committed_header.height) {
    unreached_targets_.pop_front();
  }
  const bool has_started =
      startup_reporters_.size() >= required_report_count_ && committed_header.height >= startup_height_;
  if (unreached_targets_.empty()) {
    is_syncing_ = !has_started;
    needs_blocks_ = false;
    return;
  }
  const MonotonicTime lag_start = unreached_targets_.front().arrival_time;
  const std::chrono::milliseconds block_time_lag{target_.time_ms - std::min(target_.time_ms, committed_header.time_ms)};
  const auto unsubmitted =
      std::ranges::upper_bound(unreached_targets_, submitted_height_, {}, &UnreachedTarget::height);
  needs_blocks_ =
      needs_blocks_ || is_syncing_ || is_follower_ ||
      deadline.poll_timer(lag_start + kSubmittedGraceFactor * grace_period_) ||
      (unsubmitted != unreached_targets_.end() && deadline.poll_timer(unsubmitted->arrival_time + grace_period_));
  if (is_syncing_) {
    const Duration download_lag =
        is_follower_ ? std::min(kFollowerRoundTripCount * round_trip, syncing_lag_ - grace_period_) : Duration{};
    const Duration close_lag = std::max(2 * grace_period_, download_lag);
    const bool is_close = block_time_lag <= close_lag && deadline.get_now() < lag_start + close_lag;
    is_syncing_ = !has_started || !is_close;
  } else {
    // The first commit after an outage is far ahead in height and in time, and yet arrives within the grace period.
    const bool is_far =
        block_time_lag > syncing_lag_ && target_.height > committed_header.height + syncing_height_count_;
    is_syncing_ = (is_far && target_.height > committed_header.height + kMaxGraceHeightCount) ||
                  deadline.poll_timer(lag_start + (is_far ? grace_period_ : syncing_lag_));
    needs_blocks_ = needs_blocks_ || is_syncing_;
  }
}

}  // namespace furrow::sync
