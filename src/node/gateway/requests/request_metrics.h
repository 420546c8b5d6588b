#pragma once

#include <boost/circular_buffer.hpp>

#include "common/metrics.h"
#include "protocol/client_frames.h"

namespace furrow::gateway {

// From arrival to `committed`, over the latest requests that were submitted here and committed within the window.
struct LatencySummary {
  std::uint64_t sample_count = 0;
  std::int64_t p50_us = 0;
  std::int64_t p99_us = 0;
  std::int64_t window_ms = 0;
  // The accepted requests that are undecided, and so in no sample yet.
  std::uint64_t pending_count = 0;
  std::optional<std::int64_t> oldest_pending_age_ms;
  FURROW_RECORD(LatencySummary, sample_count, p50_us, p99_us, window_ms, pending_count, oldest_pending_age_ms)
};

// For the I/O thread only.
class RequestMetrics {
 public:
  explicit RequestMetrics(MetricRegistry& registry);

  void count_refusal(ErrorCode code, std::size_t request_count = 1) {
    refusal_counts_.at(static_cast<std::size_t>(code))->add(static_cast<std::int64_t>(request_count));
  }
  // Each accepted request later has one decision, which may be a commit.
  void record_acceptance(MonotonicTime arrival_time, MonotonicTime now);
  void record_commit(MonotonicTime arrival_time, MonotonicTime now);
  void record_decision(MonotonicTime arrival_time);
  [[nodiscard]] LatencySummary summarize_latency(MonotonicTime now) const;

  Metric& received_count;
  Metric& expired_count;
  Metric& fetched_count;
  DurationHistogram& execute_latency;

 private:
  static constexpr std::size_t kLatencySampleCount = 1024;
  static constexpr std::chrono::milliseconds kLatencyWindow{10'000};

  struct Sample {
    MonotonicTime commit_time;
    Duration latency;
  };

  DurationHistogram& accept_latency_;
  DurationHistogram& commit_latency_;
  std::vector<Metric*> refusal_counts_;
  boost::circular_buffer<Sample> recent_samples_{kLatencySampleCount};
  std::map<MonotonicTime, std::uint32_t> pending_counts_;  // By arrival time, rounded down.
  std::uint64_t pending_count_ = 0;
};

}  // namespace furrow::gateway
