#pragma once

#include "network/frame.h"

namespace furrow::network {

// Totals since the handshake.
struct LaneActivity {
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_bytes = 0;
  // Writes that show the peer that this side is alive: those that did not queue behind unacknowledged bulk data.
  std::uint64_t prompt_write_count = 0;
  // This side is not reading the lane, so its silence says nothing about the peer.
  bool is_reading_paused = false;
};

// Decides when a link is dead and when it needs a heartbeat, and measures its round trip. It has no I/O.
// Timeouts count ticks instead of elapsed time, so that a stall of this process is not attributed to the peer.
class LinkMonitor {
 public:
  static constexpr std::chrono::milliseconds kTickInterval{50};
  // A heartbeat is due after this long without a write on either lane, and after this long in any case.
  static constexpr int kIdleHeartbeatTicks = 6;
  static constexpr int kMaxHeartbeatTicks = 30;
  // The link is dead after this long without data on either lane, plus the round trip up to its limit.
  static constexpr int kSilenceTimeoutTicks = 15;
  static constexpr int kMaxRoundTripTicks = 4;
  // The link is dead after this long if a single lane fails, or if nothing has arrived since the handshake.
  static constexpr int kLaneTimeoutTicks = 60;

  // Returns an error if the link is dead.
  [[nodiscard]] Result<void> advance_tick(const PerLane<LaneActivity>& activity);
  [[nodiscard]] bool is_heartbeat_due() const;
  [[nodiscard]] Heartbeat make_heartbeat(MonotonicTime now);
  void handle_heartbeat(const Heartbeat& heartbeat, MonotonicTime now);
  // Returns true once for each heartbeat that has `is_key_duplicated` set.
  [[nodiscard]] bool take_duplicate_key_notice() { return std::exchange(last_heartbeat_.is_key_duplicated, false); }
  // Zero until the first measurement.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

 private:
  PerLane<LaneActivity> activity_;
  int silent_ticks_ = 0;
  PerLane<int> stalled_ticks_{};
  int idle_ticks_ = 0;
  int ticks_since_heartbeat_ = kMaxHeartbeatTicks;
  Heartbeat last_heartbeat_;
  MonotonicTime last_heartbeat_time_;
  Duration round_trip_{};
};

}  // namespace furrow::network
