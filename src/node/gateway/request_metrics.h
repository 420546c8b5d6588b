#pragma once

#include <boost/circular_buffer.hpp>

#include "common/metrics.h"
#include "protocol/client_frames.h"

namespace furrow::gateway {

// From arrival to `committed`, over the latest requests submitted to this validator.
struct LatencySummary {
  std::uint64_t sample_count = 0;
  std::int64_t p50_us = 0;
  std::int64_t p99_us = 0;
  FURROW_RECORD(LatencySummary, sample_count, p50_us, p99_us)
};

// For the I/O thread only.
class RequestMetrics {
 public:
  explicit RequestMetrics(MetricRegistry& registry);

  void count_refusal(ErrorCode code, std::size_t request_count = 1) {
    refusal_counts_.at(static_cast<std::size_t>(code))->add(static_cast<std::int64_t>(request_count));
  }
  void record_commit_latency(Duration latency);
  [[nodiscard]] LatencySummary summarize_latency() const;

  Metric& received_count;
  Metric& expired_count;
  Metric& tracked_count;
  DurationHistogram& accept_latency;
  DurationHistogram& execute_latency;

 private:
  static constexpr std::size_t kLatencySampleCount = 1024;

  DurationHistogram& commit_latency_;
  std::vector<Metric*> refusal_counts_;
  boost::circular_buffer<Duration> recent_latencies_{kLatencySampleCount};
};

}  // namespace furrow::gateway
