#include "mempool/leader/payload_builder.h"
#include "mempool/voter/batch_server.h"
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
  void commit_fetched_batch(PeerIndex author, PeerIndex proposer) {
    const Batch batch = make_batch(author);
    BlockContent content = *make_block(counter, {batch});
    content.proposer = proposer;
    driver.deliver_message(FetchPayload{Block{content}});
    receive_message(proposer, BatchMessage{batch});
    commit_block(Block{content});
  }
  // Returns the bytes of `author` that were listed, if it sends a batch with this outcome every 250 ms.
  std::size_t count_listed_bytes(PeerIndex author, RequestsSkipped::Outcome outcome, Duration duration) {
    std::size_t listed_bytes = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      driver.advance_time(250ms);
      std::vector<Batch> batches{receive_batch(make_batch(author, 100'000))};
      receive_hints(batches);
      if (select_batches().empty()) batches.clear();
      const Block block = make_block(++counter, batches);
      if (!batches.empty()) driver.deliver_message(RequestsSkipped{block->height, {{0, {outcome}}}});
      commit_block(block);
      listed_bytes += block->get_payload_bytes();
    }
    return listed_bytes;
  }
};

TEST_F(PeerBatchesTest, SelectsOnlyWhatAQuorumHolds) {
  delay_vote(1);
  const Batch batch = receive_batch(make_batch(1));
  receive_hints({batch, batch}, 3);
  EXPECT_TRUE(select_batches().empty());
  receive_hints({batch});
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(PeerBatchesTest, ListsAFewBytesWithoutHintsUnlessTheirAuthorHasDelayedVotes) {
  delay_vote(1, 20ms);
  delay_vote(2, 5ms);
  const std::vector<Batch> batches{receive_batch(make_batch(1)), receive_batch(make_batch(2))};
  receive_batch(make_batch(3, kMaxInlineBytes));
  EXPECT_EQ(select_batches(), list_references({batches[1]}));
  driver.advance_time(1s);
  EXPECT_TRUE(std::ranges::is_permutation(select_batches(), list_references(batches)));
}

TEST_F(PeerBatchesTest, IdleLeaderAnswersEarlyIfMoreThanFAuthorsWait) {
  driver.deliver_message(SelectPayload{{1}, {}, {}, kMebibyte, driver.now.monotonic + 240ms});
  for (const PeerIndex author : {1, 2, 3}) {
    receive_batch(make_batch(author, kMaxInlineBytes));
    driver.advance_time(60ms);
    EXPECT_EQ((driver.take_messages<ConsensusInput, PayloadSelected>().size()), author == 3 ? 1U : 0U);
  }
}

TEST_F(PeerBatchesTest, OverdueBatchIsNotBlockedByOneValidatorThatMissedIt) {
  delay_vote(1);
  const Batch batch = receive_batch(make_batch(1));
  driver.advance_time(200ms);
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
  delay_vote(1);
  const Batch first = make_batch(1);
  const Batch second = receive_batch(make_batch(1, 100, first.get_digest()));
  receive_hints({first, second});
  EXPECT_TRUE(select_batches().empty());
  receive_batch(first);
  EXPECT_EQ(select_batches(), list_references({first, second}));
  receive_hints({second});
  driver.advance_time(2s);
  EXPECT_TRUE(select_batches().empty());
}

TEST_F(PeerBatchesTest, FloodingAuthorDoesNotCrowdOutOthers) {
  std::vector<Batch> batches;
  batches.reserve(21);
  for (int count = 0; count < 20; ++count) batches.push_back(receive_batch(make_batch(1, 10'000)));
  batches.push_back(receive_batch(make_batch(2, 9'000)));
  receive_hints(batches);
  EXPECT_TRUE(
      std::ranges::is_permutation(select_batches({}, 25'000), list_references({batches.back(), batches.front()})));
}

TEST_F(PeerBatchesTest, SmallerBatchesDoNotKeepAnOlderLargeOneOutOfFullBlocks) {
  std::vector<Batch> batches{receive_batch(make_batch(6, 20'000))};
  driver.advance_time(1ms);
  for (const PeerIndex author : {1, 2, 3}) batches.push_back(receive_batch(make_batch(author, 8'000)));
  receive_hints(batches);
  EXPECT_EQ(select_batches({}, 25'000), list_references({batches[0]}));
}

TEST_F(PeerBatchesTest, SizeAndNumberOfBatchesDoNotAffectTheOrderOfAuthors) {
  std::vector<Batch> batches{receive_batch(make_batch(1, 5'000))};
  for (int count = 0; count < 10; ++count) batches.push_back(receive_batch(make_batch(2, 10)));
  receive_hints(batches);
  int first_count = 0;
  for (int count = 0; count < 1000; ++count)
    first_count += select_batches().at(0).digest == batches[0].get_digest() ? 1 : 0;
  EXPECT_NEAR(first_count, 500, 60);
}

TEST_F(PeerBatchesTest, FloodOfActionsStaysWithinTheBlockLimitAndDelaysOnlyItsAuthor) {
  const auto make_dense_batch = [&](PeerIndex author, std::size_t request_count) {
    exchange::RequestBody body;
    body.actions.assign(exchange::kMaxActionsPerRequest, exchange::CancelAll{});
    BatchContent content = *make_batch(author);
    Writer writer;
    for (std::size_t index = 0; index < request_count; ++index) write_value(writer, encode(body, Signature{}));
    content.requests = writer.take_bytes();
    return receive_batch(Batch{content});
  };
  std::vector<Batch> batches{make_dense_batch(2, 1)};
  while (batches.size() < 10)
    batches.push_back(make_dense_batch(1, kMaxBatchActions / exchange::kMaxActionsPerRequest));
  receive_hints(batches);
  const BlockContent block{.batches = select_batches()};
  EXPECT_EQ(block.get_action_count(), 3 * kMaxBatchActions + exchange::kMaxActionsPerRequest);
}

TEST_F(PeerBatchesTest, BacklogDoesNotLengthenTheProposal) {
  for (int index = 0; index < 600; ++index) receive_batch(make_batch(static_cast<PeerIndex>(1 + index % 6)));
  EXPECT_EQ(select_batches().size(), PayloadBuilder::kMinListedBatchLimit);
  report_health(ChainHealth::stalled);
  EXPECT_TRUE(select_batches().empty()) << "blocks are empty while nothing commits";
}

TEST_F(PeerBatchesTest, RequestsThatDoNotExecuteAreLimitedToASustainedRate) {
  using enum RequestsSkipped::Outcome;
  constexpr UsageBudget::Limits kLimits = AuthorBudgets::kUnexecutedLimits;
  constexpr double kBudgetBytes = kLimits.initial_bytes - AuthorBudgets::kWarningBalanceBytes +
                                  AuthorBudgets::kWarnedBalanceBytes + 100 * kLimits.bytes_per_s;
  constexpr double kGracePeriodBytes = 400'000;
  EXPECT_NEAR(count_listed_bytes(1, ignored, 100s), kBudgetBytes + kGracePeriodBytes, 150'000);
  EXPECT_NEAR(count_listed_bytes(1, ignored, 400s), 400 * kLimits.bytes_per_s, 150'000);
  EXPECT_NEAR(count_listed_bytes(2, invalid, 100s),
              kBudgetBytes / RequestUsage::kInvalidByteWeight + 100 * kLimits.bytes_per_s, 150'000);
  EXPECT_GT(count_listed_bytes(3, executed, 100s), 400U * 100'000);
}

TEST_F(PeerBatchesTest, LeaderCannotUseUpTheBudgetOfAnotherAuthor) {
  using enum RequestsSkipped::Outcome;
  const Batch real_batch = receive_batch(make_batch(2, 200'000));
  for (int count = 0; count < 30; ++count) {
    const Batch invented_batch = make_batch(2, 200'000);
    const Block block = make_block(++counter, {real_batch, invented_batch});
    driver.deliver_message(FetchPayload{block});
    receive_message(1, BatchResponse{{invented_batch}});
    driver.deliver_message(RequestsSkipped{block->height, {{0, {ignored}}, {1, {invalid}}}});
    commit_block(block);
  }
  EXPECT_GT(count_listed_bytes(2, executed, 1s), 4U * 100'000);
}

TEST_F(PeerBatchesTest, BatchesThatAreNeverListedStopBeingWritten) {
  const auto count_written_bytes = [&](PeerIndex author) {
    for (int count = 0; count < 4; ++count) receive_batch(make_batch(author, 250'000));
    advance_chain(13s);
    return 250'000 * driver.take_messages<StorageInput, StoreBatch>().size();
  };
  std::size_t written_bytes = 0;
  for (int count = 0; count < 50; ++count) written_bytes += count_written_bytes(1);
  EXPECT_NEAR(written_bytes, AuthorBudgets::kEarlyWorkBurstBytes + 650 * AuthorBudgets::kEarlyWorkBytesPerS, 350'000);
  EXPECT_EQ(count_written_bytes(2), 1'000'000U);
}

TEST_F(PeerBatchesTest, RequestsOnlyTheOfferedBatchesThatItLacks) {
  const Batch held_batch = receive_batch(make_batch(1));
  const Batch lost_batch = make_batch(1);
  receive_message(1, BatchOffer{{held_batch.get_digest(), lost_batch.get_digest()}});
  EXPECT_EQ(take_sent<BatchRequest>().at(0).message, BatchRequest{{lost_batch.get_digest()}});
  receive_message(1, BatchResponse{{lost_batch}});
  receive_hints({lost_batch});
  EXPECT_EQ(select_batches(), list_references({held_batch, lost_batch}));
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
  receive_message(3, RelayedBatch{batch, network.sign_digest(3, digest)});
  // After a wrong signature, that relay causes no further check.
  receive_message(3, RelayedBatch{batch, network.sign_digest(2, digest)});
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

// Voters refuse a repeated batch, and a faulty leader knows what its accomplices will send to the next one.
TEST_F(PeerBatchesTest, LeaderDoesNotRepeatAnInlineBatchThatAnEarlierBlockListedInItsName) {
  const Batch predicted_batch{BatchContent{.author = 0, .requests = encode(Bytes(100))}};
  const Block block = make_block(1, {predicted_batch, make_batch(1)});
  receive_message(2, InlineRequests{{}, Hash{}, predicted_batch->requests});
  EXPECT_TRUE(select_batches({block}).empty());
  EXPECT_EQ(select_batches(), list_references({predicted_batch}));
  commit_block(block);
  EXPECT_TRUE(select_batches().empty());
}

TEST_F(PeerBatchesTest, LimitsTheUploadToOnePeer) {
  const Batch batch = receive_batch(make_batch(1, 200'000));
  std::size_t served_count = 0;
  while (served_count < 1000 && is_held(batch)) ++served_count;
  EXPECT_EQ(served_count,
            kDefaultUplinkBytesPerS / 4 / network.chain.get_max_faulty_count() / batch.get_encoded_size() + 1)
      << "the last batch leaves a debt";
}

}  // namespace
}  // namespace furrow::mempool
