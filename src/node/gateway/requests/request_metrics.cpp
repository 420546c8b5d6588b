#include "gateway/requests/request_metrics.h"

namespace furrow::gateway {
namespace {

DurationHistogram& get_stage_histogram(MetricRegistry& registry, std::string_view stage) {
  return registry.get_histogram("request_latency_seconds", "Time from a submission's arrival to each stage.",
                                fmt::format(R"(stage="{}")", stage));
}

MonotonicTime round_arrival_time(MonotonicTime time) {
  constexpr std::chrono::milliseconds kResolution{10};
  return time - time.time_since_epoch() % kResolution;
}

}  // namespace

RequestMetrics::RequestMetrics(MetricRegistry& registry)
    : received_count{registry.get_counter("requests_received_total", "Requests that clients submitted.")},
      expired_count{registry.get_counter("requests_expired_total", "Accepted requests that expired.")},
      fetched_count{
          registry.get_counter("gateway_fetched_receipts_total", "Results that were reported from a peer's proof.")},
      execute_latency{get_stage_histogram(registry, "executed")},
      accept_latency_{get_stage_histogram(registry, "accepted")},
      commit_latency_{get_stage_histogram(registry, "committed")} {
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<ErrorCode>>([&](auto code) {
    refusal_counts_.push_back(&registry.get_counter("requests_refused_total", "Submissions that were refused.",
                                                    fmt::format(R"(reason="{}")", code.name)));
  });
}

void RequestMetrics::record_acceptance(MonotonicTime arrival_time, MonotonicTime now) {
  accept_latency_.record_duration(now - arrival_time);
  ++pending_counts_[round_arrival_time(arrival_time)];
  ++pending_count_;
}

void RequestMetrics::record_commit(MonotonicTime arrival_time, MonotonicTime now) {
  commit_latency_.record_duration(now - arrival_time);
  recent_samples_.push_back({now, now - arrival_time});
}

void RequestMetrics::record_decision(MonotonicTime arrival_time) {
  const auto entry = pending_counts_.find(round_arrival_time(arrival_time));
  if (--entry->second == 0) pending_counts_.erase(entry);
  --pending_count_;
}

LatencySummary RequestMetrics::summarize_latency(MonotonicTime now) const {
  std::vector<Duration> latencies;
  for (const Sample& sample : recent_samples_) {
    if (now - sample.commit_time < kLatencyWindow) latencies.push_back(sample.latency);
  }
  LatencySummary summary{
      .sample_count = latencies.size(), .window_ms = kLatencyWindow.count(), .pending_count = pending_count_};
  if (pending_count_ != 0)
    summary.oldest_pending_age_ms = (now - pending_counts_.begin()->first) / std::chrono::milliseconds{1};
  if (latencies.empty()) return summary;
  std::ranges::sort(latencies);
  summary.p50_us = latencies[latencies.size() / 2].count();
  summary.p99_us = latencies[latencies.size() * 99 / 100].count();
  return summary;
}

}  // namespace furrow::gateway
