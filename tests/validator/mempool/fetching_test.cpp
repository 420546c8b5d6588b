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
    return true;
  };
  std::size_t block_count = 0;
  while (block_count < 20 && is_payload_ready(1, false)) ++block_count;
  EXPECT_EQ(block_count, 14U) << "the burst is 260 MiB";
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

TEST_F(FetchingTest, PinLimitAppliesOnlyToUncertifiedBlocksAndIgnoresAbandonedFetches) {
  const BatchReference huge{{}, 2 * network.chain.get_genesis().max_uncommitted_bytes};
  driver.deliver_message(FetchPayload{Block{BlockContent{.height = {1}, .batches = {huge}}}});
  const Block block = make_block(5, {receive_batch(make_batch(2))});
  driver.deliver_message(FetchPayload{block, false});
  EXPECT_EQ(count_ready_payloads(), 0U);
  driver.deliver_message(FetchPayload{make_block(4, {receive_batch(make_batch(2))}), true});
  EXPECT_EQ(count_ready_payloads(), 1U);
  follow_branch({block});
  EXPECT_EQ(count_ready_payloads(), 1U);
}

}  // namespace
}  // namespace furrow::mempool
