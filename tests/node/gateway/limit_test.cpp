#include <list>

#include "common/clock.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

template <void (*SetLimit)(Options&)>
class LimitTest : public GatewayTest {
 protected:
  LimitTest() : GatewayTest{make_options()} {}

 private:
  static Options make_options() {
    Options options;
    SetLimit(options);
    return options;
  }
};

using MessageLimitTest = GatewayTest;
TEST_F(MessageLimitTest, RefusesAnOversizedOrMalformedMessageAndStaysUsable) {
  client.send_message(std::string(3 * kMaxClientFrameBytes, 'x'));
  EXPECT_EQ(client.receive_frame<RefusedFrame>().code, ErrorCode::too_large);
  client.send_message("\x7f");
  EXPECT_EQ(client.receive_frame<RefusedFrame>().code, ErrorCode::malformed);
  submit_accepted_request();
}

TEST_F(MessageLimitTest, BoundsTheRepliesToOneFrameOfMalformedRequests) {
  client.send_frame(SubmitFrame{std::vector<Bytes>(100'000)});
  for (int index = 0; index < 255; ++index) EXPECT_EQ(client.receive_frame<RefusedFrame>().code, ErrorCode::malformed);
  EXPECT_THAT(client.receive_frame<RefusedFrame>().message, HasSubstr("the rest of the frame is ignored"));
  client.expect_no_frame();
}

TEST_F(MessageLimitTest, PausesTheSenderOfMalformedMessagesAndServesOthers) {
  TestWebSocket flooding_client{port, false};
  const auto has_paused = [admin_port = *validator.get_gateway().get_admin_port()] {
    return send_get(admin_port, "/metrics").body.find(R"(read_pauses_total{listener="api"} 0)") == std::string::npos;
  };
  for (int index = 0; index < 100 && !has_paused(); ++index) {
    flooding_client.send_message(std::string(kMaxClientFrameBytes, '['));
    EXPECT_EQ(flooding_client.receive_json().get_field("/code"), "malformed");
  }
  EXPECT_TRUE(has_paused());
  submit_accepted_request();
}

TEST_F(MessageLimitTest, ClosesAConnectionThatFloodsPings) {
  for (int index = 0; index < 20'000; ++index) client.send_ping();
  EXPECT_FALSE(client.receive_message());
}

TEST_F(MessageLimitTest, SendsNoDataFrameAfterItsCloseFrame) {
  // With some of these delays, the mempool's answer arrives while the library answers the close frame.
  for (int turn_count = 0; turn_count < 6; ++turn_count) {
    validator.set_admission_delay(turn_count);
    const std::string output = TestWebSocket{port}.send_frame_and_close(SubmitFrame{{validator.make_request().bytes}});
    EXPECT_THAT(output, testing::EndsWith("\x88\x02\x03\xe8")) << turn_count;
    for (int turn = 0; turn <= turn_count; ++turn) validator.deliver_message(AdmissionChanged{});
  }
}

void limit_connections(Options& options) { options.max_connections = 1; }
using ConnectionLimitTest = LimitTest<limit_connections>;
TEST_F(ConnectionLimitTest, RefusesFurtherConnections) {
  EXPECT_EQ(exchange_bytes(port, "").get_field("/code"), "overloaded");
  submit_accepted_request();
}

void limit_connection_pool(Options& options) {
  options.max_connections = 8;
  options.trusted_proxies = {*AddressRange::parse_text("127.0.0.1")};
}
using ConnectionPoolTest = LimitTest<limit_connection_pool>;
TEST_F(ConnectionPoolTest, ServesOthersWhileOneClientOfAProxyOpensEveryConnection) {
  TestWebSocket earlier_client{port, true, "192.0.2.2"};
  std::list<TestWebSocket> idle_connections;
  // The client invents the first entry, and the proxy appends the second.
  while (idle_connections.size() < 30)
    idle_connections.emplace_back(port, true, fmt::format("198.51.100.{}, 192.0.2.1", idle_connections.size()));
  EXPECT_FALSE(idle_connections.front().receive_message());
  TestWebSocket{port, true, "192.0.2.3"}.expect_no_frame();
  earlier_client.expect_no_frame();
  client.expect_no_frame();
}

TEST_F(ConnectionPoolTest, KeepsATraderAndServesNewClientsAtTheFloodingAddress) {
  submit_accepted_request();
  std::list<TestWebSocket> idle_connections;
  while (idle_connections.size() < 30) idle_connections.emplace_back(port);
  EXPECT_EQ(send_get(port, "/v1/status").status, 200);
  submit_accepted_request();
}

void limit_direct_connections(Options& options) { options.max_connections = 8; }
using UntrustedProxyTest = LimitTest<limit_direct_connections>;
TEST_F(UntrustedProxyTest, ServesNewClientsWhileOneClientInventsForwardedAddresses) {
  std::list<TestWebSocket> idle_connections;
  while (idle_connections.size() < 30)
    idle_connections.emplace_back(port, true, fmt::format("198.51.100.{}", idle_connections.size()));
  EXPECT_EQ(send_get(port, "/v1/status").status, 200);
}

void limit_input(Options& options) { options.max_total_input_bytes = 10'000; }
using InputLimitTest = LimitTest<limit_input>;
TEST_F(InputLimitTest, ClosesOnlyTheConnectionThatHoldsTooMuch) {
  TestWebSocket greedy_client{port};
  greedy_client.send_message(std::string(10'001, 'x'), false);
  EXPECT_FALSE(greedy_client.receive_message());
  EXPECT_EQ(send_post(port, "/v1/requests", std::string(20'000, ' ')).get_field("/code"), "overloaded");
  submit_accepted_request();
}

void limit_output(Options& options) { options.max_total_output_bytes = kMebibyte; }
using OutputLimitTest = LimitTest<limit_output>;
TEST_F(OutputLimitTest, ClosesOnlyTheConnectionThatHoldsTooMuch) {
  constexpr std::size_t kBlockCount = 120;
  TestWebSocket stalled_client{port};
  stalled_client.send_frame(SubscribeFrame{AccountStream{trader_key}});
  EXPECT_EQ(stalled_client.receive_frame<SubscribedFrame>().from_height, Height{1});
  // Equal pages would be stored once.
  for (std::size_t index = 0; index < kBlockCount; ++index)
    validator.commit_block({{{}, {4'000, make_fill(index + 1)}}});
  // Under a sanitizer those commits take seconds, and the gateway would report their old times as clock skew.
  validator.set_block_time_to_now();
  validator.commit_block({});
  std::size_t frame_count = 0;
  while (stalled_client.receive_message()) ++frame_count;
  EXPECT_LT(frame_count, kBlockCount);
  submit_accepted_request();
}

void limit_tracking(Options& options) { options.max_tracked_requests = 2; }
using TrackingLimitTest = LimitTest<limit_tracking>;
TEST_F(TrackingLimitTest, RefusesUntilARequestIsDecided) {
  const EncodedRequest first = submit_accepted_request();
  client.send_frame(WatchFrame{{validator.make_request().id}});
  EXPECT_EQ(client.receive_frame<UnknownFrame>().request_ids.size(), 1);
  submit_accepted_request();
  EXPECT_EQ(submit_refused_request(validator.make_request().bytes), ErrorCode::overloaded);
  validator.commit_block({{first.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(first.id));
  submit_accepted_request();
}

void limit_tracking_to_20(Options& options) { options.max_tracked_requests = 20; }
using TrackingShareTest = LimitTest<limit_tracking_to_20>;
TEST_F(TrackingShareTest, TradeKeyAtTheOwnersAddressLeavesItAShare) {
  const crypto::Signer& thief = get_test_signer(FakeValidator::kStrangerIndex);
  exchange::RequestBody body{
      thief.get_public_key(), trader_key, 0, read_unix_time_ms() + 30'000, {exchange::CancelAll{}}};
  std::list<TestWebSocket> connections;
  ServerFrame answer;
  do {
    ASSERT_LE(++body.nonce, 21);
    connections.emplace_back(port).send_frame(
        SubmitFrame{{sign_request(validator.get_chain().get_id(), body, thief).bytes}});
    answer = connections.back().receive_any_frame();
  } while (std::holds_alternative<AcceptedFrame>(answer));
  EXPECT_EQ(std::get<RefusedFrame>(answer).code, ErrorCode::overloaded);
  // The owner's request moves a connection of the trade key to the owner's share.
  connections.front().send_frame(SubmitFrame{{validator.make_request().bytes}});
  EXPECT_TRUE(std::holds_alternative<AcceptedFrame>(connections.front().receive_any_frame()));
  submit_accepted_request();
}

void limit_verification(Options& options) { options.max_unverified_bytes = 0; }
using VerificationLimitTest = LimitTest<limit_verification>;
TEST_F(VerificationLimitTest, RefusesNewRequestsButAnswersResends) {
  const EncodedRequest request = validator.make_request();
  EXPECT_EQ(submit_refused_request(request.bytes), ErrorCode::overloaded);
  validator.commit_block({{request.id}});
  client.send_frame(SubmitFrame{{request.bytes}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(request.id));
}

void limit_verification_queue(Options& options) { options.max_unverified_bytes = 4 * kMebibyte; }
using VerificationQueueTest = LimitTest<limit_verification_queue>;
TEST_F(VerificationQueueTest, RefusesAFloodingConnectionBeforeTheOthers) {
  TestWebSocket flooding_client{port};
  const EncodedRequest request = validator.make_request();
  auto verifier_lock = validator.block_verifier();
  const std::vector<exchange::Action> actions{120, exchange::AddTradeKey{}};
  const SubmitFrame flood{{160, validator.make_request(30'000, FakeValidator::kStrangerIndex, actions).bytes}};
  for (int index = 0; index < 8; ++index) flooding_client.send_frame(flood);
  EXPECT_EQ(flooding_client.receive_frame<RefusedFrame>().code, ErrorCode::overloaded);
  client.send_frame(SubmitFrame{{request.bytes}});
  client.expect_no_frame();
  verifier_lock.unlock();
  EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(request.id));
}

void limit_rate(Options& options) { options.max_account_requests_per_second = 1; }
using RateLimitTest = LimitTest<limit_rate>;
TEST_F(RateLimitTest, RefusesOrdersBeforeCancels) {
  const EncodedRequest cancel = validator.make_request(30'000, FakeValidator::kTraderIndex, {exchange::CancelAll{}});
  const std::vector requests{validator.make_request(), validator.make_request(), cancel};
  client.send_frame(SubmitFrame{{requests[0].bytes, requests[1].bytes, requests[2].bytes}});
  const auto refusal = client.receive_frame<RefusedFrame>();
  EXPECT_EQ(refusal.code, ErrorCode::rate_limited);
  EXPECT_THAT(refusal.request_ids, ElementsAre(requests[1].id));
  EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(requests[0].id, cancel.id));
}

void limit_subscriptions(Options& options) {
  options.max_subscriptions_per_connection = 1;
  options.max_subscriptions = 2;
}
using SubscriptionLimitTest = LimitTest<limit_subscriptions>;
TEST_F(SubscriptionLimitTest, LimitsEachConnectionAndTheirSum) {
  TestWebSocket second_client{port};
  TestWebSocket third_client{port};
  const auto is_subscribed = [](TestWebSocket& subscriber, const Stream& stream) {
    subscriber.send_frame(SubscribeFrame{stream});
    const ServerFrame frame = subscriber.receive_any_frame();
    if (std::holds_alternative<SubscribedFrame>(frame)) return true;
    EXPECT_EQ(std::get<UnsubscribedFrame>(frame).code, ErrorCode::too_many_subscriptions);
    return false;
  };
  EXPECT_TRUE(is_subscribed(client, TradeStream{}));
  EXPECT_FALSE(is_subscribed(client, BookStream{}));
  EXPECT_TRUE(is_subscribed(second_client, BookStream{}));
  EXPECT_FALSE(is_subscribed(third_client, BookStream{}));
}

void limit_queries(Options& options) { options.max_queued_queries = 0; }
using QueryLimitTest = LimitTest<limit_queries>;
TEST_F(QueryLimitTest, RefusesQueriesAndReportsUnknownInsteadOfReadingTheHistory) {
  const EncodedRequest request = validator.make_request();
  validator.commit_block({{request.id}});
  EXPECT_EQ(send_get(port, "/v1/markets").get_field("/code"), "overloaded");
  client.send_frame(SubmitFrame{{request.bytes}});
  EXPECT_THAT(client.receive_frame<UnknownFrame>().request_ids, ElementsAre(request.id));
}

void limit_query_queue(Options& options) { options.max_queued_queries = 32; }
using QueryQueueTest = LimitTest<limit_query_queue>;
TEST_F(QueryQueueTest, LooksUpAResultWhileAnotherClientWatchesInventedIds) {
  const EncodedRequest request = validator.make_request(-5'000);
  validator.commit_block({{request.id}});
  validator.advance_block_time(9'000);
  validator.commit_block({});
  auto history_lock = validator.block_history();
  TestWebSocket flooding_client{port};
  for (std::uint8_t index = 0; index < 100; ++index) {
    flooding_client.send_frame(WatchFrame{{make_request_id(Hash{{index}}, get_expiry_ms(request.id))}});
  }
  EXPECT_EQ(flooding_client.receive_frame<UnknownFrame>().request_ids.size(), 1);
  client.send_frame(WatchFrame{{request.id}});
  client.expect_no_frame();
  history_lock.unlock();
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(request.id));
}

TEST_F(QueryQueueTest, AnswersQueriesWhileManyStreamsWaitForTheHistory) {
  validator.append_block({});
  validator.announce_restored_state();
  const auto read_lock = validator.block_result_reads();
  std::list<TestWebSocket> subscribers;
  while (subscribers.size() < 40) {
    subscribers.emplace_back(port).send_frame(SubscribeFrame{TradeStream{}, Height{1}});
    std::ignore = subscribers.back().receive_frame<SubscribedFrame>();
  }
  EXPECT_EQ(send_get(port, "/v1/markets").status, 200);
}

}  // namespace
}  // namespace furrow::gateway
