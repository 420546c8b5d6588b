#include "mempool/admission.h"
#include "mempool/batch_sealer.h"
#include "mempool/submission_queue.h"
#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

class OwnBatchesTest : public MempoolFixture {
 protected:
  std::size_t count_batches_after(Duration duration) {
    driver.advance_time(duration);
    return take_sent<BatchMessage>().size();
  }
};

TEST_F(OwnBatchesTest, SealsTwiceJustBeforeAProposal) {
  driver.deliver_message(ProposalScheduled{1, driver.now.monotonic + 250ms});
  ASSERT_FALSE(submit_request());
  EXPECT_EQ(count_batches_after(189ms), 0U);
  EXPECT_EQ(count_batches_after(2ms), 1U);
  ASSERT_FALSE(submit_request());
  EXPECT_EQ(count_batches_after(38ms), 0U);
  EXPECT_EQ(count_batches_after(2ms), 1U);
  driver.advance_time(10ms);
  const auto hints = take_sent<AvailabilityHint>();
  EXPECT_EQ(hints.back().peers, std::vector<PeerIndex>{1});
  EXPECT_EQ(hints.back().message.digest_prefixes.size(), 2U);
}

TEST_F(OwnBatchesTest, HintsEarlyEnoughForALeaderWhoseScheduleIsAhead) {
  driver.deliver_message(ProposalScheduled{1, driver.now.monotonic + 250ms});
  receive_batch(make_batch(2));
  driver.advance_time(189ms);
  EXPECT_TRUE(take_sent<AvailabilityHint>().empty());
  driver.advance_time(2ms);
  EXPECT_EQ(take_sent<AvailabilityHint>().size(), 1U);
}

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

TEST_F(OwnBatchesTest, BacklogMakesBatchesLargerInsteadOfMoreNumerous) {
  for (int count = 0; count < 290; ++count) {
    ASSERT_FALSE(submit_request());
    driver.advance_time(10ms);
  }
  std::vector<Batch> batches;
  for (const auto& sent : take_sent<BatchMessage>()) batches.push_back(sent.message.batch);
  EXPECT_EQ(batches.size(), BatchSealer::kMaxBacklogBatches);
  driver.deliver_message(ProposalScheduled{1, driver.now.monotonic, {make_block(1, batches)}});
  EXPECT_EQ(count_batches_after(0ms), 1U);
}

TEST_F(OwnBatchesTest, RefusesOrdersWhileCertificatesFormButNothingCommits) {
  const auto submit_after_certificates = [&](int certificate_count) {
    for (int index = 0; index < certificate_count; ++index) {
      driver.advance_time(500ms);
      driver.deliver_message(
          ConsensusStatus{.certified_height = {++counter}, .is_recovering = false, .has_quorum_links = true});
    }
    return submit_request();
  };
  EXPECT_FALSE(submit_after_certificates(9));
  EXPECT_EQ(submit_after_certificates(1), ErrorCode::consensus_stalled);
  EXPECT_EQ((driver.take_messages<GatewayInput, AdmissionChanged>().back().refusal), ErrorCode::consensus_stalled);
  commit_block(make_block(1, {}));
  EXPECT_FALSE(submit_request());
}

TEST_F(OwnBatchesTest, NearlyFullDiskAdmitsCancelsAndOraclePricesUntilItsReserveIsUsed) {
  driver.deliver_message(DiskStatus{.is_nearly_full = true});
  EXPECT_EQ(submit_request(), ErrorCode::disk_full);
  EXPECT_FALSE(submit_request(100, RequestPriority::cancel));
  EXPECT_FALSE(submit_request(100, RequestPriority::oracle));
  driver.deliver_message(DiskStatus{.is_nearly_full = true, .is_reserve_exhausted = true});
  EXPECT_EQ(submit_request(100, RequestPriority::cancel), ErrorCode::disk_full);
}

TEST_F(OwnBatchesTest, ReservesRemainWhenOtherAuthorsOverfillTheWindow) {
  for (int count = 0; count < 60; ++count) ASSERT_FALSE(submit_request(10'000));
  for (const PeerIndex author : {1, 1, 2, 2, 3}) receive_batch(make_batch(author, 250'000));
  EXPECT_EQ(submit_request(), ErrorCode::overloaded);
  std::size_t cancel_count = 0;
  while (!submit_request(kKibibyte, RequestPriority::cancel)) ++cancel_count;
  EXPECT_EQ(cancel_count, Admission::kCancelReserveBytes / kKibibyte);
  EXPECT_FALSE(submit_request(kMaxRequestBytes, RequestPriority::oracle));
}

TEST_F(OwnBatchesTest, RefusedRequestNeverLeaves) {
  driver.deliver_message(DiskStatus{true});
  EXPECT_EQ(submit_request(), ErrorCode::disk_full);
  driver.deliver_message(SyncStatus{});
  EXPECT_EQ(submit_request(), ErrorCode::syncing);
  driver.deliver_message(ConsensusStatus{.has_quorum_links = true});
  EXPECT_EQ(submit_request(), ErrorCode::recovering);
  driver.deliver_message(ConsensusStatus{.is_recovering = false});
  EXPECT_EQ(submit_request(), ErrorCode::no_quorum);
  EXPECT_EQ((driver.take_messages<GatewayInput, AdmissionChanged>().back().refusal), ErrorCode::no_quorum);
  EXPECT_EQ(count_batches_after(5s), 0U);
}

class SmallWideAreaNetworkTest : public MempoolFixture {
 protected:
  SmallWideAreaNetworkTest() : MempoolFixture{7, 10} {}
};

TEST_F(SmallWideAreaNetworkTest, BatchesInFlightStayWithinTheQuota) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 500ms)});
  for (const PeerIndex peer : {1, 2, 3}) receive_message(peer, ClaimRequest{});
  for (int count = 0; count < 2000; ++count) {
    ASSERT_FALSE(submit_request()) << count;
    driver.advance_time(1ms);
  }
  EXPECT_FALSE(take_sent<BatchMessage>().empty());
}

class OverdueCertificateTest : public OwnBatchesTest {
 protected:
  OverdueCertificateTest() { report_status(true, false); }

  void report_status(bool is_certificate_overdue, bool is_stalled) {
    driver.deliver_message(ConsensusStatus{.is_recovering = false,
                                           .has_quorum_links = true,
                                           .is_certificate_overdue = is_certificate_overdue,
                                           .is_stalled = is_stalled});
  }
  void send_submission(std::size_t size_bytes = 100) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000);
    driver.deliver_message(SubmitRequests{++counter, {{{id, Bytes(size_bytes)}}}});
  }
  std::vector<RequestsAdmitted> take_answers() { return driver.take_messages<GatewayInput, RequestsAdmitted>(); }
};

TEST_F(OverdueCertificateTest, AcceptsWaitingSubmissionsInOrderWithTheNextCertificate) {
  send_submission();
  send_submission();
  EXPECT_EQ(count_batches_after(1s), 0U);
  EXPECT_TRUE(take_answers().empty());
  report_status(false, false);
  const auto answers = take_answers();
  ASSERT_EQ(answers.size(), 2U);
  EXPECT_LT(answers[0].submission_id, answers[1].submission_id);
  EXPECT_EQ(answers[0].refusals.at(0), std::nullopt);
  EXPECT_EQ(count_batches_after(250ms), 1U);
}

TEST_F(OverdueCertificateTest, RefusesWaitingSubmissionsOnceConsensusHasStalled) {
  send_submission();
  report_status(true, true);
  EXPECT_EQ(take_answers().at(0).refusals.at(0), ErrorCode::consensus_stalled);
  EXPECT_EQ(count_batches_after(1s), 0U);
}

TEST_F(OverdueCertificateTest, RefusesAtOnceWhenTheQueueIsFull) {
  for (std::size_t count = 0; count < SubmissionQueue::kCapacityBytes / kMaxRequestBytes; ++count)
    send_submission(kMaxRequestBytes);
  EXPECT_EQ(submit_request(), ErrorCode::consensus_stalled);
}

TEST_F(OwnBatchesTest, ShedsOrdersThenCancelsThenOraclePricesAndStaysWithinTheQuota) {
  std::size_t accepted_bytes = 0;
  while (!submit_request(10'000)) accepted_bytes += 10'000;
  EXPECT_EQ(submit_request(), ErrorCode::overloaded);
  EXPECT_FALSE(submit_request(100, RequestPriority::cancel));
  while (!submit_request(10'000, RequestPriority::cancel)) accepted_bytes += 10'000;
  EXPECT_FALSE(submit_request(100, RequestPriority::oracle));
  while (!submit_request(10'000, RequestPriority::oracle)) accepted_bytes += 10'000;
  EXPECT_LE(accepted_bytes, kOptions.author_quota_bytes);
  advance_chain(12s);
  EXPECT_FALSE(submit_request());
}

TEST_F(OwnBatchesTest, WindowCountsOtherAuthorsOnlyUpToThisValidatorsOwnBytes) {
  const auto count_accepted_requests = [&] {
    std::size_t count = 0;
    while (!submit_request(10'000)) ++count;
    return count;
  };
  const std::vector<Batch> flood{receive_batch(make_batch(1, 250'000)), receive_batch(make_batch(1, 250'000)),
                                 receive_batch(make_batch(1, 250'000)), receive_batch(make_batch(2, 250'000)),
                                 receive_batch(make_batch(2, 250'000)), receive_batch(make_batch(2, 250'000))};
  // The window is 1.25 MiB, so each of the three authors gets 436,906 bytes.
  EXPECT_EQ(count_accepted_requests(), 44U);
  commit_block(make_block(1, flood));
  EXPECT_GT(count_accepted_requests(), 0U);
}

TEST_F(OwnBatchesTest, ShedsOrdersOnlyWhileExecutionStaysLate) {
  const auto submit_after_block = [&](Duration delay) {
    driver.deliver_message(BlockProcessed{make_block(1, {}), delay});
    return submit_request();
  };
  EXPECT_FALSE(submit_after_block(1100ms));
  EXPECT_FALSE(submit_after_block(1100ms));
  EXPECT_EQ(submit_after_block(1100ms), ErrorCode::overloaded);
  EXPECT_FALSE(submit_request(100, RequestPriority::cancel));
  EXPECT_FALSE(submit_after_block(10ms));
}

TEST_F(OwnBatchesTest, SendsClientsElsewhereOnlyWhileItKeepsExecutingLaterThanTheQuorum) {
  driver.deliver_message(ConsensusStatus{.certified_height = {12}, .is_recovering = false, .has_quorum_links = true});
  const auto submit_after_block = [&](std::uint64_t height, Duration delay) {
    driver.advance_time(250ms);
    driver.deliver_message(BlockProcessed{make_block(height, {}), delay});
    return submit_request();
  };
  EXPECT_FALSE(submit_after_block(10, 700ms));
  EXPECT_EQ(submit_after_block(10, 700ms), ErrorCode::syncing);
  EXPECT_FALSE(submit_after_block(10, 600ms));
  EXPECT_FALSE(submit_after_block(11, 700ms));
  EXPECT_FALSE(submit_after_block(11, 700ms));
}

TEST_F(OwnBatchesTest, WindowShrinksAsSoonAsSignatureChecksQueue) {
  for (int count = 0; count < 80; ++count) ASSERT_FALSE(submit_request(10'000));
  driver.deliver_message(BatchesChecked{.request_count = 250, .size_bytes = 32'000, .queued_bytes = 2 * kMebibyte});
  EXPECT_EQ(submit_request(), ErrorCode::overloaded);
  driver.advance_time(4s);
  driver.deliver_message(BlockProcessed{make_block(1, {})});
  EXPECT_FALSE(submit_request());
}

TEST_F(OwnBatchesTest, WindowShrinksWhenTheBatchesOfMostPeersQueueInTheNetwork) {
  const auto submit_after_batches = [&](PeerIndex delayed_peer_count) {
    for (int count = 0; count < 3; ++count) {
      driver.advance_time(100ms);
      for (PeerIndex peer = 1; peer < 7; ++peer) {
        const MonotonicTime send_time = driver.now.monotonic + peer * 1h - (peer <= delayed_peer_count ? 400ms : 0ms);
        receive_message(
            peer, BatchMessage{make_batch(peer), {}, static_cast<std::uint64_t>(send_time.time_since_epoch().count())});
      }
    }
    return submit_request();
  };
  for (int count = 0; count < 80; ++count) ASSERT_FALSE(submit_request(10'000));
  EXPECT_FALSE(submit_after_batches(0));
  EXPECT_FALSE(submit_after_batches(3));
  EXPECT_EQ(submit_after_batches(4), ErrorCode::overloaded);
}

TEST_F(OwnBatchesTest, SlowRoundsWithoutAQueueRefuseNothing) {
  std::deque<std::vector<Batch>> pipeline(4);
  for (int round = 0; round < 30; ++round) {
    for (int count = 0; count < 4; ++count) ASSERT_FALSE(submit_request(10'000)) << round;
    driver.advance_time(round % 4 == 0 ? 1200ms : 300ms);
    pipeline.push_back({take_sent<BatchMessage>().at(0).message.batch});
    commit_block(make_block(++counter, pipeline.front()));
    pipeline.pop_front();
  }
}

TEST_F(OwnBatchesTest, WindowOfASlowNetworkHoldsThreeSecondsOfWork) {
  for (int index = 0; index < 100; ++index) {
    driver.advance_time(500ms);
    driver.deliver_message(BlockProcessed{Block{BlockContent{.batches = {{{}, 150'000}}}}, 500ms});
  }
  EXPECT_NEAR(driver.metrics.get_gauge("mempool_admission_window_bytes", "").get(), 900'000, 1e3);
}

TEST_F(OwnBatchesTest, WindowRecoversFromOneSlowBlockWhileBlocksAreSmall) {
  const Metric& window_bytes = driver.metrics.get_gauge("mempool_admission_window_bytes", "");
  const auto process_block = [&](std::uint32_t size_bytes, Duration delay) {
    driver.advance_time(delay);
    driver.deliver_message(BlockProcessed{Block{BlockContent{.batches = {{{}, size_bytes}}}}, delay});
    return window_bytes.get();
  };
  const std::int64_t initial_bytes = process_block(1'000, 10ms);
  EXPECT_LT(process_block(70'000, 2s), initial_bytes);
  for (int count = 0; count < 300; ++count) process_block(1'000, 10ms);
  EXPECT_EQ(window_bytes.get(), initial_bytes);
}

TEST_F(OwnBatchesTest, ReportsCapacityWithoutTheTimeSpentQueuedBehindAnotherBlock) {
  for (int index = 0; index < 100; ++index) {
    driver.advance_time(500ms);
    driver.deliver_message(BlockProcessed{Block{BlockContent{.batches = {{{}, 2'000'000}}}}, 5s});
  }
  EXPECT_NEAR(take_sent<CapacityReport>().back().message.bytes_per_s, 4e6, 1e3);
}

TEST_F(OwnBatchesTest, FaultyReportsCannotLowerTheQuorumsCapacity) {
  const LinkTable links{network.chain};
  const ComponentContext context{network.chain, 0, network.signers[0], *network.verifier, driver, driver.metrics, 1};
  CapacityEstimator estimator{context, links};
  const auto get_capacity_after = [&](std::initializer_list<std::uint64_t> reports) {
    PeerIndex peer = 0;
    for (const std::uint64_t bytes_per_s : reports)
      estimator.record_report(++peer, {bytes_per_s}, driver.now.monotonic);
    estimator.observe_block({make_block(1, {})}, {}, driver.now.monotonic);
    return estimator.get_quorum_bytes_per_s();
  };
  EXPECT_EQ(get_capacity_after({0, 0}), 16 * kMebibyte);
  EXPECT_EQ(get_capacity_after({0, 0, 5'000, 6'000, 7'000, 8'000}), 5'000);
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

}  // namespace
}  // namespace furrow::mempool
