#pragma once

#include <optional>

#include "mempool/rate_meter.h"
#include "messages/mempool.h"

namespace furrow::mempool {

// Watches the queue of the batch checkers, and learns the request rate above which this machine cannot check every
// signature itself.
class CheckLoadMonitor {
 public:
  // The checkers are saturated once their queue has held this much work for kSaturationPeriod.
  static constexpr std::chrono::duration<double> kMaxQueueDelay{0.05};
  static constexpr std::chrono::milliseconds kSaturationPeriod{300};
  // The limit is this share of the saturated rate. It then rises, because the cause may have passed.
  static constexpr double kLimitShare = 0.6;
  static constexpr std::chrono::duration<double> kLimitDoublingPeriod{60};

  // `is_sharing` says that part of the checks was skipped, so the queue does not show this machine's limit.
  void record_checks(const BatchesChecked& checked, bool is_sharing, MonotonicTime now) {
    request_rate_.add_count(checked.request_count, now);
    byte_rate_.add_count(checked.size_bytes, now);
    const auto max_queued_bytes = static_cast<std::size_t>(byte_rate_.get_rate(now) * kMaxQueueDelay.count());
    if (is_sharing || checked.queued_bytes <= std::max(max_queued_bytes, checked.size_bytes))
      return saturation_start_time_.reset();
    if (!saturation_start_time_) saturation_start_time_ = now;
    if (now < *saturation_start_time_ + kSaturationPeriod) return;
    limit_per_s_ = kLimitShare * request_rate_.get_rate(now);
    limit_time_ = now;
  }

  [[nodiscard]] double get_request_rate(MonotonicTime now) const { return request_rate_.get_rate(now); }
  [[nodiscard]] bool is_above_limit(MonotonicTime now) const {
    return limit_per_s_ &&
           get_request_rate(now) > *limit_per_s_ * std::exp2((now - limit_time_) / kLimitDoublingPeriod);
  }

 private:
  RateMeter request_rate_;
  RateMeter byte_rate_;
  std::optional<MonotonicTime> saturation_start_time_;
  std::optional<double> limit_per_s_;
  MonotonicTime limit_time_;
};

}  // namespace furrow::mempool
