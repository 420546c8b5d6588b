#include "consensus/block_clock.h"

#include "common/log.h"

namespace furrow::consensus {

Instant BlockClock::filter_reading(Instant now) {
  latest_reading_ = now;
  if (!is_ignoring_step_ || !links_.has_quorum()) report_deadline_ = now.monotonic + kReportLifetime;
  std::erase_if(reports_, [&](const auto& entry) { return entry.second.monotonic + kReportLifetime < now.monotonic; });
  const std::optional<UnixTimeMs> time_ms = find_time_without_step(now);
  is_ignoring_step_ = time_ms.has_value();
  now.unix_ms = time_ms ? *time_ms : std::min(now.unix_ms, find_reported_time(now.monotonic).value_or(now.unix_ms));
  return now;
}

std::optional<UnixTimeMs> BlockClock::find_time_without_step(Instant now) {
  if (!confirmed_reading_) return std::nullopt;
  const Duration elapsed_time =
      (now.monotonic - confirmed_reading_->monotonic) + (now.suspended_time - confirmed_reading_->suspended_time);
  const UnixTimeMs expected_ms = confirmed_reading_->unix_ms + elapsed_time / std::chrono::milliseconds{1};
  if (now.unix_ms <= expected_ms + kMinStepSkewCount * max_skew_ms_) {
    step_time_.reset();
    return std::nullopt;
  }
  if (!step_time_) {
    step_time_ = now.monotonic;
    log_message(LogLevel::warning,
                "the system clock stepped forward by {} ms; blocks follow it after {} s at the latest",
                now.unix_ms - expected_ms, step_timeout_.count());
  }
  if (now.monotonic < *step_time_ + step_timeout_) return expected_ms;
  return std::nullopt;
}

std::optional<UnixTimeMs> BlockClock::find_reported_time(MonotonicTime now) const {
  if (reports_.size() <= chain_.get_max_faulty_count()) return std::nullopt;
  std::vector<UnixTimeMs> times_ms;
  times_ms.reserve(reports_.size());
  for (const auto& [peer, report] : reports_)
    times_ms.push_back(report.unix_ms + (now - report.monotonic) / std::chrono::milliseconds{1});
  const auto position = times_ms.begin() + static_cast<std::ptrdiff_t>(chain_.get_max_faulty_count());
  std::ranges::nth_element(times_ms, position);
  return *position;
}

UnixTimeMs BlockClock::get_voting_time_ms(Instant now) const {
  // Alone, at most f validators whose clocks are wrong and f faulty ones make no quorum.
  const bool is_in_minority =
      is_ignoring_step_ && now.monotonic >= report_deadline_ && reports_.size() < chain_.get_max_faulty_count();
  return is_in_minority ? latest_reading_.unix_ms : now.unix_ms;
}

void BlockClock::record_report(PeerIndex peer, BlockClockReport report, MonotonicTime now) {
  reports_[peer] = {now, std::min(report.time_ms, latest_reading_.unix_ms)};
}

std::optional<BlockClockReport> BlockClock::poll_report(Instant now, NextDeadline& deadline) {
  if (!is_ignoring_step_ || !deadline.consume_period(next_report_time_, kReportPeriod)) return std::nullopt;
  return BlockClockReport{now.unix_ms};
}

void BlockClock::record_certified_time(UnixTimeMs time_ms) {
  const auto [earlier_ms, later_ms] = std::minmax(time_ms, latest_reading_.unix_ms);
  if (later_ms - earlier_ms <= max_skew_ms_) confirmed_reading_ = latest_reading_;
}

}  // namespace furrow::consensus
