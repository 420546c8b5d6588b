#pragma once

#include <filesystem>

#include "json/json.h"
#include "load/measurement.h"

// docs/benchmarking.md describes the fields of a report.
namespace furrow::load {

// A span of scheduled time, from begin_ms up to but excluding end_ms.
struct Window {
  std::int64_t begin_ms = 0;
  std::int64_t end_ms = 0;
};

// Rounds to four decimal places.
[[nodiscard]] double round_figure(double value);

// The counts, latencies, block rate and longest commit gap of the intervals that start in `window`.
[[nodiscard]] json::Object summarize_window(const Measurement& measurement, Window window);

// The summary of the whole run, without the time series.
[[nodiscard]] json::Object summarize_measurement(const Measurement& measurement);

// Writes `summary`, which is not empty, with the time series and the raw measurement.
[[nodiscard]] Result<void> write_report(const std::filesystem::path& path, const json::Object& summary,
                                        const Measurement& measurement);

// Reads the measurements of one or more reports and merges them.
[[nodiscard]] Result<Measurement> merge_reports(const std::vector<std::string>& paths);

}  // namespace furrow::load
