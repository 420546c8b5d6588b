#include "sync/sync_server.h"
#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class ServerTest : public SyncFixture {
 protected:
  void send_message(PeerIndex peer, SyncPeerMessage message) {
    server->send<SyncInput>(FromPeer<SyncPeerMessage>{peer, std::move(message)});
  }

  template <typename Body>
  std::size_t count_responses(PeerIndex peer) {
    return std::ranges::count_if(server->peer_messages, [&](auto& sent) {
      return sent.first == peer && find_response_body<Body>(sent.second) != nullptr;
    });
  }

  std::vector<std::uint64_t> take_offered_heights() {
    std::vector<std::uint64_t> heights;
    for (const auto& [peer, message] : std::exchange(server->peer_messages, {})) {
      if (const auto* offer = std::get_if<SnapshotOffer>(&message))
        heights.push_back(offer->certificate.get_committed_height().value);
    }
    return heights;
  }

  std::int64_t count_pins() { return server->metrics.get_gauge("sync_pinned_states", "").get(); }
};

TEST_F(ServerTest, FloodIsLimitedInRateAndQueueAndDoesNotStarveOtherPeers) {
  server_options.sync.serve_bytes_per_s = 100'000;
  chain.append_commit({.batch_count = 1, .padding_bytes = 100'000});
  start_server();
  const SyncRequest request{1, BatchesRequest{{{{1}, 0, 1}}}};
  for (int index = 0; index < 100; ++index) send_message(1, request);
  send_message(2, request);
  server->run_for(1500ms);
  EXPECT_EQ(count_responses<UnavailableResponse>(1), 100 - SyncServer::kMaxQueuedRequestsPerPeer);
  EXPECT_EQ(count_responses<BatchesResponse>(1), 1U);
  EXPECT_EQ(count_responses<BatchesResponse>(2), 1U);
}

TEST_F(ServerTest, RequestWithTooManySpansIsRefused) {
  chain.append_commit({});
  start_server();
  send_message(1, SyncRequest{1, BatchesRequest{std::vector<BatchSpan>(kMaxSpansPerRequest + 1, {{1}, 0, 1})}});
  server->run_for(1s);
  EXPECT_EQ(count_responses<UnavailableResponse>(1), 1U);
}

TEST_F(ServerTest, OfferWaitsForTheNamedCommitOrItsTimeout) {
  chain.append_commit({});
  start_server();
  send_message(1, SnapshotQuery{{3}});
  send_message(2, SnapshotQuery{{1000}});
  server->run_for(100ms);
  EXPECT_THAT(take_offered_heights(), IsEmpty());
  for (int index = 0; index < 3; ++index) apply_commit(*server, chain.append_commit({}));
  EXPECT_THAT(take_offered_heights(), ElementsAre(3));
  server->run_for(2s);
  EXPECT_THAT(take_offered_heights(), ElementsAre(4));
}

TEST_F(ServerTest, PinsAreLimitedInCountAndLifetime) {
  start_server();
  for (std::uint64_t height = 1; height <= 4; ++height) {
    send_message(1, SnapshotQuery{{height}});
    apply_commit(*server, chain.append_commit({}));
  }
  EXPECT_THAT(take_offered_heights(), ElementsAre(1, 2, 2, 2));
  for (Duration age{}; age < SnapshotServer::kMaxPinLifetime; age += 2s) {
    EXPECT_EQ(count_pins(), age < SnapshotServer::kPinIdleTimeout ? 2 : 1);
    send_message(1, SyncRequest{1, SnapshotPieceRequest{{1}, UINT32_MAX}});
    server->run_for(2s);
  }
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(ServerTest, SubscriptionEndsWithTheLink) {
  start_server();
  send_message(1, CommitQuery{false});
  send_message(4, CommitQuery{true});
  server->run_for(1ms);
  apply_commit(*server, chain.append_commit({}));
  EXPECT_THAT(server->peer_messages, SizeIs(3));
  server->send<SyncInput>(LinkChanged{4, false});
  apply_commit(*server, chain.append_commit({}));
  EXPECT_THAT(server->peer_messages, SizeIs(3));
}

}  // namespace
}  // namespace furrow::sync
