#include "load/load_runner.h"

#include <cmath>
#include <deque>
#include <future>

#include "common/clock.h"
#include "common/log.h"
#include "common/thread.h"
#include "load/stream_readers.h"

namespace furrow::load {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

// A producer signs about 30,000 requests per second, and needs slack to recover from a stall.
constexpr double kRequestsPerSecondPerLane = 15'000;
constexpr double kOrdersPerSecondPerLane = 150'000;
constexpr milliseconds kStartDelay = 100ms;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kProgressInterval = 2s;

std::uint32_t choose_lane_count(const LoadContext& context) {
  if (context.options.lane_count > 0) return context.options.lane_count;
  const double order_rate =
      std::max(context.options.rate, context.options.step_rate) * context.population.get_shard_share();
  const double lane_count = std::max(order_rate / context.options.orders_per_request / kRequestsPerSecondPerLane,
                                     order_rate / kOrdersPerSecondPerLane);
  const std::uint32_t max_lane_count = std::clamp(count_available_cores(), 1U, Lane::kMaxLaneCount);
  return std::clamp(static_cast<std::uint32_t>(std::ceil(lane_count)), 1U, max_lane_count);
}

Result<Instant> choose_measurement_start(const LoadOptions& options) {
  const Instant now = read_clocks();
  milliseconds delay = kStartDelay;
  if (options.start_at_s > 0) {
    delay = milliseconds{convert_to_milliseconds(options.start_at_s) - static_cast<std::int64_t>(now.unix_ms)};
    if (delay < 0ms) return make_error("--start-at {:.3f} passed {} ms ago", options.start_at_s, -delay.count());
  }
  delay += milliseconds{convert_to_milliseconds(options.warmup_s)};
  return Instant{now.monotonic + delay, now.unix_ms + delay.count()};
}

class ProgressLogger {
 public:
  explicit ProgressLogger(const Progress& progress) : progress_{progress} {}

  void log_progress(Duration elapsed) {
    const std::uint64_t committed_count = progress_.committed_count;
    const std::uint64_t latency_sum_us = progress_.latency_sum_us;
    const std::uint64_t new_count = committed_count - std::exchange(committed_count_, committed_count);
    const std::uint64_t new_latency_us = latency_sum_us - std::exchange(latency_sum_us_, latency_sum_us);
    log_message(LogLevel::info, "{:>4} s: offered {}, committed {} ({}/s, mean latency {} ms), failed {}", elapsed / 1s,
                progress_.offered_count.load(), committed_count, new_count / (kProgressInterval / 1s),
                new_latency_us / std::max<std::uint64_t>(new_count, 1) / 1'000, progress_.failed_count.load());
  }

 private:
  const Progress& progress_;
  std::uint64_t committed_count_ = 0;
  std::uint64_t latency_sum_us_ = 0;
};

void watch_lanes(const std::deque<Lane>& lanes, const Progress& progress, const LoadOptions& options,
                 MonotonicTime start_time, LoadObserver observer) {
  const MonotonicTime end_time = start_time + milliseconds{convert_to_milliseconds(options.duration_s)};
  MonotonicTime progress_time = start_time - milliseconds{convert_to_milliseconds(options.warmup_s)};
  ProgressLogger logger{progress};
  for (bool is_finished = false; !is_finished; std::this_thread::sleep_for(kPollInterval)) {
    is_finished = std::ranges::all_of(lanes, &Lane::is_finished);
    const MonotonicTime now = is_finished ? MonotonicTime::max() : read_monotonic_time();
    if (observer.on_measurement_start && now >= start_time) std::exchange(observer.on_measurement_start, {})();
    if (observer.on_measurement_end && now >= end_time) std::exchange(observer.on_measurement_end, {})();
    if (!is_finished && now >= progress_time + kProgressInterval) {
      progress_time += kProgressInterval;
      logger.log_progress(progress_time - start_time);
    }
  }
}

}  // namespace

Result<Measurement> offer_load(const LoadContext& context, const LoadObserver& observer) {
  StreamReaders stream_readers{context};
  FURROW_RETURN_IF_ERROR(stream_readers.open_connections());
  Progress progress;
  std::deque<Lane> lanes;
  const std::uint32_t lane_count = choose_lane_count(context);
  for (std::uint32_t index = 0; index < lane_count; ++index) lanes.emplace_back(context, index, lane_count, progress);
  std::vector<std::future<Result<void>>> attempts;
  attempts.reserve(lanes.size());
  for (Lane& lane : lanes) attempts.push_back(std::async(std::launch::async, &Lane::connect_endpoints, &lane));
  for (auto& attempt : attempts) {
    FURROW_RETURN_IF_ERROR(attempt.get());
  }
  const auto start = choose_measurement_start(context.options);
  if (!start) return start.error();
  log_message(LogLevel::info, "offering load on {} lanes; the measurement starts at Unix time {} ms", lane_count,
              start->unix_ms);
  for (Lane& lane : lanes) lane.start_threads(*start);
  watch_lanes(lanes, progress, context.options, start->monotonic, observer);
  Measurement total = lanes.front().take_measurement();
  for (std::size_t index = 1; index < lanes.size(); ++index) {
    FURROW_RETURN_IF_ERROR(merge_measurement(total, lanes[index].take_measurement()));
  }
  stream_readers.add_counters(total);
  return total;
}

}  // namespace furrow::load
