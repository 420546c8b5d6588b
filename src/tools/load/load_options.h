#pragma once

#include "common/record.h"
#include "common/types.h"

namespace furrow::load {

// The open-loop schedule and the behavior of its clients.
struct LoadOptions {
  double rate = 1'000;  // Orders per second, over all shards.
  std::uint32_t orders_per_request = 1;
  double large_request_share = 0;  // See workload::GeneratorOptions.
  double burst_factor = 1;         // The rate during a burst, relative to the mean. See ArrivalSchedule.
  // If not 0, the rate for step_duration_s from step_at_s into the measurement.
  double step_rate = 0;
  double step_at_s = 5;
  double step_duration_s = 5;
  double warmup_s = 0;
  double duration_s = 10;
  // When the warm-up starts, in seconds since the Unix epoch. 0 means as soon as the clients are connected.
  double start_at_s = 0;
  std::uint64_t seed = 1;
  std::uint32_t lane_count = 0;     // 0 derives it from the request rate.
  std::uint32_t ingress_count = 0;  // Only the first so many endpoints get requests; 0 means all.
  std::uint32_t request_lifetime_ms = 10'000;
  std::uint32_t response_timeout_ms = 2'000;
  std::uint32_t resend_timeout_ms = 3'000;
  double pending_sample_share = 0.05;
  std::uint32_t oracle_interval_ms = 1'000;
  std::uint32_t series_interval_ms = 250;
  std::uint32_t stream_connection_count = 0;  // Per shard.
  double price_volatility = 0;                // See workload::PriceOptions.
  std::uint32_t price_swing_ticks = 0;
  // At price_drop_at_s into the measurement, the oracles and all new orders move down by price_drop_share.
  double price_drop_share = 0;
  double price_drop_at_s = 5;
  FURROW_RECORD(LoadOptions, rate, orders_per_request, warmup_s, duration_s, start_at_s, seed, lane_count,
                ingress_count, request_lifetime_ms, response_timeout_ms, resend_timeout_ms, pending_sample_share,
                oracle_interval_ms, series_interval_ms, price_drop_share, price_drop_at_s, large_request_share,
                burst_factor, step_rate, step_at_s, step_duration_s, stream_connection_count, price_swing_ticks,
                price_volatility)
};

[[nodiscard]] constexpr std::int64_t convert_to_milliseconds(double seconds) {
  return std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>{seconds}).count();
}

}  // namespace furrow::load
