#include "gateway/request_metrics.h"

namespace furrow::gateway {
namespace {

DurationHistogram& get_stage_histogram(MetricRegistry& registry, std::string_view stage) {
  return registry.get_histogram("request_latency_seconds", "Time from a submission's arrival to each stage.",
                                fmt::format(R"(stage="{}")", stage));
}

}  // namespace

RequestMetrics::RequestMetrics(MetricRegistry& registry)
    : received_count{registry.get_counter("requests_received_total", "Requests that clients submitted.")},
      expired_count{registry.get_counter("requests_expired_total", "Accepted requests that expired.")},
      tracked_count{registry.get_gauge("gateway_tracked_requests", "Submissions that await a final status.")},
      accept_latency{get_stage_histogram(registry, "accepted")},
      execute_latency{get_stage_histogram(registry, "executed")},
      commit_latency_{get_stage_histogram(registry, "committed")} {
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<ErrorCode>>([&](auto code) {
    refusal_counts_.push_back(&registry.get_counter("requests_refused_total", "Submissions that were refused.",
                                                    fmt::format(R"(reason="{}")", code.name)));
  });
}

void RequestMetrics::record_commit_latency(Duration latency) {
  commit_latency_.record_duration(latency);
  recent_latencies_.push_back(latency);
}

LatencySummary RequestMetrics::summarize_latency() const {
  if (recent_latencies_.empty()) return {};
  std::vector<Duration> sorted{recent_latencies_.begin(), recent_latencies_.end()};
  std::ranges::sort(sorted);
  return {sorted.size(), sorted[sorted.size() / 2].count(), sorted[sorted.size() * 99 / 100].count()};
}

}  // namespace furrow::gateway
