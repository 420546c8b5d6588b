#include "mempool/entry/admission.h"

#include <gtest/gtest-spi.h>

#include "mempool/entry/submission_queue.h"
#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

class AdmissionTest : public MempoolFixture {
 protected:
  void send_submission(std::size_t size_bytes = 100) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000);
    driver.deliver_message(SubmitRequests{++counter, {{{id, Bytes(size_bytes)}}}});
  }
  std::vector<RequestsAdmitted> take_answers() { return driver.take_messages<GatewayInput, RequestsAdmitted>(); }
};

TEST_F(AdmissionTest, RefusedRequestNeverLeaves) {
  for (const auto& [health, code] : {std::pair{ChainHealth::stalled, ErrorCode::consensus_stalled},
                                     {ChainHealth::recovering, ErrorCode::recovering},
                                     {ChainHealth::no_quorum, ErrorCode::no_quorum}}) {
    report_health(health);
    EXPECT_EQ(submit_request(), code);
    EXPECT_EQ((driver.take_messages<GatewayInput, AdmissionChanged>().back().refusal), code);
  }
  EXPECT_EQ(count_batches_after(5s), 0U);
}

TEST_F(AdmissionTest, AdmitsAFollowersRequestsAsSoonAsTheQuorumReturns) {
  constexpr PeerIndex kFollower = 7;
  const auto forward_request = [&] {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000);
    driver.deliver_message(SubmitRequests{++counter, {{{id, Bytes(100)}}}, kFollower});
    return take_sent<ForwardingResult>().back().message.refusals.at(0);
  };
  driver.deliver_message(LinkChanged{kFollower, true});
  report_health(ChainHealth::no_quorum);
  EXPECT_EQ(forward_request(), ErrorCode::no_quorum);
  report_health(ChainHealth::healthy);
  EXPECT_EQ(take_sent<AdmissionReport>().back().message.refusal, std::nullopt);
  EXPECT_EQ(forward_request(), std::nullopt);
}

TEST_F(AdmissionTest, ADrainingValidatorTellsItsFollowersBeforeItRefusesRequests) {
  driver.deliver_message(LinkChanged{7, true});
  ASSERT_EQ(submit_request(), std::nullopt);
  report_health(ChainHealth::draining);
  EXPECT_EQ(take_sent<AdmissionReport>().back().message.refusal, ErrorCode::no_quorum);
  send_submission();
  EXPECT_TRUE(take_answers().empty());
  report_health(ChainHealth::no_quorum);
  EXPECT_EQ(take_answers().at(0).refusals.at(0), ErrorCode::no_quorum);
}

TEST_F(AdmissionTest, ReportsBothDiskLevelsToAFollower) {
  driver.deliver_message(LinkChanged{7, true});
  for (const bool is_reserve_exhausted : {false, true, false}) {
    std::ignore = take_sent<AdmissionReport>();
    driver.deliver_message(DiskStatus{.is_nearly_full = true, .is_reserve_exhausted = is_reserve_exhausted});
    EXPECT_EQ(take_sent<AdmissionReport>().at(0).message,
              (AdmissionReport{ErrorCode::disk_full, is_reserve_exhausted}));
  }
}

TEST_F(AdmissionTest, AfterAPauseSubmissionsBrieflyWaitForTheLinks) {
  for (const bool is_quorum_restored : {true, false}) {
    driver.now.monotonic += 20s;
    report_health(ChainHealth::no_quorum);
    send_submission();
    driver.advance_time(Admission::kResumeTimeout / 2);
    EXPECT_TRUE(take_answers().empty());
    if (is_quorum_restored) report_health(ChainHealth::healthy);
    driver.advance_time(Admission::kResumeTimeout / 2);
    EXPECT_EQ(take_answers().at(0).refusals.at(0),
              is_quorum_restored ? std::nullopt : std::optional{ErrorCode::no_quorum});
  }
}

class SessionAdmissionTest : public AdmissionTest {
 protected:
  std::optional<ErrorCode> submit_cancel(exchange::Sequence sequence, std::size_t address_hash = 0,
                                         std::uint64_t nonce = 0) {
    const exchange::RequestBody body{.nonce = nonce, .actions = {exchange::CancelAll{}, sequence}};
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + ++counter);
    return submit_entry({.request = {id, encode(SignedRequest{body})},
                         .priority = RequestPriority::cancel,
                         .address_hash = address_hash});
  }
  void refuse_cancel(exchange::Sequence sequence) {
    report_health(ChainHealth::stalled);
    ASSERT_EQ(submit_cancel(sequence), ErrorCode::consensus_stalled);
    report_health(ChainHealth::healthy);
  }
};

TEST_F(SessionAdmissionTest, RefusesTheRequestsThatWaitForARefusedOneUntilItsResendIsAccepted) {
  ASSERT_EQ(submit_cancel({10, 0}), std::nullopt);
  refuse_cancel({20, 10});
  EXPECT_EQ(submit_cancel({30, 20}), ErrorCode::consensus_stalled);
  EXPECT_EQ(submit_cancel({40, 30}), ErrorCode::consensus_stalled);
  EXPECT_EQ(submit_cancel({20, 10}), std::nullopt);
  EXPECT_EQ(submit_cancel({40, 30}), ErrorCode::consensus_stalled);
  EXPECT_EQ(submit_cancel({30, 20}), std::nullopt);
  EXPECT_EQ(submit_cancel({40, 30}), std::nullopt);
}

TEST_F(SessionAdmissionTest, AcceptsARequestThatWaitsForNoRefusedOneAndThenThoseThatItUnblocks) {
  refuse_cancel({20, 10});
  EXPECT_EQ(submit_cancel({30, 10}), std::nullopt);
  EXPECT_EQ(submit_cancel({40, 20}), std::nullopt);
}

TEST_F(SessionAdmissionTest, RefusalAffectsNoOtherSessionOrAddress) {
  refuse_cancel({20, 0});
  EXPECT_EQ(submit_cancel({30, 20}, 1), std::nullopt);
  EXPECT_EQ(submit_cancel({30, 20}, 0, 1), std::nullopt);
  EXPECT_EQ(submit_cancel({30, 20}), ErrorCode::consensus_stalled);
}

TEST_F(SessionAdmissionTest, ResendsDoNotProlongTheRecord) {
  refuse_cancel({20, 0});
  EXPECT_EQ(submit_cancel({30, 20}), ErrorCode::consensus_stalled);
  driver.advance_time(SessionRefusals::kRecordLifetime / 2);
  EXPECT_EQ(submit_cancel({30, 20}), ErrorCode::consensus_stalled);
  driver.advance_time(SessionRefusals::kRecordLifetime / 2);
  EXPECT_EQ(submit_cancel({30, 20}), std::nullopt);
}

TEST_F(SessionAdmissionTest, RequestsThatArriveSlowlyProlongTheRecordUpToItsLimit) {
  constexpr Duration kInterval = SessionRefusals::kRecordLifetime / 2;
  refuse_cancel({1, 0});
  for (std::uint64_t after = 1; after <= SessionRefusals::kMaxRecordLifetime / kInterval; ++after) {
    EXPECT_EQ(submit_cancel({after + 1, after}), ErrorCode::consensus_stalled) << after;
    driver.advance_time(kInterval);
  }
  EXPECT_EQ(submit_cancel({100, 1}), std::nullopt);
}

TEST_F(SessionAdmissionTest, RefusesTheRequestsThatWaitForOneThatTheIngressRefused) {
  const exchange::RequestBody body{.actions = {exchange::CancelAll{}, exchange::Sequence{20}}};
  ASSERT_EQ(submit_entry({.request = {{}, encode(SignedRequest{body})}, .refusal = ErrorCode::overloaded}),
            ErrorCode::overloaded);
  EXPECT_EQ(submit_cancel({30, 20}), ErrorCode::overloaded);
}

class BroadcastAdmissionTest : public MempoolFixture {
 protected:
  BroadcastAdmissionTest() : MempoolFixture{7, kDefaultMinBlockIntervalMs, make_options()} {}

  static Options make_options() {
    Options options = kOptions;
    options.use_inline_route = false;
    return options;
  }
};

TEST_F(BroadcastAdmissionTest, SyncingValidatorFreesItsQuotaByTheCommitsThatCertificatesShow) {
  driver.deliver_message(SyncStatus{.is_syncing = true});
  for (Height height{1}; height.value < 2 * BatchPool::kMaxCandidatesPerAuthor; ++height.value) {
    ASSERT_FALSE(submit_request()) << height.value;
    driver.advance_time(10ms);
    const Block block = make_block(height.value, {take_sent<BatchMessage>().at(0).message.batch});
    driver.deliver_message(ProposalScheduled{.uncommitted_blocks = {block}, .committed_height = height});
  }
}

TEST_F(AdmissionTest, ForkBelowTheCommittedHeightDoesNotCountAsCommitted) {
  const Batch batch = receive_batch(make_batch(1));
  driver.deliver_message(
      ProposalScheduled{.uncommitted_blocks = {make_block(1, {batch}), make_block(9, {})}, .committed_height = {5}});
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(AdmissionTest, NearlyFullDiskAdmitsCancelsAndOraclePricesUntilItsReserveIsUsed) {
  driver.deliver_message(DiskStatus{.is_nearly_full = true});
  EXPECT_EQ(submit_request(), ErrorCode::disk_full);
  EXPECT_FALSE(submit_request(100, RequestPriority::cancel));
  EXPECT_FALSE(submit_request(100, RequestPriority::oracle));
  driver.deliver_message(DiskStatus{.is_nearly_full = true, .is_reserve_exhausted = true});
  EXPECT_EQ(submit_request(100, RequestPriority::cancel), ErrorCode::disk_full);
}

TEST_F(AdmissionTest, NearlyFullDiskBoundsTheBytesOfUnmatchedCancelsAndAdmitsThoseOfAnotherAddress) {
  const auto submit_cancel = [&](std::size_t address_hash, std::size_t size_bytes, RequestPriority priority) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 30'000 + ++counter);
    const Bytes bytes(size_bytes, static_cast<std::uint8_t>(counter));
    return submit_entry({.request = {id, bytes}, .priority = priority, .address_hash = address_hash});
  };
  driver.deliver_message(DiskStatus{.is_nearly_full = true});
  constexpr int kDurationSeconds = 10;
  std::size_t accepted_bytes = 0;
  for (int second = 0; second < kDurationSeconds; ++second) {
    std::optional<ErrorCode> refusal;
    while (!(refusal = submit_cancel(1, 600, RequestPriority::unmatched_cancel))) accepted_bytes += 600;
    ASSERT_EQ(refusal, ErrorCode::disk_full);
    EXPECT_EQ(submit_cancel(2, 150, RequestPriority::unmatched_cancel), std::nullopt);
    EXPECT_EQ(submit_cancel(1, 600, RequestPriority::cancel), std::nullopt);
    driver.advance_time(1s);
  }
  EXPECT_LE(accepted_bytes, kMaxRequestBytes + kDurationSeconds * Admission::kUnmatchedDiskBytesPerSecond / 7);
}

TEST_F(AdmissionTest, ManySignersTakeNeitherAnotherAddressesNorAnotherAccountsShareOfTheCancelReserve) {
  const auto submit_cancel = [&](std::size_t address_hash, std::uint8_t owner, std::size_t size_bytes) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + ++counter);
    Bytes bytes = encode(exchange::RequestBody{PublicKey{{static_cast<std::uint8_t>(counter), 1}}, PublicKey{{owner}}});
    bytes.resize(size_bytes);
    return submit_entry({.request = {id, bytes}, .priority = RequestPriority::cancel, .address_hash = address_hash});
  };
  for (int count = 0; count < 60; ++count) ASSERT_FALSE(submit_request(10'000));
  for (const PeerIndex author : {1, 1, 2, 2, 3}) receive_batch(make_batch(author, 250'000));
  while (!submit_cancel(1, 1, 1'000)) {
  }
  EXPECT_EQ(submit_cancel(1, 2, 3'000), std::nullopt);
  for (std::uint8_t owner = 3; owner < 200; ++owner) std::ignore = submit_cancel(1, owner, 1'000);
  EXPECT_EQ(submit_cancel(1, 200, 3'000), ErrorCode::overloaded);
  EXPECT_EQ(submit_cancel(2, 200, 3'000), std::nullopt);
}

// The tests are expected to fail: a known issue. A new address looks like one more address of the attacker.
class ExhaustedReserveTest : public AdmissionTest {
 protected:
  static constexpr std::size_t kAttackerAddressCount = 200;

  std::optional<ErrorCode> submit_cancel(std::size_t address_hash, RequestPriority priority) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + ++counter);
    const Bytes bytes(1'000, static_cast<std::uint8_t>(address_hash));
    return submit_entry({.request = {id, bytes}, .priority = priority, .address_hash = address_hash});
  }
  void exhaust_reserve(RequestPriority priority) {
    for (std::size_t address_hash = 1; address_hash <= kAttackerAddressCount; ++address_hash)
      std::ignore = submit_cancel(address_hash, priority);
  }
};

TEST_F(ExhaustedReserveTest, ManyAddressesLeaveAnotherItsCancel) {
  for (int count = 0; count < 60; ++count) ASSERT_FALSE(submit_request(10'000));
  for (const PeerIndex author : {1, 1, 2, 2, 3}) receive_batch(make_batch(author, 250'000));
  exhaust_reserve(RequestPriority::cancel);
  const auto refusal = submit_cancel(kAttackerAddressCount + 1, RequestPriority::cancel);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(refusal, ErrorCode::overloaded), "overloaded");
  // The refusals end within a second of the attack.
  driver.advance_time(1s);
  EXPECT_EQ(submit_cancel(kAttackerAddressCount + 1, RequestPriority::cancel), std::nullopt);
}

TEST_F(ExhaustedReserveTest, OneAddressLeavesAnotherAtTheSameFollowerItsCancel) {
  constexpr PeerIndex kFollower = 7;
  const auto forward_cancel = [&](std::size_t address_hash, std::uint8_t signer) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + ++counter);
    const SubmitRequests::Entry entry{
        .request = {id, Bytes(1'000, signer)}, .priority = RequestPriority::cancel, .address_hash = address_hash};
    driver.deliver_message(SubmitRequests{++counter, {entry}, kFollower});
    return take_sent<ForwardingResult>().back().message.refusals.at(0);
  };
  driver.deliver_message(LinkChanged{kFollower, true});
  for (int count = 0; count < 60; ++count) ASSERT_FALSE(submit_request(10'000));
  for (const PeerIndex author : {1, 1, 2, 2, 3}) receive_batch(make_batch(author, 250'000));
  for (std::uint8_t signer = 1; signer < 200; ++signer) std::ignore = forward_cancel(1, signer);
  const auto refusal = forward_cancel(2, 200);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(refusal, ErrorCode::overloaded), "overloaded");
  EXPECT_EQ(submit_cancel(2, RequestPriority::cancel), std::nullopt);
}

TEST_F(ExhaustedReserveTest, ManyAddressesLeaveAnotherItsUnmatchedCancelOnANearlyFullDisk) {
  driver.deliver_message(DiskStatus{.is_nearly_full = true});
  exhaust_reserve(RequestPriority::unmatched_cancel);
  const auto refusal = submit_cancel(kAttackerAddressCount + 1, RequestPriority::unmatched_cancel);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(refusal, ErrorCode::disk_full), "disk_full");
  EXPECT_EQ(submit_cancel(kAttackerAddressCount + 1, RequestPriority::cancel), std::nullopt);
}

TEST_F(AdmissionTest, ReservesRemainWhenOtherAuthorsOverfillTheWindow) {
  for (int count = 0; count < 60; ++count) ASSERT_FALSE(submit_request(10'000));
  for (const PeerIndex author : {1, 1, 2, 2, 3}) receive_batch(make_batch(author, 250'000));
  EXPECT_EQ(submit_request(), ErrorCode::overloaded);
  std::size_t cancel_count = 0;
  while (!submit_request(kKibibyte, RequestPriority::cancel)) ++cancel_count;
  // A seventh of a quarter of the window of 1,280 KiB.
  EXPECT_EQ(cancel_count, 46U);
  EXPECT_FALSE(submit_request(kMaxRequestBytes, RequestPriority::oracle));
}

TEST_F(AdmissionTest, NoSignerTakesAnothersShareOfTheCancelReserve) {
  const auto submit_cancel = [&](std::uint8_t signer, std::size_t size_bytes, RequestPriority priority) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + ++counter);
    return submit_entry({.request = {id, Bytes(size_bytes, signer)}, .priority = priority});
  };
  for (int count = 0; count < 60; ++count) ASSERT_FALSE(submit_request(10'000));
  for (const PeerIndex author : {1, 1, 2, 2, 3}) receive_batch(make_batch(author, 250'000));
  for (const RequestPriority priority : {RequestPriority::unmatched_cancel, RequestPriority::cancel}) {
    while (!submit_cancel(1, 3'000, priority)) {
    }
    EXPECT_EQ(submit_cancel(2, 150, priority), std::nullopt);
  }
  for (std::uint8_t signer = 3; signer < 200; ++signer)
    std::ignore = submit_cancel(signer, 1'000, RequestPriority::unmatched_cancel);
  EXPECT_EQ(submit_cancel(200, 1'000, RequestPriority::unmatched_cancel), ErrorCode::overloaded);
  EXPECT_EQ(submit_cancel(200, 1'000, RequestPriority::cancel), std::nullopt);
}

TEST_F(AdmissionTest, ShedsOrdersThenCancelsThenOraclePricesAndStaysWithinTheQuota) {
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

TEST_F(AdmissionTest, WindowCountsOtherAuthorsOnlyUpToThisValidatorsOwnBytes) {
  const auto count_accepted_requests = [&] {
    std::size_t count = 0;
    while (!submit_request(10'000)) ++count;
    return count;
  };
  for (const PeerIndex author : {1, 1, 1, 2, 2, 2}) receive_batch(make_batch(author, 250'000));
  // The window is 1.25 MiB, so each of the three authors gets 436,906 bytes.
  EXPECT_EQ(count_accepted_requests(), 44U);
}

class UncertainHealthTest : public AdmissionTest {
 protected:
  UncertainHealthTest() { report_health(ChainHealth::uncertain); }
};

TEST_F(UncertainHealthTest, AcceptsWaitingSubmissionsInOrderWithTheNextCertificate) {
  send_submission();
  send_submission();
  EXPECT_EQ(count_batches_after(1s), 0U);
  EXPECT_TRUE(take_answers().empty());
  report_health(ChainHealth::healthy);
  const auto answers = take_answers();
  ASSERT_EQ(answers.size(), 2U);
  EXPECT_LT(answers[0].submission_id, answers[1].submission_id);
  EXPECT_EQ(answers[0].refusals.at(0), std::nullopt);
  EXPECT_EQ(count_batches_after(250ms), 1U);
}

TEST_F(UncertainHealthTest, RefusesWaitingSubmissionsOnceConsensusHasStalled) {
  send_submission();
  report_health(ChainHealth::stalled);
  EXPECT_EQ(take_answers().at(0).refusals.at(0), ErrorCode::consensus_stalled);
  EXPECT_EQ(count_batches_after(1s), 0U);
}

TEST_F(UncertainHealthTest, RefusesAtOnceWhenTheQueueIsFull) {
  for (std::size_t count = 0; count < SubmissionQueue::kCapacityBytes / kMaxRequestBytes; ++count)
    send_submission(kMaxRequestBytes);
  EXPECT_EQ(submit_request(), ErrorCode::consensus_stalled);
}

// The chain commits this validator's batches in order, at a set capacity.
class AdmissionWindowTest : public MempoolFixture {
 protected:
  static constexpr std::size_t kRequestBytes = 10'000;

  struct Outcome {
    std::size_t refused_count = 0;
    Duration last_delay{};
  };

  AdmissionWindowTest()
      : MempoolFixture{7, kDefaultMinBlockIntervalMs, {.use_inline_route = false, .relay_threshold_bytes_per_s = 0}} {}

  Outcome run_load(std::size_t offered_mb_per_s, std::size_t capacity_mb_per_s, Duration duration) {
    Outcome outcome;
    std::size_t credit_bytes = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      for (std::size_t count = 0; count < offered_mb_per_s; ++count)
        outcome.refused_count += submit_request(kRequestBytes) ? 1 : 0;
      driver.advance_time(10ms);
      for (const auto& sent : take_sent<BatchMessage>()) backlog.emplace_back(sent.message.batch, driver.now.monotonic);
      credit_bytes = backlog.empty() ? 0 : credit_bytes + capacity_mb_per_s * kRequestBytes;
      std::vector<Batch> batches;
      for (; !backlog.empty() && backlog.front().first.get_encoded_size() <= credit_bytes; backlog.pop_front()) {
        batches.push_back(backlog.front().first);
        credit_bytes -= batches.back().get_encoded_size();
        outcome.last_delay = driver.now.monotonic - backlog.front().second;
      }
      commit_block(make_block(++counter, batches));
      driver.take_messages<ExecutionInput, PrepareBatch>();
      driver.take_messages<StorageInput, StoreBatch>();
    }
    return outcome;
  }

  std::deque<std::pair<Batch, MonotonicTime>> backlog;
};

TEST_F(AdmissionWindowTest, RefusesNothingInAStepFromIdleToNearlyTheCapacity) {
  EXPECT_EQ(run_load(100, 110, 1s).refused_count, 0U);
}

TEST_F(AdmissionWindowTest, RefusesNothingInABriefStallAtAHighLoad) {
  run_load(20, 60, 1s);
  EXPECT_EQ(run_load(20, 0, 500ms).refused_count, 0U);
  EXPECT_EQ(run_load(20, 60, 1s).refused_count, 0U);
}

TEST_F(AdmissionWindowTest, RefusesNothingWhileLeadersOmitTheUsualLoadForASecond) {
  run_load(2, 60, 1s);
  run_load(0, 60, 10s);
  EXPECT_EQ(run_load(2, 0, 1s).refused_count, 0U);
}

TEST_F(AdmissionWindowTest, KeepsTheTargetDelayAsTheCapacityFallsAndThenReopens) {
  EXPECT_NEAR(run_load(44, 40, 5s).last_delay / 1ms, 220, 40);
  EXPECT_NEAR(run_load(44, 20, 4s).last_delay / 1ms, 220, 40);
  run_load(2, 20, 2s);
  EXPECT_EQ(run_load(100, 110, 1s).refused_count, 0U);
}

TEST_F(AdmissionWindowTest, LastingOverloadWellAboveTheUsualLoadGetsTheTargetDelay) {
  EXPECT_LT(run_load(20, 7, 4s).last_delay / 1ms, 300);
}

TEST_F(AdmissionWindowTest, RefusesNothingAtASteadyDelayAboveTheTarget) {
  run_load(20, 60, 3s);
  run_load(20, 0, 500ms);
  const Outcome outcome = run_load(20, 20, 5s);
  EXPECT_EQ(outcome.refused_count, 0U);
  EXPECT_GT(outcome.last_delay, 300ms);
}

TEST_F(AdmissionWindowTest, CheckerBacklogOverridesAnEarlierPeakAndTheUsualLoad) {
  run_load(20, 60, 1s);
  driver.deliver_message(BatchesChecked{.request_count = 1, .size_bytes = 50'000, .queued_bytes = 500'000});
  EXPECT_GT(run_load(2, 0, 500ms).refused_count, 40U);
}

TEST_F(AdmissionWindowTest, FloodThatFillsItGetsNoOrderOfASmallClientRefused) {
  std::size_t refused_count = 0;
  for (int count = 0; count < 40; ++count) {
    refused_count += run_load(100, 10, 100ms).refused_count;
    while (refused_count > 0 && !submit_request(kRequestBytes)) {
    }
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000);
    EXPECT_EQ(submit_entry({.request = {id, Bytes(200)}, .is_from_small_client = true}), std::nullopt);
  }
  EXPECT_GT(refused_count, 0U);
}

TEST_F(AdmissionWindowTest, SmallClientsLargestRequestFitsTheReserveOfTheLeastWindow) {
  run_load(100, 1, 10s);
  const auto submit_order = [&](std::size_t address_hash, std::size_t size_bytes) {
    const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + ++counter);
    return submit_entry(
        {.request = {id, Bytes(size_bytes)}, .is_from_small_client = true, .address_hash = address_hash});
  };
  while (!submit_order(1, 1'000)) {
  }
  EXPECT_EQ(submit_order(2, kMaxRequestBytes), std::nullopt);
}

TEST_F(AdmissionWindowTest, LostProbeRefusesOrdersOnlyUntilItsResendIsAnswered) {
  drops_probes = true;
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(submit_request(), std::nullopt);
    driver.advance_time(600ms);
  }
  EXPECT_EQ(submit_request(), ErrorCode::overloaded);
  EXPECT_EQ(submit_request(100, RequestPriority::cancel), std::nullopt);
  drops_probes = false;
  run_load(0, 60, UplinkMonitor::kMaxQueueDelay + 100ms);
  EXPECT_EQ(run_load(1, 60, 1s).refused_count, 0U);
}

TEST_F(AdmissionWindowTest, ProbeAllowsForASlowStartOfSeveralRoundTrips) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 250ms)});
  drops_probes = true;
  EXPECT_EQ(run_load(1, 0, 2s).refused_count, 0U);
}

TEST_F(AdmissionWindowTest, StallDoesNotEndAnOverload) {
  run_load(10, 1, 4s);
  report_health(ChainHealth::stalled);
  run_load(0, 1, 3s);
  report_health(ChainHealth::healthy);
  // Of 200 requests, the narrow window holds about 65.
  EXPECT_GT(run_load(10, 1, 200ms).refused_count, 100U);
}

TEST_F(AdmissionWindowTest, AuthorWhoseBatchesAreNotListedKeepsToItsShare) {
  std::size_t accepted_count = 0;
  for (int round = 0; round < 150; ++round) {
    accepted_count += submit_request(kRequestBytes) ? 0 : 1;
    driver.advance_time(10ms);
    commit_block(make_block(++counter, {make_batch(1, 30'000)}));
  }
  EXPECT_LT(accepted_count, 50U);
}

TEST_F(AdmissionWindowTest, WideAreaNetworkAdmitsTheUsualLoadBeforeAnyCommitRateIsKnown) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 150ms)});
  for (int count = 0; count < 100; ++count) {
    ASSERT_FALSE(submit_request(kRequestBytes)) << count;
    driver.advance_time(30ms);
  }
}

TEST_F(AdmissionWindowTest, StaysNarrowWhileRequestsAreLateAgainAndAgain) {
  for (int count = 0; count < 4; ++count) {
    ASSERT_FALSE(submit_request());
    run_load(0, 0, 280ms);
    run_load(0, 1, 10ms);
  }
  run_load(0, 1, 200ms);
  EXPECT_EQ(driver.metrics.get_gauge("mempool_admission_window_bytes", "").get(), Options{}.usual_load_bytes_per_s);
}

TEST_F(AdmissionWindowTest, RoundTripThatTheOverloadInflatesDoesNotWidenIt) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 1ms)});
  run_load(40, 20, 1s);
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 100ms)});
  driver.deliver_message(ProposalScheduled{.round_time = 200ms});
  EXPECT_LT(run_load(40, 20, 3s).last_delay / 1ms, 310);
}

TEST_F(AdmissionWindowTest, BacklogDrainsInBlocksOfARoundsWork) {
  run_load(40, 20, 3s);
  AvailabilityHint hint;
  for (const auto& [batch, seal_time] : backlog) hint.digest_prefixes.push_back(batch.get_digest().get_prefix());
  for (const PeerIndex peer : {1, 2, 3, 4}) receive_message(peer, hint);
  EXPECT_NEAR(BlockContent{.batches = select_batches({}, 24 * kMebibyte)}.get_payload_bytes(), 1.3e6, 0.25e6);
}

TEST_F(AdmissionWindowTest, BlockHoldsAThirdOfABacklogThatExceedsTheWindow) {
  run_load(40, 20, 3s);
  run_load(40, 1, 2s);
  AvailabilityHint hint;
  double backlog_bytes = 0;
  for (const auto& [batch, seal_time] : backlog) {
    hint.digest_prefixes.push_back(batch.get_digest().get_prefix());
    backlog_bytes += static_cast<double>(batch.get_encoded_size());
  }
  for (const PeerIndex peer : {1, 2, 3, 4}) receive_message(peer, hint);
  const BlockContent content{.batches = select_batches({}, 24 * kMebibyte)};
  const auto block_bytes = static_cast<double>(content.get_payload_bytes());
  EXPECT_LE(block_bytes, backlog_bytes / 3);
  const auto next_batch_bytes = static_cast<double>(backlog.at(content.batches.size()).first.get_encoded_size());
  EXPECT_GT(block_bytes + next_batch_bytes, backlog_bytes / 3);
}

}  // namespace
}  // namespace furrow::mempool
