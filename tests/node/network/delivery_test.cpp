#include <gtest/gtest.h>

#include <future>

#include "network/lane_worker.h"
#include "test_peers.h"

namespace furrow::network {
namespace {

constexpr std::string_view kOverflows = "peer_send_queue_overflows_total";

// Validator 0, dialled by validators 1 and 2.
class DeliveryTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const PeerIndex peer : {1, 2}) ASSERT_TRUE(node_.wait_for_link_changes(peer, 1));
    ASSERT_TRUE(first_peer_.wait_for_link_changes(0, 1));
    ASSERT_TRUE(second_peer_.wait_for_link_changes(0, 1));
  }

  // Sends one message at a time to `peers`, and waits until validator 1 has it, so that only a peer that does not read
  // accumulates a queue.
  void send_until_overflow(const std::vector<PeerIndex>& peers) {
    const PeerMessage message = make_bulk_message(0, kMebibyte);
    for (std::size_t count = 1; node_.get_counter(kOverflows) == 0; ++count) {
      ASSERT_LT(count, 200U);
      node_.send_message(peers, message);
      ASSERT_TRUE(first_peer_.wait_for_messages(0, Lane::bulk, count));
    }
  }

  TestNode node_{{.network = {.max_bulk_queue_bytes = 12 * kMebibyte,
                              .max_total_queue_bytes = 16 * kMebibyte,
                              .control_messages_per_s = 1'000'000}}};
  TestNode first_peer_{{.self = 1, .network = {.validator_addresses = {node_.get_address()}}}};
  TestNode second_peer_{{.self = 2, .network = {.validator_addresses = {node_.get_address()}}}};
};

TEST_F(DeliveryTest, InlineRequestsWaitForTheNextFrameOrTheHoldTime) {
  first_peer_.send_message(0, InlineRequests{});
  EXPECT_TRUE(node_.wait_for_messages(1, Lane::control, 1));

  TestNode holder{
      {.self = 3, .network = {.validator_addresses = {node_.get_address()}, .request_hold_us = UINT32_MAX}}};
  ASSERT_TRUE(holder.wait_for_link_changes(0, 1));
  holder.send_message(0, InlineRequests{});
  holder.send_message(0, make_bulk_message(0, 1));
  ASSERT_TRUE(node_.wait_for_messages(3, Lane::bulk, 1));
  EXPECT_TRUE(node_.get_messages(3, Lane::control).empty());
  holder.send_message(0, make_control_message(0));
  EXPECT_TRUE(node_.wait_for_messages(3, Lane::control, 2));
}

TEST_F(DeliveryTest, BroadcastsEachLaneInOrderAcrossRecordAndTurnBoundaries) {
  PerLane<std::vector<PeerMessage>> expected;
  for (const std::size_t size : {0, 1, 16'300, 16'384, 16'400, 100, 262'100, 262'200, 5, 4'000'000, 7}) {
    expected.bulk.push_back(make_bulk_message(expected.bulk.size(), size));
    for (int repeat = 0; repeat < 50; ++repeat)
      expected.control.push_back(make_control_message(expected.control.size()));
  }
  for (const Lane lane : kLanes) {
    for (const PeerMessage& message : expected[lane]) node_.send_message({1, 2, 3}, message);
  }
  for (const TestNode* peer : {&first_peer_, &second_peer_}) {
    for (const Lane lane : kLanes) {
      ASSERT_TRUE(peer->wait_for_messages(0, lane, expected[lane].size()));
      EXPECT_TRUE(peer->get_messages(0, lane) == expected[lane]);
    }
  }
}

TEST_F(DeliveryTest, SendsAKeyOnceToEachPeer) {
  constexpr std::size_t kRequestCount = 3000;  // More than one turn.
  constexpr std::size_t kMessageCount = 4;
  Writer requests;
  for (std::uint64_t index = 0; index < kRequestCount; ++index)
    write_value(requests, encode(hash_values(Domain::batch, index % 100), false, index, index, Signature{}));
  const PeerMessage message{BatchMessage{Batch{{.requests = requests.take_bytes()}}}};
  node_.send_message(1, message);
  for (std::size_t count = 0; count < kMessageCount; ++count) node_.send_message({1, 2}, message);
  for (const TestNode* peer : {&first_peer_, &second_peer_}) {
    ASSERT_TRUE(peer->wait_for_messages(0, Lane::bulk, kMessageCount));
    for (const PeerMessage& received : peer->get_messages(0, Lane::bulk)) EXPECT_TRUE(received == message);
  }
  EXPECT_LT(second_peer_.get_counter("peer_received_bytes_total", R"(lane="bulk")"),
            kMessageCount * kRequestCount * 74);
}

TEST_F(DeliveryTest, DropsAnOversizedMessageAndKeepsTheLink) {
  node_.send_message(1, make_bulk_message(0, kMaxBulkMessageBytes));
  node_.send_message(1, make_bulk_message(1, 10));
  ASSERT_TRUE(first_peer_.wait_for_messages(0, Lane::bulk, 1));
  EXPECT_TRUE(first_peer_.get_messages(0, Lane::bulk).front() == make_bulk_message(1, 10));
}

TEST_F(DeliveryTest, MeasuresRoundTripsOfLiveLinksOnly) {
  ASSERT_TRUE(wait_until([&] {
    const std::vector<Duration> round_trips = node_.get_round_trips();
    return round_trips.size() == 4 && round_trips[1] > Duration::zero() && round_trips[2] > Duration::zero();
  }));
  EXPECT_EQ(node_.get_round_trips()[0], Duration::zero());
  EXPECT_EQ(node_.get_round_trips()[3], Duration::zero());
}

TEST_F(DeliveryTest, PausesAFloodingPeerAloneAndLosesNothing) {
  constexpr std::size_t kFloodCount = 5'000;
  node_.hold_leases(1);
  for (std::size_t index = 0; index < kFloodCount; ++index) first_peer_.send_message(0, make_control_message(index));
  ASSERT_TRUE(wait_until([&] { return node_.get_counter("peer_receive_pauses_total", "lane=\"control\"") > 0; }));
  second_peer_.send_message(0, make_control_message(0));
  ASSERT_TRUE(node_.wait_for_messages(2, Lane::control, 1));

  // The pause also hides the peer's heartbeats, and lasts longer than the silence timeout. The other link is idle.
  std::this_thread::sleep_for(2 * LinkMonitor::kSilenceTimeoutTicks * LinkMonitor::kTickInterval);
  EXPECT_EQ(node_.get_messages(1, Lane::control).size(),
            LaneWorker::kReceiveWindowBytes.control / Connection::kMessageOverheadBytes);
  node_.release_leases();
  ASSERT_TRUE(node_.wait_for_messages(1, Lane::control, kFloodCount));
  EXPECT_TRUE(node_.get_messages(1, Lane::control).back() == make_control_message(kFloodCount - 1));
  EXPECT_EQ(node_.count_link_changes(1), 1U);
  EXPECT_EQ(node_.count_link_changes(2), 1U);
}

TEST_F(DeliveryTest, DeliversTheFrameOfAHighVolumePeerAfterALaterOneOfAnotherPeer) {
  constexpr std::size_t kLargeMessageCount = 6;
  const InlineRequests large_message{.requests = Bytes(kMaxControlMessageBytes - kKibibyte)};
  TestNode node{{}};
  RawPeer other_peer{node.get_address(), 1};
  RawPeer high_volume_peer{node.get_address(), 2};
  for (const PeerIndex peer : {1, 2}) ASSERT_TRUE(node.wait_for_link_changes(peer, 1));
  for (std::size_t count = 0; count < kLargeMessageCount; ++count)
    high_volume_peer.write_plaintext(Lane::control, encode_frame(FrameType::message, PeerMessage{large_message}));
  ASSERT_TRUE(node.wait_for_messages(2, Lane::control, kLargeMessageCount));

  // The writes occupy the receiver's thread, so its next poll finds both frames.
  std::packaged_task<void()> write_frames{[&] {
    for (RawPeer* const peer : {&high_volume_peer, &other_peer})
      peer->write_plaintext(Lane::control, encode_frame(FrameType::message, make_control_message(0)));
  }};
  std::future<void> completion = write_frames.get_future();
  node.get_control_loop().post_task([task = std::move(write_frames)]() mutable { task(); });
  completion.get();
  ASSERT_TRUE(node.wait_for_messages(1, Lane::control, 1));
  ASSERT_TRUE(node.wait_for_messages(2, Lane::control, kLargeMessageCount + 1));
  EXPECT_EQ(node.get_last_sender(), 2);
}

TEST_F(DeliveryTest, LimitsTheMessageRateOfEachLaneAndLosesNothing) {
  // At the default rates, the messages beyond the burst take longer than the silence timeout.
  constexpr PerLane<std::size_t> kCounts{800, 1'000};
  const MonotonicTime start_time = read_monotonic_time();
  for (std::size_t index = 0; index < kCounts.control; ++index) node_.send_message(1, make_control_message(index));
  for (std::size_t index = 0; index < kCounts.bulk; ++index) node_.send_message(1, make_bulk_message(index, 1));
  for (const Lane lane : kLanes) ASSERT_TRUE(first_peer_.wait_for_messages(0, lane, kCounts[lane]));
  EXPECT_GT(read_monotonic_time() - start_time, std::chrono::seconds{1});
  EXPECT_TRUE(first_peer_.get_messages(0, Lane::control).back() == make_control_message(kCounts.control - 1));
  EXPECT_EQ(first_peer_.count_link_changes(0), 1U);
}

TEST_F(DeliveryTest, ControlMessagesOvertakeABlockedBulkLane) {
  first_peer_.hold_leases(0);
  for (std::uint64_t index = 0; index < 10; ++index) node_.send_message(1, make_bulk_message(index, kMebibyte));
  node_.send_message(1, make_control_message(0));
  ASSERT_TRUE(first_peer_.wait_for_messages(0, Lane::control, 1));
  EXPECT_LE(first_peer_.get_messages(0, Lane::bulk).size(), 1U);
  first_peer_.release_leases();
  EXPECT_TRUE(first_peer_.wait_for_messages(0, Lane::bulk, 10));
}

TEST_F(DeliveryTest, QueueOverflowClosesOnlyTheLinkThatDoesNotRead) {
  second_peer_.hold_leases(0);
  send_until_overflow({1, 2});
  EXPECT_TRUE(node_.wait_for_link_changes(2, 2));
  EXPECT_EQ(node_.count_link_changes(1), 1U);
}

TEST_F(DeliveryTest, StalledLaneThreadDropsFramesAboveTheTotalLimitAndClosesTheirLinks) {
  constexpr std::size_t kLimitBytes = 10'000;
  TestNode node{{.network = {.max_total_queue_bytes = kLimitBytes}}};
  const TestNode first_peer{{.self = 1, .network = {.validator_addresses = {node.get_address()}}}};
  const TestNode second_peer{{.self = 2, .network = {.validator_addresses = {node.get_address()}}}};
  for (const PeerIndex peer : {1, 2}) ASSERT_TRUE(node.wait_for_link_changes(peer, 1));
  // The thread runs no command during this task.
  node.get_control_loop().post_task([&] {
    for (std::uint64_t index = 0; index < kLimitBytes; ++index) node.send_message(1, make_control_message(index));
    node.send_message(2, make_control_message(0));
  });
  for (const PeerIndex peer : {1, 2}) EXPECT_TRUE(node.wait_for_link_changes(peer, 3));
  EXPECT_TRUE(second_peer.get_messages(0, Lane::control).empty());
  node.send_message(2, make_control_message(1));
  EXPECT_TRUE(second_peer.wait_for_messages(0, Lane::control, 1));
}

TEST_F(DeliveryTest, TotalQueueLimitClosesTheLongestQueue) {
  TestNode node{{.network = {.max_bulk_queue_bytes = 1024 * kMebibyte, .max_total_queue_bytes = 8 * kMebibyte}}};
  TestNode peer{{.self = 1, .network = {.validator_addresses = {node.get_address()}}}};
  peer.hold_leases(0);
  ASSERT_TRUE(node.wait_for_link_changes(1, 1));
  for (std::uint64_t index = 0; index < 64; ++index) node.send_message(1, make_bulk_message(index, kMebibyte));
  EXPECT_TRUE(node.wait_for_link_changes(1, 2));
  EXPECT_GE(node.get_counter(kOverflows), 1);
}

}  // namespace
}  // namespace furrow::network
