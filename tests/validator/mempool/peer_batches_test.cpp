#include "mempool/batch_server.h"
#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

class PeerBatchesTest : public MempoolFixture {
 protected:
  // With the leader itself, four peers make a quorum.
  void receive_hints(const std::vector<Batch>& batches, PeerIndex peer_count = 4) {
    AvailabilityHint hint;
    for (const Batch& batch : batches) hint.digest_prefixes.push_back(batch.get_digest().get_prefix());
    for (PeerIndex peer = 1; peer <= peer_count; ++peer) receive_message(peer, hint);
  }
  std::vector<BatchReference> select_batches(std::vector<Block> ancestors = {}, std::size_t max_bytes = kMebibyte) {
    driver.deliver_message(SelectPayload{{}, {}, std::move(ancestors), max_bytes});
    return driver.take_messages<ConsensusInput, PayloadSelected>().at(0).batches;
  }
  static std::vector<BatchReference> list_references(const std::vector<Batch>& batches) {
    return make_block(0, batches)->batches;
  }
  void commit_fetched_batch(PeerIndex author, PeerIndex proposer) {
    const Batch batch = make_batch(author);
    BlockContent content = *make_block(counter, {batch});
    content.proposer = proposer;
    driver.deliver_message(FetchPayload{Block{content}});
    receive_message(proposer, BatchMessage{batch});
    commit_block(Block{content});
  }
  bool is_held(const Batch& batch) {
    receive_message(6, BatchRequest{{batch.get_digest()}});
    return !take_sent<BatchMessage>().empty();
  }
  std::size_t count_ready_payloads() { return driver.take_messages<ConsensusInput, PayloadReady>().size(); }
};

TEST_F(PeerBatchesTest, SelectsOnlyWhatAQuorumHolds) {
  const Batch batch = receive_batch(make_batch(1));
  receive_hints({batch, batch}, 3);
  EXPECT_TRUE(select_batches().empty());
  receive_hints({batch});
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(PeerBatchesTest, OverdueBatchIsNotBlockedByOneValidatorThatMissedIt) {
  const Batch batch = receive_batch(make_batch(1));
  driver.advance_time(401ms);
  receive_hints({batch}, 2);
  EXPECT_TRUE(select_batches().empty());
  receive_hints({batch}, 3);
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(PeerBatchesTest, FaultyProposersCannotGetAnHonestAuthorDeferred) {
  for (const PeerIndex proposer : {1, 3, 1, 3, 1}) commit_fetched_batch(2, proposer);
  const Batch batch = receive_batch(make_batch(2));
  receive_hints({batch});
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(PeerBatchesTest, SkipsBatchesOfAncestorsAndOfCommittedBlocks) {
  const Batch batch = receive_batch(make_batch(1));
  receive_hints({batch});
  EXPECT_TRUE(select_batches({make_block(1, {batch})}).empty());
  commit_block(make_block(1, {batch}));
  receive_batch(batch);
  EXPECT_TRUE(select_batches().empty());
}

TEST_F(PeerBatchesTest, KeepsAnAuthorsOrder) {
  const Batch first = make_batch(1);
  const Batch second = receive_batch(make_batch(1, 100, first.get_digest()));
  receive_hints({first, second});
  EXPECT_TRUE(select_batches().empty());
  receive_batch(first);
  EXPECT_EQ(select_batches(), list_references({first, second}));
}

TEST_F(PeerBatchesTest, FloodingAuthorDoesNotCrowdOutOthers) {
  std::vector<Batch> batches;
  batches.reserve(21);
  for (int count = 0; count < 20; ++count) batches.push_back(receive_batch(make_batch(1, 10'000)));
  batches.push_back(receive_batch(make_batch(2, 9'000)));
  receive_hints(batches);
  EXPECT_EQ(select_batches({}, 25'000), list_references({batches.back(), batches.front()}));
}

TEST_F(PeerBatchesTest, QuotasDropTheExcessOfTheLargestAuthor) {
  for (const PeerIndex author : {1, 2}) {
    for (int count = 0; count < 5; ++count) EXPECT_TRUE(is_held(receive_batch(make_batch(author, 200'000))));
    EXPECT_FALSE(is_held(receive_batch(make_batch(author, 200'000))));
  }
  EXPECT_TRUE(is_held(receive_batch(make_batch(3, 200'000))));
  EXPECT_LE(driver.metrics.get_gauge("mempool_unlisted_bytes", "").get(), kOptions.capacity_bytes);
}

TEST_F(PeerBatchesTest, DropsUnsolicitedForeignAndOversizedBatches) {
  const Batch batch = make_batch(2);
  receive_message(1, BatchMessage{batch});
  EXPECT_FALSE(is_held(batch));
  EXPECT_FALSE(is_held(receive_batch(make_batch(1, kMaxBatchBytes))));
}

TEST_F(PeerBatchesTest, FetchesMissingBatchesAndKeepsThemUntilTheHeightCommits) {
  const Batch batch = make_batch(2);
  driver.deliver_message(FetchPayload{make_block(5, {batch})});
  driver.advance_time(100ms);
  EXPECT_EQ(take_sent<BatchRequest>().at(1).peers, std::vector<PeerIndex>{1});
  EXPECT_EQ(count_ready_payloads(), 0U);
  receive_message(1, BatchMessage{batch});
  EXPECT_EQ(count_ready_payloads(), 1U);
  driver.advance_time(1h);
  EXPECT_TRUE(is_held(batch));
  commit_block(make_block(9, {}));
  EXPECT_FALSE(is_held(batch));
}

TEST_F(PeerBatchesTest, BlockThatMisstatesASizeIsNeverReady) {
  BlockContent content = *make_block(5, {receive_batch(make_batch(2))});
  content.batches[0].size_bytes = 1;
  driver.deliver_message(FetchPayload{Block{content}});
  EXPECT_EQ(count_ready_payloads(), 0U);
}

TEST_F(PeerBatchesTest, PinLimitAppliesOnlyToUncertifiedBlocks) {
  const BatchReference huge{{}, 2 * network.chain.get_genesis().max_uncommitted_bytes};
  driver.deliver_message(FetchPayload{Block{BlockContent{.height = {1}, .batches = {huge}}}});
  const Block block = make_block(5, {receive_batch(make_batch(2))});
  driver.deliver_message(FetchPayload{block, false});
  EXPECT_EQ(count_ready_payloads(), 0U);
  driver.deliver_message(FetchPayload{block, true});
  EXPECT_EQ(count_ready_payloads(), 1U);
}

TEST_F(PeerBatchesTest, DefersAnAuthorWhoseBatchesKeepNeedingAFetch) {
  for (const PeerIndex proposer : {1, 3, 4}) commit_fetched_batch(2, proposer);
  const std::vector<Batch> batches{receive_batch(make_batch(2, 40'000)), receive_batch(make_batch(2))};
  receive_hints(batches);
  EXPECT_TRUE(select_batches().empty());
  driver.advance_time(1100ms);
  EXPECT_EQ(select_batches(), list_references({batches[0]}));
  receive_hints(batches, 6);
  EXPECT_EQ(select_batches(), list_references(batches));
}

TEST_F(PeerBatchesTest, ForwardsOnlyWhatTheAuthorSigned) {
  const Batch batch = make_batch(2);
  const Hash digest = hash_batch_relay(network.chain, batch.get_digest());
  receive_message(2, RelayedBatch{batch, network.sign_digest(3, digest), {4}});
  EXPECT_FALSE(is_held(batch));
  receive_message(2, RelayedBatch{batch, network.sign_digest(2, digest), {0, 4, 5, 4, 99}});
  const auto forwarded = take_sent<RelayedBatch>();
  ASSERT_EQ(forwarded.size(), 1U);
  EXPECT_EQ(forwarded[0].peers, (std::vector<PeerIndex>{4, 5}));
  EXPECT_TRUE(forwarded[0].message.recipients.empty());
}

TEST_F(PeerBatchesTest, LimitsTheRelayedBatchesOfOneAuthor) {
  const auto count_forwarded_batches = [&](PeerIndex author) {
    for (int count = 0; count < 100; ++count) {
      const Batch batch = make_batch(author);
      const Hash digest = hash_batch_relay(network.chain, batch.get_digest());
      receive_message(author, RelayedBatch{batch, network.sign_digest(author, digest), {4}});
    }
    return take_sent<RelayedBatch>().size();
  };
  EXPECT_EQ(count_forwarded_batches(1), BatchServer::kRelayedBatchBurst);
  EXPECT_EQ(count_forwarded_batches(2), BatchServer::kRelayedBatchBurst);
}

TEST_F(PeerBatchesTest, PassesBatchesToStorageInGroupsUntilABlockArrives) {
  const auto count_stored_batches = [&] {
    receive_batch(make_batch(1, 100'000));
    return driver.take_messages<StorageInput, StoreBatch>().size();
  };
  EXPECT_EQ(count_stored_batches(), 0U);
  EXPECT_EQ(count_stored_batches(), 2U);
  EXPECT_EQ(count_stored_batches(), 0U);
  driver.deliver_message(FetchPayload{make_block(1, {})});
  EXPECT_EQ(count_stored_batches(), 0U);
}

TEST_F(PeerBatchesTest, LimitsTheUploadToOnePeer) {
  const Batch batch = receive_batch(make_batch(1, 200'000));
  std::size_t served_count = 0;
  while (served_count < 1000 && is_held(batch)) ++served_count;
  EXPECT_EQ(served_count, 16 * kMebibyte / batch.get_encoded_size());
}

}  // namespace
}  // namespace furrow::mempool
