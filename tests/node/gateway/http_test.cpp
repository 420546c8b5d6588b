#include <future>

#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

class HttpTest : public GatewayTest {
 protected:
  static std::string format_request(const EncodedRequest& request) {
    return json::format_record(*decode<SignedRequest>(request.bytes));
  }

  std::string account_path = fmt::format("/v1/accounts/{}", trader_key);
  std::uint16_t admin_port = *validator.get_gateway().get_admin_port();
};

TEST_F(HttpTest, SubmitsARequestAndReportsItsStatus) {
  const EncodedRequest request = validator.make_request();
  const std::string path = fmt::format("/v1/requests/{}", request.id);
  EXPECT_EQ(send_get(port, path).get_field("/status"), "unknown");
  const TestResponse accepted = send_post(port, "/v1/requests", format_request(request));
  EXPECT_EQ(accepted.status, 202);
  EXPECT_EQ(accepted.get_field("/request_ids/0"), fmt::format("{}", request.id));
  EXPECT_EQ(send_get(port, path).get_field("/status"), "pending");

  validator.commit_block({{request.id, {make_placed(kTrader, 1)}}});
  const TestResponse committed = send_get(port, path);
  EXPECT_EQ(committed.get_field("/status"), "committed");
  EXPECT_EQ(committed.get_field("/receipts/0/events/0/type"), "order_placed");
  const EventProof proof{*json::parse_record<FinalityProof>(committed.get_field("/finality")),
                         *json::parse_record<std::vector<PageProof>>(committed.get_field("/pages"))};
  EXPECT_EQ(fmt::format("{}", verify_proof(proof)), committed.get_field("/height"));
}

TEST_F(HttpTest, AcceptsEachFormOfATarget) {
  for (const char* target : {"/v1/markets/0/book?depth=%35", "/v1/m%61rkets/%30/", "/v1/markets?", "/?utm_source=x",
                             "http://localhost/v1/markets/0/book?depth=5&", "http://localhost"}) {
    EXPECT_EQ(send_get(port, target).status, 200) << target;
  }
  EXPECT_EQ(send_get(port, "/v1/markets%2f0").status, 404);
  for (const char* target : {"/v1/markets/%3", "v1/markets", "/v1/markets?%ff%00=1", "/v1/markets/%ff"})
    EXPECT_EQ(send_get(port, target).get_field("/code"), "malformed") << target;
}

TEST_F(HttpTest, ServesAPageWithAnyQueryThatBrowsersSend) {
  for (const char* target : {"/trade.html?source=a|b", "/?a[0]={^`\\}", "/?discount=10%", "/?a=%zz%4"})
    EXPECT_EQ(send_get(port, target).status, 200) << target;
  EXPECT_EQ(send_get(port, "/v1/markets/0/book?depth=5%").get_field("/code"), "malformed");
}

TEST_F(HttpTest, WaitsForTheFinalStatusOnRequest) {
  const EncodedRequest request = validator.make_request();
  auto response = std::async(send_post, port, "/v1/requests?wait=true", format_request(request));
  while (validator.list_submitted_ids().empty()) std::this_thread::yield();
  validator.commit_block({{request.id}});
  EXPECT_EQ(response.get().get_field("/status"), "committed");
}

TEST_F(HttpTest, KeepsWaitingAfterASkip) {
  const EncodedRequest request =
      validator.make_request(30'000, FakeValidator::kTraderIndex, {exchange::Sequence{UINT64_MAX, 0}});
  auto response = std::async(send_post, port, "/v1/requests?wait=true", format_request(request));
  while (validator.list_submitted_ids().empty()) std::this_thread::yield();
  submit_accepted_request();  // The mempool answers in order.
  validator.deliver_message(RequestsIgnored{{request.id}});
  validator.commit_block({{request.id}});
  EXPECT_EQ(response.get().get_field("/status"), "committed");
}

TEST_F(HttpTest, SpeaksJsonOverAWebSocket) {
  TestWebSocket json_client{port, false};
  const EncodedRequest request = validator.make_request();
  json_client.send_message(R"({"type":"subscribe","stream":{"type":"trades"}})");
  EXPECT_EQ(json_client.receive_json().get_field("/type"), "subscribed");
  json_client.send_message(
      fmt::format(R"({{"type":"submit","send_pending_results":true,"requests":[{}]}})", format_request(request)));
  EXPECT_EQ(json_client.receive_json().get_field("/status"), "pending");
  const ExecutionHeader header = validator.append_block({{request.id, {make_fill(3)}}});
  validator.execute_shadow_block(header.height, header.block_id, {{request.id, {make_fill(3)}}});
  validator.announce_commit();
  EXPECT_EQ(json_client.receive_json().get_field("/receipts/0/events/0/trade_id"), "0");
  EXPECT_EQ(json_client.receive_json().get_field("/receipts/0/events/0/trade_id"), "3");
  EXPECT_EQ(json_client.receive_json().get_field("/events/0/trade_id"), "3");
  json_client.send_message(R"({"type":"submit","requests":[{"body":{"nonce":-1}}]})");
  EXPECT_THAT(json_client.receive_json().get_field("/message"), HasSubstr("requests[0]: body.nonce"));
}

TEST_F(HttpTest, NamesTheCauseOfEachBadRequest) {
  EXPECT_THAT(send_post(port, "/v1/requests", "{").get_field("/message"), HasSubstr("invalid JSON"));
  EXPECT_THAT(send_post(port, "/v1/requests", R"({"bdy":1})").get_field("/message"), HasSubstr("bdy"));
  EXPECT_EQ(send_post(port, "/v1/requests", std::string(kMebibyte, ' ')).status, 413);
  EXPECT_EQ(send_get(port, "/" + std::string(20'000, 'a')).status, 413);
  EXPECT_EQ(exchange_bytes(port, "\x01\x02\r\n\r\n").status, 400);
  EXPECT_EQ(send_get(port, "/v1/nothing").status, 404);
  EXPECT_THAT(send_get(port, "/v1/blocks/x").get_field("/message"), HasSubstr("height: expected an integer"));
  EXPECT_THAT(send_get(port, "/v1/markets/0/book?deep=1").get_field("/message"), HasSubstr("deep"));
  EXPECT_THAT(send_get(port, "/v1/markets/0/book?depth=0").get_field("/message"), HasSubstr("depth is 0"));
  EXPECT_EQ(send_get(port, "/v1/markets?\xff=1").get_field("/code"), "malformed");
}

TEST_F(HttpTest, ServesBlocksIncludingSkippedHeights) {
  const ExecutionHeader first = validator.commit_block({{{}, {make_fill(1)}}, {{}, {make_fill(2)}}});
  validator.advance_block_time(5'000);
  validator.append_block({}, 2);
  validator.announce_commit();
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/committed_height"), "4");
  EXPECT_EQ(send_get(port, "/v1/blocks/1").get_field("/block_id"), fmt::format("{}", first.block_id));
  EXPECT_EQ(send_get(port, "/v1/blocks/2").get_field("/block_id"), "null");
  EXPECT_EQ(send_get(port, "/v1/blocks/2").get_field("/state_hash"), fmt::format("{}", first.state_hash));
  EXPECT_EQ(send_get(port, "/v1/blocks/2/results").status, 404);
  EXPECT_EQ(send_get(port, "/v1/blocks/5").status, 404);
  EXPECT_EQ(
      decode<FullBlock>(as_byte_view(send_get(port, "/v1/blocks/1/requests?format=binary").body))->block.get_digest(),
      first.block_id);
  EXPECT_EQ(send_get(port, "/v1/blocks/1/finality").get_field("/certificate/data/committed_header/height"), "1");
  EXPECT_EQ(send_get(port, "/v1/blocks/1/results?limit=1").get_field("/next_cursor"), "1");
  EXPECT_EQ(send_get(port, "/v1/blocks/1/results?cursor=1").get_field("/receipts/0/events/0/trade_id"), "2");
  validator.prune_history_below(Height{2});
  EXPECT_EQ(send_get(port, "/v1/blocks/1").get_field("/code"), "history_unavailable");
}

TEST_F(HttpTest, ServesTheStateWithItsHeight) {
  validator.commit_block({});
  EXPECT_EQ(send_get(port, account_path).get_field("/height"), "1");
  EXPECT_EQ(send_get(port, account_path + "/positions").get_field("/positions/0/size"), "-3");
  EXPECT_EQ(send_get(port, account_path + "/orders?cursor=5&limit=10").get_field("/next_cursor"), "15");
  EXPECT_EQ(send_get(port, account_path + "/orders/1").get_field("/account"), "7");
  EXPECT_EQ(send_get(port, "/v1/orders/1").get_field("/order_id"), "1");
  EXPECT_EQ(send_get(port, "/v1/markets").get_field("/markets/1/symbol"), "M1-PERP");
  EXPECT_EQ(send_get(port, "/v1/markets/1/book").get_field("/bids/0/price"), "100");
  EXPECT_EQ(send_get(port, "/v1/genesis").get_field("/chain_id"), fmt::format("{}", validator.get_chain().get_id()));
  for (const std::string& path : {account_path + "/orders/2", std::string{"/v1/orders/2"},
                                  std::string{"/v1/markets/2/book"}, fmt::format("/v1/accounts/{}", PublicKey{})}) {
    EXPECT_EQ(send_get(port, path).get_field("/code"), "not_found") << path;
  }
}

TEST_F(HttpTest, PagesThroughFillsFromTheLatest) {
  validator.commit_block({{{}, {make_fill(1)}}});
  validator.commit_block({});
  validator.commit_block({{{}, {make_fill(2, Height{1}), make_placed(kTrader, 3), make_fill(3, Height{1})}}});
  const TestResponse first_page = send_get(port, account_path + "/fills?limit=2&proofs=true");
  EXPECT_EQ(first_page.get_field("/blocks/0/fills/1/trade_id"), "3");
  EXPECT_EQ(verify_proof(*json::parse_record<EventProof>(first_page.get_field("/blocks/0/proof"))), Height{3});
  EXPECT_EQ(first_page.get_field("/next_cursor"), "1");
  const TestResponse last_page = send_get(port, account_path + "/fills?cursor=1");
  EXPECT_EQ(last_page.get_field("/blocks/0/fills/0/trade_id"), "1");
  EXPECT_EQ(last_page.get_field("/next_cursor"), "null");
  EXPECT_EQ(send_get(port, account_path + "/fills?cursor=2").status, 400);
}

TEST_F(HttpTest, RefusesTheCurrentStateButServesTheHistoryWhileCatchingUp) {
  validator.commit_block({});
  validator.deliver_message(SyncStatus{.progress = "blocks: 1 of 9"});
  EXPECT_EQ(send_get(port, account_path).get_field("/code"), "syncing");
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/syncing"), "true");
  EXPECT_THAT(send_get(port, "/readyz").get_field("/message"), HasSubstr("blocks: 1 of 9"));
  validator.deliver_message(ConsensusStatus{});
  EXPECT_EQ(send_get(port, "/v1/markets").get_field("/code"), "recovering");
  EXPECT_EQ(send_get(port, "/v1/blocks/1").status, 200);
}

TEST_F(HttpTest, ReportsVotingOnlyOnceExecutionHasCaughtUp) {
  validator.deliver_message(SyncStatus{.is_syncing = true});
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/voting"), "false");
  EXPECT_FALSE(validator.is_voting_reported());
  validator.deliver_message(SyncStatus{.is_syncing = true, .is_saving_state = true});
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/voting"), "true");
  EXPECT_TRUE(validator.is_voting_reported());
}

TEST_F(HttpTest, CountsOnlyLinkedPeersThatReportVoting) {
  const auto fetch_count = [&] { return send_get(port, "/v1/status").get_field("/voting_peer_count"); };
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/connected_peer_count"), "3");
  EXPECT_EQ(fetch_count(), "0");
  // Peer 4 is a follower.
  for (const PeerIndex peer : {1, 2, 3, 4}) validator.deliver_message(FromGatewayPeer{peer, VotingStatus{true}});
  EXPECT_EQ(fetch_count(), "3");
  validator.deliver_message(FromGatewayPeer{1, VotingStatus{false}});
  validator.deliver_message(LinkChanged{2, false});
  validator.deliver_message(LinkChanged{2, true});
  EXPECT_EQ(fetch_count(), "1");
  EXPECT_THAT(send_get(admin_port, "/metrics").body, HasSubstr("furrow_peer_voting_validators 1\n"));
}

TEST_F(HttpTest, IsNotReadyButServesTheStateWhileBackfilling) {
  validator.commit_block({});
  validator.deliver_message(SyncStatus{.is_syncing = false, .is_backfilling = true, .missing_height_count = 7});
  EXPECT_EQ(send_get(admin_port, "/readyz").get_field("/reason"), "backfilling");
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/missing_height_count"), "7");
  EXPECT_EQ(send_get(port, account_path).status, 200);
}

TEST_F(HttpTest, ShowsWithheldCommitsOnlyOnceTheirStateIsDurable) {
  ExecutionHeader header;
  for (int index = 0; index < 2; ++index) {
    header = validator.append_block({});
    validator.withhold_commit();
  }
  for (const char* const path : {"/v1/blocks/1", "/v1/blocks/1/results", "/v1/blocks/1/requests", "/v1/finality"}) {
    EXPECT_EQ(send_get(port, path).status, 404) << path;
  }
  validator.deliver_message(StoreRestoredState{.header = header});
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/committed_height"), "2");
}

TEST_F(HttpTest, AnswersAnUnconfirmedSubmissionAtOnce) {
  validator.set_admission_unconfirmed();
  const std::string body = format_request(validator.make_request());
  const auto wait_timeout_end = std::chrono::steady_clock::now() + std::chrono::seconds{25};
  for (int submission_count = 0; submission_count < 2; ++submission_count) {
    EXPECT_EQ(send_post(port, "/v1/requests", body).get_field("/type"), "unknown");
  }
  EXPECT_LT(std::chrono::steady_clock::now(), wait_timeout_end);
}

TEST_F(HttpTest, GivesTheReasonWhenNotReady) {
  validator.commit_block({});
  EXPECT_EQ(send_get(admin_port, "/readyz").status, 200);
  validator.deliver_message(AdmissionChanged{ErrorCode::no_quorum});
  EXPECT_EQ(send_get(admin_port, "/readyz").status, 503);
  EXPECT_EQ(send_get(admin_port, "/readyz").get_field("/reason"), "no_quorum");
  EXPECT_EQ(send_get(admin_port, "/livez").status, 200);
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/accepting_orders"), "false");
}

TEST_F(HttpTest, ServesMetricsOnTheAdminListenerOnly) {
  submit_refused_request(Bytes{1});
  EXPECT_THAT(send_get(admin_port, "/metrics").body,
              HasSubstr(R"(furrow_requests_refused_total{reason="malformed"} 1)"));
  EXPECT_EQ(send_get(port, "/metrics").status, 404);
}

TEST_F(HttpTest, AllowsOtherOriginsOnTheClientListenerOnly) {
  EXPECT_TRUE(send_get(port, "/livez").allows_any_origin);
  EXPECT_FALSE(send_get(admin_port, "/livez").allows_any_origin);
  EXPECT_FALSE(exchange_bytes(admin_port, "OPTIONS /metrics HTTP/1.1\r\n\r\n").allows_any_origin);
}

TEST_F(HttpTest, AcceptsAQueryStringOnTheWebSocketPath) {
  TestWebSocket other_client{port, true, {}, "/v1/ws?x=1"};
  other_client.send_frame(SubscribeFrame{TradeStream{}});
  EXPECT_EQ(other_client.receive_frame<SubscribedFrame>().from_height, Height{1});
}

TEST_F(HttpTest, KeepsTheOrderOfLargeAndSmallJsonMessages) {
  const std::vector<exchange::Action> actions{200, exchange::PlaceOrder{}};
  const std::vector requests{validator.make_request(30'000, FakeValidator::kTraderIndex, actions),
                             validator.make_request(),
                             validator.make_request(30'000, FakeValidator::kTraderIndex, actions)};
  TestWebSocket json_client{port, false};
  for (const EncodedRequest& request : std::span{requests}.first(2)) {
    json_client.send_message(fmt::format(R"({{"type":"submit","requests":[{}]}})", format_request(request)));
  }
  while (validator.list_submitted_ids().size() < 2) std::this_thread::yield();
  EXPECT_EQ(send_post(port, "/v1/requests", format_request(requests[2])).status, 202);
  EXPECT_THAT(validator.list_submitted_ids(), ElementsAre(requests[0].id, requests[1].id, requests[2].id));
}

TEST_F(HttpTest, ShowsEachStageOfThePipeline) {
  const ExecutionHeader committed = validator.commit_block({});
  Hash parent_id = committed.block_id;
  validator.deliver_message(BlockProposed{Block{BlockContent{.height = {1}}}});
  for (Height height{2}; height <= Height{4}; height = height + 1) {
    const Block block{BlockContent{.height = height, .parent_id = parent_id}};
    parent_id = block.get_digest();
    validator.deliver_message(BlockProposed{block});
  }
  validator.deliver_message(ConsensusStatus{.certified_height = {3}, .locked_height = {2}});
  validator.deliver_message(LinkChanged{2, true});
  const TestResponse pipeline = send_get(port, "/v1/pipeline");
  std::vector<std::string> stages;
  while (stages.size() < 5) stages.push_back(pipeline.get_field(fmt::format("/blocks/{}/stage", stages.size())));
  std::sort(stages.begin(), stages.begin() + 2);
  EXPECT_THAT(stages, ElementsAre("committed", "discarded", "locked", "certified", "proposed"));
  EXPECT_EQ(pipeline.get_field("/validators/2/is_link_up"), "true");
}

TEST_F(HttpTest, ListsABoundedAmountOfEquivocationEvidence) {
  for (std::uint64_t index = 0; index < 20; ++index) {
    validator.deliver_message(
        StoreEquivocation{{3, SignedBlockId{{index / 2}}, SignedBlockId{{index / 2}, Hash{{1}}}}});
  }
  const auto evidence =
      json::parse_record<std::vector<Equivocation>>(send_get(port, "/v1/equivocations").get_field("/equivocations"));
  ASSERT_EQ(evidence->size(), 4);
  EXPECT_EQ(std::get<SignedBlockId>(evidence->back().first).height, Height{3});
}

}  // namespace
}  // namespace furrow::gateway
