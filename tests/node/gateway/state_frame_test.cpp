#include <future>

#include "common/clock.h"
#include "gateway/queries/proof_cache.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;
using exchange::AccountQuery;
using exchange::BookQuery;

class StateFrameTest : public GatewayTest {
 protected:
  StateFrameTest() {
    // The next block starts a second of block time.
    const UnixTimeMs time_ms = validator.commit_block({}).time_ms;
    validator.advance_block_time(999 - time_ms % 1'000);
  }

  // Checks that the proof is of the certificate's state, and returns its height.
  static std::uint64_t get_height(const StateFrame& frame) {
    const Height height = frame.finality.certificate.data.committed_header.value().height;
    EXPECT_EQ(frame.proof.multiproof.pages.at(0).index, height.value);
    return height.value;
  }

  [[nodiscard]] bool has_valid_signatures(const StateFrame& frame) const {
    return static_cast<bool>(verify_finality(validator.get_chain(), validator.get_verifier(), frame.finality));
  }

  [[nodiscard]] StateFrame fetch_frame(const std::string& path, std::string_view parameters = {}) const {
    const TestResponse response = send_get(port, fmt::format("/v1/proofs/{}?format=binary{}", path, parameters));
    if (response.status != 200) throw std::runtime_error{response.body};
    return std::get<StateFrame>(*decode<ServerFrame>(as_byte_view(response.body)));
  }

  void commit_results(std::size_t size_bytes) {
    validator.commit_block({{{}, std::vector(size_bytes / encode(make_fill(1)).size() + 1, make_fill(1))}});
  }

  static void subscribe_client(TestWebSocket& subscriber, const StateStream& stream,
                               std::optional<Height> min_height = {}) {
    subscriber.send_frame(SubscribeFrame{stream, min_height});
    EXPECT_EQ(subscriber.receive_frame<SubscribedFrame>().stream, Stream{stream});
  }

  std::string account_path = fmt::format("accounts/{}", trader_key);
};

TEST_F(StateFrameTest, ProvesEachQueryWithoutAskingPeersEvenWhileSyncing) {
  validator.set_peer_height(std::nullopt);
  validator.deliver_message(SyncStatus{.is_syncing = true});
  const std::map<std::string, exchange::StateQuery> queries{
      {account_path, AccountQuery{trader_key}},
      {account_path + "/orders/1", exchange::ClientOrderQuery{trader_key, {1}}},
      {"orders/1", exchange::OrderQuery{{1}}},
      {"markets", exchange::MarketQuery{}},
      {"markets/1", exchange::MarketQuery{exchange::MarketId{1}}},
      {"markets/1/book", BookQuery{{1}}},
      {"totals", exchange::TotalsQuery{}}};
  for (const auto& [path, query] : queries) {
    const StateFrame frame = fetch_frame(path);
    EXPECT_EQ(frame.query, query) << path;
    EXPECT_EQ(get_height(frame), 1);
    EXPECT_TRUE(has_valid_signatures(frame));
    EXPECT_EQ(send_get(port, "/v1/proofs/" + path).get_field("/height"), "1");
  }
  EXPECT_TRUE(validator.take_peer_messages().empty());
}

TEST_F(StateFrameTest, NamesTheCauseOfARefusal) {
  for (const std::string path : {"orders/2", "markets/2", "markets/2/book?min_height=1"}) {
    const TestResponse response = send_get(port, "/v1/proofs/" + path);
    EXPECT_EQ(response.get_field("/code"), "not_found") << path;
    EXPECT_EQ(response.get_field("/height"), "1") << path;
  }
  EXPECT_THAT(send_get(port, "/v1/proofs/totals?part_index=1").body,
              HasSubstr("part_index is 1; expected less than 1"));
  EXPECT_THAT(send_get(port, "/v1/proofs/totals?cursor=1").body, HasSubstr("cursor"));
  const FakeValidator new_validator;
  EXPECT_THAT(send_get(new_validator.get_gateway().get_listen_port(), "/v1/proofs/totals").body,
              HasSubstr("the state at height 0 has no proofs"));
}

TEST_F(StateFrameTest, ProvesAgainstAKnownHeaderUnlessTheOptionsNeedALaterOne) {
  ASSERT_EQ(get_height(fetch_frame("totals")), 1);
  const MonotonicTime expiry_time = read_monotonic_time() + ProofCache::kMaxStateAge / 2;
  validator.commit_block({});
  const bool is_retained = read_monotonic_time() < expiry_time;
  const StateFrame known = fetch_frame(account_path, "&known_height=1&min_height=1");
  EXPECT_TRUE(get_height(known) == 1 || !is_retained);
  EXPECT_EQ(known.finality.certificate.signatures.empty(), get_height(known) == 1);
  for (const std::string_view parameters :
       {"&known_height=1&min_height=2", "&known_height=1&latest=true", "&known_height=9"}) {
    const StateFrame frame = fetch_frame(account_path, parameters);
    EXPECT_EQ(get_height(frame), 2) << parameters;
    EXPECT_TRUE(has_valid_signatures(frame)) << parameters;
  }
}

TEST_F(StateFrameTest, ServesFurtherPartsAfterTheirStateIsDroppedAndOtherwiseStartsOver) {
  ASSERT_EQ(fetch_frame(account_path, "&include_orders=true").proof.part_count, 3);
  commit_results(ProofCache::kMaxStateResultBytes);
  EXPECT_EQ(get_height(fetch_frame("totals", "&known_height=1")), 2);
  constexpr std::string_view kLastPart = "&include_orders=true&known_height=1&part_index=2";
  StateFrame frame = fetch_frame(account_path, kLastPart);
  EXPECT_EQ(get_height(frame), 1);
  EXPECT_EQ(frame.proof.part_index, 2);

  validator.append_block({});
  validator.announce_restored_state();
  validator.commit_block({});
  frame = fetch_frame(account_path, kLastPart);
  EXPECT_EQ(get_height(frame), 4);
  EXPECT_EQ(frame.proof.part_index, 0);
  EXPECT_TRUE(has_valid_signatures(frame));
}

TEST_F(StateFrameTest, AppliesMinHeightToTheCopyOfABook) {
  EXPECT_EQ(send_get(port, "/v1/proofs/markets/0/book?min_height=1").get_field("/code"), "syncing");
  subscribe_client(client, {BookQuery{}}, Height{1});
  auto frame = std::async(std::launch::async, [&] { return fetch_frame("markets/0/book", "&min_height=1"); });
  validator.wait_for_metric("gateway_queued_jobs", 1);
  validator.commit_block({});
  EXPECT_EQ(get_height(frame.get()), 2);
  EXPECT_EQ(get_height(client.receive_frame<StateFrame>()), 2);
}

TEST_F(StateFrameTest, StreamsAProofAtOnceAndThenAtTheFirstCommitOfEachInterval) {
  TestWebSocket other_client{port};
  subscribe_client(client, {BookQuery{}});
  subscribe_client(other_client, {BookQuery{}, 400});
  for (TestWebSocket* subscriber : {&client, &other_client})
    EXPECT_EQ(get_height(subscriber->receive_frame<StateFrame>()), 1);
  for (std::uint64_t height = 2; height < 10; ++height) {
    validator.commit_block({});
    validator.advance_block_time(124);
    if (height % 2 == 0) {
      EXPECT_EQ(get_height(client.receive_frame<StateFrame>()), height);
    }
    if (height % 4 == 2) {
      EXPECT_EQ(get_height(other_client.receive_frame<StateFrame>()), height);
    }
  }
  client.send_frame(UnsubscribeFrame{StateStream{BookQuery{}}});
  EXPECT_FALSE(client.receive_frame<UnsubscribedFrame>().code);
  validator.commit_block({});
  EXPECT_TRUE(has_valid_signatures(other_client.receive_frame<StateFrame>()));
  client.expect_no_frame();
}

TEST_F(StateFrameTest, StreamsOfOneConnectionShareEachCertificate) {
  constexpr std::uint8_t kStreamCount = 40;
  client.send_frame(ConfigureFrame{.omit_repeated_signatures = true});
  for (std::uint8_t index = 0; index < kStreamCount; ++index) {
    subscribe_client(client, {AccountQuery{PublicKey{{index}}}});
    EXPECT_EQ(has_valid_signatures(client.receive_frame<StateFrame>()), index == 0);
  }
  validator.commit_block({});
  std::set<PublicKey> keys;
  for (std::uint8_t index = 0; index < kStreamCount; ++index) {
    const auto frame = client.receive_frame<StateFrame>();
    EXPECT_EQ(get_height(frame), 2);
    EXPECT_EQ(has_valid_signatures(frame), index == 0);
    keys.insert(std::get<AccountQuery>(frame.query).key);
  }
  EXPECT_EQ(keys.size(), kStreamCount);
}

TEST_F(StateFrameTest, StreamSkipsCheckpointsWhileTheWorkersAreBusy) {
  subscribe_client(client, {AccountQuery{trader_key}});
  EXPECT_EQ(get_height(client.receive_frame<StateFrame>()), 1);
  {
    const auto lock = validator.block_provers();
    for (int block_count = 0; block_count < 10; ++block_count) {
      validator.commit_block({});
      validator.advance_block_time(1'000);
      EXPECT_LE(validator.get_gauge("gateway_queued_proofs"), 1);
    }
  }
  const std::uint64_t height = get_height(client.receive_frame<StateFrame>());
  EXPECT_EQ(height == 11 ? height : get_height(client.receive_frame<StateFrame>()), 11);
}

TEST_F(StateFrameTest, QueuedProofOutlivesTheLastSubscriber) {
  std::optional<TestWebSocket> subscriber{port};
  subscribe_client(*subscriber, {AccountQuery{trader_key}});
  std::ignore = subscriber->receive_frame<StateFrame>();
  std::vector<std::future<StateFrame>> large_frames(Options{}.query_thread_count + 2);
  {
    const auto lock = validator.block_provers();
    for (auto& frame : large_frames)
      frame = std::async(std::launch::async, [this] { return fetch_frame(account_path, "&include_orders=true"); });
    validator.wait_for_metric("gateway_queued_jobs", 2);
    validator.commit_block({});
    validator.wait_for_metric("gateway_queued_proofs", 1);
    subscriber.reset();
    while (read_metric("connections") > large_frames.size() + 1) std::this_thread::sleep_for(1ms);
    validator.advance_block_time(1'000);
    validator.commit_block({});
  }
  for (auto& frame : large_frames) EXPECT_EQ(frame.get().proof.part_count, 3);
  EXPECT_EQ(get_height(fetch_frame("totals")), 3);
}

TEST_F(StateFrameTest, RefusesAStreamOfOrdersOrOfAnUnknownMarket) {
  client.send_frame(SubscribeFrame{StateStream{AccountQuery{trader_key, true}}});
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, ErrorCode::malformed);
  client.send_frame(SubscribeFrame{StateStream{BookQuery{{2}}}});
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, ErrorCode::not_found);
}

class ProofCacheTest : public GatewayTest {
 protected:
  CertifiedState append_state() {
    const ExecutionHeader header = validator.append_block({});
    return {validator.make_state(), std::make_shared<QuorumCertificate>(certify_header(validator.get_chain(), header))};
  }

  // Returns whether the cache retains it.
  bool add_prover(const SharePointer& share) {
    const CertifiedProver prover = *create_prover(append_state(), query);
    cache.add_prover(prover, share, now);
    return cache.use_prover(query, prover.get_height(), now) != nullptr;
  }

  SharePointer root = std::make_shared<Share>();
  ProofCache cache;
  MonotonicTime now{1h};
  exchange::StateQuery query = AccountQuery{trader_key, true};
};

TEST_F(ProofCacheTest, DropsAStateAfterItsMaximumAge) {
  cache.add_state(append_state(), now);
  cache.handle_commit(0, now + ProofCache::kMaxStateAge);
  EXPECT_NE(cache.find_state({1}), nullptr);
  cache.handle_commit(0, now + ProofCache::kMaxStateAge + 1ms);
  EXPECT_EQ(cache.find_state({1}), nullptr);
}

TEST_F(ProofCacheTest, AddressWithManyProversLosesThemBeforeAnotherLosesAnOlderOne) {
  const SharePointer flooding_share = root->add_connection("a");
  const SharePointer share = root->add_connection("b");
  const CertifiedProver prover = *create_prover(append_state(), query);
  cache.add_prover(prover, flooding_share, now);
  cache.add_prover(prover, share, now);
  for (int index = 0; index < 30; ++index) {
    add_prover(flooding_share);
    cache.handle_commit(ProofCache::kMaxProverResultBytes / 64, now);
  }
  EXPECT_NE(cache.use_prover(query, prover.get_height(), now), nullptr);
  EXPECT_LT(flooding_share->get_usage(Resource::provers), 10);
}

TEST_F(ProofCacheTest, SharesItsProversAmongClientsAndDropsOldAndIdleOnes) {
  const SharePointer flooding_share = root->add_connection("a");
  while (add_prover(flooding_share)) ASSERT_LT(root->get_usage(Resource::provers), ProofCache::kMaxProverCount);
  EXPECT_TRUE(add_prover(root->add_connection("b")));
  cache.handle_commit(ProofCache::kMaxProverResultBytes, now);
  EXPECT_EQ(root->get_usage(Resource::provers), 1);
  EXPECT_EQ(flooding_share->get_usage(Resource::provers), 0);
  cache.handle_commit(0, now + ProofCache::kMaxProverIdleTime + 1ms);
  EXPECT_EQ(root->get_usage(Resource::provers), 0);
}

}  // namespace
}  // namespace furrow::gateway
