#include "mempool/voter/overdue_monitor.h"
#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReviewPeriod = kMinBroadcastSpacing;
constexpr Duration kGraceSlack = 4 * kReviewPeriod;

// Of the 7 validators, 3 attest a batch, 4 holders make it mandatory, and 5 are a quorum.
class OverdueBatchesTest : public MempoolFixture {
 protected:
  void receive_reports(std::initializer_list<PeerIndex> peers, const std::vector<Batch>& batches) {
    for (const PeerIndex peer : peers) receive_message(peer, OverdueReport{list_references(batches)});
    driver.advance_time(kReviewPeriod);
  }
  std::vector<RequiredBatches> take_requirements() { return driver.take_messages<ConsensusInput, RequiredBatches>(); }
};

TEST_F(OverdueBatchesTest, ReportsABatchOnceWhileItIsOverdueAndAgainToANewLink) {
  const Batch batch = receive_batch(make_batch(1));
  driver.advance_time(150ms);
  EXPECT_TRUE(take_sent<OverdueReport>().empty());
  driver.advance_time(1s);
  driver.deliver_message(LinkChanged{3, true});
  const auto reports = take_sent<OverdueReport>();
  ASSERT_EQ(reports.size(), 2U);
  EXPECT_EQ(reports[0].peers.size(), 6U);
  EXPECT_EQ(reports[1].message.batches, list_references({batch}));
  driver.deliver_message(ProposalScheduled{.uncommitted_blocks = {make_block(1, {batch})}});
  driver.advance_time(kReviewPeriod);
  EXPECT_EQ(take_sent<OverdueReport>().at(0).message, OverdueReport{});
}

TEST_F(OverdueBatchesTest, ReportUnderOverloadIsBoundedAndFairBetweenAuthors) {
  for (int count = 0; count < 9; ++count) receive_batch(make_batch(1, 100'000));
  const Batch small_batch = receive_batch(make_batch(2));
  driver.advance_time(300ms);
  const BlockContent reported{.batches = take_sent<OverdueReport>().back().message.batches};
  EXPECT_LE(reported.get_payload_bytes(), RequiredBatches::kMaxBytes / 3);
  EXPECT_EQ(std::ranges::count(reported.batches, make_batch_reference(small_batch)), 1);
}

TEST_F(OverdueBatchesTest, WaitOfAFewSlowRoundsIsNotReported) {
  driver.deliver_message(ProposalScheduled{.round_time = 100ms});
  receive_batch(make_batch(1));
  driver.advance_time(400ms);
  EXPECT_TRUE(take_sent<OverdueReport>().empty());
  driver.advance_time(300ms);
  EXPECT_EQ(take_sent<OverdueReport>().size(), 1U);
}

TEST_F(OverdueBatchesTest, EverChangingListIsSentOnceASecondWhileRoundsAreSlowAndPromptlyOtherwise) {
  const auto count_reports_in_5_s = [&](Duration round_time) {
    driver.deliver_message(ProposalScheduled{.round_time = round_time});
    for (int count = 0; count < 50; ++count) {
      receive_batch(make_batch(1));
      driver.advance_time(100ms);
    }
    return take_sent<OverdueReport>().size();
  };
  EXPECT_EQ(count_reports_in_5_s(100ms), 5U);
  EXPECT_GE(count_reports_in_5_s(5ms), 40U);
}

TEST_F(OverdueBatchesTest, ReportsSoonerWhileTheLeaderHoldsBackItsProposal) {
  driver.deliver_message(ProposalScheduled{});
  driver.advance_time(200ms);
  receive_batch(make_batch(1));
  driver.advance_time(kReviewPeriod);
  EXPECT_EQ(take_sent<OverdueReport>().size(), 1U);
}

// Validators 5 and 6 are faulty, and report their batches only to the leader, validator 1.
TEST_F(OverdueBatchesTest, JunkThatTheLeaderHadToListIsChargedToItsAuthor) {
  for (int count = 0; count < 800; ++count) {
    const Batch batch = make_batch(5, 250'000);
    receive_message(2, OverdueReport{.batches = list_references({batch})});
    for (const PeerIndex peer : {1, 3}) receive_message(peer, OverdueReport{.held_digests = {batch.get_digest()}});
    if (count % 2 == 0) {
      driver.advance_time(kReviewPeriod);
      receive_reports({1, 2, 3}, {});
    }
    const Block block = make_block(++counter, {batch});
    driver.deliver_message(FetchPayload{block});
    receive_message(1, BatchResponse{{batch}});
    driver.deliver_message(RequestsSkipped{block->height, {{0, {RequestsSkipped::Outcome::ignored}}}});
    commit_block(block);
    ASSERT_EQ(count_ready_payloads(), 1U);
  }
  const std::vector batches{make_batch(2, 250'000), make_batch(2, 250'000)};
  driver.deliver_message(FetchPayload{make_block(++counter, batches)});
  receive_message(1, BatchResponse{batches});
  EXPECT_EQ(count_ready_payloads(), 1U) << "the leader's budget is exhausted";
  EXPECT_FALSE(is_held(receive_batch(make_batch(5))));
}

TEST_F(OverdueBatchesTest, LeaderListsAnExhaustedAuthorsBatchOnlyIfAQuorumHoldsIt) {
  for (int count = 0; count < 2; ++count) {
    const Block block = make_block(++counter, {receive_batch(make_batch(5, 250'000))});
    driver.deliver_message(RequestsSkipped{block->height, {{0, {RequestsSkipped::Outcome::invalid}}}});
    commit_block(block);
  }
  const Batch batch = make_batch(5);
  receive_reports({1, 5, 6}, {batch});
  receive_message(1, BatchResponse{{batch}});
  driver.advance_time(2 * kReviewPeriod);
  EXPECT_TRUE(select_batches().empty());
  receive_reports({2}, {batch});
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(OverdueBatchesTest, FetchesAndConfirmsOnlyWhatMoreThanFValidatorsReport) {
  const Batch batch = make_batch(1);
  receive_reports({1, 2}, {batch, batch});
  EXPECT_TRUE(take_sent<BatchRequest>().empty());
  receive_reports({3}, {batch});
  EXPECT_EQ(take_sent<BatchRequest>().size(), 2U);
  EXPECT_TRUE(select_batches().empty());
  receive_message(3, BatchResponse{{batch}});
  driver.advance_time(2 * kReviewPeriod);
  EXPECT_EQ(take_sent<OverdueReport>().at(0).message.held_digests, std::vector{batch.get_digest()});
  EXPECT_EQ(select_batches(), list_references({batch}));
  receive_reports({1, 2, 3}, {});
  driver.advance_time(1s);
  EXPECT_FALSE(is_held(batch));
}

TEST_F(OverdueBatchesTest, RequiresABatchOnlyAfterAQuorumHasReportedItForTheGracePeriod) {
  const Batch batch = receive_batch(make_batch(1));
  receive_reports({1, 2, 3}, {batch});
  driver.advance_time(1s);
  receive_reports({4}, {batch});
  driver.advance_time(kGraceSlack - kReviewPeriod);
  EXPECT_TRUE(take_requirements().empty());
  driver.advance_time(2 * kReviewPeriod);
  EXPECT_EQ(take_requirements().at(0).digests.at(0), batch.get_digest());
  commit_block(make_block(1, {batch}));
  driver.advance_time(kReviewPeriod);
  EXPECT_TRUE(take_requirements().at(0).digests.empty());
}

TEST_F(OverdueBatchesTest, LeaderListsThemBeyondItsQuotasAndItsBudgetAndEvenWithoutHoldingThem) {
  for (int count = 0; count < 4; ++count) receive_batch(make_batch(1, 250'000));
  const std::vector<Batch> batches{receive_batch(make_batch(1, 250'000)), make_batch(2, 250'000)};
  report_health(ChainHealth::stalled);
  receive_reports({1, 2, 3, 4, 5}, batches);
  driver.advance_time(kGraceSlack - 2 * kReviewPeriod);
  EXPECT_TRUE(std::ranges::is_permutation(select_batches(), list_references(batches)));
  receive_reports({1, 2, 3, 4}, {});
  EXPECT_EQ(select_batches({make_block(1, {batches[0]})}), list_references({batches[1]})) << "voters may lag";
}

// Faulty reporters can change the set of attested batches in each review.
TEST_F(OverdueBatchesTest, FormerlyAttestedBatchesDoNotDisplaceOneThatAQuorumReports) {
  for (int review_index = 0; review_index < 3; ++review_index) {
    const std::vector batches{make_batch(5, 232'000), make_batch(5, 232'000), make_batch(5, 232'000)};
    receive_reports({1, 2, 5, 6}, batches);
    receive_message(5, BatchResponse{batches});
  }
  const Batch batch = make_batch(3, 20'000);
  receive_reports({1, 2, 3, 4, 5}, {batch});
  receive_message(4, BatchResponse{{batch}});
  EXPECT_EQ(std::ranges::count(select_batches({}, RequiredBatches::kMaxBytes), make_batch_reference(batch)), 1);
}

// Validators 5 and 6 are faulty. The reports of 1 and 2 can be outdated, and are too few to pin the batch there.
TEST_F(OverdueBatchesTest, LeaderDoesNotListABatchThatEveryHonestReporterMayHaveDropped) {
  receive_reports({1, 2, 5, 6}, {make_batch(5)});
  driver.advance_time(1s);
  EXPECT_TRUE(select_batches().empty());
}

TEST_F(OverdueBatchesTest, IgnoresAReportThatCouldOverfillTheBlock) {
  receive_reports({1, 2, 3, 4}, {make_batch(1, 250'000), make_batch(1, 250'000), make_batch(1, 250'000)});
  EXPECT_TRUE(select_batches().empty());
}

TEST_F(OverdueBatchesTest, OverdueBatchDoesNotOvertakeItsPredecessor) {
  const Batch first = receive_batch(make_batch(1));
  const Batch second = receive_batch(make_batch(1, 100, first.get_digest()));
  receive_reports({1, 2, 3, 4}, {second});
  EXPECT_EQ(select_batches(), list_references({first, second}));
}

// The predecessor may have committed before this leader's restart.
TEST_F(OverdueBatchesTest, LeaderListsAnAttestedBatchWhosePredecessorIsUnknown) {
  const Batch batch = receive_batch(make_batch(1, 100, make_batch(1).get_digest()));
  receive_reports({1, 2, 3, 4, 5}, {batch});
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(OverdueBatchesTest, AttestedBatchesThatTakeAllSpaceFromTheirPredecessorAreListed) {
  const Batch first = receive_batch(make_batch(1, 200'000));
  const Batch second = receive_batch(make_batch(1, 200'000, first.get_digest()));
  receive_reports({1, 2, 3, 4, 5}, {second});
  EXPECT_EQ(select_batches({}, 300'000), list_references({second}));
}

TEST_F(OverdueBatchesTest, BatchIsNeitherReportedNorListedUntilItsMissingPredecessorTimesOut) {
  const Batch batch = receive_batch(make_batch(1, 100, make_batch(1).get_digest()));
  driver.advance_time(kLostBatchTimeout - kReviewPeriod);
  EXPECT_TRUE(take_sent<OverdueReport>().empty());
  EXPECT_TRUE(select_batches().empty());
  driver.advance_time(3 * kReviewPeriod);
  EXPECT_EQ(take_sent<OverdueReport>().at(0).message.batches, list_references({batch}));
  EXPECT_EQ(select_batches(), list_references({batch}));
}

// A snapshot restore drops the first batches, and they are fetched again after their successors.
TEST_F(OverdueBatchesTest, RefetchedBatchesAreReportedBeforeTheirSuccessors) {
  std::vector batches{make_batch(1, 200'000)};
  while (batches.size() < 5) batches.push_back(make_batch(1, 200'000, batches.back().get_digest()));
  for (const std::size_t index : {3, 4, 1, 0, 2}) receive_batch(batches[index]);
  driver.advance_time(300ms);
  batches.resize(3);
  EXPECT_TRUE(std::ranges::is_permutation(take_sent<OverdueReport>().at(0).message.batches, list_references(batches)));
}

TEST_F(OverdueBatchesTest, BatchesThatTheLeaderIsStillFetchingKeepTheirAuthorsOrder) {
  std::vector batches{make_batch(1)};
  while (batches.size() < 6) batches.push_back(make_batch(1, 100, batches.back().get_digest()));
  receive_reports({1, 2, 3, 4}, batches);
  receive_message(2, BatchResponse{{batches.back()}});
  EXPECT_TRUE(select_batches().empty());
  receive_message(3, BatchResponse{batches});
  EXPECT_EQ(select_batches(), list_references(batches));
}

}  // namespace
}  // namespace furrow::mempool
