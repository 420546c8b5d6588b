#include "mempool_fixture.h"
#include "protocol/epoch_history.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;
using Mode = PrepareBatch::Mode;

class CheckSharingTest : public MempoolFixture {
 protected:
  using MempoolFixture::MempoolFixture;

  void report_heavy_load() { driver.deliver_message(BatchesChecked{.request_count = 1'000'000}); }
  // Together with this validator, more than f then share checks.
  void receive_claim_requests() {
    for (const PeerIndex peer : {1, 2}) receive_message(peer, ClaimRequest{});
  }
  std::vector<Mode> take_modes() {
    std::vector<Mode> modes;
    for (const auto& message : driver.take_messages<ExecutionInput, PrepareBatch>()) modes.push_back(message.mode);
    return modes;
  }
  // Of 7 validators, 4 check each batch: the one that the digest names and the next three.
  Batch make_batch_with_first_checker(PeerIndex first_checker) {
    for (;;) {
      Batch batch = make_batch(1);
      if (batch.get_digest().get_prefix() % 7 == first_checker) return batch;
    }
  }
  void receive_claim(PeerIndex peer, const Batch& batch) { receive_message(peer, ValidityClaim{{batch.get_digest()}}); }
};

TEST_F(CheckSharingTest, SharesChecksAtAnyRateOnceTheCheckersSaturateAndLaterRetriesAlone) {
  const auto find_mode_after = [&](Duration duration, std::size_t queued_bytes, Duration queue_delay = 100ms) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      driver.advance_time(50ms);
      driver.deliver_message(BatchesChecked{
          .request_count = 250, .size_bytes = 32'000, .queued_bytes = queued_bytes, .queue_delay = queue_delay});
    }
    receive_batch(make_batch_with_first_checker(1));
    return take_modes().back();
  };
  EXPECT_EQ(find_mode_after(200ms, 500'000), Mode::check);
  EXPECT_EQ(find_mode_after(1s, 500'000, 1ms), Mode::check) << "only the executor is busy";
  EXPECT_EQ(find_mode_after(2s, 8'000), Mode::check);
  EXPECT_TRUE(take_sent<ClaimRequest>().empty());
  EXPECT_EQ(find_mode_after(400ms, 500'000), Mode::defer);
  EXPECT_EQ(take_sent<ClaimRequest>().at(0).peers.size(), 6U);
  EXPECT_EQ(find_mode_after(20s, 0), Mode::defer);
  EXPECT_EQ(find_mode_after(40s, 0), Mode::check);
}

TEST_F(CheckSharingTest, SharesChecksWhileItsTimersAreLateAndClaimsSaveEnough) {
  // The peers are distant, so requests are broadcast.
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 90ms)});
  const auto find_mode_after_pause = [&](Duration pause, std::size_t request_count) {
    driver.deliver_message(BatchesChecked{.request_count = request_count});
    driver.now.monotonic += pause;
    receive_batch(make_batch_with_first_checker(1));
    return take_modes().back();
  };
  EXPECT_EQ(find_mode_after_pause(400ms, 100), Mode::check);
  EXPECT_EQ(find_mode_after_pause(0ms, 5'000), Mode::check);
  EXPECT_EQ(find_mode_after_pause(400ms, 5'000), Mode::defer);
  driver.advance_time(11s);
  EXPECT_EQ(find_mode_after_pause(0ms, 5'000), Mode::check);
}

std::atomic<bool> is_cpu_contended;

template <std::size_t kValidatorCount>
class ContendedFixture : public CheckSharingTest {
 protected:
  ContendedFixture()
      : CheckSharingTest{kValidatorCount, kDefaultMinBlockIntervalMs, {.cpu_contention_flag = &is_cpu_contended}} {
    is_cpu_contended = true;
  }

  // Applies the load for 4 s, with one batch every 50 ms, and returns the mode of the last batch.
  Mode find_mode_at_load(std::size_t requests_per_s, std::size_t batch_bytes = 100'000) {
    driver.deliver_message(ProposalScheduled{.leader = 1, .round_time = 200ms});
    for (std::uint64_t height = 0; height < 80; ++height) {
      driver.advance_time(50ms);
      driver.deliver_message(BatchesChecked{.request_count = requests_per_s / 20});
      take_modes();
      commit_block(make_block(++committed_height, {receive_batch(make_batch(1, batch_bytes))}));
    }
    return take_modes().at(0);
  }

  std::uint64_t committed_height = 0;
};
using ContendedSharingTest = ContendedFixture<19>;
using ContendedSharingOfSixteenTest = ContendedFixture<16>;

TEST_F(ContendedSharingTest, SharesChecksOnlyWhileContendedAboveASixthOfTheThreshold) {
  EXPECT_EQ(find_mode_at_load(40'000), Mode::check);
  EXPECT_EQ(find_mode_at_load(60'000), Mode::defer);
  is_cpu_contended = false;
  EXPECT_EQ(find_mode_at_load(60'000), Mode::check);
}

TEST_F(ContendedSharingTest, SharesNoChecksAtALoadThatFitsTheInlineRoute) {
  EXPECT_EQ(find_mode_at_load(60'000, 100), Mode::check);
}

TEST_F(ContendedSharingTest, SharesNoChecksWithDistantPeers) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(19, 90ms)});
  EXPECT_EQ(find_mode_at_load(60'000), Mode::check);
}

TEST_F(ContendedSharingOfSixteenTest, SharesNoChecksUnlessMostWouldBeSkipped) {
  EXPECT_EQ(find_mode_at_load(60'000), Mode::check);
}

TEST_F(CheckSharingTest, HeavyLoadAloneSharesNoChecksWithDistantPeers) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(19, 90ms)});
  report_heavy_load();
  receive_batch(make_batch_with_first_checker(1));
  EXPECT_EQ(take_modes(), std::vector{Mode::check});
}

TEST_F(CheckSharingTest, ChecksOnlyAssignedBatchesUnderHeavyLoad) {
  report_heavy_load();
  receive_claim_requests();
  for (PeerIndex first_checker = 0; first_checker < 7; ++first_checker)
    receive_batch(make_batch_with_first_checker(first_checker));
  EXPECT_EQ(take_modes(),
            (std::vector{Mode::check, Mode::defer, Mode::defer, Mode::defer, Mode::check, Mode::check, Mode::check}));
}

TEST_F(CheckSharingTest, ChecksNoBatchWhileAtMostFValidatorsShareChecks) {
  report_heavy_load();
  receive_message(1, ClaimRequest{});
  for (PeerIndex first_checker = 0; first_checker < 7; ++first_checker)
    receive_batch(make_batch_with_first_checker(first_checker));
  EXPECT_EQ(take_modes(), std::vector(7, Mode::defer));
}

TEST_F(CheckSharingTest, TrustsOnlyMoreThanFDistinctClaimants) {
  report_heavy_load();
  const Batch batch = make_batch_with_first_checker(1);
  receive_claim(1, batch);
  receive_batch(batch);
  for (const PeerIndex peer : {1, 2, 2, 7}) receive_claim(peer, batch);
  EXPECT_EQ(take_modes(), std::vector{Mode::defer});
  receive_claim(3, batch);
  driver.advance_time(5s);
  EXPECT_EQ(take_modes(), std::vector{Mode::trust});
}

TEST_F(CheckSharingTest, ForgetsTheClaimsOfAReplacedValidator) {
  report_heavy_load();
  const Batch batch = receive_batch(make_batch_with_first_checker(1));
  for (const PeerIndex peer : {1, 2}) receive_claim(peer, batch);

  const Change change{.operations = {UpdateValidator{.index = 2, .public_key = PublicKey{}}}};
  const Block block{BlockContent{.height = {1}, .epoch_end = EpochEnd{{change}}}};
  const auto epochs = std::make_shared<EpochHistory>(network.chain);
  const VoteData vote{.committed_header = ExecutionHeader{block->height, block.get_digest()}};
  ASSERT_TRUE(epochs->add_certified_proof({block, {vote}}));
  driver.deliver_message(EpochStarted{epochs});
  receive_claim(3, batch);
  EXPECT_EQ(take_modes(), std::vector{Mode::defer});
  receive_claim(4, batch);
  EXPECT_EQ(take_modes(), std::vector{Mode::trust});
}

TEST_F(CheckSharingTest, ChecksLocallyWhenClaimsDoNotCome) {
  report_heavy_load();
  receive_batch(make_batch_with_first_checker(1));
  driver.advance_time(251ms);
  EXPECT_EQ(take_modes(), (std::vector{Mode::defer, Mode::check}));
}

TEST_F(CheckSharingTest, BlockShortensTheWaitForClaims) {
  report_heavy_load();
  const Batch late_batch = make_batch_with_first_checker(1);
  driver.deliver_message(FetchPayload{make_block(1, {receive_batch(make_batch_with_first_checker(1)), late_batch})});
  receive_batch(late_batch);
  driver.advance_time(120ms);
  EXPECT_EQ(take_modes(), (std::vector{Mode::defer, Mode::defer, Mode::check, Mode::check}));
}

TEST_F(CheckSharingTest, AsksANewLinkForClaimsAtOnce) {
  report_heavy_load();
  take_sent<ClaimRequest>();
  driver.deliver_message(LinkChanged{3, true});
  EXPECT_EQ(take_sent<ClaimRequest>().at(0).peers, std::vector<PeerIndex>{3});
}

TEST_F(CheckSharingTest, FirstRequestForClaimsGetsThoseOfRecentChecks) {
  driver.deliver_message(BatchesChecked{.valid_digests = {Hash{{1}}}});
  for (int count = 0; count < 2; ++count) receive_message(3, ClaimRequest{});
  const auto claims = take_sent<ValidityClaim>();
  ASSERT_EQ(claims.size(), 1U);
  EXPECT_EQ(claims[0].message.digests, std::vector{Hash{{1}}});
}

TEST_F(CheckSharingTest, FirstRequestForClaimsGetsNoneForCommittedBatches) {
  const Batch batch = receive_batch(make_batch(1));
  driver.deliver_message(BatchesChecked{.valid_digests = {batch.get_digest()}});
  commit_block(make_block(1, {batch}));
  receive_message(3, ClaimRequest{});
  EXPECT_TRUE(take_sent<ValidityClaim>().empty());
}

TEST_F(CheckSharingTest, ClaimsNoInlineBatch) {
  receive_message(3, ClaimRequest{});
  const Batch batch{BatchContent{.author = 1, .requests = encode(Bytes(100))}};
  driver.deliver_message(FetchPayload{.block = make_block(1, {batch}), .inline_batches = {batch}});
  driver.deliver_message(BatchesChecked{{batch.get_digest()}, 1});
  driver.advance_time(100ms);
  EXPECT_TRUE(take_sent<ValidityClaim>().empty());
}

TEST_F(CheckSharingTest, WaitsLongerForClaimsWhileOwnChecksAreSlow) {
  report_heavy_load();
  driver.deliver_message(BatchesChecked{.request_count = 1, .queued_bytes = 20'000});
  driver.advance_time(500ms);
  for (const PeerIndex peer : {1, 2}) receive_message(peer, ClaimRequest{});
  // Two seconds of work at the resulting rate. The queue's momentary end must not end the wait.
  driver.deliver_message(BatchesChecked{.request_count = 1, .size_bytes = 10'000, .queued_bytes = 30'000});
  receive_batch(make_batch_with_first_checker(1));
  driver.deliver_message(BatchesChecked{.request_count = 1, .size_bytes = 1'000});
  driver.advance_time(1700ms);
  EXPECT_EQ(take_modes(), std::vector{Mode::defer});
  driver.advance_time(200ms);
  EXPECT_EQ(take_modes(), std::vector{Mode::check});
}

TEST_F(CheckSharingTest, StallWithAFewQueuedRequestsDoesNotLengthenTheWait) {
  for (int count = 0; count < 2; ++count) {
    driver.deliver_message(BatchesChecked{.request_count = 1, .size_bytes = 400, .queued_bytes = 2'000});
    driver.advance_time(500ms);
  }
  report_heavy_load();
  receive_batch(make_batch_with_first_checker(1));
  driver.advance_time(251ms);
  EXPECT_EQ(take_modes(), (std::vector{Mode::defer, Mode::check}));
}

TEST_F(CheckSharingTest, ChecksMoreBatchesWhilePeersWithholdTheirClaims) {
  const auto find_first_mode = [&] {
    report_heavy_load();
    receive_claim_requests();
    receive_batch(make_batch_with_first_checker(2));
    driver.advance_time(1s);
    return take_modes().at(0);
  };
  EXPECT_EQ(find_first_mode(), Mode::defer);
  EXPECT_EQ(find_first_mode(), Mode::defer);
  EXPECT_EQ(find_first_mode(), Mode::check);
}

TEST_F(CheckSharingTest, IgnoresEarlyClaimsPastThePeersLimit) {
  report_heavy_load();
  ValidityClaim flood;
  for (std::size_t index = 0; index < 2048; ++index) flood.digests.push_back(hash_values(Domain::batch, index));
  receive_claim(2, make_batch(2));
  receive_message(1, flood);
  const Batch batch = make_batch_with_first_checker(1);
  for (const PeerIndex peer : {1, 2, 3}) receive_claim(peer, batch);
  receive_batch(batch);
  EXPECT_EQ(take_modes(), std::vector{Mode::defer});
}

TEST_F(CheckSharingTest, ClaimsWhatThisValidatorFoundValidToThosePeersThatAsk) {
  receive_message(3, ClaimRequest{});
  const Hash digest = make_batch(1).get_digest();
  driver.deliver_message(BatchesChecked{{digest}, 1});
  driver.advance_time(100ms);
  const auto claims = take_sent<ValidityClaim>();
  ASSERT_EQ(claims.size(), 1U);
  EXPECT_EQ(claims[0].peers, std::vector<PeerIndex>{3});
  EXPECT_EQ(claims[0].message.digests, std::vector{digest});
}

TEST_F(CheckSharingTest, ClaimWaitsForABatchLessWhileRoundsAreShort) {
  for (const PeerIndex peer : {1, 2, 3}) receive_message(peer, ClaimRequest{});
  for (const auto& [round_time, wait] : {std::pair{6ms, 13ms}, {60ms, 30ms}, {400ms, 50ms}}) {
    driver.deliver_message(ProposalScheduled{.leader = 1, .round_time = round_time});
    driver.deliver_message(BatchesChecked{{make_batch(1).get_digest()}, 1});
    driver.advance_time(wait - 1ms);
    EXPECT_TRUE(take_sent<ValidityClaim>().empty());
    driver.advance_time(1ms);
    EXPECT_EQ(take_sent<ValidityClaim>().size(), 1U);
  }
}

TEST_F(CheckSharingTest, ClaimsForAFewSlowPeersAreSpacedButNotDelayed) {
  receive_message(3, ClaimRequest{});
  for (int count = 0; count < 2; ++count) driver.deliver_message(BatchesChecked{{make_batch(1).get_digest()}, 1});
  EXPECT_EQ(take_sent<ValidityClaim>().size(), 1U);
  driver.advance_time(13ms);
  EXPECT_EQ(take_sent<ValidityClaim>().size(), 1U);
}

TEST_F(CheckSharingTest, ClaimTravelsWithAnOwnBatch) {
  for (const PeerIndex peer : {1, 2, 3}) receive_message(peer, ClaimRequest{});
  const Hash digest = make_batch(1).get_digest();
  driver.deliver_message(BatchesChecked{{digest}, 1});
  for (int count = 0; count < 4; ++count) ASSERT_FALSE(submit_request(10'000));
  driver.advance_time(200ms);
  EXPECT_EQ(take_sent<BatchMessage>().at(0).message.claim.digests, std::vector{digest});
  EXPECT_TRUE(take_sent<ValidityClaim>().empty());
}

}  // namespace
}  // namespace furrow::mempool
