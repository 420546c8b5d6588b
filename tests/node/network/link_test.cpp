#include <sys/resource.h>

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>
#include <latch>
#include <list>

#include "network/connector.h"
#include "test_peers.h"

namespace furrow::network {
namespace {

constexpr std::string_view kRejections = "peer_handshake_rejections_total";

void expect_mutual_rejection(TestNode& node, TestNodeOptions dialer_options) {
  dialer_options.network.validator_addresses = {node.get_address()};
  TestNode dialer{dialer_options};
  EXPECT_TRUE(wait_until([&] { return node.get_counter(kRejections) > 0 && dialer.get_counter(kRejections) > 0; }));
  EXPECT_EQ(node.count_link_changes(dialer_options.self), 0U);
  EXPECT_EQ(dialer.count_link_changes(0), 0U);
}

TEST(LinkTest, RejectsADialerWithAnUnknownKey) {
  TestNode node{{}};
  expect_mutual_rejection(node, {.self = 1, .key_index = 9});
}

TEST(LinkTest, RejectsAListenerWithAnUnknownKey) {
  TestNode node{{.key_index = 9}};
  expect_mutual_rejection(node, {.self = 1});
}

TEST(LinkTest, NameWithoutAnAnswerDelaysNeitherAnotherPeerNorARedial) {
  std::optional<TestNode> node{std::in_place, TestNodeOptions{.self = 1}};
  const Address address = node->get_address();
  const auto other_lookup_start = std::make_shared<std::latch>(1);
  const auto test_end = std::make_shared<std::latch>(1);
  const auto answer_once = [=, has_answered = std::make_shared<std::atomic<bool>>()](const Address& name) {
    if (name.host == "unanswered.invalid" && !other_lookup_start->try_wait()) other_lookup_start->count_down();
    other_lookup_start->wait();
    if (name.host != "answered.invalid" || has_answered->exchange(true)) test_end->wait();
    return std::vector{address};
  };
  const TestNode dialer{
      {.self = 2,
       .network = {.validator_addresses = {Address{"unanswered.invalid"}, Address{"answered.invalid"}},
                   .name_resolver = answer_once}}};
  EXPECT_TRUE(dialer.wait_for_link_changes(1, 1));
  node.emplace(TestNodeOptions{.self = 1, .network = {.listen_address = address}});
  EXPECT_TRUE(dialer.wait_for_link_changes(1, 3));
  test_end->count_down();
}

TEST(LinkTest, DialsTheSecondAddressOfANameIfTheFirstIsSilent) {
  asio::io_context context;
  const asio::ip::tcp::acceptor silent{context, {asio::ip::make_address("127.0.0.1"), 0}};
  const TestNode node{{.network = {.listen_address = {"127.0.0.2", 0}}}};
  const std::vector<Address> addresses{{"127.0.0.1", silent.local_endpoint().port()},
                                       {"127.0.0.2", node.get_address().port}};
  const TestNode dialer{{.self = 1,
                         .network = {.validator_addresses = {Address{"peer.invalid"}},
                                     .name_resolver = [=](const Address&) { return std::vector{addresses}; }}}};
  EXPECT_TRUE(dialer.wait_for_link_changes(0, 1));
}

TEST(LinkTest, EveryConnectTimeoutExceedsTheRoundTripOfTheGenesis) {
  for (const std::uint32_t round_trip_ms : {250, 500, 2'000}) {
    EXPECT_GT(Connector::compute_connect_timeout({.max_round_trip_ms = round_trip_ms}),
              std::chrono::milliseconds{round_trip_ms});
  }
}

TEST(LinkTest, RedialsLessOftenOnlyWithAQuorumAndManyPeersThatStayDown) {
  using namespace std::chrono_literals;
  const Chain chain = make_chain("test", 100);
  EXPECT_EQ(Connector::compute_redial_interval(chain, 25, 66), 990ms);
  EXPECT_EQ(Connector::compute_redial_interval(chain, 24, 66), 200ms) << "the outage is short";
  EXPECT_EQ(Connector::compute_redial_interval(chain, 25, 65), 200ms) << "no quorum";
  EXPECT_EQ(Connector::compute_redial_interval(chain, 25, 93), 200ms) << "few peers are down";
  EXPECT_EQ(Connector::compute_redial_interval(make_chain("test", 250), 25, 170), 1s);
}

TEST(LinkTest, RejectsAnotherChain) {
  TestNode node{{}};
  expect_mutual_rejection(node, {.self = 1, .chain_name = "other"});
}

TEST(LinkTest, RejectsAnotherValidatorAtTheDialledAddress) {
  const TestNode node{{.self = 1}};
  TestNode dialer{{.self = 2, .network = {.validator_addresses = {node.get_address()}}}};
  EXPECT_TRUE(wait_until([&] { return dialer.get_counter(kRejections) > 0; }));
  EXPECT_EQ(dialer.count_link_changes(0) + dialer.count_link_changes(1), 0U);
}

TEST(LinkTest, ADialToTheWrongValidatorLeavesItsLinkOpen) {
  const TestNode node{{.self = 1}};
  TestNode dialer{{.self = 2, .network = {.validator_addresses = {node.get_address(), node.get_address()}}}};
  ASSERT_TRUE(node.wait_for_link_changes(2, 1));
  // Two more attempts of two lanes each.
  const std::int64_t rejection_count = dialer.get_counter(kRejections) + 4;
  ASSERT_TRUE(wait_until([&] { return dialer.get_counter(kRejections) >= rejection_count; }));
  EXPECT_EQ(node.count_link_changes(2), 1U);
}

TEST(LinkTest, RejectsAnotherProtocolVersion) {
  TestNode node{{}};
  RawPeer peer{node.get_address(), 1, kPeerProtocolVersion + 1};
  EXPECT_TRUE(wait_until([&] { return node.get_counter(kRejections) == 2; }));
  EXPECT_EQ(node.count_link_changes(1), 0U);
}

TEST(LinkTest, RejectsItsOwnKey) {
  TestNode node{{}};
  RawPeer peer{node.get_address(), 0};
  EXPECT_TRUE(wait_until([&] { return node.get_counter(kRejections) == 2; }));
  EXPECT_EQ(node.count_link_changes(0), 0U);
}

TEST(LinkTest, RejectsPlainText) {
  TestNode node{{}};
  RawSocket client{node.get_address()};
  asio::write(client.get_socket(), asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  client.read_until_closed();
  EXPECT_TRUE(wait_until([&] { return node.get_counter(kRejections) == 1; }));
}

TEST(LinkTest, GivesAListedFollowerAnIndexAboveTheValidators) {
  TestNode node{{.network = {.follower_keys = {make_public_key(8), make_public_key(9)}}}};
  const Address named_address{"localhost", node.get_address().port};
  TestNode follower{{.self = 4, .key_index = 9, .network = {.validator_addresses = {named_address}}}};
  ASSERT_TRUE(node.wait_for_link_changes(5, 1));
  node.send_message(5, make_control_message(0));
  EXPECT_TRUE(follower.wait_for_messages(0, Lane::control, 1));
}

TEST(LinkTest, AFollowerTakesOnlyEpochReportsFromAnUpstreamWithAnUnknownKey) {
  TestNode upstream{{.key_index = 8, .network = {.follower_keys = {make_public_key(9)}}}};
  const TestNode follower{{.self = 4, .key_index = 9, .network = {.validator_addresses = {upstream.get_address()}}}};
  const PeerMessage report{SyncPeerMessage{EpochReport{}}};
  // The messages share a lane, so each report arrives after a query.
  ASSERT_TRUE(wait_until([&] {
    upstream.send_message(4, SyncPeerMessage{EpochQuery{}});
    upstream.send_message(4, report);
    return follower.get_messages(0, select_lane(report)).size() >= 2;
  }));
  for (const PeerMessage& message : follower.get_messages(0, select_lane(report)))
    EXPECT_TRUE(std::holds_alternative<EpochReport>(std::get<SyncPeerMessage>(message)));
  EXPECT_EQ(follower.count_link_changes(0), 0U);
}

TEST(LinkTest, NamesAnAddressThatIsInUse) {
  const TestNode node{{}};
  try {
    const TestNode second_node{{.network = {.listen_address = node.get_address()}}};
    ADD_FAILURE() << "two nodes listen on one port";
  } catch (const std::runtime_error& error) {
    EXPECT_EQ(error.what(),
              "cannot listen for peers on " + format_address(node.get_address()) + ": Address already in use");
  }
}

TEST(LinkTest, RedialsARestartedPeerAndReportsBothEvents) {
  // The bound socket keeps other processes from taking the port while the node is down.
  asio::io_context context;
  Socket reservation{context, asio::ip::tcp::v4()};
  reservation.set_option(Socket::reuse_address{true});
  reservation.bind({asio::ip::address_v4::loopback(), 0});
  const Address address{"127.0.0.1", reservation.local_endpoint().port()};

  TestNode dialer{{.self = 1, .network = {.validator_addresses = {address}}}};
  for (std::size_t start_count = 1; start_count <= 3; ++start_count) {
    const TestNode node{{.network = {.listen_address = address}}};
    ASSERT_TRUE(dialer.wait_for_link_changes(0, 2 * start_count - 1));
    dialer.send_message(0, make_bulk_message(start_count, 10));
    ASSERT_TRUE(node.wait_for_messages(1, Lane::bulk, 1));
  }
  EXPECT_TRUE(dialer.wait_for_link_changes(0, 6));
}

TEST(LinkTest, ANewLinkReplacesOneThatIsStillOpen) {
  TestNode node{{}};
  RawPeer old_peer{node.get_address(), 1};
  ASSERT_TRUE(node.wait_for_link_changes(1, 1));
  // The old link keeps delivering while it is replaced; TestNode checks the order of events.
  const std::jthread writer{[&](const std::stop_token& stop_token) {
    const Bytes frame = encode_frame(FrameType::message, make_bulk_message(0, 10));
    while (!stop_token.stop_requested()) {
      old_peer.write_plaintext(Lane::bulk, frame);
      std::this_thread::sleep_for(std::chrono::microseconds{50});
    }
  }};
  TestNode new_peer{{.self = 1, .network = {.validator_addresses = {node.get_address()}}}};
  ASSERT_TRUE(node.wait_for_link_changes(1, 3));
  node.send_message(1, make_control_message(0));
  EXPECT_TRUE(new_peer.wait_for_messages(0, Lane::control, 1));
}

TEST(LinkTest, ReportsOneKeyInTwoProcessesOnBothSidesButNotARestart) {
  constexpr std::string_view kDuplicates = "peer_duplicate_keys_total";
  TestNode node{{}};
  const TestNodeOptions options{.self = 1, .network = {.validator_addresses = {node.get_address()}}};
  for (std::size_t start_count = 1; start_count <= 3; ++start_count) {
    const TestNode restarted{options};
    ASSERT_TRUE(node.wait_for_link_changes(1, 2 * start_count - 1));
  }
  EXPECT_EQ(node.get_counter(kDuplicates, R"(key="peer")"), 0);

  TestNode first{options};
  TestNode second{options};
  EXPECT_TRUE(wait_until([&] {
    return node.get_counter(kDuplicates, R"(key="peer")") > 0 &&
           first.get_counter(kDuplicates, R"(key="own")") + second.get_counter(kDuplicates, R"(key="own")") > 0;
  }));
}

TEST(LinkTest, ClosesALinkThatFallsSilentWithItsSocketsOpen) {
  TestNode node{{}};
  RawPeer peer{node.get_address(), 1};
  peer.write_plaintext(Lane::control, encode_frame(FrameType::heartbeat, Heartbeat{.time_us = 1}));
  EXPECT_TRUE(node.wait_for_link_changes(1, 2));
  // A peer that can still receive learns of it from the resets.
  for (const Lane lane : kLanes) peer.get_lane_socket(lane).read_until_closed();
}

TEST(LinkTest, EvictsUnauthenticatedConnectionsOfTheBusiestSource) {
  constexpr std::int64_t kLimit = 1 + 2 * 4;
  constexpr std::int64_t kFloodCount = 30;
  TestNode node{{.network = {.max_unauthenticated_connections = 1}}};
  RawSocket oldest{node.get_address()};
  std::list<RawSocket> flood;
  while (std::ssize(flood) < kFloodCount) flood.emplace_back(node.get_address(), "127.0.0.2");
  ASSERT_TRUE(
      wait_until([&] { return node.get_counter("peer_handshake_evictions_total") == 1 + kFloodCount - kLimit; }));

  const TlsContext tls_context{make_private_key(1), {make_public_key(0)}};
  TlsSession session{tls_context, TlsRole::client, oldest.get_socket().native_handle()};
  EXPECT_EQ(session.continue_handshake(), TlsStatus::done);
  flood.back().read_until_closed();  // By the handshake timeout.
}

TEST(LinkTest, HandshakesTakeAQuarterOfALowOpenFileLimit) {
  constexpr std::int64_t kLimit = 256 / 4;
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit lowered{256, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  TestNode node{{}};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original), 0);
  std::list<RawSocket> flood;
  while (std::ssize(flood) < kLimit + 10) flood.emplace_back(node.get_address());
  EXPECT_TRUE(wait_until([&] { return node.get_counter("peer_handshake_evictions_total") == 10; }));
}

struct InvalidInput {
  std::string name;
  Lane lane;
  Bytes bytes;
};

void PrintTo(const InvalidInput& input, std::ostream* stream) { *stream << input.name; }

Bytes make_frame_header(std::uint32_t body_size) {
  Bytes header(kFrameHeaderBytes);
  std::memcpy(header.data(), &body_size, sizeof body_size);
  return header;
}

class InvalidInputTest : public testing::TestWithParam<InvalidInput> {};

TEST_P(InvalidInputTest, ClosesTheLinkAndDeliversNothingFurther) {
  const auto& [name, lane, bytes] = GetParam();
  TestNode node{{}};
  RawPeer peer{node.get_address(), 1};
  const Bytes valid_frame =
      encode_frame(FrameType::message, lane == Lane::control ? make_control_message(0) : make_bulk_message(0, 1));
  for (const Bytes& part : {valid_frame, bytes, valid_frame}) peer.write_plaintext(lane, part);
  // Heartbeats rule out a timeout as the cause.
  EXPECT_TRUE(wait_until([&] {
    peer.write_plaintext(Lane::control, encode_frame(FrameType::heartbeat, Heartbeat{.time_us = 1}));
    return node.count_link_changes(1) == 2;
  }));
  EXPECT_EQ(node.get_messages(1, Lane::control).size() + node.get_messages(1, Lane::bulk).size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(
    Frames, InvalidInputTest,
    testing::Values(InvalidInput{"OversizedControl", Lane::control, make_frame_header(kMaxControlMessageBytes + 1)},
                    InvalidInput{"OversizedBulk", Lane::bulk, make_frame_header(kMaxBulkMessageBytes + 1)},
                    InvalidInput{"EmptyMessage", Lane::control, make_frame_header(0)},
                    InvalidInput{"UnknownAlternative", Lane::bulk, encode_frame(FrameType::message, 99U)},
                    InvalidInput{"UnknownType", Lane::control, encode_frame(FrameType{7}, 0U)},
                    InvalidInput{"TruncatedHeartbeat", Lane::control, encode_frame(FrameType::heartbeat, 1U)},
                    InvalidInput{"HeartbeatOnBulk", Lane::bulk, encode_frame(FrameType::heartbeat, Heartbeat{})},
                    InvalidInput{"TooManyElements", Lane::bulk,
                                 encode_frame(FrameType::message,
                                              PeerMessage{ForwardedRequests{
                                                  0, std::vector<Bytes>(ForwardedRequests::kMaxCount + 1)}})},
                    InvalidInput{"WrongLane", Lane::bulk, encode_frame(FrameType::message, make_control_message(0))}),
    testing::PrintToStringParamName{});

}  // namespace
}  // namespace furrow::network
