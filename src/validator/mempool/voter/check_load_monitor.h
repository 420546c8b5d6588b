#pragma once

#include <optional>

#include "mempool/rate_meter.h"
#include "messages/mempool.h"

namespace furrow::mempool {

// Watches the queue of the batch checkers. While work queues, their rate is this machine's limit and not just the load.
class CheckLoadMonitor {
 public:
  using Seconds = std::chrono::duration<double>;

  // A backlog is a queue of over this much work that has lasted this long.
  static constexpr Seconds kMinBacklogDelay{0.05};
  // A backlog of this duration shows the request rate above which this machine cannot check every signature itself.
  static constexpr std::chrono::milliseconds kSaturationPeriod{300};
  // The limit is this share of the saturated rate. It then rises, because the cause may have passed.
  static constexpr double kLimitShare = 0.6;
  static constexpr Seconds kLimitDoublingPeriod{60};
  static constexpr Seconds kMaxPeakDelay{0.85};

  // `is_sharing` says that part of the checks was skipped, so the queue does not show the limit without sharing.
  void record_checks(const BatchesChecked& checked, bool is_sharing, MonotonicTime now) {
    request_rate_.add_count(checked.request_count, now);
    byte_rate_.add_count(checked.size_bytes, now);
    const double bytes_per_s = std::max(byte_rate_.get_rate(now), 1.0);
    // A few requests in the queue show a stall, not a limit.
    if (static_cast<double>(checked.queued_bytes) <=
        std::max<double>(kMaxRequestBytes, bytes_per_s * kMinBacklogDelay.count()))
      return queue_start_time_.reset();
    if (!queue_start_time_) queue_start_time_ = now;
    if (!find_saturated_bytes_per_s(now)) return;
    const Seconds delay{static_cast<double>(checked.size_bytes + checked.queued_bytes) / bytes_per_s};
    peak_delay_ = std::max(get_peak_delay(now), std::chrono::duration_cast<Duration>(std::min(delay, kMaxPeakDelay)));
    peak_time_ = now;
    // The queue also holds finished checks while the executor is busy, and sharing would only delay those further.
    if (is_sharing || checked.queue_delay < kMinBacklogDelay || now < *queue_start_time_ + kSaturationPeriod) return;
    limit_per_s_ = kLimitShare * request_rate_.get_rate(now);
    limit_time_ = now;
  }

  [[nodiscard]] double get_request_rate(MonotonicTime now) const { return request_rate_.get_rate(now); }
  // The checkers' throughput, if they have a backlog.
  [[nodiscard]] std::optional<double> find_saturated_bytes_per_s(MonotonicTime now) const {
    if (!queue_start_time_ || now < *queue_start_time_ + kMinBacklogDelay) return std::nullopt;
    return byte_rate_.get_rate(now);
  }
  // The longest time that a check took in a recent backlog, including its wait.
  [[nodiscard]] Duration get_peak_delay(MonotonicTime now) const {
    return std::max(Duration{}, peak_delay_ - (now - peak_time_) / 16);
  }
  [[nodiscard]] bool is_above_limit(MonotonicTime now) const {
    return limit_per_s_ &&
           get_request_rate(now) > *limit_per_s_ * std::exp2((now - limit_time_) / kLimitDoublingPeriod);
  }

 private:
  RateMeter request_rate_;
  RateMeter byte_rate_;
  std::optional<MonotonicTime> queue_start_time_;
  Duration peak_delay_{};
  MonotonicTime peak_time_;
  std::optional<double> limit_per_s_;
  MonotonicTime limit_time_;
};

}  // namespace furrow::mempool
