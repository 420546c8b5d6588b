#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

constexpr Options kBroadcastOptions{.use_inline_route = false};

using OwnBatchesTest = MempoolFixture;

TEST_F(OwnBatchesTest, OffersDigestsUntilListedOrExpiredAndSendsOnlyWhatIsRequested) {
  const auto count_offers_after = [&](Duration duration) {
    EXPECT_EQ(count_batches_after(duration), 0U);
    return take_sent<BatchOffer>().size();
  };
  ASSERT_FALSE(submit_request());
  driver.advance_time(250ms);
  const Batch batch = take_sent<BatchMessage>().at(0).message.batch;
  driver.deliver_message(LinkChanged{3, true});
  EXPECT_EQ(take_sent<BatchOffer>().at(0).message.digests.at(0), batch.get_digest());
  EXPECT_TRUE(is_held(batch));
  EXPECT_EQ(count_offers_after(800ms), 1U);
  driver.deliver_message(ProposalScheduled{1, driver.now.monotonic, {make_block(1, {batch})}});
  EXPECT_EQ(count_offers_after(2s), 0U);
  driver.deliver_message(ProposalScheduled{1, driver.now.monotonic});
  EXPECT_GT(count_offers_after(9s), 0U);
  EXPECT_EQ(count_offers_after(10s), 0U);
}

TEST_F(OwnBatchesTest, HeavyIngressGoesThroughRelaysThatCoverEveryPeerOnce) {
  while (!submit_request(10'000)) {
  }
  const auto relayed = take_sent<RelayedBatch>();
  ASSERT_FALSE(relayed.empty());
  std::multiset<PeerIndex> reached_peers;
  for (const auto& [peers, message] : relayed) {
    if (message.batch != relayed[0].message.batch) continue;
    reached_peers.insert(peers.at(0));
    reached_peers.insert(message.recipients.begin(), message.recipients.end());
  }
  EXPECT_EQ(reached_peers, (std::multiset<PeerIndex>{1, 2, 3, 4, 5, 6}));
}

class RequestOrderTest : public MempoolFixture {
 protected:
  RequestOrderTest() : MempoolFixture{7, kDefaultMinBlockIntervalMs, kBroadcastOptions} {}

  // Returns the request.
  Bytes submit_for_account(std::uint8_t account, UnixTimeMs lifetime_ms) {
    const exchange::RequestBody body{.signer = {{account}}, .expiry_ms = driver.now.unix_ms + lifetime_ms};
    EXPECT_EQ(submit_entry({.request = {make_request_id({}, body.expiry_ms), encode(body)}}), std::nullopt);
    driver.advance_time(10ms);
    return encode(body);
  }

  void certify_block(UnixTimeMs time_ms) {
    driver.deliver_message(ProposalScheduled{
        .uncommitted_blocks = {Block{BlockContent{.height = {1}, .time_ms = time_ms}}, make_block(2, {})}});
    driver.advance_time(100ms);
  }
};

TEST_F(RequestOrderTest, BatchBetweenTwoLiveOnesDoesNotExpire) {
  for (const UnixTimeMs lifetime_ms : {20'000, 3'000, 20'000}) submit_for_account(1, lifetime_ms);
  std::vector<Batch> batches;
  for (const auto& sent : take_sent<BatchMessage>()) batches.push_back(sent.message.batch);
  ASSERT_EQ(batches.size(), 3U);
  driver.advance_time(4s);
  // The last batch is attested before the first.
  for (const PeerIndex peer : {1, 2, 3, 4, 5}) receive_message(peer, OverdueReport{list_references({batches[2]})});
  driver.advance_time(100ms);
  EXPECT_EQ(select_batches(), list_references(batches));
}

TEST_F(RequestOrderTest, RequestBehindOneWithTheLongestLifetimeDoesNotWaitForAnIdleBlock) {
  certify_block(driver.now.unix_ms);
  submit_for_account(1, network.chain.get_genesis().max_request_lifetime_ms);
  submit_for_account(1, 400);
  EXPECT_EQ(count_batches_after(100ms), 2U);
}

TEST_F(RequestOrderTest, RequestFromAnUndoneClockStepDoesNotBlockItsAccount) {
  constexpr UnixTimeMs kStepMs = 3'600'000;
  commit_block(Block{BlockContent{.height = {1}, .time_ms = driver.now.unix_ms}});
  // The gateway admitted it during the step.
  submit_for_account(1, kStepMs + 3'000);
  EXPECT_EQ(count_batches_after(1s), 1U);
  const Bytes later_request = submit_for_account(1, 3'000);
  EXPECT_EQ(take_sent<BatchMessage>().at(0).message.batch->requests, encode(later_request));
}

TEST_F(RequestOrderTest, SkippedRequestIsListedAfterEachResend) {
  const SubmitRequests::Entry entry{{make_request_id({}, driver.now.unix_ms + 10'000), Bytes(100)}};
  for (std::uint64_t height = 1; height <= 4; ++height) {
    ASSERT_EQ(submit_entry(entry), std::nullopt);
    driver.advance_time(10ms);
    const Batch batch = take_sent<BatchMessage>().at(0).message.batch;
    EXPECT_EQ(select_batches(), list_references({batch}));
    commit_block(make_block(height, {batch}));
  }
}

class RelayTest : public MempoolFixture {
 protected:
  RelayTest()
      : MempoolFixture{7, kDefaultMinBlockIntervalMs, {.use_inline_route = false, .relay_threshold_bytes_per_s = 1}} {}
};

TEST_F(RelayTest, SendsDirectlyAfterARelayedBatchWasNotListed) {
  ASSERT_FALSE(submit_request());
  EXPECT_EQ(count_batches_after(800ms), 0U);
  ASSERT_FALSE(submit_request());
  EXPECT_EQ(count_batches_after(10ms), 1U);
}

TEST_F(RelayTest, ChoosesNoRelayThatHasRecentlyAnsweredLate) {
  std::vector<Duration> round_trips(network.chain.get_validator_count(), 2ms);
  for (const Duration round_trip : {15ms, 1ms}) {
    round_trips[3] = round_trip;
    driver.deliver_message(RoundTripsMeasured{round_trips});
  }
  std::set<PeerIndex> relays;
  for (int count = 0; count < 300; ++count) {
    ASSERT_FALSE(submit_request(15'000));
    driver.advance_time(7ms);
    for (const auto& sent : take_sent<BatchMessage>()) commit_block(make_block(++counter, {sent.message.batch}));
    for (const auto& sent : take_sent<RelayedBatch>()) {
      relays.insert(sent.peers.at(0));
      commit_block(make_block(++counter, {sent.message.batch}));
    }
  }
  EXPECT_GT(relays.size(), network.chain.get_validator_count() / 2);
  EXPECT_FALSE(relays.contains(3));
}

TEST_F(RelayTest, SendsDirectlyOnAWideAreaNetworkUntilThatTakesHalfOfTheUplink) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 100ms)});
  ASSERT_FALSE(submit_request());
  EXPECT_EQ(count_batches_after(10ms), 1U);
  while (!submit_request(10'000)) {
  }
  EXPECT_FALSE(take_sent<RelayedBatch>().empty());
}

class LongRoundTest : public MempoolFixture {
 protected:
  LongRoundTest() : MempoolFixture{7, 250, kBroadcastOptions} {
    driver.deliver_message(ProposalScheduled{1, driver.now.monotonic + 250ms});
  }
};

TEST_F(LongRoundTest, SealsOnceMoreJustInTimeForTheProposal) {
  driver.advance_time(200ms);
  ASSERT_FALSE(submit_request());
  EXPECT_EQ(count_batches_after(1ms), 1U);
  ASSERT_FALSE(submit_request());
  EXPECT_EQ(count_batches_after(28ms), 0U);
  EXPECT_EQ(count_batches_after(1ms), 1U);
  const auto hints = take_sent<AvailabilityHint>();
  EXPECT_EQ(hints.back().peers, std::vector<PeerIndex>{1});
  EXPECT_EQ(hints.back().message.digest_prefixes.size(), 2U);
}

TEST_F(LongRoundTest, HintsEarlyEnoughForALeaderWhoseScheduleIsAhead) {
  receive_batch(make_batch(2));
  driver.advance_time(189ms);
  EXPECT_TRUE(take_sent<AvailabilityHint>().empty());
  driver.advance_time(2ms);
  EXPECT_EQ(take_sent<AvailabilityHint>().size(), 1U);
}

class SealSpacingTest : public MempoolFixture {
 protected:
  SealSpacingTest()
      : MempoolFixture{100, kDefaultMinBlockIntervalMs, {.use_inline_route = false, .relay_threshold_bytes_per_s = 0}} {
  }

  // Submits a request every millisecond for a second.
  std::size_t count_batches(Duration round_time = 5ms, std::size_t request_bytes = 100) {
    std::size_t batch_count = 0;
    for (int count = 0; count < 1000; ++count) {
      if (count * 1ms % round_time == Duration{})
        driver.deliver_message(ProposalScheduled{.height = {++counter}, .round_time = reported_round_time});
      EXPECT_FALSE(submit_request(request_bytes, RequestPriority::oracle));
      driver.advance_time(1ms);
      for (const auto& sent : take_sent<BatchMessage>()) {
        ++batch_count;
        commit_block(make_block(++counter, {sent.message.batch}));
      }
    }
    return batch_count;
  }

  Duration reported_round_time = 5ms;
};

TEST_F(SealSpacingTest, FollowsTheNumberOfValidatorsThatBroadcast) {
  EXPECT_NEAR(count_batches(5ms, 1'000), 167, 2);
  for (PeerIndex author = 1; author < 100; ++author) receive_batch(make_batch(author));
  EXPECT_NEAR(count_batches(5ms, 1'000), 29, 1);
}

TEST_F(SealSpacingTest, SmallBatchesWaitAsIfAllValidatorsBroadcast) { EXPECT_NEAR(count_batches(), 29, 1); }

TEST_F(SealSpacingTest, SealsLessOftenWhileProcessorsLengthenTheRounds) {
  for (PeerIndex author = 1; author < 100; ++author) receive_batch(make_batch(author));
  reported_round_time = 40ms;
  EXPECT_NEAR(count_batches(40ms), 14, 1);
  reported_round_time = 80ms;
  EXPECT_NEAR(count_batches(80ms), 10, 1);
}

TEST_F(SealSpacingTest, SealsOnceInASlowRoundBeforeTheRoundTimeShowsIt) {
  for (PeerIndex author = 1; author < 100; ++author) receive_batch(make_batch(author));
  EXPECT_NEAR(count_batches(100ms), 10, 1);
  EXPECT_NEAR(count_batches(1s), 4, 1);
}

TEST_F(SealSpacingTest, SealsFourTimesInARoundThatDistanceLengthens) {
  for (PeerIndex author = 1; author < 100; ++author) receive_batch(make_batch(author));
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(100, 200ms)});
  reported_round_time = 200ms;
  EXPECT_NEAR(count_batches(200ms), 20, 1);
}

TEST_F(SealSpacingTest, SealsFewerBatchesThanBlocksCanListWhileItsOwnAreOverdue) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(100, 200ms)});
  reported_round_time = 200ms;
  ASSERT_FALSE(submit_request());
  ASSERT_EQ(count_batches_after(1s), 1U);
  EXPECT_NEAR(count_batches(200ms), 4, 1);
}

TEST_F(SealSpacingTest, LargeBatchDoesNotWaitForASlowRound) {
  for (PeerIndex author = 1; author < 20; ++author) receive_batch(make_batch(author));
  driver.deliver_message(ProposalScheduled{.round_time = 200ms});
  ASSERT_FALSE(submit_request());
  EXPECT_EQ(count_batches_after(1ms), 1U);
  for (int count = 0; count < 7; ++count) ASSERT_FALSE(submit_request(10'000));
  EXPECT_EQ(count_batches_after(10ms), 1U);
}

}  // namespace
}  // namespace furrow::mempool
