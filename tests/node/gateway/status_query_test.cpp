#include <future>
#include <list>

#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;

constexpr std::array<PeerIndex, 3> kPeers{1, 2, 3};

// A node at height 1 with links to kPeers, of which one may be faulty.
class StatusQueryTest : public testing::Test {
 protected:
  explicit StatusQueryTest(Options options = {.upstreams = {kPeers.begin(), kPeers.end()}})
      : node{std::move(options), 10'000} {
    for (const PeerIndex peer : kPeers) node.deliver_message(LinkChanged{peer, true});
    node.set_peer_height(std::nullopt);
    node.set_block_time_to_now();
    node.commit_block({});
  }

  // Returns the response's error code, or else its frame type.
  [[nodiscard]] std::string fetch_status() const {
    const TestResponse response =
        send_get(node.get_gateway().get_listen_port(), fmt::format("/v1/requests/{}", request.id));
    return response.get_field(response.status == 503 ? "/code" : "/type");
  }

  // Returns once the query's poll has been sent to all of kPeers.
  void start_query() {
    status = std::async(std::launch::async, [this] { return fetch_status(); });
    for (std::size_t request_count = 0; request_count < kPeers.size();) {
      ASSERT_EQ(status.wait_for(1ms), std::future_status::timeout) << status.get();
      for (const GatewayPeerMessage& message : node.take_peer_messages()) {
        if (!std::holds_alternative<HeightRequest>(message)) continue;
        poll_id = std::get<HeightRequest>(message).poll_id;
        ++request_count;
      }
    }
  }

  void report_height(PeerIndex peer, std::optional<Height> height) {
    node.deliver_message(FromGatewayPeer{peer, HeightResponse{poll_id, height, height}});
  }

  FakeValidator node;
  EncodedRequest request = node.make_request();
  std::future<std::string> status;
  std::uint64_t poll_id = 0;
};

TEST_F(StatusQueryTest, OneFalseLowHeightHidesNoCommit) {
  start_query();
  for (const PeerIndex peer : {1, 1}) report_height(peer, Height{1});
  report_height(2, Height{2});
  node.commit_block({{request.id}});
  EXPECT_EQ(status.get(), "committed");
}

TEST_F(StatusQueryTest, OneFalseHighHeightCausesNoRefusal) {
  start_query();
  report_height(1, Height{1'000});
  for (const PeerIndex peer : {2, 3}) report_height(peer, Height{2});
  node.commit_block({});
  EXPECT_EQ(status.get(), "unknown");
}

TEST_F(StatusQueryTest, ResponsesToAnEarlierPollAreIgnored) {
  start_query();
  for (const PeerIndex peer : {1, 2}) report_height(peer, Height{1});
  EXPECT_EQ(status.get(), "unknown");
  const HeightResponse earlier_response{poll_id, Height{1}, Height{1}};
  start_query();
  for (const PeerIndex peer : kPeers) node.deliver_message(FromGatewayPeer{peer, earlier_response});
  node.commit_block({{request.id}});
  EXPECT_EQ(status.get(), "committed");
}

TEST_F(StatusQueryTest, OneHeightSufficesIfTheOtherPeersAreBehindOrDisconnected) {
  start_query();
  report_height(1, Height{1});
  report_height(2, std::nullopt);
  node.deliver_message(LinkChanged{3, false});
  EXPECT_EQ(status.get(), "unknown");
}

TEST_F(StatusQueryTest, RefusesWithoutACurrentPeer) {
  start_query();
  for (const PeerIndex peer : kPeers) report_height(peer, std::nullopt);
  EXPECT_EQ(status.get(), "syncing");
  for (const PeerIndex peer : kPeers) node.deliver_message(LinkChanged{peer, false});
  EXPECT_EQ(fetch_status(), "no_quorum");
}

TEST_F(StatusQueryTest, QueryOfAnUnconfirmedSubmissionWaitsAndLeavesItsSubmitterTheResult) {
  node.set_admission_unconfirmed();
  TestWebSocket submitter{node.get_gateway().get_listen_port()};
  submitter.send_frame(SubmitFrame{{request.bytes}});
  std::ignore = node.receive_peer_message<ReceiptRequest>();
  start_query();
  for (const PeerIndex peer : kPeers) report_height(peer, Height{1});
  EXPECT_EQ(status.get(), "unknown");
  start_query();
  node.commit_block({{request.id}});
  EXPECT_EQ(status.get(), "committed");
  EXPECT_THAT(submitter.receive_frame<CommittedFrame>().request_ids, ElementsAre(request.id));
}

TEST_F(StatusQueryTest, RequestThatAPeerHasProvenIsNeverUnknown) {
  node.deliver_message(SyncStatus{.is_syncing = true});
  start_query();
  node.deliver_message(FromGatewayPeer{1, node.make_receipt_response(node.append_block({{request.id}}).height)});
  ASSERT_EQ(status.get(), "committed");
  for (const PeerIndex peer : kPeers) node.deliver_message(LinkChanged{peer, false});
  EXPECT_EQ(fetch_status(), "no_quorum");
}

TEST_F(StatusQueryTest, WatchesGetNoQueryRefused) {
  std::list<TestWebSocket> watchers;
  for (int watcher_index = 0; watcher_index < 40; ++watcher_index) {
    WatchFrame frame;
    while (frame.request_ids.size() < 100) frame.request_ids.push_back(node.make_request().id);
    watchers.emplace_back(node.get_gateway().get_listen_port()).send_frame(frame);
    watchers.back().expect_no_frame();
  }
  start_query();
  for (const PeerIndex peer : kPeers) report_height(peer, Height{1});
  EXPECT_EQ(status.get(), "unknown");
}

class ValidatorStatusQueryTest : public StatusQueryTest {
 protected:
  ValidatorStatusQueryTest() : StatusQueryTest{Options{}} {}
};

TEST_F(ValidatorStatusQueryTest, PollsAlthoughItKnowsOfNoLag) {
  start_query();
  for (const PeerIndex peer : {1, 2}) report_height(peer, Height{1});
  EXPECT_EQ(status.get(), "unknown");
  start_query();
  node.commit_block({{request.id}});
  EXPECT_EQ(status.get(), "committed");
}

// Peer 3 has collected the votes of all peers. Peer 1 lies, and peer 2 knows only that it has executed the block.
TEST_F(ValidatorStatusQueryTest, CommitThatOnlyOnePeerKnowsIsNotUnknown) {
  start_query();
  report_height(3, Height{2});
  report_height(1, Height{1});
  node.deliver_message(FromGatewayPeer{2, HeightResponse{poll_id, Height{1}, Height{2}}});
  node.commit_block({{request.id}});
  EXPECT_EQ(status.get(), "committed");
}

TEST_F(ValidatorStatusQueryTest, WaitThatCannotWatchIsNotUnknownWithoutLinks) {
  for (const PeerIndex peer : kPeers) node.deliver_message(LinkChanged{peer, false});
  const std::string target = fmt::format("/v1/requests/{}?wait=true", node.make_request(3'600'000).id);
  EXPECT_EQ(send_get(node.get_gateway().get_listen_port(), target).get_field("/code"), "no_quorum");
}

TEST_F(ValidatorStatusQueryTest, RefusesAsSoonAsItHasNoLink) {
  for (const PeerIndex peer : kPeers) node.deliver_message(LinkChanged{peer, false});
  node.deliver_message(ConsensusStatus{.is_recovering = false, .has_quorum_links = false});
  EXPECT_EQ(fetch_status(), "no_quorum");
}

}  // namespace
}  // namespace furrow::gateway
