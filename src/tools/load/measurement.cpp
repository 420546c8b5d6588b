#include "load/measurement.h"

#include <cmath>

namespace furrow::load {
namespace {

template <typename Counts>
void add_counts(Counts& total, const Counts& part) {
  for (const auto& [key, count] : part) total[key] += count;
}

std::string describe_schedule(const Measurement& measurement) {
  return fmt::format("format_version={} start_unix_ms={} interval_ms={}", measurement.format_version,
                     measurement.start_unix_ms, measurement.interval_ms);
}

}  // namespace

void record_duration(Histogram& histogram, Duration duration, std::uint64_t count) {
  constexpr std::int64_t kMaxExactMs = 2'000;
  constexpr std::int64_t kCoarseStepMs = 10;
  std::int64_t duration_ms = std::max<std::int64_t>(0, std::chrono::ceil<std::chrono::milliseconds>(duration).count());
  if (duration_ms > kMaxExactMs) duration_ms = (duration_ms + kCoarseStepMs - 1) / kCoarseStepMs * kCoarseStepMs;
  histogram[static_cast<std::uint32_t>(duration_ms)] += count;
}

std::uint64_t count_samples(const Histogram& histogram) {
  std::uint64_t sample_count = 0;
  for (const auto& [duration_ms, count] : histogram) sample_count += count;
  return sample_count;
}

std::optional<std::uint32_t> compute_quantile(const Histogram& histogram, std::uint64_t total_count, double quantile) {
  const double rank = std::ceil(static_cast<double>(total_count) * quantile);
  std::uint64_t cumulative_count = 0;
  for (const auto& [duration_ms, count] : histogram) {
    cumulative_count += count;
    if (static_cast<double>(cumulative_count) >= rank) return duration_ms;
  }
  return std::nullopt;
}

Interval& Measurement::get_interval(std::int64_t time_ms) {
  const auto index = static_cast<std::size_t>(time_ms / interval_ms);
  if (index >= intervals.size()) intervals.resize(index + 1);
  return intervals[index];
}

void merge_interval(Interval& total, const Interval& part) {
  total.offered_count += part.offered_count;
  total.refused_count += part.refused_count;
  total.expired_count += part.expired_count;
  total.unknown_count += part.unknown_count;
  total.arrived_count += part.arrived_count;
  add_counts(total.latency, part.latency);
}

Result<void> merge_measurement(Measurement& total, const Measurement& part) {
  if (describe_schedule(total) != describe_schedule(part)) {
    return make_error("cannot merge a measurement with {} into one with {}", describe_schedule(part),
                      describe_schedule(total));
  }
  total.duration_ms = std::max(total.duration_ms, part.duration_ms);
  total.intervals.resize(std::max(total.intervals.size(), part.intervals.size()));
  for (std::size_t index = 0; index < part.intervals.size(); ++index) {
    merge_interval(total.intervals[index], part.intervals[index]);
  }
  for (const auto& [height, block] : part.blocks) {
    ObservedBlock& known = total.blocks.try_emplace(height, block).first->second;
    if (block.arrival_ms && (!known.arrival_ms || block.arrival_ms < known.arrival_ms)) known = block;
  }
  for (const auto member : {&Measurement::pending_latency, &Measurement::refusal_latency, &Measurement::send_lag}) {
    add_counts(total.*member, part.*member);
  }
  for (const auto member : {&Measurement::refusals, &Measurement::first_refusals, &Measurement::events,
                            &Measurement::rejects, &Measurement::counters}) {
    add_counts(total.*member, part.*member);
  }
  total.violations.insert(total.violations.end(), part.violations.begin(), part.violations.end());
  return {};
}

}  // namespace furrow::load
