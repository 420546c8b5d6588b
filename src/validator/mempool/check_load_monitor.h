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
  static constexpr std::size_t kMinSaturatedQueueBytes = 96 * kKibibyte;
  static constexpr std::chrono::milliseconds kSaturationPeriod{300};
  // The limit is this share of the saturated rate. It then rises, because the cause may have passed.
  static constexpr double kLimitShare = 0.6;
  static constexpr std::chrono::duration<double> kLimitDoublingPeriod{60};
  // With this much work queued, admission follows the checkers' pace. It shows an overload long before a block's
  // execution time does.
  static constexpr std::chrono::duration<double> kOverloadQueueDelay{0.3};
  static constexpr std::size_t kMinOverloadQueueBytes = kMebibyte;
  // Batches without a well-formed request cause no report.
  static constexpr std::chrono::seconds kReportLifetime{1};

  void add_queued_bytes(std::size_t size_bytes) { queued_bytes_ += size_bytes; }

  // `is_sharing` says that part of the checks was skipped, so the queue does not show this machine's limit.
  void record_checks(const BatchesChecked& checked, bool is_sharing, MonotonicTime now) {
    request_rate_.add_count(checked.request_count, now);
    queued_bytes_ = checked.queued_bytes;
    report_time_ = now;
    byte_rate_.add_count(checked.size_bytes, now);
    const std::size_t max_queued_bytes = std::max(kMinSaturatedQueueBytes, get_checked_bytes(kMaxQueueDelay, now));
    if (is_sharing || checked.queued_bytes <= max_queued_bytes) return saturation_start_time_.reset();
    if (!saturation_start_time_) saturation_start_time_ = now;
    if (now < *saturation_start_time_ + kSaturationPeriod) return;
    limit_per_s_ = kLimitShare * request_rate_.get_rate(now);
    limit_time_ = now;
  }

  [[nodiscard]] bool is_overloaded(MonotonicTime now) const {
    return queued_bytes_ > kMinOverloadQueueBytes && now < report_time_ + kReportLifetime &&
           queued_bytes_ > get_checked_bytes(kOverloadQueueDelay, now);
  }
  [[nodiscard]] double get_checked_bytes_per_s(MonotonicTime now) const { return byte_rate_.get_rate(now); }
  [[nodiscard]] double get_request_rate(MonotonicTime now) const { return request_rate_.get_rate(now); }
  [[nodiscard]] bool is_above_limit(MonotonicTime now) const {
    return limit_per_s_ &&
           get_request_rate(now) > *limit_per_s_ * std::exp2((now - limit_time_) / kLimitDoublingPeriod);
  }

 private:
  // What the checkers finish in `duration` at their recent pace.
  [[nodiscard]] std::size_t get_checked_bytes(std::chrono::duration<double> duration, MonotonicTime now) const {
    return static_cast<std::size_t>(byte_rate_.get_rate(now) * duration.count());
  }

  RateMeter request_rate_;
  RateMeter byte_rate_;
  std::size_t queued_bytes_ = 0;
  MonotonicTime report_time_;
  std::optional<MonotonicTime> saturation_start_time_;
  std::optional<double> limit_per_s_;
  MonotonicTime limit_time_;
};

}  // namespace furrow::mempool
