#include <future>

#include "common/clock.h"
#include "gateway/queries/height_server.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;

constexpr PeerIndex kFollower = 4;

// A validator at height 1, whose peers the test plays. Its block interval makes the maximum lag 42 s.
class QueryFreshnessTest : public testing::Test {
 protected:
  QueryFreshnessTest() {
    node.set_peer_height(std::nullopt);
    node.set_block_time_to_now();
    node.commit_block({});
  }

  [[nodiscard]] std::future<TestResponse> start_query(std::string target) const {
    return std::async(std::launch::async, [this, target = std::move(target)] { return send_get(port, target); });
  }

  // Returns the error code, or "200".
  [[nodiscard]] std::string fetch_code(const std::string& target) const {
    const TestResponse response = send_get(port, target);
    return response.status == 200 ? "200" : response.get_field("/code");
  }

  // Waits for the next poll. Height 2 has committed at peer 3, peer 2 has voted for that, and peer 1 lies.
  void answer_poll_with_hidden_commit() {
    const std::uint64_t poll_id = node.receive_peer_message<HeightRequest>().poll_id;
    node.deliver_message(FromGatewayPeer{1, HeightResponse{poll_id, Height{1}, Height{1}}});
    node.deliver_message(FromGatewayPeer{2, HeightResponse{poll_id, Height{1}, Height{2}}});
  }

  // Afterwards, only queries that need the latest state wait for a poll.
  void confirm_recent_state() {
    node.set_peer_height(Height{1});
    ASSERT_EQ(fetch_code("/v1/markets"), "200");
    node.set_peer_height(std::nullopt);
  }

  [[nodiscard]] HeightResponse poll_node(PeerIndex peer) {
    node.deliver_message(FromGatewayPeer{peer, HeightRequest{7}});
    return node.receive_peer_message<HeightResponse>();
  }

  FakeValidator node{{}, 10'000};
  std::uint16_t port = node.get_gateway().get_listen_port();
  PublicKey new_key = get_test_signer(FakeValidator::kStrangerIndex).get_public_key();
  std::string new_account_target = fmt::format("/v1/accounts/{}", new_key);
  std::string account_target =
      fmt::format("/v1/accounts/{}", get_test_signer(FakeValidator::kTraderIndex).get_public_key());
  std::vector<std::string> state_targets{
      account_target,  account_target + "/orders", "/v1/orders/1",        "/v1/markets",
      "/v1/markets/0", "/v1/markets/0/book",       "/v1/markets/0/trades"};
  std::vector<std::string> absent_targets{"/v1/orders/5", account_target + "/orders/5", new_account_target};
};

TEST_F(QueryFreshnessTest, AccountThatHasCommittedElsewhereIsFound) {
  confirm_recent_state();
  node.set_peer_height(Height{2});
  auto response = start_query(new_account_target);
  EXPECT_EQ(response.wait_for(300ms), std::future_status::timeout);
  node.add_account(new_key, {9});
  node.commit_block({});
  EXPECT_EQ(response.get().get_field("/id"), "9");
}

TEST_F(QueryFreshnessTest, AllowStalledHidesNoCommitOfALiveChain) {
  auto response = start_query(new_account_target + "?allow_stalled=true&latest=true");
  answer_poll_with_hidden_commit();
  EXPECT_EQ(response.wait_for(300ms), std::future_status::timeout);
  node.add_account(new_key, {9});
  node.commit_block({});
  EXPECT_EQ(response.get().get_field("/id"), "9");
}

TEST_F(QueryFreshnessTest, BlockThatHasCommittedElsewhereIsFound) {
  auto response = start_query("/v1/blocks/2/results");
  answer_poll_with_hidden_commit();
  node.commit_block({{{}, {make_fill(1)}}});
  EXPECT_EQ(response.get().status, 200);
}

TEST_F(QueryFreshnessTest, ProofOfAnOrderIsDeniedOnlyAtTheLatestOrTheRequestedHeight) {
  EXPECT_EQ(fetch_code("/v1/proofs/orders/5?min_height=1"), "not_found");
  auto response = start_query("/v1/proofs/orders/5");
  answer_poll_with_hidden_commit();
  node.commit_block({});
  EXPECT_EQ(response.get().get_field("/height"), "2");
}

TEST_F(QueryFreshnessTest, SubmissionOfAnAccountThatHasCommittedElsewhereIsAccepted) {
  const std::string body = json::format_record(node.make_request(30'000, FakeValidator::kStrangerIndex).bytes);
  auto response = std::async(std::launch::async, [&] { return send_post(port, "/v1/requests", body); });
  answer_poll_with_hidden_commit();
  node.add_account(new_key, {9});
  node.commit_block({});
  EXPECT_EQ(response.get().status, 202);
}

TEST_F(QueryFreshnessTest, EveryAnswerNamesItsHeight) {
  node.set_peer_height(Height{1});
  absent_targets.emplace_back("/v1/blocks/9");
  for (const std::string& target : absent_targets) {
    const TestResponse response = send_get(port, target);
    EXPECT_EQ(response.get_field("/code"), "not_found") << target;
    EXPECT_EQ(response.get_field("/height"), "1") << target;
  }
  const TestResponse status = send_get(port, fmt::format("/v1/requests/{}", node.make_request().id));
  EXPECT_EQ(status.get_field("/type"), "unknown");
  EXPECT_EQ(status.get_field("/height"), "1");
  for (const std::string& target : state_targets)
    EXPECT_EQ(send_get(port, target).get_field("/is_verified"), "false") << target;
}

TEST_F(QueryFreshnessTest, EveryQueryWaitsForMinHeightOrIsRefused) {
  node.set_peer_height(Height{1});
  state_targets.insert(state_targets.end(), {"/v1/status", "/v1/finality", "/v1/blocks/1",
                                             fmt::format("/v1/requests/{}", node.make_request().id)});
  std::vector<std::future<TestResponse>> responses;
  responses.reserve(state_targets.size());
  for (const std::string& target : state_targets) responses.push_back(start_query(target + "?min_height=2"));
  for (auto& future : responses) {
    const TestResponse response = future.get();
    EXPECT_EQ(response.get_field("/code"), "syncing");
    EXPECT_EQ(response.get_field("/height"), "1");
  }
  // A query for a distant height does not hold back the ones behind it.
  auto distant = start_query("/v1/markets?min_height=1000");
  node.wait_for_metric("gateway_queued_jobs", 1);
  auto response = start_query("/v1/markets?min_height=2");
  std::ignore = response.wait_for(50ms);
  node.commit_block({});
  EXPECT_EQ(response.get().get_field("/height"), "2");
  EXPECT_EQ(distant.get().get_field("/code"), "syncing");
  for (const std::string& target : state_targets) EXPECT_EQ(fetch_code(target + "?min_height=2"), "200") << target;
}

TEST_F(QueryFreshnessTest, LatestReadsEveryEarlierCommit) {
  confirm_recent_state();
  node.set_peer_height(Height{2});
  EXPECT_EQ(send_get(port, "/v1/markets").get_field("/height"), "1");
  auto response = start_query("/v1/markets?latest=true");
  EXPECT_EQ(response.wait_for(300ms), std::future_status::timeout);
  node.commit_block({});
  EXPECT_EQ(response.get().get_field("/height"), "2");
}

// By the node's slow clock its block is new. The faulty peer answers at once, and the other links are delayed.
TEST_F(QueryFreshnessTest, SlowClockAndAFaultyPeerHideNoLagBehindDelayedLinks) {
  node.deliver_message(
      ConsensusStatus{.is_recovering = false, .has_quorum_links = true, .health = ChainHealth::healthy});
  auto response = start_query("/v1/markets");
  const std::uint64_t poll_id = node.receive_peer_message<HeightRequest>().poll_id;
  node.deliver_message(FromGatewayPeer{1, HeightResponse{poll_id, Height{1}, Height{1}}});
  EXPECT_EQ(response.get().get_field("/code"), "syncing");
  EXPECT_EQ(send_get(port, "/readyz").get_field("/reason"), "syncing");
  confirm_recent_state();
  EXPECT_EQ(fetch_code("/readyz"), "200");
}

TEST_F(QueryFreshnessTest, DeniesNothingWhileItIsCutOff) {
  confirm_recent_state();
  for (const PeerIndex peer : {1, 3}) node.deliver_message(LinkChanged{peer, false});
  EXPECT_EQ(fetch_code("/v1/orders/1"), "200");
  for (const std::string& target : absent_targets) {
    EXPECT_EQ(fetch_code(target), "no_quorum") << target;
  }
}

TEST_F(QueryFreshnessTest, AnswersOnlyWithAllowStalledWhileTheChainAppearsHalted) {
  node.set_peer_height(Height{1});
  for (const PeerIndex peer : {1, 3}) node.deliver_message(LinkChanged{peer, false});
  for (const std::string& target : state_targets) {
    EXPECT_EQ(fetch_code(target), "no_quorum") << target;
    EXPECT_EQ(fetch_code(target + "?allow_stalled=true"), "200") << target;
  }
  for (const std::string& target : absent_targets)
    EXPECT_EQ(fetch_code(target + "?allow_stalled=true"), "not_found") << target;
}

TEST_F(QueryFreshnessTest, AnswersOnlyWithAllowStalledWhileAnExecutedBlockDoesNotCommit) {
  node.deliver_message(
      ConsensusStatus{.is_recovering = false, .has_quorum_links = true, .health = ChainHealth::stalled});
  auto response = start_query("/v1/markets");
  answer_poll_with_hidden_commit();
  EXPECT_EQ(fetch_code("/v1/markets?allow_stalled=true"), "200");
  EXPECT_EQ(response.get().get_field("/code"), "consensus_stalled");
}

TEST_F(QueryFreshnessTest, RefusesWhileAQuorumIsUnreachable) {
  node.deliver_message(LinkChanged{kFollower, true});
  for (const PeerIndex peer : {1, 2, 3}) node.deliver_message(LinkChanged{peer, false});
  for (const std::string& target : state_targets)
    EXPECT_EQ(fetch_code(target + "?allow_stalled=true"), "no_quorum") << target;
  TestWebSocket client{port};
  client.send_frame(SubscribeFrame{BookStream{}});
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, ErrorCode::no_quorum);
  EXPECT_EQ(fetch_code("/v1/blocks/1/results"), "200");
  EXPECT_EQ(fetch_code("/v1/blocks/2"), "not_found");
  client.send_frame(SubscribeFrame{BookStream{}, Height{1}});
  EXPECT_EQ(client.receive_frame<SubscribedFrame>().from_height, Height{1});
}

// A restart, a pause and an isolation all leave the node without a recent confirmation.
TEST_F(QueryFreshnessTest, PresentsNoOldStateWithoutARecentConfirmation) {
  node.set_peer_height(Height{2});
  auto response = start_query("/v1/markets?allow_stalled=true");
  EXPECT_EQ(response.wait_for(300ms), std::future_status::timeout);
  node.commit_block({});
  EXPECT_EQ(response.get().get_field("/height"), "2");
}

TEST_F(QueryFreshnessTest, ReportsEveryBlockWithEventsThatItCanHaveVotedToCommit) {
  node.execute_shadow_block({2}, Hash{{2}}, {{{}, {make_fill(1)}}});
  node.execute_shadow_block({3}, Hash{{3}}, {});
  node.deliver_message(ShadowDiscarded{{2}, Hash{{2}}});
  EXPECT_EQ(poll_node(2), (HeightResponse{7, Height{1}, Height{2}}));
  node.deliver_message(ConsensusStatus{.is_recovering = false, .committed_height = {5}});
  EXPECT_EQ(poll_node(2), (HeightResponse{7, Height{5}, Height{5}}));
}

TEST_F(QueryFreshnessTest, ReportsTheVotesOfAnEarlierProcessOnlyAfterItsRecovery) {
  node.deliver_message(ConsensusStatus{.is_recovering = true});
  EXPECT_EQ(poll_node(2), (HeightResponse{7, Height{1}}));
  for (const std::uint64_t height : {8, 9})
    node.deliver_message(ConsensusStatus{.certified_height = {height}, .is_recovering = false});
  EXPECT_EQ(poll_node(2), (HeightResponse{7, Height{1}, Height{8}}));
}

TEST_F(QueryFreshnessTest, AnswersAFollowerOnlyAfterItsOwnPoll) {
  node.set_peer_height(Height{2});
  node.deliver_message(FromGatewayPeer{kFollower, HeightRequest{7}});
  node.commit_block({});
  EXPECT_EQ(node.receive_peer_message<HeightResponse>(), (HeightResponse{7, Height{2}, Height{2}}));
  for (const PeerIndex peer : {1, 3}) node.deliver_message(LinkChanged{peer, false});
  EXPECT_EQ(poll_node(kFollower), HeightResponse{7});
}

TEST_F(QueryFreshnessTest, LimitsTheWaitingPollsOfAFollower) {
  node.set_peer_height(Height{2});
  for (std::uint64_t poll_id = 0; poll_id < 2 * HeightServer::kMaxWaitingPollsPerFollower; ++poll_id)
    node.deliver_message(FromGatewayPeer{kFollower, HeightRequest{poll_id}});
  node.commit_block({});
  EXPECT_EQ(fetch_code("/v1/markets?latest=true"), "200");
  EXPECT_EQ(node.take_peer_messages().size(), HeightServer::kMaxWaitingPollsPerFollower);
}

TEST_F(QueryFreshnessTest, DeniesAMarketOnlyAfterAPoll) {
  auto response = start_query("/v1/proofs/markets/2?min_height=1");
  answer_poll_with_hidden_commit();
  node.commit_block({});
  const TestResponse refusal = response.get();
  EXPECT_EQ(refusal.get_field("/code") + " " + refusal.get_field("/height"), "not_found 2");

  node.set_peer_height(Height{3});
  TestWebSocket client{port};
  const TradeStream stream{exchange::MarketId{2}};
  client.send_frame(SubscribeFrame{stream, Height{3}});
  client.send_frame(UnsubscribeFrame{stream});
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, std::nullopt);
  client.send_frame(SubscribeFrame{stream, Height{3}});
  node.commit_block({});
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, ErrorCode::not_found);
}

void commit_block_with_tolerated_lag_and_skew(FakeValidator& node) {
  constexpr UnixTimeMs kLagMs = 1'500;
  constexpr UnixTimeMs kClockSkewMs = 1'950;
  const UnixTimeMs block_time_ms = node.commit_block({}).time_ms;
  node.advance_block_time(read_unix_time_ms() - kLagMs - kClockSkewMs - block_time_ms);
  node.commit_block({});
}

TEST(FastClockTest, ValidatorAnswersWhileALateCertificateAndItsClockSkewAreEachTolerated) {
  FakeValidator validator;
  commit_block_with_tolerated_lag_and_skew(validator);
  validator.deliver_message(
      ConsensusStatus{.is_recovering = false, .has_quorum_links = true, .health = ChainHealth::uncertain});
  EXPECT_EQ(send_get(validator.get_gateway().get_listen_port(), "/v1/markets").status, 200);
}

// With at most f upstreams, these inputs equal those of a correct clock and upstreams that hide a lag.
TEST(FastClockTest, FollowerWithoutAnHonestUpstreamBelievesItsClock) {
  FakeValidator follower{{.upstreams = {2}}};
  commit_block_with_tolerated_lag_and_skew(follower);
  EXPECT_EQ(send_get(follower.get_gateway().get_listen_port(), "/v1/markets").get_field("/code"), "syncing");
}

// The follower tolerates a block of about 3 s, and has f + 1 upstreams, which the test plays.
class FollowerClockTest : public testing::Test {
 protected:
  FollowerClockTest() {
    for (const PeerIndex peer : {1, 2}) follower.deliver_message(LinkChanged{peer, true});
  }

  // Returns the error code, or "200", for a state whose block is `age_ms` old by the follower's clock.
  std::string fetch_code(UnixTimeMs age_ms) {
    const UnixTimeMs block_time_ms = follower.commit_block({}).time_ms;
    follower.advance_block_time(read_unix_time_ms() - age_ms - block_time_ms);
    follower.commit_block({});
    const TestResponse response = send_get(follower.get_gateway().get_listen_port(), "/v1/markets");
    return response.status == 200 ? "200" : response.get_field("/code");
  }

  FakeValidator follower{{.upstreams = {1, 2}}};
};

TEST_F(FollowerClockTest, UpstreamsRefuteTheLagThatAFastClockShows) {
  follower.set_peer_height(Height{1});
  // On a slow machine, the block can become too old for any clock.
  std::string code;
  for (int attempt = 0; attempt < 20 && code != "200"; ++attempt) code = fetch_code(4'100);
  EXPECT_EQ(code, "200");
}

TEST_F(FollowerClockTest, UpstreamsRevealTheLagThatASlowClockHides) {
  follower.set_peer_height(Height{100});
  EXPECT_EQ(fetch_code(2'000), "syncing");
}

}  // namespace
}  // namespace furrow::gateway
