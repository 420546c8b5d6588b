#include "sync/sync_server.h"
#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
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

  void commit_next_block() {
    server->run_for(chain.network.chain.get_block_interval());
    apply_commit(*server, chain.append_commit({.batch_count = 0}));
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
  EXPECT_EQ(count_responses<UnavailableResponse>(1), 100 - ServingQueue::kMaxMessagesPerPeer);
  EXPECT_EQ(count_responses<BatchesResponse>(1), 1U);
  EXPECT_EQ(count_responses<BatchesResponse>(2), 1U);
}

TEST_F(ServerTest, RequestWithTooManySpansDoesNotDecode) {
  EXPECT_TRUE(decode<BatchesRequest>(encode(std::vector<BatchSpan>(kMaxSpansPerRequest))));
  EXPECT_FALSE(decode<BatchesRequest>(encode(std::vector<BatchSpan>(kMaxSpansPerRequest + 1))));
}

TEST_F(ServerTest, LargeRequestsOfManyPeersDelayASmallOneByOneResponse) {
  server_options.sync.serve_bytes_per_s = 1'000'000;
  chain.append_commit({.batch_count = 1, .padding_bytes = 100'000});
  start_server();
  for (PeerIndex peer = 2; peer < 35; ++peer) {
    for (int index = 0; index < 10; ++index) send_message(peer, SyncRequest{1, BatchesRequest{{{{1}, 0, 1}}}});
  }
  server->run_for(4s);
  for (std::size_t count = 1; count <= 20; ++count) {
    send_message(1, SyncRequest{1, HeadersRequest{{{0}, {1}}}});
    server->run_for(110ms);
    ASSERT_EQ(count_responses<HeadersResponse>(1), count);
  }
}

TEST_F(ServerTest, QueriesCountAgainstTheServingRate) {
  server_options.sync.serve_bytes_per_s = 10 * SyncServer::kMinRequestCostBytes;
  chain.append_commit({});
  start_server();
  for (int index = 0; index < 1000; ++index) {
    send_message(1, CommitQuery{});
    send_message(1, SnapshotQuery{});
    server->run_for(5ms);
  }
  EXPECT_LE(server->peer_messages.size(), 52U);
}

TEST_F(ServerTest, OfferIsOfTheFirstCommitOfTheNextPeriodOrOfTheLastOneAfterAStall) {
  chain.append_commit({});
  start_server();
  while (chain.get_height() < Height{18}) {
    send_message(static_cast<PeerIndex>(chain.get_height().value % 2), SnapshotQuery{});
    commit_next_block();
  }
  EXPECT_THAT(take_offered_heights(), ElementsAre(8, 8, 16, 16));
  server->run_for(2s);
  EXPECT_THAT(take_offered_heights(), ElementsAre(18, 18));
  server->run_for(kMinPinLifetime);
  EXPECT_EQ(count_pins(), 0);
  EXPECT_EQ((server->list_messages<SnapshotReaderInput, ReleaseSnapshot>().size()),
            (server->list_messages<SnapshotReaderInput, HoldSnapshot>().size()));
}

TEST_F(ServerTest, SubscriberThatDownloadsASnapshotGetsFewAnnouncementsThatEndWithTheLatest) {
  constexpr PeerIndex kFollower = 100;
  chain.append_commit({});
  start_server();
  send_message(kFollower, CommitQuery{.is_subscription = true});
  server->run_for(10ms);
  const auto announce_commits = [&] {
    server->run_for(10ms);
    server->peer_messages.clear();
    for (int index = 0; index < 100; ++index) {
      apply_commit(*server, chain.append_commit({.batch_count = 0}));
      server->run_for(10ms);
    }
    server->run_for(SyncServer::kThrottledAnnouncementInterval);
    std::vector<Height> heights;
    for (const auto& [peer, message] : server->peer_messages) {
      if (const auto* announcement = std::get_if<CommitAnnouncement>(&message);
          peer == kFollower && announcement != nullptr)
        heights.push_back(announcement->certificate->get_committed_height());
    }
    EXPECT_THAT(heights, ::testing::Contains(chain.get_height()));
    return heights.size();
  };
  send_message(kFollower, SnapshotRenewal{{1}});
  EXPECT_LE(announce_commits(), 6U);
  server->run_for(kPinRenewalInterval);
  EXPECT_GE(announce_commits(), 50U);
}

TEST_F(ServerTest, GreedyPeerNeitherExceedsThePinLimitNorEvictsAReservedPin) {
  constexpr Height kFirstOfMinute{240};
  chain.append_commit({});
  start_server();
  send_message(2, SnapshotQuery{PinClass::minute});
  while (chain.get_height() < kFirstOfMinute + 239) {
    send_message(1, SnapshotQuery{});
    for (Height height; height <= chain.get_height(); height = height + 8) send_message(1, SnapshotRenewal{height});
    commit_next_block();
    ASSERT_LE(count_pins(), SnapshotServer::kMaxOldPins + kMinPinLifetime / get_pin_period(PinClass::seconds));
  }
  send_message(2, SyncRequest{1, SnapshotPieceRequest{kFirstOfMinute, 0}});
  send_message(2, SyncRequest{2, SnapshotPieceRequest{kFirstOfMinute, UINT32_MAX}});
  server->run_for(10ms);
  EXPECT_EQ(count_responses<SnapshotPieceResponse>(2), 1U);
  EXPECT_EQ(count_responses<UnavailableResponse>(2), 1U);
}

TEST_F(ServerTest, RenewalsKeepAPinAndTheHistoryAboveItForALimitedTime) {
  chain.append_commit({});
  start_server();
  send_message(1, SnapshotQuery{});
  server->run_for(2s);
  for (Duration age{}; age < SnapshotServer::kMaxPinLifetime; age += 5s) {
    ASSERT_EQ(count_pins(), 1);
    send_message(1, SnapshotRenewal{{1}});
    server->run_for(5s);
  }
  EXPECT_EQ(count_pins(), 0);
  EXPECT_EQ((server->list_messages<StorageInput, RetainHistory>().back().after_height), Height{1});
  server->run_for(SnapshotServer::kMaxPinLifetime);
  EXPECT_EQ((server->list_messages<StorageInput, RetainHistory>().back().after_height), std::nullopt);
}

TEST_F(ServerTest, RequestsForHistoryDelayPruningForALimitedTime) {
  chain.append_commits(3, {});
  start_server();
  const auto request_history = [this] {
    send_message(1, SyncRequest{1, HistoryRequest{{{{1}, {3}}}}});
    server->run_for(1s);
    const auto messages = server->list_messages<StorageInput, RetainHistory>();
    return messages.empty() ? std::nullopt : messages.back().after_height;
  };
  for (Duration age = 1s; age < HistoryLeases::kMaxPruningDelay; age += 1s) ASSERT_EQ(request_history(), Height{1});
  for (Duration age{}; age < HistoryLeases::kPruningPause; age += 1s) ASSERT_EQ(request_history(), std::nullopt);
  EXPECT_EQ(request_history(), Height{1});
  server->run_for(HistoryLeases::kLeaseDuration);
  EXPECT_EQ((server->list_messages<StorageInput, RetainHistory>().back().after_height), std::nullopt);
}

TEST_F(ServerTest, SubscriptionIsForFollowersAndEndsWithTheLink) {
  start_server();
  send_message(1, CommitQuery{true});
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
