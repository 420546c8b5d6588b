#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <deque>

#include "common/clock.h"
#include "test_peers.h"

namespace {

std::atomic<bool> is_bbr_missing = false;
std::atomic<int> bbr_request_count = 0;

}  // namespace

// Replaces the C library's function, so that a test can play a kernel without BBR.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's names are reserved.
extern "C" int setsockopt(int descriptor, int level, int option, const void* value, socklen_t length) noexcept {
  if (level == IPPROTO_TCP && option == TCP_CONGESTION &&
      std::string_view{static_cast<const char*>(value), length} == "bbr") {
    ++bbr_request_count;
    if (is_bbr_missing) return -1;
  }
  return static_cast<int>(syscall(SYS_setsockopt, descriptor, level, option, value, length));
}

namespace furrow::network {
namespace {

using namespace std::chrono_literals;

// Two validators in a network namespace of their own. A TUN device returns each packet with its addresses swapped,
// after a delay, and can drop large ones. It needs root.
class PacketLossTest : public testing::Test {
 protected:
  void SetUp() override {
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    if (unshare(CLONE_NEWNET) == 0) device_ = open("/dev/net/tun", O_RDWR | O_CLOEXEC);
    if (ioctl(device_, TUNSETIFF, &request) != 0) GTEST_SKIP() << "cannot create a network namespace with a TUN device";
    asio::io_context context;
    Socket socket{context, asio::ip::tcp::v4()};
    request.ifr_addr = *asio::ip::tcp::endpoint{asio::ip::make_address("192.0.2.1"), 0}.data();
    ASSERT_EQ(ioctl(socket.native_handle(), SIOCSIFADDR, &request), 0);
    request.ifr_dstaddr = *asio::ip::tcp::endpoint{asio::ip::make_address("192.0.2.2"), 0}.data();
    ASSERT_EQ(ioctl(socket.native_handle(), SIOCSIFDSTADDR, &request), 0);
    request.ifr_flags = IFF_UP;
    ASSERT_EQ(ioctl(socket.native_handle(), SIOCSIFFLAGS, &request), 0);
    relay_ = std::jthread{[this](const std::stop_token& stop) { relay_packets(stop); }};
    receiver_.emplace(TestNodeOptions{.network = {.listen_address = Address{"192.0.2.1", 0}}});
    const Address address{"192.0.2.2", receiver_->get_address().port};
    sender_.emplace(TestNodeOptions{
        .self = 1, .network = {.listen_address = Address{"192.0.2.1", 0}, .validator_addresses = {address}}});
    ASSERT_TRUE(sender_->wait_for_link_changes(0, 1));
    bbr_request_count = 0;
    is_lossy_ = true;
  }

  ~PacketLossTest() override {
    relay_ = {};
    is_bbr_missing = false;
    setns(original_namespace_, CLONE_NEWNET);
    close(original_namespace_);
    if (device_ >= 0) close(device_);
  }

  std::optional<TestNode> receiver_;
  std::optional<TestNode> sender_;
  std::atomic<bool> is_lossy_ = false;

 private:
  void relay_packets(const std::stop_token& stop) const {
    constexpr Duration kOneWayDelay = 100ms;
    constexpr std::size_t kMinDroppedBytes = 1'000;
    constexpr int kPacketsPerLoss = 15;
    std::deque<std::pair<MonotonicTime, Bytes>> packets;
    for (int large_packet_count = 0; !stop.stop_requested();) {
      for (; !packets.empty() && packets.front().first <= read_monotonic_time(); packets.pop_front())
        std::ignore = write(device_, packets.front().second.data(), packets.front().second.size());
      pollfd input{.fd = device_, .events = POLLIN};
      if (poll(&input, 1, 1) != 1) continue;
      Bytes packet(2'000);
      packet.resize(std::max<ssize_t>(read(device_, packet.data(), packet.size()), 0));
      const bool is_ipv4 = packet.size() >= 20 && packet[0] >> 4U == 4;
      if (!is_ipv4 || (is_lossy_ && packet.size() >= kMinDroppedBytes && ++large_packet_count % kPacketsPerLoss == 0))
        continue;
      // The source and destination addresses. No checksum depends on their order.
      std::swap_ranges(packet.begin() + 12, packet.begin() + 16, packet.begin() + 16);
      packets.emplace_back(read_monotonic_time() + kOneWayDelay, std::move(packet));
    }
  }

  int original_namespace_ = open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC);
  int device_ = -1;
  std::jthread relay_;
};

TEST_F(PacketLossTest, SelectsBbrAlthoughNoWriteFollowsALargeMessage) {
  sender_->send_message(0, make_bulk_message(0, 200 * kKibibyte));
  EXPECT_TRUE(wait_until([] { return bbr_request_count > 0; }));
}

TEST_F(PacketLossTest, ReplacesTheConnectionAfterTheLossIfTheKernelLacksBbr) {
  is_bbr_missing = true;
  for (std::uint64_t index = 0; index < 1'000; ++index)
    sender_->send_message(0, make_bulk_message(index, 20 * kKibibyte));
  ASSERT_TRUE(receiver_->wait_for_messages(1, Lane::bulk, 4));
  is_lossy_ = false;
  EXPECT_TRUE(sender_->wait_for_link_changes(0, 3));
}

}  // namespace
}  // namespace furrow::network
