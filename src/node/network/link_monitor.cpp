#include "network/link_monitor.h"

namespace furrow::network {
namespace {

void count_tick(int& ticks, bool has_progress, bool is_paused) {
  ticks = has_progress ? 0 : ticks + (is_paused ? 0 : 1);
}

std::uint64_t to_microseconds(MonotonicTime time) { return time.time_since_epoch().count(); }

}  // namespace

Result<void> LinkMonitor::advance_tick(const PerLane<LaneActivity>& activity) {
  const auto& [control, bulk] = activity;
  const auto [previous_control, previous_bulk] = std::exchange(activity_, activity);
  const bool has_control_data = control.received_bytes != previous_control.received_bytes;
  const bool has_bulk_data = bulk.received_bytes != previous_bulk.received_bytes;
  const bool is_bulk_complete = bulk.received_bytes >= last_heartbeat_.bulk_sent_bytes;
  const bool has_written = control.prompt_write_count != previous_control.prompt_write_count ||
                           bulk.prompt_write_count != previous_bulk.prompt_write_count;

  count_tick(silent_ticks_, has_control_data || has_bulk_data,
             control.is_reading_paused || bulk.is_reading_paused || control.received_bytes == 0);
  count_tick(stalled_ticks_.control, has_control_data, control.is_reading_paused);
  count_tick(stalled_ticks_.bulk, has_bulk_data || is_bulk_complete, bulk.is_reading_paused);
  idle_ticks_ = has_written ? 1 : idle_ticks_ + 1;
  ++ticks_since_heartbeat_;

  const auto round_trip_ticks = std::min<std::int64_t>(round_trip_ / kTickInterval, kMaxRoundTripTicks);
  if (silent_ticks_ >= kSilenceTimeoutTicks + round_trip_ticks) {
    return make_error("nothing received for {} ms", (silent_ticks_ * kTickInterval).count());
  }
  for (const Lane lane : kLanes) {
    if (stalled_ticks_[lane] < kLaneTimeoutTicks) continue;
    return make_error("the {} lane delivered nothing for {} ms", kLaneNames[lane],
                      (kLaneTimeoutTicks * kTickInterval).count());
  }
  return {};
}

bool LinkMonitor::is_heartbeat_due() const {
  return idle_ticks_ >= kIdleHeartbeatTicks || ticks_since_heartbeat_ >= kMaxHeartbeatTicks;
}

Heartbeat LinkMonitor::make_heartbeat(MonotonicTime now) {
  ticks_since_heartbeat_ = 0;
  idle_ticks_ = 0;
  return {.time_us = to_microseconds(now),
          .echoed_time_us = last_heartbeat_.time_us,
          .echo_delay_us = to_microseconds(now) - to_microseconds(last_heartbeat_time_),
          .bulk_sent_bytes = activity_.bulk.sent_bytes};
}

void LinkMonitor::handle_heartbeat(const Heartbeat& heartbeat, MonotonicTime now) {
  // The first heartbeat is answered at the next tick, so that the peer soon has a measurement.
  if (last_heartbeat_.time_us == 0) ticks_since_heartbeat_ = kMaxHeartbeatTicks;
  last_heartbeat_ = heartbeat;
  last_heartbeat_time_ = now;
  if (heartbeat.echoed_time_us == 0 || heartbeat.echoed_time_us > to_microseconds(now)) return;

  // The peer's figures are untrusted, and the two clocks can run at slightly different rates.
  const std::uint64_t elapsed_us = to_microseconds(now) - heartbeat.echoed_time_us;
  const Duration reported_sample{elapsed_us - std::min(elapsed_us, heartbeat.echo_delay_us)};
  const Duration sample = std::clamp<Duration>(reported_sample, Duration{1}, kLaneTimeoutTicks * kTickInterval);
  // Delays only add to a sample, so the estimate falls faster than it rises.
  constexpr int kFallDivisor = 2;
  constexpr int kRiseDivisor = 4;
  const int divisor = round_trip_ == Duration::zero() ? 1 : (sample < round_trip_ ? kFallDivisor : kRiseDivisor);
  round_trip_ += (sample - round_trip_) / divisor;
}

}  // namespace furrow::network
