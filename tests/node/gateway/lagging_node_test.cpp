#include <thread>

#include "common/clock.h"
#include "gateway/receipts/receipt_server.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

constexpr PeerIndex kPeer = 2;

TEST(LagMonitorTest, MeasuresFromTheOldestMissingCommitAndIgnoresOneStall) {
  using namespace std::chrono_literals;
  LagMonitor lag;
  MonotonicTime now{1h};
  for (std::uint64_t height = 1; height <= 20; ++height) {
    lag.record_proposal({height}, now);
    now += height == 20 ? 30s : 300ms;
    lag.record_chain_height({height}, now);
  }
  EXPECT_EQ(lag.get_commit_delay(), 300ms);
  lag.record_local_height({18});
  EXPECT_EQ(lag.get_deadline(1s), now - 29s);
  lag.record_local_height({20});
  EXPECT_EQ(lag.get_deadline(1s), MonotonicTime::max());
}

// The blocks that the test appends are committed on the chain, and the gateway's own state lacks them.
class LaggingNodeTest : public GatewayTest {
 protected:
  LaggingNodeTest() {
    for (const PeerIndex peer : {1, 3}) validator.deliver_message(LinkChanged{peer, false});
    validator.set_block_time_to_now();
  }

  void start_syncing() { validator.deliver_message(SyncStatus{.is_syncing = true}); }
  void report_chain_height(Height height) {
    validator.deliver_message(
        ConsensusStatus{.is_recovering = false, .health = ChainHealth::healthy, .committed_height = height});
  }

  void answer_as_peer(const RequestId& request_id, Height height) {
    // Retries of earlier requests can precede it.
    while (std::ranges::count(validator.receive_peer_message<ReceiptRequest>().request_ids, request_id) == 0) {
    }
    validator.deliver_message(FromGatewayPeer{kPeer, validator.make_receipt_response(height)});
    const auto committed = client.receive_frame<CommittedFrame>();
    EXPECT_THAT(committed.request_ids, ElementsAre(request_id));
    EXPECT_EQ(verify_proof(committed), height);
  }

  EncodedRequest make_large_request(std::uint8_t signer_index) {
    return validator.make_request(30'000, signer_index, {exchange::kMaxActionsPerRequest, exchange::AddTradeKey{}});
  }

  static bool is_accepted(TestWebSocket& sender, const EncodedRequest& request) {
    sender.send_frame(SubmitFrame{{request.bytes}});
    const ServerFrame frame = sender.receive_any_frame();
    if (std::holds_alternative<AcceptedFrame>(frame)) return true;
    EXPECT_EQ(std::get<RefusedFrame>(frame).code, ErrorCode::syncing);
    return false;
  }
};

TEST_F(LaggingNodeTest, FetchesAReceiptOnceItsOwnCommitIsLateAndReportsItOnce) {
  const EncodedRequest request = submit_accepted_request(true);
  const ExecutionHeader header = validator.append_block({{request.id}});
  report_chain_height(header.height);
  answer_as_peer(request.id, header.height);
  validator.execute_shadow_block(header.height, header.block_id, {{request.id}});
  validator.announce_commit();
  client.expect_no_frame();
}

TEST_F(LaggingNodeTest, AnswersAResendOfAFetchedRequestWithoutSubmittingItAgain) {
  start_syncing();
  const EncodedRequest request = submit_accepted_request();
  const Height height = validator.append_block({{request.id}}).height;
  answer_as_peer(request.id, height);
  client.send_frame(SubmitFrame{{request.bytes}});
  answer_as_peer(request.id, height);
  EXPECT_THAT(validator.list_submitted_ids(), ElementsAre(request.id));
}

TEST_F(LaggingNodeTest, ReportsExpiredOnlyFromItsOwnState) {
  start_syncing();
  const EncodedRequest withheld = submit_accepted_request();
  std::ignore = validator.receive_peer_message<ReceiptRequest>();
  const EncodedRequest later = validator.make_request(50'000);
  ASSERT_TRUE(is_accepted(client, later));
  validator.append_block({{withheld.id}});
  validator.advance_block_time(40'000);
  validator.deliver_message(
      FromGatewayPeer{kPeer, validator.make_receipt_response(validator.append_block({{later.id}}).height)});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(later.id));
  client.expect_no_frame();
  validator.announce_commit();
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(withheld.id));
}

TEST_F(LaggingNodeTest, NeverAnswersAQueryFromBeforeAReportedResult) {
  const EncodedRequest request = submit_accepted_request();
  const Height height = validator.append_block({{request.id}}).height;
  report_chain_height(height);
  answer_as_peer(request.id, height);
  for (const PeerIndex peer : {1, 3}) validator.deliver_message(LinkChanged{peer, true});
  EXPECT_EQ(send_get(port, "/v1/markets").get_field("/code"), "syncing");
  validator.announce_commit();
  EXPECT_EQ(send_get(port, "/v1/markets").get_field("/height"), "1");
}

TEST_F(LaggingNodeTest, AcceptsAnAccountThatTheMissingBlockCreates) {
  validator.add_account(get_test_signer(FakeValidator::kStrangerIndex).get_public_key(), {9});
  report_chain_height(validator.append_block({}).height);
  TestWebSocket new_client{port};
  const EncodedRequest request = validator.make_request(30'000, FakeValidator::kStrangerIndex);
  new_client.send_frame(SubmitFrame{{request.bytes}});
  submit_accepted_request();
  validator.announce_commit();
  EXPECT_THAT(new_client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(request.id));
}

TEST_F(LaggingNodeTest, KeepsTheOrderOfAnAccountWhoseAllowanceOnlyAStaleStateDenies) {
  validator.set_allowance(1);
  validator.commit_block({});
  report_chain_height(Height{2});
  const std::vector requests{make_large_request(FakeValidator::kTraderIndex), validator.make_request()};
  client.send_frame(SubmitFrame{{requests[0].bytes, requests[1].bytes}});
  EXPECT_EQ(client.receive_frame<AcceptedFrame>().request_ids.size(), 2);
  EXPECT_THAT(validator.list_submitted_ids(), ElementsAre(requests[0].id, requests[1].id));
}

TEST_F(LaggingNodeTest, KeepsTheOrderOfAConnectionAcrossAccounts) {
  validator.add_account(get_test_signer(FakeValidator::kStrangerIndex).get_public_key(), {9});
  const std::vector requests{validator.make_request(30'000, FakeValidator::kStrangerIndex), validator.make_request()};
  report_chain_height(validator.append_block({}).height);
  client.send_frame(SubmitFrame{{requests[0].bytes, requests[1].bytes}});
  EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(requests[0].id, requests[1].id));
  EXPECT_THAT(validator.list_submitted_ids(), ElementsAre(requests[0].id, requests[1].id));
}

TEST_F(LaggingNodeTest, FetchesAWatchedReceiptWhileAnotherClientWatchesInventedIds) {
  start_syncing();
  const RequestId request_id = validator.make_request().id;
  WatchFrame invented;
  for (std::size_t index = 0; index < 2'100; ++index) {
    invented.request_ids.push_back(make_request_id(hash_values(Domain::request, index), get_expiry_ms(request_id)));
  }
  TestWebSocket flooding_client{port};
  flooding_client.send_frame(invented);
  flooding_client.expect_no_frame();
  client.send_frame(WatchFrame{{request_id}});
  answer_as_peer(request_id, validator.append_block({{request_id}}).height);
}

TEST_F(LaggingNodeTest, AdmitsMoreOfAnUnknownAccountAsItsRequestsExecute) {
  start_syncing();
  const std::size_t size_bytes = make_large_request(0).bytes.size();
  std::vector<TestReceipt> receipts;
  for (int round = 0; receipts.size() * size_bytes <= AdmissionPolicy::kMinOptimisticBytes; ++round) {
    ASSERT_LT(round, 10);
    std::vector<SubmitFrame> frames(2);
    for (SubmitFrame& frame : frames) {
      while (frame.requests.size() < 100)
        frame.requests.push_back(make_large_request(FakeValidator::kStrangerIndex).bytes);
    }
    validator.commit_block(receipts);
    if (!receipts.empty()) std::ignore = client.receive_frame<CommittedFrame>();
    receipts.clear();
    for (const SubmitFrame& frame : frames) client.send_frame(frame);
    for (std::size_t refused_count = 0; receipts.size() + refused_count < 200;) {
      const ServerFrame frame = client.receive_any_frame();
      if (const auto* refusal = std::get_if<RefusedFrame>(&frame)) {
        refused_count += refusal->request_ids.size();
      } else {
        for (const RequestId& request_id : std::get<AcceptedFrame>(frame).request_ids) receipts.push_back({request_id});
      }
    }
  }
}

TEST_F(LaggingNodeTest, LimitsAFloodOfUnknownAccountsBeyondTheirExpiryAndServesOthers) {
  start_syncing();
  TestWebSocket flooding_client{port};
  const std::size_t size_bytes = make_large_request(0).bytes.size();
  for (std::uint8_t count = 0; is_accepted(flooding_client, make_large_request(20 + count)); ++count) {
    ASSERT_LT(count * size_bytes, AdmissionPolicy::kMinOptimisticBytes);
  }
  EXPECT_TRUE(is_accepted(client, make_large_request(FakeValidator::kStrangerIndex)));
  validator.advance_block_time(600'000);
  validator.commit_block({});
  std::ignore = flooding_client.receive_frame<ExpiredFrame>();
  validator.set_block_time_to_now();
  validator.commit_block({});
  EXPECT_FALSE(is_accepted(flooding_client, make_large_request(FakeValidator::kStrangerIndex)));
}

TEST_F(LaggingNodeTest, LimitsTheReplayOfRequestsThatItsStateHasNotSeenExecute) {
  start_syncing();
  for (std::size_t size_bytes = 0;;) {
    const EncodedRequest request = make_large_request(FakeValidator::kTraderIndex);
    const Height height = validator.append_block({{request.id}}).height;
    report_chain_height(height);
    if (!is_accepted(client, request)) break;
    answer_as_peer(request.id, height);
    ASSERT_LT(size_bytes += request.bytes.size(), AdmissionPolicy::kMinOptimisticBytes);
  }
  TestWebSocket owner{port};
  EXPECT_TRUE(is_accepted(owner, validator.make_request()));
}

TEST_F(LaggingNodeTest, AdmitsAClientWhoseRequestsCommittedElsewhereDuringItsOwnPause) {
  start_syncing();
  std::this_thread::sleep_for(Environment::kMinPause);
  std::vector<EncodedRequest> requests;
  std::vector<TestReceipt> receipts;
  for (std::size_t size_bytes = 0; size_bytes < AdmissionPolicy::kMinOptimisticBytes;) {
    size_bytes += requests.emplace_back(make_large_request(FakeValidator::kTraderIndex)).bytes.size();
    receipts.push_back({requests.back().id});
  }
  const MonotonicTime resume_time = read_monotonic_time();
  report_chain_height(validator.append_block(receipts).height);
  for (const EncodedRequest& request : requests) ASSERT_TRUE(is_accepted(client, request));
  const bool was_in_time = read_monotonic_time() < resume_time + Environment::kMinPause;
  validator.announce_commit();
  for (std::size_t count = 0; count < requests.size();)
    count += client.receive_frame<CommittedFrame>().request_ids.size();
  EXPECT_TRUE(is_accepted(client, make_large_request(FakeValidator::kTraderIndex)) || !was_in_time);
}

TEST_F(LaggingNodeTest, StopsLimitingAClientOnceItsStateIsNoLongerStale) {
  start_syncing();
  while (is_accepted(client, make_large_request(FakeValidator::kStrangerIndex))) {
  }
  validator.deliver_message(SyncStatus{.is_syncing = false});
  validator.set_block_time_to_now();
  const MonotonicTime lag_time = read_monotonic_time();
  report_chain_height(validator.commit_block({}).height + 1);
  std::this_thread::sleep_for(2 * Environment::kMaxNormalLag);
  EXPECT_TRUE(is_accepted(client, make_large_request(FakeValidator::kTraderIndex)) ||
              read_monotonic_time() >= lag_time + Environment::kStaleLag);
}

TEST(StartingNodeTest, HoldsASubmissionUntilItHasAQuorumOrTheTimeoutEnds) {
  for (const bool gets_quorum : {true, false}) {
    const MonotonicTime timeout_time = read_monotonic_time() + Environment::kStartupTimeout;
    FakeValidator validator{{}, 250, kDefaultUplinkBytesPerS, ErrorCode::no_quorum};
    TestWebSocket client{validator.get_gateway().get_listen_port()};
    client.send_frame(SubmitFrame{{validator.make_request().bytes}});
    EXPECT_EQ(send_get(validator.get_gateway().get_listen_port(), "/v1/status").get_field("/refusal"), "no_quorum");
    if (gets_quorum) validator.deliver_message(AdmissionChanged{});
    const bool was_in_time = gets_quorum && read_monotonic_time() < timeout_time;
    const bool is_refused = std::holds_alternative<RefusedFrame>(client.receive_any_frame());
    EXPECT_TRUE(is_refused ? !was_in_time && read_monotonic_time() >= timeout_time : gets_quorum);
  }
}

TEST(StartingNodeTest, NeverCallsAStoredRequestUnknown) {
  FakeValidator validator{{}, 250, kDefaultUplinkBytesPerS, ErrorCode::recovering};
  const std::uint16_t port = validator.get_gateway().get_listen_port();
  const RequestId request_id = validator.make_request().id;
  validator.append_block({{request_id}});
  TestWebSocket client{port};
  client.send_frame(WatchFrame{{request_id}});
  EXPECT_EQ(send_get(port, fmt::format("/v1/requests/{}", request_id)).get_field("/code"), "recovering");
  validator.finish_startup();
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(request_id));
}

TEST(StartingNodeTest, AnswersTheFramesThatFollowAHeldWatch) {
  FakeValidator validator{{}, 250, kDefaultUplinkBytesPerS, ErrorCode::recovering};
  TestWebSocket client{validator.get_gateway().get_listen_port()};
  client.send_frame(WatchFrame{{validator.make_request().id}});
  client.send_frame(SubmitFrame{{validator.make_request().bytes}});
  EXPECT_EQ(client.receive_frame<RefusedFrame>().code, ErrorCode::recovering);
}

TEST_F(GatewayTest, CallsNoStoredRequestUnknownDuringTheReplay) {
  const EncodedRequest expired = validator.make_request(-1'000);
  validator.append_block({{expired.id}});
  validator.announce_history();
  validator.deliver_message(SyncStatus{.is_syncing = true});
  validator.deliver_message(AdmissionChanged{ErrorCode::recovering});
  EXPECT_EQ(send_get(port, fmt::format("/v1/requests/{}", expired.id)).status, 503);
  // A connection's requests are handled in order, so the refusal shows that the resend has been handled.
  client.send_frame(SubmitFrame{{expired.bytes, validator.make_request(3'600'000).bytes}});
  std::ignore = client.receive_frame<RefusedFrame>();
  validator.announce_commit();
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(expired.id));
}

TEST(LaggingFollowerTest, PresentsOnlyARecentStateAsCurrent) {
  FakeValidator follower{{.upstreams = {kPeer}}};
  follower.deliver_message(LinkChanged{kPeer, true});
  follower.set_peer_height(Height{});
  const std::uint16_t port = follower.get_gateway().get_listen_port();
  // At height 0, and then at a block that is 10 s old.
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(send_get(port, "/readyz").get_field("/reason"), "syncing");
    EXPECT_EQ(send_get(port, "/v1/orders/5").get_field("/code"), "syncing");
    const EncodedRequest request = follower.make_request(30'000, FakeValidator::kStrangerIndex);
    EXPECT_EQ(send_post(port, "/v1/requests", json::format_record(request.bytes)).status, 202);
    follower.commit_block({});
  }
  follower.set_block_time_to_now();
  follower.commit_block({});
  EXPECT_EQ(send_get(port, "/v1/orders/5").get_field("/code"), "not_found");
}

TEST(LaggingFollowerTest, DoesNotCountTheTimeOfACommitAsLag) {
  constexpr UnixTimeMs kIntervalMs = 10'000;
  FakeValidator follower{{.upstreams = {kPeer}}, kIntervalMs};
  const UnixTimeMs block_time_ms = follower.commit_block({}).time_ms;
  follower.advance_block_time(read_unix_time_ms() - 13 * kIntervalMs - block_time_ms);
  for (int index = 0; index < 8; ++index) {
    follower.advance_block_time(kIntervalMs);
    follower.commit_block({});
  }
  EXPECT_EQ(send_get(follower.get_gateway().get_listen_port(), "/v1/markets").status, 200);
}

TEST(LaggingFollowerTest, CallsNoCommittedRequestUnknownWhileItsPeerIsSlow) {
  FakeValidator follower{{.upstreams = {kPeer}}, 10'000};
  follower.deliver_message(LinkChanged{kPeer, true});
  follower.set_block_time_to_now();
  follower.commit_block({});
  const RequestId request_id = follower.make_request().id;
  const auto fetch_request_type = [&] {
    return send_get(follower.get_gateway().get_listen_port(), fmt::format("/v1/requests/{}", request_id))
        .get_field("/type");
  };
  follower.append_block({{request_id}});
  EXPECT_EQ(fetch_request_type(), "refused");
  follower.announce_commit();
  EXPECT_EQ(fetch_request_type(), "committed");
}

TEST(LaggingFollowerTest, RefusesOnlyTheRequestsThatItsFastClockExpires) {
  using namespace std::chrono_literals;
  constexpr std::int64_t kClockSkewMs = 6'000;
  FakeValidator follower{{.upstreams = {kPeer}}, 10'000};
  UnixTimeMs block_time_ms = follower.commit_block({}).time_ms;
  // The gateway reads the real clocks, and needs 5 s of commits.
  for (const auto delay : {0ms, 5'100ms}) {
    std::this_thread::sleep_for(delay);
    follower.advance_block_time(read_unix_time_ms() - kClockSkewMs - block_time_ms);
    block_time_ms = follower.commit_block({}).time_ms;
  }
  const auto submit_request = [&](std::int64_t lifetime_ms) {
    return send_post(follower.get_gateway().get_listen_port(), "/v1/requests",
                     json::format_record(follower.make_request(lifetime_ms - kClockSkewMs).bytes));
  };
  EXPECT_EQ(submit_request(30'000).status, 202);
  EXPECT_EQ(submit_request(3'000).get_field("/code"), "clock_skew");
}

TEST(LaggingFollowerTest, RefusesQueriesWithoutACommitForTheMaximumLag) {
  FakeValidator follower{{.upstreams = {kPeer}}};
  follower.deliver_message(LinkChanged{kPeer, true});
  follower.set_peer_height(Height{});
  const std::uint16_t port = follower.get_gateway().get_listen_port();
  follower.set_block_time_to_now();
  follower.commit_block({});
  EXPECT_EQ(send_get(port, "/v1/orders/5").get_field("/code"), "not_found");
  std::this_thread::sleep_for(std::chrono::milliseconds{3'500});
  EXPECT_EQ(send_get(port, "/v1/orders/5").get_field("/code"), "syncing");
  follower.commit_block({});
  EXPECT_EQ(send_get(port, "/v1/orders/5").get_field("/code"), "syncing");
  follower.set_block_time_to_now();
  follower.commit_block({});
  EXPECT_EQ(send_get(port, "/v1/orders/5").get_field("/code"), "not_found");
}

TEST(LaggingFollowerTest, RefusesQueriesWhileEveryCommitArrivesLaterThanTheMaximumLag) {
  using namespace std::chrono_literals;
  constexpr UnixTimeMs kDeliveryDelayMs = 3'500;
  FakeValidator follower{{.upstreams = {kPeer}}};
  const std::uint16_t port = follower.get_gateway().get_listen_port();
  UnixTimeMs block_time_ms = follower.commit_block({}).time_ms;
  // The gateway reads the real clocks. The loop outlasts its temporary refusals after a start.
  const MonotonicTime deadline = read_monotonic_time() + 5s;
  std::string error_code = "syncing";
  while (error_code == "syncing" && read_monotonic_time() < deadline) {
    std::this_thread::sleep_for(50ms);
    follower.advance_block_time(read_unix_time_ms() - kDeliveryDelayMs - block_time_ms);
    block_time_ms = follower.commit_block({}).time_ms;
    ASSERT_GT(read_unix_time_ms(), block_time_ms + 3'000);
    error_code = send_get(port, "/v1/orders/5").get_field("/code");
  }
  EXPECT_EQ(error_code, "syncing");
}

TEST_F(LaggingNodeTest, ReportsOnlyTheFinalStatusOfAnUnconfirmedRequest) {
  validator.set_admission_unconfirmed();
  const EncodedRequest request = validator.make_request();
  for (int submission_count = 0; submission_count < 2; ++submission_count) {
    client.send_frame(SubmitFrame{.requests = {request.bytes}});
    client.expect_no_frame();
  }
  validator.commit_block({{request.id}});
  EXPECT_TRUE(std::holds_alternative<CommittedFrame>(client.receive_any_frame()));
}

class ReceiptServerTest : public GatewayTest {
 protected:
  ReceiptServerTest() {
    for (const PeerIndex peer : {1, 2, 3}) validator.deliver_message(LinkChanged{peer, false});
  }

  void request_receipt(const RequestId& request_id, PeerIndex peer = kPeer) {
    validator.deliver_message(FromGatewayPeer{peer, ReceiptRequest{{request_id}}});
  }
};

TEST_F(ReceiptServerTest, SendsAReceiptAtItsCommitOrAtOnce) {
  const RequestId request_id = validator.make_request().id;
  request_receipt(request_id);
  const Height height = validator.commit_block({{request_id}}).height;
  EXPECT_EQ(validator.receive_peer_message<ReceiptResponse>(), validator.make_receipt_response(height));
  request_receipt(request_id);
  EXPECT_EQ(validator.receive_peer_message<ReceiptResponse>(), validator.make_receipt_response(height));
}

TEST_F(ReceiptServerTest, SplitsLargeReceiptsIntoSeveralResponses) {
  const std::vector request_ids{validator.make_request().id, validator.make_request().id};
  for (const RequestId& request_id : request_ids) request_receipt(request_id);
  const std::vector<Event> fills(7 * kMebibyte / 2 / encode(make_fill(1)).size(), make_fill(1));
  const Height height = validator.commit_block({{request_ids[0], fills}, {request_ids[1], fills}}).height;
  const std::deque<GatewayPeerMessage> messages = validator.take_peer_messages();
  ASSERT_EQ(messages.size(), 2);
  for (std::size_t index = 0; index < 2; ++index) {
    EXPECT_LT(encode(messages[index]).size(), kMaxBulkMessageBytes);
    EXPECT_TRUE(std::get<ReceiptResponse>(messages[index]).pages.at(0) ==
                validator.make_receipt_response(height).pages[index]);
  }
}

TEST_F(ReceiptServerTest, RefusesWhileItIsBehindAndFetchesNothingForPeers) {
  validator.deliver_message(LinkChanged{kPeer, true});
  request_receipt(validator.make_request().id);
  validator.deliver_message(SyncStatus{.is_syncing = true});
  request_receipt(validator.make_request().id);
  EXPECT_THAT(validator.take_peer_messages(), ElementsAre(ReceiptRefusal{}));
}

TEST_F(ReceiptServerTest, ForgetsTheRequestsOfAnEarlierLink) {
  const RequestId request_id = validator.make_request().id;
  request_receipt(request_id);
  validator.deliver_message(LinkChanged{kPeer, false});
  validator.commit_block({{request_id}});
  EXPECT_TRUE(validator.take_peer_messages().empty());
}

TEST_F(ReceiptServerTest, LimitsInventedIdsForEachPeer) {
  for (std::uint64_t count = 0; validator.take_peer_messages().empty();) {
    ASSERT_LE(count, ReceiptServer::kMaxWatchedCountPerPeer);
    const UnixTimeMs expiry_ms = get_expiry_ms(validator.make_request().id);
    ReceiptRequest request;
    while (request.request_ids.size() < ReceiptRequest::kMaxCount) {
      request.request_ids.push_back(make_request_id(hash_values(Domain::request, ++count), expiry_ms));
    }
    validator.deliver_message(FromGatewayPeer{kPeer, request});
  }
  const RequestId request_id = submit_accepted_request().id;
  request_receipt(request_id, kPeer + 1);
  const Height height = validator.commit_block({{request_id}}).height;
  EXPECT_THAT(validator.take_peer_messages(), ElementsAre(validator.make_receipt_response(height)));
}

TEST_F(ReceiptServerTest, SearchesNoHistoryAndLimitsTheLookupsOfAPeer) {
  const RequestId request_id = validator.make_request().id;
  validator.commit_block({{request_id}});
  const std::uint16_t admin_port = *validator.get_gateway().get_admin_port();
  const auto count_lookups = [&] {
    const std::string metrics = send_get(admin_port, "/metrics").body;
    const auto get_value = [&](std::string_view name) {
      return std::stoi(metrics.substr(metrics.rfind(name) + name.size()));
    };
    return get_value("gateway_lookup_requests") + get_value("gateway_served_receipts_total");
  };
  const auto history_lock = validator.block_history();
  request_receipt(validator.make_request(-20'000).id);
  EXPECT_EQ(count_lookups(), 0);
  for (int count = 0; count < 2'000; ++count) request_receipt(request_id);
  EXPECT_GE(count_lookups(), ReceiptServer::kLookupBurst);
  EXPECT_LT(count_lookups(), 1'000);
}

TEST(ReceiptBudgetTest, RefusesAPeerThatHasUsedUpItsShareOfTheUplink) {
  FakeValidator validator{{}, 250, 10'000};
  const std::vector<Event> events{4'000, make_fill(1)};
  for (int count = 0; count < 3; ++count) {
    const RequestId request_id = validator.make_request().id;
    validator.deliver_message(FromGatewayPeer{kPeer, ReceiptRequest{{request_id}}});
    validator.commit_block({{request_id, events}});
    EXPECT_EQ(std::holds_alternative<ReceiptRefusal>(validator.take_peer_messages().at(0)), count == 2);
  }
}

}  // namespace
}  // namespace furrow::gateway
