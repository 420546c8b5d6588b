#include "network/socket_tuner.h"

#include <gtest/gtest.h>

#include "network/event_loop.h"

namespace furrow::network {
namespace {

int get_tuned_buffer_bytes(std::uint32_t socket_buffer_bytes) {
  asio::io_context context;
  Socket socket{context, asio::ip::tcp::v4()};
  SocketTuner{{.socket_buffer_bytes = socket_buffer_bytes}}.tune_socket(socket.native_handle());
  Socket::receive_buffer_size size;
  socket.get_option(size);
  return size.value();
}

TEST(SocketTunerTest, SetsABufferSizeOnlyIfTheKernelGrantsAllOfIt) {
  EXPECT_EQ(get_tuned_buffer_bytes(50'000), 50'000);
  EXPECT_EQ(get_tuned_buffer_bytes(INT32_MAX), get_tuned_buffer_bytes(0));
}

TEST(SocketTunerTest, AConnectionIsLimitedByLossOnlyWithRetransmissionsAndAStandingQueue) {
  tcp_info state{.tcpi_snd_mss = 1'000, .tcpi_rtt = 100'000, .tcpi_snd_cwnd = 100};
  EXPECT_FALSE(is_limited_by_loss(state, 1'000'000)) << "slow start";
  state.tcpi_total_retrans = 1;
  EXPECT_TRUE(is_limited_by_loss(state, 250'000));
  EXPECT_FALSE(is_limited_by_loss(state, 150'000));
  state.tcpi_rtt = 1'000;
  EXPECT_FALSE(is_limited_by_loss(state, 1'000'000)) << "a burst on a LAN";
}

TEST(LossMonitorTest, ReconnectsOnlyAfterTheLossHasEndedOnAPathWithoutAQueue) {
  using namespace std::chrono_literals;
  LossMonitor monitor;
  tcp_info state{.tcpi_snd_mss = 1'000, .tcpi_rtt = 100'000, .tcpi_snd_cwnd = 10};
  MonotonicTime now{1h};
  EXPECT_FALSE(monitor.should_reconnect(state, 1'000'000, now)) << "slow start";
  for (int index = 0; index < 3; ++index) {
    ++state.tcpi_total_retrans;
    EXPECT_FALSE(monitor.should_reconnect(state, 1'000'000, now += 1s)) << "continuing loss";
  }
  EXPECT_TRUE(monitor.should_reconnect(state, 1'000'000, now += 2s));
  EXPECT_FALSE(monitor.should_reconnect(state, 100'000, now)) << "a short queue";
  state.tcpi_rtt *= 2;
  EXPECT_FALSE(monitor.should_reconnect(state, 1'000'000, now)) << "a slow link";
}

}  // namespace
}  // namespace furrow::network
