#include <numeric>

#include "mempool/voter/payload_fetcher.h"
#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

class FetchingTest : public MempoolFixture {
 protected:
  FetchingTest() : MempoolFixture{100} {}

  std::vector<Batch> make_batches(std::size_t count, std::size_t size_bytes) {
    std::vector<Batch> batches;
    while (batches.size() < count) batches.push_back(make_batch(1, size_bytes));
    return batches;
  }
  // Its batches do not exist.
  Block make_largest_block(PeerIndex proposer) {
    BlockContent content{.height = {++counter}, .proposer = proposer};
    while (content.get_payload_bytes() < network.chain.get_genesis().max_block_bytes)
      content.batches.push_back({crypto::compute_sha256(encode(counter, content.batches.size())), kMaxBatchBytes});
    return Block{content};
  }
  bool is_fetched(const FetchPayload& request) {
    driver.deliver_message(request);
    return collect_requested_digests(100ms).contains(request.block->batches[0].digest);
  }
  void follow_branch(std::vector<Block> blocks) {
    driver.deliver_message(ProposalScheduled{1, driver.now.monotonic, std::move(blocks)});
  }
  std::set<Hash> collect_requested_digests(Duration duration) {
    driver.advance_time(duration);
    std::set<Hash> digests;
    for (const auto& sent : take_sent<BatchRequest>())
      digests.insert(sent.message.digests.begin(), sent.message.digests.end());
    return digests;
  }

  // Validators 1 to 67 signed the block's QC, and only 34 to 67 answer. Returns the attempts that the fetch took.
  std::size_t count_attempts(const std::vector<Batch>& batches) {
    std::map<Hash, Batch> batches_by_digest;
    for (const Batch& batch : batches) batches_by_digest[batch.get_digest()] = batch;
    FetchPayload request{make_block(++counter, batches), true, std::vector<PeerIndex>(67)};
    std::iota(request.signers.begin(), request.signers.end(), PeerIndex{1});
    driver.deliver_message(request);
    std::size_t attempt_count = 0;
    while (count_ready_payloads() == 0 && attempt_count < 100) {
      driver.advance_time(5ms);
      const auto sent_requests = take_sent<BatchRequest>();
      attempt_count += sent_requests.empty() ? 0 : 1;
      for (const auto& [peers, message] : sent_requests) {
        EXPECT_LE(peers.at(0), 67);
        BatchResponse response;
        for (const Hash& digest : message.digests) response.batches.push_back(batches_by_digest.at(digest));
        if (peers.at(0) > 33) receive_message(peers.at(0), response);
      }
    }
    commit_block(request.block);
    return attempt_count;
  }
};

TEST_F(FetchingTest, FetchesMissingBatchesAndKeepsThemUntilTheHeightCommits) {
  const Batch batch = make_batch(2);
  driver.deliver_message(FetchPayload{make_block(5, {batch})});
  driver.advance_time(25ms);
  EXPECT_EQ(take_sent<BatchRequest>().at(0).peers, std::vector<PeerIndex>{1});
  EXPECT_EQ(count_ready_payloads(), 0U);
  receive_message(1, BatchResponse{{batch}});
  EXPECT_EQ(count_ready_payloads(), 1U);
  follow_branch({});
  driver.advance_time(1h);
  EXPECT_TRUE(is_held(batch));
  commit_block(make_block(9, {}));
  EXPECT_FALSE(is_held(batch));
}

TEST_F(FetchingTest, CertifiedBlockArrivesInAFewRoundTripsFromTheHonestSigners) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(100, 100ms)});
  for (const auto& [count, size_bytes, max_attempts] :
       {std::tuple{1, 100, 1U}, {512, 10, 3U}, {4096, 10, 3U}, {1, 250'000, 4U}, {20, 250'000, 3U}}) {
    for (int trial = 0; trial < 5; ++trial)
      EXPECT_LE(count_attempts(make_batches(count, size_bytes)), max_attempts) << count << " of " << size_bytes;
  }
}

// Validators 90 to 99 are at this validator's site, and the lower indexes among them are nearer.
class NearbyFetchingTest : public FetchingTest {
 protected:
  NearbyFetchingTest() {
    std::vector<Duration> round_trips(100, 400ms);
    for (std::size_t peer = 90; peer < 100; ++peer) round_trips[peer] = Duration{10 * peer};
    driver.deliver_message(RoundTripsMeasured{round_trips});
  }

  std::multiset<PeerIndex> collect_asked_peers(Duration duration) {
    driver.advance_time(duration);
    std::multiset<PeerIndex> peers;
    for (const auto& sent : take_sent<BatchRequest>()) peers.insert(sent.peers.at(0));
    return peers;
  }
};

TEST_F(NearbyFetchingTest, ANearbyPeerSuppliesAMissingBatchBeforeTheLeaderIsAsked) {
  const Batch batch = make_batch(2);
  driver.deliver_message(LinkChanged{90, false});
  driver.deliver_message(FetchPayload{make_block(5, {batch})});
  EXPECT_TRUE(collect_asked_peers(4ms).empty());
  EXPECT_EQ(collect_asked_peers(1ms), (std::multiset<PeerIndex>{91, 92}));
  receive_message(92, BatchResponse{{batch}});
  EXPECT_EQ(count_ready_payloads(), 1U);
  EXPECT_TRUE(collect_asked_peers(1s).empty());
}

TEST_F(NearbyFetchingTest, SilentNearbyPeersGetFewRequestsAndDoNotDelayTheRequestToTheLeader) {
  driver.deliver_message(FetchPayload{make_block(5, {make_batch(2)})});
  EXPECT_EQ(collect_asked_peers(124ms), (std::multiset<PeerIndex>{90, 90, 91, 91, 92, 93, 94, 95}));
  EXPECT_TRUE(collect_asked_peers(1ms).contains(1));
  EXPECT_TRUE(collect_asked_peers(400ms).empty());
}

TEST_F(NearbyFetchingTest, ALeaderCannotMakeNearbyPeersUploadALargeBlock) {
  driver.deliver_message(FetchPayload{make_block(5, make_batches(3, 100'000))});
  EXPECT_TRUE(collect_asked_peers(124ms).empty());
}

TEST_F(NearbyFetchingTest, NoPeerIsNearbyOnALocalNetwork) {
  std::vector<Duration> round_trips(100, 3ms);
  round_trips[7] = 100us;
  driver.deliver_message(RoundTripsMeasured{round_trips});
  driver.deliver_message(FetchPayload{make_block(5, {make_batch(2)})});
  EXPECT_TRUE(collect_asked_peers(25ms).empty());
}

TEST_F(FetchingTest, FetchesOnlyForTheFollowedBranchAndOffTheControlLane) {
  EXPECT_EQ(select_lane(BatchRequest{}), Lane::bulk);
  const Batch batch = make_batch(2);
  const Block block = make_block(5, {batch});
  driver.deliver_message(FetchPayload{block});
  follow_branch({block});
  EXPECT_EQ(collect_requested_digests(100ms).size(), 1U);
  follow_branch({});
  EXPECT_TRUE(collect_requested_digests(10s).empty());
  follow_branch({block});
  EXPECT_EQ(collect_requested_digests(100ms).size(), 1U);
  receive_batch(batch);
  EXPECT_EQ(count_ready_payloads(), 1U);
}

TEST_F(FetchingTest, LimitsTheBlocksThatItFetchesAtOnce) {
  for (std::uint64_t height = 1; height <= 20; ++height)
    driver.deliver_message(FetchPayload{make_block(height, {make_batch(2)}), true});
  EXPECT_EQ(collect_requested_digests(1s).size(), PayloadFetcher::kMaxConcurrentFetches);
}

TEST_F(FetchingTest, MisdeclaredBlockIsNeverReadyAndHoldsNoMemory) {
  for (const auto member : {&BatchReference::size_bytes, &BatchReference::action_count}) {
    const std::vector<Batch> batches = make_batches(3, 200'000);
    BlockContent content = *make_block(5, batches);
    content.batches[1].*member = 0;
    driver.deliver_message(FetchPayload{Block{content}});
    receive_message(2, BatchResponse{batches});
    for (const Batch& batch : batches) EXPECT_FALSE(is_held(batch));
    EXPECT_EQ((driver.take_messages<StorageInput, StoreBatch>().size()), 1U);
    EXPECT_TRUE(collect_requested_digests(1s).empty());
  }
  BlockContent content = *make_block(5, {receive_batch(make_batch(2))});
  content.batches[0].size_bytes = 1;
  driver.deliver_message(FetchPayload{Block{content}});
  EXPECT_EQ(count_ready_payloads(), 0U);
}

TEST_F(FetchingTest, LeaderThatFillsItsBlocksWithUselessBatchesNeedsACertificateForThem) {
  const auto is_payload_ready = [&](PeerIndex proposer, bool is_certified) {
    const std::vector<Batch> batches = make_batches(80, 250'000);
    BlockContent content = *make_block(++counter, batches);
    content.proposer = proposer;
    driver.deliver_message(FetchPayload{Block{content}, is_certified});
    receive_message(2, BatchResponse{batches});
    if (count_ready_payloads() == 0) return false;
    RequestsSkipped skipped{content.height};
    for (std::uint32_t index = 0; index < batches.size(); ++index)
      skipped.batches.push_back({index, {RequestsSkipped::Outcome::invalid}});
    driver.deliver_message(skipped);
    commit_block(Block{content});
    // The peers reach the same verdict.
    driver.advance_time(4s);
    for (const auto& sent : take_sent<BudgetReport>())
      report_indebted_leaders(sent.peers, sent.message.status.indebted_leaders);
    return true;
  };
  std::size_t block_count = 0;
  while (block_count < 20 && is_payload_ready(1, false)) ++block_count;
  EXPECT_EQ(block_count, 2U) << "the initial balance is 25 MiB";
  EXPECT_TRUE(is_payload_ready(1, true));
  EXPECT_TRUE(is_payload_ready(3, false));
}

TEST_F(FetchingTest, LeaderThatKeepsListingCommittedBatchesNeedsACertificateForThem) {
  const Batch batch = receive_batch(make_batch(2, 250'000));
  commit_block(make_block(1, {batch}));
  for (std::uint64_t height = 2; height < 20; ++height)
    driver.deliver_message(FetchPayload{make_block(height, {batch})});
  EXPECT_EQ(count_ready_payloads(), network.chain.get_genesis().term_length);
  driver.deliver_message(FetchPayload{make_block(19, {batch}), true});
  driver.deliver_message(FetchPayload{make_block(20, {receive_batch(make_batch(2))})});
  EXPECT_EQ(count_ready_payloads(), 2U);
}

TEST_F(FetchingTest, BatchThatCommitsAgainIsKeptForSlowerPeers) {
  const Batch batch = make_batch(2);
  commit_block(make_block(1, {batch}));
  driver.deliver_message(FetchPayload{.block = make_block(2, {batch}), .inline_batches = {batch}});
  commit_block(make_block(2, {batch}));
  EXPECT_TRUE(is_held(batch));
}

TEST_F(FetchingTest, WaitsLongerForTheAuthorWhileRoundsAreSlow) {
  driver.deliver_message(ProposalScheduled{.round_time = 200ms});
  driver.deliver_message(FetchPayload{make_block(1, {make_batch(2)})});
  EXPECT_TRUE(collect_requested_digests(100ms).empty());
  EXPECT_EQ(collect_requested_digests(50ms).size(), 1U);
}

TEST_F(FetchingTest, UncommittedBlocksOfOtherLeadersNeverPreventAFetch) {
  for (PeerIndex proposer = 2; proposer < 12; ++proposer)
    driver.deliver_message(FetchPayload{make_largest_block(proposer), true});
  driver.deliver_message(FetchPayload{make_block(++counter, {receive_batch(make_batch(2))})});
  EXPECT_EQ(count_ready_payloads(), 1U);
}

TEST_F(FetchingTest, ReleasedPayloadIsFreedWithoutACommitAndCanBeFetchedAgain) {
  const Batch batch = make_batch(2);
  const Block block = make_block(5, {batch});
  driver.deliver_message(BlockLoaded{{block, {batch}}});
  EXPECT_TRUE(is_held(batch));
  driver.deliver_message(ReleasePayload{block});
  EXPECT_FALSE(is_held(batch));
  driver.deliver_message(FetchPayload{.block = block, .inline_batches = {batch}, .release_count = 1});
  EXPECT_EQ((driver.take_messages<ConsensusInput, PayloadReady>().at(0).release_count), 1U);
}

TEST_F(FetchingTest, ReadyPayloadStaysHeldWhenARepeatedRequestExceedsABudget) {
  const Batch repeated_batch = receive_batch(make_batch(2, 250'000));
  commit_block(make_block(1, {repeated_batch}));
  const Batch batch = make_batch(1);
  for (int count = 0; count < 20; ++count)
    driver.deliver_message(FetchPayload{.block = make_block(2, {repeated_batch, batch}), .inline_batches = {batch}});
  EXPECT_GT(count_ready_payloads(), 0U);
  EXPECT_TRUE(is_held(batch));
}

TEST_F(FetchingTest, LeaderWhoseBlocksNeverCommitIsLimitedToRecoveryBlocksUntilOneCommits) {
  std::size_t block_count = 0;
  for (; block_count < 20 && is_fetched({make_largest_block(1)}); ++block_count)
    commit_block(make_block(++counter, {}));
  EXPECT_EQ(block_count, 3U) << "the burst is four blocks without their overhead";
  EXPECT_TRUE(is_fetched({make_largest_block(2)}));
  EXPECT_TRUE(is_fetched({.block = make_largest_block(1), .is_recovery_block = true}));
  EXPECT_TRUE(is_fetched({make_largest_block(1), true}));
  commit_block(make_block(++counter, {}));
  commit_block(make_largest_block(1));
  EXPECT_TRUE(is_fetched({make_largest_block(1)}));
}

TEST_F(FetchingTest, LeaderThatEquivocatesEarnsNoBudgetWithTheBlocksThatCommit) {
  std::size_t sibling_count = 0;
  for (; sibling_count < 20 && is_fetched({make_largest_block(1)}); ++sibling_count) {
    BlockContent committed = *make_largest_block(1);
    committed.height = committed.height - 1;
    commit_block(Block{committed});
  }
  EXPECT_EQ(sibling_count, 3U);
  EXPECT_FALSE(is_fetched({.block = make_largest_block(1), .is_recovery_block = true}));
}

TEST_F(FetchingTest, ServesAStoredBatchOfAnySizeWithinTheMessageLimit) {
  const std::vector<Batch> batches{make_batch(2, 200'000), make_batch(2, kMaxBulkMessageBytes - 100)};
  driver.deliver_message(BlockLoaded{{make_block(5, batches), batches}});
  receive_message(3, BatchRequest{{batches[0].get_digest(), batches[1].get_digest()}});
  const auto responses = take_sent<BatchResponse>();
  ASSERT_EQ(responses.size(), 2U);
  EXPECT_EQ(responses[1].message, BatchResponse{{batches[1]}});
  EXPECT_LE(encode(responses[1].message).size(), encode(BatchMessage{batches[1]}).size());
}

TEST_F(FetchingTest, RepeatedRequestGetsNoCopyOfABatchInFlight) {
  const Hash digest = receive_batch(make_batch(2)).get_digest();
  const auto count_responses = [&](std::uint64_t received_count) {
    receive_message(3, BatchRequest{{digest}, received_count});
    return take_sent<BatchResponse>().size();
  };
  EXPECT_EQ(count_responses(0), 1U);
  EXPECT_EQ(count_responses(0), 0U);
  EXPECT_EQ(count_responses(take_sent<BatchResponseCount>().at(0).message.count), 1U);
  driver.deliver_message(LinkChanged{3, false});
  driver.deliver_message(LinkChanged{3, true});
  EXPECT_EQ(count_responses(1), 1U);
  EXPECT_EQ(count_responses(1), 0U);
}

TEST_F(FetchingTest, ResponsesInFlightStayWithinTheirLimit) {
  const std::vector<Batch> batches = make_batches(96, 250'000);
  driver.deliver_message(BlockLoaded{{make_block(5, batches), batches}});
  BatchRequest request;
  for (const Batch& batch : batches) request.digests.push_back(batch.get_digest());
  for (int count = 0; count < 40; ++count) {
    receive_message(3, request);
    driver.advance_time(1s);
  }
  EXPECT_EQ(take_sent<BatchResponse>().size(), kOptions.max_response_bytes_in_flight / 250'000 + 1);
}

TEST_F(FetchingTest, RequestStatesHowManyResponsesHaveArrived) {
  receive_message(1, BatchResponseCount{5});
  receive_message(1, BatchResponse{{make_batch(2)}});
  receive_message(1, BatchOffer{{make_batch(1).get_digest()}});
  EXPECT_EQ(take_sent<BatchRequest>().at(0).message.received_response_count, 6U);
}

}  // namespace
}  // namespace furrow::mempool
