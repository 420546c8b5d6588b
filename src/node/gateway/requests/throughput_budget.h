#pragma once

#include <optional>

#include "common/types.h"

namespace furrow::gateway {

// Measures how many bytes a queue's workers finish in one period while the queue is never empty. A longer queue then
// takes over that period, which the age of its oldest item shows only after it has grown by a multiple.
class ThroughputBudget {
 public:
  // A budget lasts this many periods after its measurement.
  static constexpr int kLifetimePeriodCount = 8;

  explicit ThroughputBudget(Duration period) : period_{period} {}

  // `has_backlog` says that further work waits.
  void record_work(std::size_t size_bytes, bool has_backlog, MonotonicTime now) {
    if (start_time_) finished_bytes_ += size_bytes;
    if (start_time_ && now >= *start_time_ + period_) {
      budget_bytes_ = finished_bytes_ * period_.count() / (now - *start_time_).count();
      end_time_ = now + kLifetimePeriodCount * period_;
      start_time_.reset();
    }
    if (!has_backlog) return start_time_.reset();
    if (start_time_) return;
    start_time_ = now;
    finished_bytes_ = 0;
  }

  // Whether the queue exceeds the budget, and one of its `client_count` clients an equal share of that.
  [[nodiscard]] bool is_exceeded(std::size_t total_bytes, std::size_t client_bytes, std::size_t client_count,
                                 MonotonicTime now) const {
    return now < end_time_ && total_bytes > budget_bytes_ && client_bytes * client_count > budget_bytes_;
  }

 private:
  Duration period_;
  std::optional<MonotonicTime> start_time_;
  std::size_t finished_bytes_ = 0;  // Since start_time_.
  std::size_t budget_bytes_ = 0;
  MonotonicTime end_time_ = MonotonicTime::min();
};

}  // namespace furrow::gateway
