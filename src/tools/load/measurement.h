#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/record.h"
#include "common/result.h"
#include "common/types.h"

// The raw data of a benchmark. It holds only counts, so the measurements of threads and machines merge exactly.
// Counts are in orders, that is, actions. Times are in milliseconds since the end of the warm-up.
namespace furrow::load {

// Maps a duration in milliseconds to the number of orders that took it.
using Histogram = std::map<std::uint32_t, std::uint64_t>;
using NamedCounts = std::map<std::string, std::uint64_t>;

// Rounds up to a whole millisecond, or above 2 s to a multiple of 10 ms.
void record_duration(Histogram& histogram, Duration duration, std::uint64_t count);
[[nodiscard]] std::uint64_t count_samples(const Histogram& histogram);
// Returns the nearest-rank quantile of `total_count` samples, of which those missing from the histogram are infinite.
// Returns nothing if the quantile is infinite or total_count is 0.
[[nodiscard]] std::optional<std::uint32_t> compute_quantile(const Histogram& histogram, std::uint64_t total_count,
                                                            double quantile);

// The orders that were scheduled in one interval.
struct Interval {
  std::uint64_t offered_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t expired_count = 0;
  std::uint64_t unknown_count = 0;
  Histogram latency;  // Of the committed orders.
  // The orders whose verified result arrived in this interval, whenever they were scheduled.
  std::uint64_t arrived_count = 0;
  FURROW_RECORD(Interval, offered_count, refused_count, expired_count, unknown_count, latency, arrived_count)
};

struct ObservedBlock {
  std::int64_t time_ms = 0;  // The certified block time.
  // When its first result was verified. Absent if the block held none of the generator's requests.
  std::optional<std::int64_t> arrival_ms;
  FURROW_RECORD(ObservedBlock, time_ms, arrival_ms)
};

inline constexpr std::uint32_t kMeasurementFormatVersion = 1;

struct Measurement {
  std::uint32_t format_version = kMeasurementFormatVersion;
  UnixTimeMs start_unix_ms = 0;
  std::uint32_t duration_ms = 0;
  std::uint32_t interval_ms = 250;
  std::vector<Interval> intervals;
  std::map<std::uint64_t, ObservedBlock> blocks;  // By height.
  Histogram pending_latency;
  Histogram refusal_latency;
  Histogram send_lag;
  NamedCounts refusals;                 // By error code.
  NamedCounts first_refusals;           // The same, including the orders that committed when they were sent again.
  NamedCounts events;                   // In the committed receipts, by type.
  NamedCounts rejects;                  // By reason.
  NamedCounts counters;                 // Skipped orders, resends, disconnects, oracle updates and wrong answers.
  std::vector<std::string> violations;  // Each describes a wrong answer.

  // Requires time_ms >= 0. Extends the series if necessary.
  [[nodiscard]] Interval& get_interval(std::int64_t time_ms);
  FURROW_RECORD(Measurement, format_version, start_unix_ms, duration_ms, interval_ms, intervals, blocks,
                pending_latency, refusal_latency, send_lag, refusals, events, rejects, counters, violations,
                first_refusals)
};

void merge_interval(Interval& total, const Interval& part);
// Fails unless both have the same format version, start and interval. A signal ends each part at its own time, so
// the result has the longer duration.
[[nodiscard]] Result<void> merge_measurement(Measurement& total, const Measurement& part);

}  // namespace furrow::load
