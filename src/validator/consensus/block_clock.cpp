#include "consensus/block_clock.h"

#include <utility>

#include "common/log.h"

namespace furrow::consensus {
namespace {

UnixTimeMs extrapolate_time_ms(Instant reading, Instant now) {
  const Duration elapsed_time = (now.monotonic - reading.monotonic) + (now.suspended_time - reading.suspended_time);
  return reading.unix_ms + elapsed_time / std::chrono::milliseconds{1};
}

}  // namespace

Instant BlockClock::filter_reading(Instant now) {
  latest_reading_ = now;
  const auto is_expired = [&](const auto& entry) {
    return entry.second.arrival_time + kReportLifetime < now.monotonic || !links_.is_up(entry.first);
  };
  std::erase_if(reports_, is_expired);
  std::erase_if(acceptance_reports_, is_expired);
  if (!confirmed_reading_ && reports_.size() > chain_.get_max_faulty_count()) adopt_reported_step(now);
  time_without_step_ms_ = find_time_without_step(now);
  now.unix_ms = std::min(time_without_step_ms_.value_or(now.unix_ms), find_quorum_time(now).value_or(now.unix_ms));
  return now;
}

std::optional<UnixTimeMs> BlockClock::find_time_without_step(Instant now) {
  const std::optional<Instant>& reading = confirmed_reading_ ? confirmed_reading_ : reported_reading_;
  if (!reading) return std::nullopt;
  const UnixTimeMs expected_ms = extrapolate_time_ms(*reading, now);
  if (now.unix_ms <= expected_ms + kMinStepSkewCount * max_skew_ms_) {
    step_end_time_.reset();
    return std::nullopt;
  }
  if (!step_end_time_) {
    step_end_time_ = now.monotonic + step_timeout_;
    log_message(LogLevel::warning,
                "the system clock stepped forward by {} ms; blocks follow it after {} s at the latest",
                now.unix_ms - expected_ms, step_timeout_.count());
  }
  if (is_accepted_by_peers(now, now.unix_ms - expected_ms)) step_end_time_ = now.monotonic;
  if (now.monotonic < *step_end_time_) return expected_ms;
  return std::nullopt;
}

// One of more than f reporters is honest: its timeout has ended, or its time is too close to a certified one for a
// step.
bool BlockClock::is_accepted_by_peers(Instant now, UnixTimeMs step_ms) const {
  const auto peer_count = std::ranges::count_if(acceptance_reports_, [&](const auto& entry) {
    return now.unix_ms <= entry.second.get_time_ms(now.monotonic) + max_skew_ms_;
  });
  // If a larger step is wrong, following it stops orders for longer than waiting for the timeout does.
  const bool is_step_small = std::chrono::milliseconds{step_ms} <= step_timeout_;
  return std::cmp_greater(peer_count, is_step_small ? count_surplus_validators() : chain_.get_max_faulty_count());
}

std::size_t BlockClock::count_surplus_validators() const {
  if (!links_.has_quorum()) return chain_.get_max_faulty_count();
  return links_.get_connected_peers().size() + 1 - chain_.get_quorum_size();
}

// Without the f most extreme reports, the time is no earlier and the end no later than an honest validator's.
void BlockClock::adopt_reported_step(Instant now) {
  std::vector<UnixTimeMs> times_ms;
  std::vector<MonotonicTime> end_times;
  for (const auto& [peer, report] : reports_) {
    times_ms.push_back(report.get_time_ms(now.monotonic));
    end_times.push_back(report.step_end_time);
  }
  std::ranges::sort(times_ms);
  std::ranges::sort(end_times, std::greater{});
  const UnixTimeMs time_ms = times_ms[chain_.get_max_faulty_count()];
  const MonotonicTime end_time = end_times[chain_.get_max_faulty_count()];
  // Peers adopt this validator's reports too. Without the margins, transit times would add up without end.
  if (!reported_reading_ || time_ms + max_skew_ms_ / 2 < extrapolate_time_ms(*reported_reading_, now)) {
    reported_reading_ = now;
    reported_reading_->unix_ms = time_ms;
  }
  if (!step_end_time_ || end_time > *step_end_time_ + kReportLifetime) step_end_time_ = end_time;
}

// All these reporters may be faulty, so the result is neither kept nor reported.
std::optional<UnixTimeMs> BlockClock::find_quorum_time(Instant now) {
  if (confirmed_reading_) return std::nullopt;
  std::vector<UnixTimeMs> times_ms;
  for (const auto& [peer, report] : reports_) {
    if (now.monotonic < report.step_end_time) times_ms.push_back(report.get_time_ms(now.monotonic));
  }
  const std::size_t surplus_count = count_surplus_validators();
  if (times_ms.size() <= surplus_count) return std::nullopt;
  std::ranges::sort(times_ms);
  if (!quorum_time_deadline_) quorum_time_deadline_ = now.monotonic + step_timeout_;
  return now.monotonic < *quorum_time_deadline_ ? std::optional{times_ms[surplus_count]} : std::nullopt;
}

void BlockClock::record_report(PeerIndex peer, BlockClockReport report, MonotonicTime now) {
  reports_.erase(peer);
  auto& reports = report.remaining_ms == 0 ? acceptance_reports_ : reports_;
  reports[peer] = {now, std::min(report.time_ms, latest_reading_.unix_ms),
                   now + std::chrono::milliseconds{report.remaining_ms}};
}

std::optional<BlockClockReport> BlockClock::poll_report(NextDeadline& deadline) {
  // Without a confirmed reading, a validator may have started after a wrong step, so its time is no evidence.
  const bool has_report = time_without_step_ms_ || (confirmed_reading_ && !reports_.empty());
  if (!has_report || !deadline.consume_period(next_report_time_, kReportPeriod)) return std::nullopt;
  if (!time_without_step_ms_) return BlockClockReport{latest_reading_.unix_ms, 0};
  const std::int64_t remaining_ms =
      std::chrono::ceil<std::chrono::milliseconds>(*step_end_time_ - latest_reading_.monotonic).count();
  return BlockClockReport{*time_without_step_ms_,
                          static_cast<std::uint32_t>(std::min<std::int64_t>(remaining_ms, UINT32_MAX))};
}

void BlockClock::record_certified_time(UnixTimeMs time_ms) {
  const auto [earlier_ms, later_ms] = std::minmax(time_ms, latest_reading_.unix_ms);
  if (later_ms - earlier_ms <= max_skew_ms_) confirmed_reading_ = latest_reading_;
}

}  // namespace furrow::consensus
