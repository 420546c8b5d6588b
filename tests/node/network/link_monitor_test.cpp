#include "network/link_monitor.h"

#include <gtest/gtest.h>

#include <functional>

namespace furrow::network {
namespace {

using std::chrono::milliseconds;

class LinkMonitorTest : public testing::Test {
 protected:
  static constexpr int kNever = 1'000;

  // Calls `update_activity` before each tick, and returns the count of ticks until the link is dead.
  int count_ticks_until_dead(const std::function<void()>& update_activity = [] {}) {
    for (int count = 1; count < kNever; ++count) {
      update_activity();
      if (!monitor_.advance_tick(activity_)) return count;
    }
    return kNever;
  }

  int count_ticks_until_heartbeat(const std::function<void()>& update_activity) {
    std::ignore = monitor_.make_heartbeat({});
    int count = 0;
    for (; !monitor_.is_heartbeat_due(); ++count) {
      update_activity();
      ++activity_.control.received_bytes;
      EXPECT_TRUE(monitor_.advance_tick(activity_));
    }
    return count;
  }

  void receive_first_data() {
    activity_.control.received_bytes = 1;
    ASSERT_TRUE(monitor_.advance_tick(activity_));
  }

  void receive_echo(Duration elapsed, Duration echo_delay) {
    const MonotonicTime send_time{std::chrono::hours{1}};
    const Heartbeat sent = monitor_.make_heartbeat(send_time);
    const auto echo_delay_us = static_cast<std::uint64_t>(echo_delay.count());
    monitor_.handle_heartbeat({.time_us = 1, .echoed_time_us = sent.time_us, .echo_delay_us = echo_delay_us},
                              send_time + elapsed);
  }

  LinkMonitor monitor_;
  PerLane<LaneActivity> activity_;
};

TEST_F(LinkMonitorTest, SilenceIsFatalAfter750Ms) {
  receive_first_data();
  EXPECT_EQ(count_ticks_until_dead() * LinkMonitor::kTickInterval, milliseconds{750});
}

TEST_F(LinkMonitorTest, ALongRoundTripExtendsTheTimeoutToUnderOneSecond) {
  receive_first_data();
  receive_echo(milliseconds{2'000}, {});
  EXPECT_EQ(count_ticks_until_dead() * LinkMonitor::kTickInterval, milliseconds{950});
}

TEST_F(LinkMonitorTest, ThePeerHasLongerToFinishItsHandshakes) {
  EXPECT_EQ(count_ticks_until_dead(), LinkMonitor::kLaneTimeoutTicks);
}

TEST_F(LinkMonitorTest, DetectsAFailureOfTheControlLaneAlone) {
  receive_first_data();
  EXPECT_EQ(count_ticks_until_dead([&] { ++activity_.bulk.received_bytes; }), LinkMonitor::kLaneTimeoutTicks);
}

TEST_F(LinkMonitorTest, DetectsAFailureOfTheBulkLaneAloneOnceDataIsMissing) {
  const auto receive_control_data = [&] { ++activity_.control.received_bytes; };
  EXPECT_EQ(count_ticks_until_dead(receive_control_data), kNever);
  monitor_.handle_heartbeat({.time_us = 1, .bulk_sent_bytes = 100}, {});
  EXPECT_EQ(count_ticks_until_dead(receive_control_data), LinkMonitor::kLaneTimeoutTicks);
}

TEST_F(LinkMonitorTest, ALaneThatIsNotBeingReadDoesNotTimeOut) {
  receive_first_data();
  monitor_.handle_heartbeat({.time_us = 1, .bulk_sent_bytes = 100}, {});
  activity_.control.is_reading_paused = activity_.bulk.is_reading_paused = true;
  EXPECT_EQ(count_ticks_until_dead(), kNever);
}

TEST_F(LinkMonitorTest, OnlyPromptWritesDeferHeartbeats) {
  EXPECT_EQ(count_ticks_until_heartbeat([] {}), LinkMonitor::kIdleHeartbeatTicks);
  EXPECT_EQ(count_ticks_until_heartbeat([&] { ++activity_.bulk.sent_bytes; }), LinkMonitor::kIdleHeartbeatTicks);
  EXPECT_EQ(count_ticks_until_heartbeat([&] { ++activity_.bulk.prompt_write_count; }), LinkMonitor::kMaxHeartbeatTicks);
}

TEST_F(LinkMonitorTest, RoundTripExcludesThePeersDelayAndIsSmoothed) {
  receive_echo(milliseconds{340}, milliseconds{300});
  EXPECT_EQ(monitor_.get_round_trip(), milliseconds{40});
  receive_echo(milliseconds{80}, {});
  EXPECT_EQ(monitor_.get_round_trip(), milliseconds{50});
  receive_echo(milliseconds{10}, {});
  EXPECT_EQ(monitor_.get_round_trip(), milliseconds{30});
}

TEST_F(LinkMonitorTest, FalseEchoesGiveABoundedRoundTrip) {
  monitor_.handle_heartbeat({.time_us = 1, .echoed_time_us = ~std::uint64_t{0}}, MonotonicTime{milliseconds{5}});
  EXPECT_EQ(monitor_.get_round_trip(), Duration::zero());
  receive_echo(milliseconds{1}, Duration::max());
  EXPECT_EQ(monitor_.get_round_trip(), Duration{1});
  receive_echo(std::chrono::hours{9}, {});
  EXPECT_LT(monitor_.get_round_trip(), std::chrono::seconds{1});
}

}  // namespace
}  // namespace furrow::network
