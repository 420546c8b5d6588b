#include "load/report.h"

#include <cmath>

#include "client/http_client.h"
#include "config/json_file.h"

namespace furrow::load {
namespace {

double divide_rounded(double dividend, double divisor) { return divisor == 0 ? 0 : round_figure(dividend / divisor); }

void add_quantiles(json::Object& object, std::string_view prefix, const Histogram& histogram,
                   std::uint64_t total_count) {
  for (const auto& [name, quantile] : {std::pair{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1.0}}) {
    object[fmt::format("{}{}_ms", prefix, name)] = json::to_json(compute_quantile(histogram, total_count, quantile));
  }
}

json::Object summarize_interval(const Interval& interval) {
  const std::uint64_t committed_count = count_samples(interval.latency);
  const std::uint64_t answered_count =
      committed_count + interval.refused_count + interval.expired_count + interval.unknown_count;
  json::Object summary{
      {"offered_count", interval.offered_count}, {"committed_count", committed_count},
      {"refused_count", interval.refused_count}, {"expired_count", interval.expired_count},
      {"unknown_count", interval.unknown_count}, {"unanswered_count", interval.offered_count - answered_count}};
  add_quantiles(summary, "", interval.latency, interval.offered_count);
  return summary;
}

// The longest time without a newly verified block that overlaps `window`.
std::int64_t find_longest_commit_gap(const Measurement& measurement, Window window) {
  std::vector<std::int64_t> arrivals_ms;
  for (const auto& [height, block] : measurement.blocks) {
    if (block.arrival_ms) arrivals_ms.push_back(*block.arrival_ms);
  }
  std::ranges::sort(arrivals_ms);
  // The wait for the first result is latency, not a gap.
  std::int64_t previous_ms = arrivals_ms.empty() ? window.begin_ms : arrivals_ms.front();
  arrivals_ms.push_back(window.end_ms);
  std::int64_t longest_gap_ms = 0;
  for (const std::int64_t arrival_ms : arrivals_ms) {
    if (previous_ms >= window.end_ms) break;
    if (arrival_ms > window.begin_ms) longest_gap_ms = std::max(longest_gap_ms, arrival_ms - previous_ms);
    previous_ms = arrival_ms;
  }
  return longest_gap_ms;
}

json::Array make_time_series(const Measurement& measurement) {
  json::Array series;
  for (const Interval& interval : measurement.intervals) {
    if (series.size() * measurement.interval_ms >= measurement.duration_ms) break;
    json::Object row = summarize_interval(interval);
    row["time_ms"] = series.size() * measurement.interval_ms;
    row["arrived_count"] = interval.arrived_count;
    series.push_back(std::move(row));
  }
  return series;
}

Result<Measurement> read_measurement(const std::filesystem::path& path) {
  const auto report = config::read_json_file<json::Value>(path);
  if (!report) return report.error();
  auto measurement = client::read_field<Measurement>(report, "/measurement");
  if (!measurement) return config::locate_error(path, measurement.error());
  if (measurement->format_version != kMeasurementFormatVersion) {
    return make_error("{}: unsupported format_version={}", path.string(), measurement->format_version);
  }
  return measurement;
}

}  // namespace

double round_figure(double value) {
  constexpr double kScale = 10'000;
  return std::round(value * kScale) / kScale;
}

json::Object summarize_window(const Measurement& measurement, Window window) {
  const auto is_in_window = [&](std::int64_t time_ms) { return time_ms >= window.begin_ms && time_ms < window.end_ms; };
  Interval total;
  for (std::size_t index = 0; index < measurement.intervals.size(); ++index) {
    if (is_in_window(static_cast<std::int64_t>(index) * measurement.interval_ms)) {
      merge_interval(total, measurement.intervals[index]);
    }
  }
  const auto block_count =
      std::ranges::count_if(measurement.blocks, [&](const auto& entry) { return is_in_window(entry.second.time_ms); });
  const double duration_s = static_cast<double>(window.end_ms - window.begin_ms) / 1'000;
  const std::uint64_t committed_count = count_samples(total.latency);
  json::Object summary = summarize_interval(total);
  add_quantiles(summary, "committed_", total.latency, committed_count);
  summary["committed_per_s"] = divide_rounded(committed_count, duration_s);
  summary["blocks_per_s"] = divide_rounded(block_count, duration_s);
  summary["longest_commit_gap_ms"] = find_longest_commit_gap(measurement, window);
  return summary;
}

json::Object summarize_measurement(const Measurement& measurement) {
  json::Object summary = summarize_window(measurement, {0, measurement.duration_ms});
  add_quantiles(summary, "pending_", measurement.pending_latency, count_samples(measurement.pending_latency));
  add_quantiles(summary, "refusal_", measurement.refusal_latency, count_samples(measurement.refusal_latency));
  add_quantiles(summary, "send_lag_", measurement.send_lag, count_samples(measurement.send_lag));
  const auto committed_count = summary["committed_count"].to_number<double>();
  json::Object events_per_order;
  for (const auto& [name, count] : measurement.events) events_per_order[name] = divide_rounded(count, committed_count);
  summary["events_per_order"] = std::move(events_per_order);
  summary["rejects"] = json::to_json(measurement.rejects);
  summary["refusals"] = json::to_json(measurement.refusals);
  summary["first_refusals"] = json::to_json(measurement.first_refusals);
  for (const auto& [name, count] : measurement.counters) summary[name] = count;
  summary["violations"] = json::to_json(measurement.violations);
  return summary;
}

Result<void> write_report(const std::filesystem::path& path, const json::Object& summary,
                          const Measurement& measurement) {
  // The summary is indented for people; the two large fields take one line each.
  std::string text = json::format_indented(summary);
  text.erase(text.rfind("\n}"));
  text += fmt::format(",\n  \"time_series\": {},\n  \"measurement\": {}\n}}\n",
                      json::format_compact(make_time_series(measurement)), json::format_record(measurement));
  return config::write_text_file(path, text, config::WriteMode::replace);
}

Result<Measurement> merge_reports(const std::vector<std::string>& paths) {
  Result<Measurement> total = read_measurement(paths.at(0));
  for (std::size_t index = 1; total && index < paths.size(); ++index) {
    const auto part = read_measurement(paths[index]);
    if (!part) return part.error();
    if (auto result = merge_measurement(*total, *part); !result) {
      return config::locate_error(paths[index], result.error());
    }
  }
  return total;
}

}  // namespace furrow::load
