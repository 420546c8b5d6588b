#include "consensus/health_monitor.h"

namespace furrow::consensus {
namespace {

// A shorter pause can go unnoticed.
constexpr Duration kPauseCheckPeriod = std::chrono::milliseconds{100};
// After a pause, the process gets as long again to read what has arrived meanwhile, up to this limit.
constexpr Duration kMaxBacklogTime = std::chrono::milliseconds{250};

}  // namespace

MonotonicTime HealthMonitor::poll_certificate_time(NextDeadline& deadline) {
  const MonotonicTime now = deadline.get_now();
  deadline.schedule_wakeup(now + kPauseCheckPeriod);
  if (const auto pause = replica_.pauses.find_new_pause()) {
    const Duration duration = now - pause->previous_call_time;
    if (now > backlog_end_time_ || duration > backlog_age_) {
      backlog_age_ = duration;
      backlog_end_time_ = now + std::min(duration, kMaxBacklogTime);
    }
  }
  const MonotonicTime start_time = replica_.height_start_time;
  if (std::exchange(counted_start_time_, start_time) == start_time) return certificate_time_;
  const Duration age = start_time <= backlog_end_time_ ? backlog_age_ : Duration{};
  certificate_time_ = std::max(certificate_time_, start_time - age);
  return certificate_time_;
}

ChainHealth HealthMonitor::poll_health(NextDeadline& deadline) {
  const MonotonicTime certificate_time = poll_certificate_time(deadline);
  if (!replica_.links.has_quorum()) return ChainHealth::no_quorum;
  if (replica_.safety.is_starting()) return ChainHealth::recovering;
  const MonotonicTime start_time = replica_.height_start_time;
  // A view change waits for the timers of a quorum, and a faulty leader can make some of them start late.
  const Duration stall_timeout = std::max(kMinStallTimeout, 2 * replica_.timer.get_longest_idle_timeout());
  const Duration commit_timeout = kMaxCommitDelay +
                                  std::max(kMinStallTimeout, 4 * replica_.chain.get_block_interval()) +
                                  2 * replica_.links.get_quorum_round_trip();
  if (deadline.poll_timer(std::min(start_time + stall_timeout, replica_.commit_time + commit_timeout))) {
    stalled_height_start_time_ = start_time;
  }
  if (stalled_height_start_time_ == start_time) return ChainHealth::stalled;
  if (replica_.changes.is_draining(deadline.get_now())) return ChainHealth::draining;
  const Duration certificate_delay =
      std::max(kMinCertificateDelay, kMaxCertificateDelay - replica_.links.get_quorum_round_trip() * 3 / 2);
  const bool is_overdue =
      deadline.poll_timer(certificate_time + replica_.chain.get_block_interval() + certificate_delay);
  return is_overdue ? ChainHealth::uncertain : ChainHealth::healthy;
}

}  // namespace furrow::consensus
