#include "consensus/view_timer.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeoutSlack = 250ms;
constexpr Duration kMaxLocalWait = 2s;
// The timeout allows for the farthest peer too. A faulty peer can inflate its own round trip, so only up to the first
// limit, which matters with short block intervals, or up to the second for some commits after a premature expiry.
constexpr Duration kDistantPeerLimit = 500ms;
constexpr Duration kExtendedDistantPeerLimit = 1s;
constexpr std::size_t kExtendedCommitCount = 256;
// Round trips and local waits are measured, so growth is only a fallback. A grown timeout delays the recovery after a
// heal.
constexpr std::size_t kMaxGrowthStepCount = 8;
constexpr std::size_t kCommitsPerGrowthStep = 16;

}  // namespace

void ViewTimer::restart(MonotonicTime now) {
  start_time_ = now;
  local_wait_start_time_.reset();
  local_wait_ = {};
  has_expired_ = false;
}

void ViewTimer::restart_after_commit(MonotonicTime now, bool has_term_ended) {
  if (has_expired_ || (has_term_ended && expired_term_count_ > 0)) {
    extended_commit_count_ = kExtendedCommitCount;
  } else if (extended_commit_count_ > 0) {
    --extended_commit_count_;
  }
  if (follows_view_change_ && !has_term_ended && now - start_time_ < compute_base_timeout()) {
    grown_commit_count_ = 0;  // The network is fast again, and a long timeout would only help faulty leaders.
  } else if (expired_term_count_ > 0) {
    grown_commit_count_ = count_growth_steps() * kCommitsPerGrowthStep;
  }
  if (grown_commit_count_ > 0) --grown_commit_count_;
  expired_term_count_ = 0;
  follows_view_change_ = false;
  restart(now);
}

void ViewTimer::restart_after_view_change(MonotonicTime now) {
  if (has_expired_) ++expired_term_count_;
  follows_view_change_ = true;
  restart(now);
}

void ViewTimer::begin_local_wait(MonotonicTime now) {
  if (!local_wait_start_time_) local_wait_start_time_ = now;
}

void ViewTimer::end_local_wait(MonotonicTime now) {
  if (local_wait_start_time_) local_wait_ = std::min(kMaxLocalWait, local_wait_ + (now - *local_wait_start_time_));
  local_wait_start_time_.reset();
}

Duration ViewTimer::compute_base_timeout() const {
  // The first commit after a view change takes three round trips.
  const int round_trip_count = follows_view_change_ ? 3 : 2;
  const auto compute_timeout = [&](Duration round_trip) {
    return chain_.get_block_interval() + kTimeoutSlack + round_trip_count * round_trip;
  };
  const Duration limit = extended_commit_count_ > 0 ? kExtendedDistantPeerLimit : kDistantPeerLimit;
  return std::max(compute_timeout(links_.get_quorum_round_trip()),
                  std::min(compute_timeout(links_.get_max_round_trip()), limit));
}

Duration ViewTimer::get_timeout() const {
  const Duration base = compute_base_timeout();
  return base + base * static_cast<Duration::rep>(count_growth_steps()) / 4;
}

std::size_t ViewTimer::count_growth_steps() const {
  // Up to f expired terms in a row can be faulty leaders. More show that the timeout is too short, and for some commits
  // after that, every expired term counts.
  const std::size_t kept_count = (grown_commit_count_ + kCommitsPerGrowthStep - 1) / kCommitsPerGrowthStep;
  const std::size_t ignored_count = kept_count > 0 ? 0 : std::min(expired_term_count_, chain_.get_max_faulty_count());
  return std::min(kept_count + expired_term_count_ - ignored_count, kMaxGrowthStepCount);
}

bool ViewTimer::has_expired(NextDeadline& deadline) {
  has_expired_ =
      deadline.has_reached(start_time_ + get_timeout() + (local_wait_start_time_ ? kMaxLocalWait : local_wait_));
  return has_expired_;
}

}  // namespace furrow::consensus
