// Who pays for requests that commit without executing. Of the seven validators, 5 and 6 may be faulty.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "mempool/commit_usage_recorder.h"
#include "mempool_fixture.h"
#include "protocol/epoch_history.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;
using enum RequestsSkipped::Outcome;
using Outcome = RequestsSkipped::Outcome;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kLargeBatchBytes = 250'000;
// More than any balance.
constexpr std::size_t kLargeBatchCount = AuthorBudgets::kUnexecutedLimits.max_bytes / kLargeBatchBytes;

class BudgetsTest : public MempoolFixture {
 protected:
  explicit BudgetsTest(const Options& options = kOptions) : MempoolFixture{7, kDefaultMinBlockIntervalMs, options} {}

  // Each entry has `outcome`. The batches that are not held come from `source`, as the answer to a fetch.
  void commit_batches(const std::vector<Batch>& batches, Outcome outcome, PeerIndex proposer = 1,
                      PeerIndex source = 1) {
    BlockContent content = *make_block(++height, batches);
    content.proposer = proposer;
    driver.deliver_message(FetchPayload{Block{content}, true});
    receive_message(source, BatchResponse{batches});
    RequestsSkipped skipped{content.height};
    for (std::uint32_t index = 0; index < batches.size(); ++index) {
      RequestsSkipped::BatchOutcomes& outcomes = skipped.batches.emplace_back(RequestsSkipped::BatchOutcomes{index});
      for_each_request(*batches[index], [&](ByteView request) {
        outcomes.outcomes.push_back(outcome);
        outcomes.request_ids.push_back(make_request_id(crypto::compute_sha256(request), 1));
      });
    }
    driver.deliver_message(skipped);
    commit_block(Block{content});
    count_ready_payloads();
  }

  std::map<PeerIndex, BudgetReport> take_reports(Duration duration = 250ms) {
    driver.advance_time(duration);
    std::map<PeerIndex, BudgetReport> reports;
    for (const auto& sent : take_sent<BudgetReport>()) reports[sent.peers.at(0)] = sent.message;
    return reports;
  }

  bool is_unknown_batch_fetched(PeerIndex proposer) {
    const Batch batch = make_batch(2);
    BlockContent content = *make_block(++height, {batch});
    content.proposer = proposer;
    driver.deliver_message(FetchPayload{Block{content}});
    receive_message(proposer, BatchResponse{{batch}});
    return count_ready_payloads() == 1;
  }

  std::uint64_t height = 0;
};

TEST_F(BudgetsTest, SendsNoReportWhileRequestsExecute) {
  commit_batches({receive_batch(make_batch(2))}, executed);
  EXPECT_THAT(take_reports(5s), IsEmpty());
}

TEST_F(BudgetsTest, OnlyTheQuorumsReplacementOfAKeyResetsItsBudgets) {
  for (int count = 0; count < 20; ++count) commit_batches({receive_batch(make_batch(6, kLargeBatchBytes))}, ignored);
  EpochHistory epochs{network.chain};
  for (const std::optional<PeerIndex> sole_operator : {std::optional<PeerIndex>{6}, std::optional<PeerIndex>{}}) {
    PublicKey key;
    key.bytes[0] = sole_operator ? 1 : 2;
    const Change change{.sole_operator = sole_operator, .operations = {UpdateValidator{.index = 6, .public_key = key}}};
    const Block block{BlockContent{.height = {++height}, .epoch_end = EpochEnd{{change}}}};
    const VoteData vote{.committed_header = ExecutionHeader{block->height, block.get_digest()}};
    ASSERT_TRUE(epochs.add_certified_proof({block, {vote}}));
    driver.deliver_message(EpochStarted{std::make_shared<const EpochHistory>(epochs)});
    EXPECT_EQ(take_reports(5s)[6].status.warned_balance_bytes.has_value(), sole_operator.has_value());
  }
}

TEST_F(BudgetsTest, ValidatorThatServesABatchInventedInItsNameIsNotCharged) {
  for (int count = 0; count < 20; ++count) commit_batches({make_batch(2, kLargeBatchBytes)}, invalid, 6, 2);
  EXPECT_TRUE(is_held(receive_batch(make_batch(2, kLargeBatchBytes))));
  const BudgetReport::Status status = take_reports(CommitUsageRecorder::kConfirmationTimeout + 1s)[2].status;
  EXPECT_FALSE(status.warned_balance_bytes);
  EXPECT_THAT(status.indebted_leaders, ElementsAre(6));
}

TEST_F(BudgetsTest, LateBatchThatALeaderInventedIsNoVoteDelayOfItsNamedAuthor) {
  const Batch invented_batch = make_batch(2);
  const Block block = make_block(++height, {invented_batch});
  driver.deliver_message(FetchPayload{block});
  driver.advance_time(250ms);
  receive_message(2, BatchResponse{{invented_batch}});
  commit_block(block);
  const Batch batch = receive_batch(make_batch(2));
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(BudgetsTest, AuthorAndNotTheLeaderPaysForAWithheldBatchThatPeersConfirm) {
  for (int count = 0; count < 20; ++count) {
    const Batch batch = make_batch(6, kLargeBatchBytes);
    commit_batches({batch}, ignored);
    for (const PeerIndex peer : {1, 2, 3})
      receive_message(peer, BudgetReport{.confirmed_digests = {batch.get_digest()}});
  }
  const BudgetReport::Status status = take_reports(CommitUsageRecorder::kConfirmationTimeout + 1s)[6].status;
  EXPECT_TRUE(status.warned_balance_bytes);
  EXPECT_THAT(status.indebted_leaders, IsEmpty());
}

TEST_F(BudgetsTest, ConfirmsOnlyTheUnexecutedBatchesThatCameFromTheirAuthors) {
  const Batch batch = receive_batch(make_batch(6));
  commit_batches({batch, make_batch(2)}, ignored);
  EXPECT_THAT(take_reports()[3].confirmed_digests, ElementsAre(batch.get_digest()));
}

// Another copy has executed, and the leaders list the original last.
TEST_F(BudgetsTest, CopiersPayForDuplicatesAndTheFirstAuthorDoesNot) {
  for (std::size_t index = 0; index < 20; ++index) {
    const Batch original = receive_batch(make_batch(2, kLargeBatchBytes + index));
    driver.advance_time(1ms);
    for (const PeerIndex copier : {5, 6})
      commit_batches({receive_batch(make_batch(copier, kLargeBatchBytes + index))}, duplicate);
    commit_batches({original}, duplicate);
  }
  auto reports = take_reports();
  EXPECT_FALSE(reports[2].status.warned_balance_bytes);
  for (const PeerIndex copier : {5, 6}) {
    EXPECT_TRUE(reports[copier].status.warned_balance_bytes);
    EXPECT_THAT(reports[copier].duplicate_signers, ElementsAre(PublicKey{}));
  }
}

class ThrottleTest : public BudgetsTest {
 protected:
  // A batch of each of `authors` commits without executing, and then again beside one that has waited for `delay`.
  void commit_useless_batches(const std::vector<PeerIndex>& authors, Duration delay) {
    std::vector<Batch> batches{receive_batch(make_batch(2))};
    for (const PeerIndex author : authors) commit_batches({receive_batch(make_batch(author, 100'000))}, ignored);
    driver.advance_time(delay);
    for (const PeerIndex author : authors) batches.push_back(receive_batch(make_batch(author, 1'000)));
    commit_batches(batches, ignored);
  }
  std::size_t count_listed_batches(PeerIndex author) {
    for (int count = 0; count < 5; ++count) receive_batch(make_batch(author, 5'000));
    return select_batches().size();
  }
};

TEST_F(ThrottleTest, UnproductiveAuthorGetsOneBatchListedWhileOthersAreLate) {
  commit_useless_batches({5, 6}, 400ms);
  EXPECT_EQ(count_listed_batches(6), 1U);
  EXPECT_EQ(count_listed_batches(2), 1U + 5U);
}

// A known issue. The author is honest: its clients have sent requests that the exchange ignores.
TEST_F(ThrottleTest, ClientsGetTheirValidatorThrottledButItKeepsABatchPerBlockAndRecoversInAMinute) {
  for (int count = 0; count < 10; ++count) commit_batches({receive_batch(make_batch(6, kLargeBatchBytes))}, ignored);
  // The other author's batches stay late, and the clients' debt of 2.5 MB exceeds what the author can repay.
  const auto commit_late_block = [&] {
    const Batch late_batch = receive_batch(make_batch(2));
    driver.advance_time(1s);
    commit_batches({late_batch, receive_batch(make_batch(6, 100))}, executed);
  };
  const Metric& throttled_count = driver.metrics.get_gauge("mempool_throttled_authors", "");
  commit_late_block();
  EXPECT_EQ(throttled_count.get(), 1);
  const Batch batch = receive_batch(make_batch(6, 5'000));
  receive_batch(make_batch(6, 5'000));
  EXPECT_EQ(select_batches(), list_references({batch}));
  for (int elapsed_s = 1; elapsed_s <= 60; ++elapsed_s) commit_late_block();
  EXPECT_EQ(throttled_count.get(), 0);
}

TEST_F(ThrottleTest, UnproductiveAuthorUsesSpareCapacity) {
  commit_useless_batches({5, 6}, 100ms);
  EXPECT_EQ(count_listed_batches(6), 5U);
}

// A client that makes one more author unproductive must not free the flooders.
TEST_F(ThrottleTest, OfMoreThanFUnproductiveAuthorsThoseWithTheLargestBacklogsAreThrottled) {
  for (const PeerIndex author : {4, 5, 6}) commit_batches({receive_batch(make_batch(author, 100'000))}, ignored);
  for (const PeerIndex author : {5, 6}) receive_batch(make_batch(author, 5'000));
  const Batch late_batch = receive_batch(make_batch(2));
  driver.advance_time(400ms);
  commit_batches({late_batch, receive_batch(make_batch(5, 1'000))}, ignored);
  EXPECT_EQ(driver.metrics.get_gauge("mempool_throttled_authors", "").get(), 2);
  EXPECT_EQ(count_listed_batches(6), 1U);
  EXPECT_EQ(count_listed_batches(4), 1U + 5U);
}

class EarnedBytesTest : public BudgetsTest {
 protected:
  EarnedBytesTest() : BudgetsTest{Options{}} {}
};

TEST_F(EarnedBytesTest, ExecutedRequestsEarnListingWithoutHintsOnAWideAreaNetwork) {
  driver.deliver_message(RoundTripsMeasured{std::vector<Duration>(7, 200ms)});
  for (int count = 0; count < 8; ++count) commit_batches({receive_batch(make_batch(2, kLargeBatchBytes))}, executed, 0);
  for (int count = 0; count < 6; ++count) receive_batch(make_batch(2, 100'000));
  // The shared and the earned bytes are each at most kMaxInlineBytes.
  EXPECT_EQ(select_batches().size(), 4U);
  driver.advance_time(3s);
  EXPECT_EQ(select_batches().size(), 2U);
}

TEST_F(BudgetsTest, AuthorsDebtIsBounded) {
  for (int count = 0; count < 10; ++count) commit_batches({receive_batch(make_batch(6, kLargeBatchBytes))}, invalid);
  EXPECT_FALSE(is_held(receive_batch(make_batch(6))));
  driver.advance_time(AuthorBudgets::kUnexecutedLimits.max_debt_time + 1s);
  EXPECT_TRUE(is_held(receive_batch(make_batch(6))));
  EXPECT_FALSE(is_held(receive_batch(make_batch(6, kLargeBatchBytes))));
}

TEST_F(BudgetsTest, LeaderIsExhaustedOnlyByAQuorumOfReportsAboutAtMostFLeaders) {
  for (int count = 0; count < 3; ++count) commit_batches({make_batch(6, kLargeBatchBytes)}, invalid, 6);
  driver.advance_time(CommitUsageRecorder::kConfirmationTimeout + 1s);
  report_indebted_leaders({1, 2, 3}, {6, 6, 99});
  EXPECT_TRUE(is_unknown_batch_fetched(6));
  report_indebted_leaders({4}, {6});
  EXPECT_FALSE(is_unknown_batch_fetched(6));
  EXPECT_TRUE(is_unknown_batch_fetched(5));
  report_indebted_leaders({1, 2, 3, 4, 5}, {4, 5, 6});
  EXPECT_TRUE(is_unknown_batch_fetched(6));
}

TEST_F(BudgetsTest, SendersCannotPutAnHonestLeaderInDebt) {
  std::size_t listed_bytes = 0;
  for (int round = 0; round < 20; ++round) {
    const Height next_height{height + 1};
    for (const PeerIndex sender : {3, 4, 5, 6}) {
      ++counter;
      receive_message(sender, InlineRequests{network.chain.get_term(next_height), Hash{},
                                             encode(Bytes(15'000 + counter), Bytes(14'000 + counter))});
    }
    const Batch withheld_batch = receive_batch(make_batch(2, 30'000));
    driver.deliver_message(SelectPayload{next_height, {}, {}, kMebibyte});
    PayloadSelected payload = driver.take_messages<ConsensusInput, PayloadSelected>().at(0);
    std::vector<Batch>& batches = payload.inline_batches;
    if (payload.batches.size() > batches.size()) batches.insert(batches.begin(), withheld_batch);
    listed_bytes += make_block(0, batches)->get_payload_bytes();
    commit_batches(batches, ignored, 0);
  }
  EXPECT_GT(listed_bytes, 0U);
  EXPECT_LE(listed_bytes, AuthorBudgets::get_leader_limits(network.chain).initial_bytes);
  auto reports = take_reports();
  EXPECT_TRUE(reports[6].status.is_inline_refused);
  EXPECT_EQ(reports[1].status, BudgetReport::Status{});
}

TEST_F(BudgetsTest, BroadcastsAtOnceIfTheNextLeaderRefusesInlineRequests) {
  receive_message(1, BudgetReport{{.is_inline_refused = true}});
  driver.deliver_message(ProposalScheduled{.leader = 1});
  EXPECT_EQ(submit_request(), std::nullopt);
  EXPECT_EQ(count_batches_after(10ms), 1U);
  EXPECT_THAT(take_sent<InlineRequests>(), IsEmpty());
}

class SignerLimitTest : public BudgetsTest {
 protected:
  static constexpr std::uint64_t kTrader = 1'000'000;

  SignerLimitTest() : BudgetsTest{{.use_inline_route = false, .relay_threshold_bytes_per_s = 0}} {}

  SubmitRequests::Entry make_entry(std::uint64_t signer, std::size_t size_bytes) {
    Bytes bytes = encode(crypto::compute_sha256(encode(signer)));
    bytes.resize(size_bytes - Hash::size());
    std::ranges::copy(crypto::compute_sha256(encode(++counter)).bytes, std::back_inserter(bytes));
    // Each signer has its own address.
    return {.request = {make_request_id({}, driver.now.unix_ms + 10'000), std::move(bytes)},
            .address_hash = signer + 100};
  }

  // A request of 11 kB for an account with $10,000, from the address that all such requests share.
  SubmitRequests::Entry make_funded_entry(std::uint64_t signer, std::uint64_t owner,
                                          std::vector<exchange::Action> actions = {exchange::kMaxActionsPerRequest,
                                                                                   exchange::Transfer{{}, INT64_MAX}}) {
    const auto make_key = [](std::uint64_t index) { return PublicKey{crypto::compute_sha256(encode(index)).bytes}; };
    SignedRequest request{{.signer = make_key(signer), .actions = std::move(actions)}};
    if (owner != signer) request.body.owner = make_key(owner);
    std::ranges::copy(make_key(++counter).bytes, request.signature.bytes.rbegin());
    return {.request = {make_request_id({}, driver.now.unix_ms + 10'000), encode(request)},
            .address_hash = 1,
            .funded_action_count = 6'000};
  }

  // Each of `count` senders wastes about the most that is admitted. `modify` receives its entry.
  void drain_balance(std::size_t count, const std::function<void(SubmitRequests::Entry&)>& modify) {
    flood_validator(1, ignored);
    for (std::size_t size_bytes = kMaxRequestBytes; count > 0; --count) {
      SubmitRequests::Entry entry = make_entry(count, size_bytes);
      modify(entry);
      if (submit_entry(entry)) size_bytes = std::max<std::size_t>(size_bytes * 9 / 10, 100);
      if (count % 25 == 1) commit_own_batches(ignored);
    }
  }

  void report_balance(std::uint64_t balance_bytes) {
    for (const PeerIndex peer : {1, 2, 3}) receive_message(peer, BudgetReport{{balance_bytes}});
  }

  // Returns the committed bytes.
  std::size_t commit_own_batches(Outcome outcome) {
    driver.advance_time(10ms);
    std::vector<Batch> batches;
    for (const auto& sent : take_sent<BatchMessage>()) batches.push_back(sent.message.batch);
    commit_batches(batches, outcome);
    return make_block(0, batches)->get_payload_bytes();
  }

  // Offers more than any balance, and checks that the trader is served all the time. Returns the unexecuted bytes.
  std::size_t flood_validator(
      std::uint64_t signer_count, Outcome outcome,
      const std::function<void(SubmitRequests&)>& modify = [](SubmitRequests&) {}) {
    std::size_t committed_bytes = 0;
    for (std::size_t round = 0; round < kLargeBatchCount; ++round) {
      SubmitRequests submission;
      while (submission.entries.size() < 25) submission.entries.push_back(make_entry(counter % signer_count, 10'000));
      modify(submission);
      driver.deliver_message(submission);
      committed_bytes += commit_own_batches(outcome);
      EXPECT_EQ(submit_entry(make_entry(kTrader, 200)), std::nullopt);
      commit_own_batches(executed);
    }
    return committed_bytes;
  }
};

TEST_F(SignerLimitTest, OnlyTheSignersOfSkippedRequestsAreRefused) {
  EXPECT_LT(flood_validator(1, ignored), AuthorBudgets::kUnexecutedLimits.initial_bytes);
  EXPECT_EQ(submit_entry(make_entry(0, 10'000)), ErrorCode::rate_limited);
  EXPECT_EQ(submit_entry(make_entry(kTrader, kMaxRequestBytes)), std::nullopt);
  SubmitRequests::Entry cancel = make_entry(0, 200);
  cancel.priority = RequestPriority::cancel;
  EXPECT_EQ(submit_entry(cancel), std::nullopt);
}

TEST_F(SignerLimitTest, ThousandsOfSignersDoNotUseUpTheBalance) {
  EXPECT_LT(flood_validator(5'000, ignored), AuthorBudgets::kUnexecutedLimits.initial_bytes);
}

TEST_F(SignerLimitTest, ThousandsOfSignersAtOneAddressLeaveOthersTheirLargeRequests) {
  flood_validator(1, ignored);
  // Each new key sends the most that is admitted.
  std::uint64_t signer = 1;
  for (std::size_t size_bytes = 4'000; signer < 5'000 && size_bytes > 100; commit_own_batches(ignored)) {
    for (int count = 0; count < 25; ++count) {
      SubmitRequests::Entry entry = make_entry(signer++, size_bytes);
      entry.address_hash = 1;
      if (submit_entry(entry)) size_bytes = std::max<std::size_t>(size_bytes * 9 / 10, 100);
    }
  }
  EXPECT_EQ(submit_entry(make_entry(kTrader + 1, kMaxRequestBytes)), std::nullopt);  // It has no credit.
}

TEST_F(SignerLimitTest, HundredsOfAddressesLeaveAFundedAccountItsLargeRequestsAtADebtorsAddress) {
  drain_balance(300, [](SubmitRequests::Entry& entry) { entry.address_hash %= 399; });
  EXPECT_EQ(submit_entry(make_funded_entry(kTrader, kTrader)), std::nullopt);
}

TEST_F(SignerLimitTest, FundedAccountsAtOneAddressLeaveOtherAddressesTheirLargeRequests) {
  drain_balance(1'000, [](SubmitRequests::Entry& entry) {
    entry.address_hash = 2;
    entry.funded_action_count = UINT32_MAX;
  });
  EXPECT_EQ(submit_entry(make_funded_entry(kTrader, kTrader)), std::nullopt);
}

TEST_F(SignerLimitTest, NoNumberOfAccountsAndAddressesTakesAClientsCredit) {
  report_balance(AuthorBudgets::kWarnedBalanceBytes);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(submit_entry(make_funded_entry(kTrader, kTrader)), std::nullopt);
  commit_own_batches(executed);
  drain_balance(20'000, [](SubmitRequests::Entry& entry) { entry.funded_action_count = UINT32_MAX; });
  EXPECT_EQ(submit_entry(make_entry(kTrader + 1, 200)), ErrorCode::rate_limited);
  EXPECT_EQ(submit_entry(make_funded_entry(kTrader, kTrader)), std::nullopt);
  EXPECT_EQ(submit_entry(make_funded_entry(kTrader, kTrader)), ErrorCode::rate_limited);
  commit_own_batches(ignored);
  EXPECT_EQ(submit_entry(make_funded_entry(kTrader, kTrader)), ErrorCode::rate_limited);
}

// The peers' warnings end and start again at different times, so the validator is warned throughout.
TEST_F(SignerLimitTest, CreditFromAnEarlierWarningGetsNoOtherClientRefused) {
  report_balance(AuthorBudgets::kWarningBalanceBytes);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(submit_entry(make_entry(kTrader, 10'000)), std::nullopt);
  for (int count = 0; count < 2'000; ++count) {
    ASSERT_EQ(submit_entry(make_entry(0, 10'000)), std::nullopt);
    commit_own_batches(executed);
  }
  report_balance(AuthorBudgets::kWarnedBalanceBytes);
  driver.advance_time(250ms);
  EXPECT_EQ(submit_entry(make_entry(kTrader + 1, 200)), std::nullopt);
  EXPECT_EQ(submit_entry(make_entry(kTrader + 2, kMaxRequestBytes)), std::nullopt);
  report_balance(SignerLimiter::kReserveBytes / 2);
  driver.advance_time(250ms);
  EXPECT_EQ(submit_entry(make_entry(kTrader, 10'000)), std::nullopt) << "a small credit is kept";
}

// Expected to fail: a known issue. A client without credit or capital looks like one more account of the attacker.
TEST_F(SignerLimitTest, ThousandsOfAccountsAndAddressesLeaveANewClientItsLargeRequests) {
  drain_balance(2'000, [](SubmitRequests::Entry&) {});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(submit_entry(make_entry(kTrader + 1, kMaxRequestBytes)), ErrorCode::rate_limited),
                          "rate_limited");
}

// Expected to fail, for the same reason.
TEST_F(SignerLimitTest, ThousandsOfAccountsAndAddressesLeaveANewClientItsSingleOrders) {
  drain_balance(20'000, [](SubmitRequests::Entry& entry) { entry.funded_action_count = UINT32_MAX; });
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(submit_entry(make_entry(kTrader + 1, 200)), ErrorCode::rate_limited),
                          "rate_limited");
}

TEST_F(SignerLimitTest, TradeKeysShareTheirAccountsDebtWhichBlocksNoRevocation) {
  report_balance(SignerLimiter::kReserveBytes);
  std::uint64_t key = 1;
  for (; key < 100 && !submit_entry(make_funded_entry(key, kTrader)); ++key) commit_own_batches(ignored);
  EXPECT_EQ(key, 3U);
  while (!submit_entry(make_funded_entry(key, kTrader, {exchange::RevokeTradeKey{}}))) commit_own_batches(ignored);
  EXPECT_EQ(submit_entry(make_funded_entry(kTrader, kTrader, {exchange::RevokeTradeKey{}})), std::nullopt);
}

TEST_F(SignerLimitTest, UnverifiedKeyCannotPutTheAccountThatItNamesInDebt) {
  report_balance(AuthorBudgets::kWarnedBalanceBytes);
  for (int count = 0; count < 5; ++count) {
    driver.deliver_message(SubmitRequests{1, {make_funded_entry(1, kTrader)}, 7});
    SubmitRequests::Entry entry = make_funded_entry(1, kTrader);
    entry.is_optimistic = true;
    EXPECT_EQ(submit_entry(entry), std::nullopt);
    commit_own_batches(ignored);
  }
  report_balance(SignerLimiter::kReserveBytes);
  EXPECT_EQ(submit_entry(make_funded_entry(kTrader, kTrader)), std::nullopt);
}

TEST_F(SignerLimitTest, FollowersDebtGetsNoOrderOfItsOtherClientsRefused) {
  flood_validator(5'000, ignored, [](SubmitRequests& submission) { submission.follower = 7; });
  EXPECT_EQ(submit_entry(make_entry(kTrader + 1, kMaxRequestBytes)), std::nullopt);  // It has no credit.
  report_balance(SignerLimiter::kReserveBytes * 3 / 4);
  driver.deliver_message(SubmitRequests{1, {make_entry(kTrader + 1, 200)}, 7});
  EXPECT_THAT(take_sent<ForwardingResult>().back().message.refusals, ElementsAre(std::nullopt));
}

TEST_F(SignerLimitTest, SignerWhoseOrdersAnotherClientSubmitsIsStillServed) {
  report_balance(8 * kMebibyte);
  for (int count = 0; count < 20; ++count) {
    SubmitRequests::Entry copy = make_entry(kTrader, 10'000);
    copy.address_hash = 1;
    EXPECT_EQ(submit_entry(copy), std::nullopt);
    commit_own_batches(ignored);
  }
  report_balance(SignerLimiter::kReserveBytes);
  EXPECT_EQ(submit_entry(make_entry(kTrader, 200)), std::nullopt);
  SubmitRequests::Entry entry = make_entry(kTrader, 200);
  entry.address_hash = 1;
  EXPECT_EQ(submit_entry(entry), ErrorCode::rate_limited);
  entry.priority = RequestPriority::cancel;
  EXPECT_EQ(submit_entry(entry), std::nullopt);
}

TEST_F(SignerLimitTest, OneExecutedRequestDoesNotRepayAUselessBatch) {
  report_balance(SignerLimiter::kReserveBytes);
  int count = 0;
  for (; count < 100 && !submit_entry(make_entry(0, 100)); ++count) {
    commit_own_batches(ignored);
    std::ignore = submit_entry(make_entry(0, 300));
    commit_own_batches(executed);
  }
  EXPECT_LT(count, 10);
}

TEST_F(SignerLimitTest, CopiedRequestsCostTheirSignerOnlyIfHonestPeersChargeForThem) {
  const auto report_signer = [&](const std::vector<PeerIndex>& peers) {
    const PublicKey signer = read_signer(make_entry(0, 100).request.bytes);
    for (const PeerIndex peer : peers) receive_message(peer, BudgetReport{{5 * kMebibyte}, {}, {signer}});
  };
  const auto count_admitted_duplicates = [&] {
    int count = 0;
    for (; count < 100 && !submit_entry(make_entry(0, 10'000)); ++count) commit_own_batches(duplicate);
    return count;
  };
  receive_message(1, BudgetReport{{5 * kMebibyte}});
  report_signer({5, 6});
  EXPECT_EQ(count_admitted_duplicates(), 100);
  report_signer({1});
  EXPECT_LT(count_admitted_duplicates(), 20);
  EXPECT_EQ(submit_entry(make_entry(kTrader, 10'000)), std::nullopt);
}

TEST_F(SignerLimitTest, DuplicatesAreChargedIfThePeersReportThemOnlyAfterTheirCommit) {
  report_balance(5 * kMebibyte);
  while (!submit_entry(make_entry(0, 10'000))) {
  }
  commit_own_batches(duplicate);
  const PublicKey signer = read_signer(make_entry(0, 100).request.bytes);
  for (const PeerIndex peer : {1, 2, 3}) receive_message(peer, BudgetReport{{5'000'000}, {}, {signer}});
  driver.advance_time(2 * ReportCounter::kRetention);
  EXPECT_EQ(submit_entry(make_entry(0, 10'000)), ErrorCode::rate_limited);
}

TEST_F(SignerLimitTest, FaultyPeersCannotReportTheBalanceAway) {
  for (const PeerIndex peer : {5, 6}) receive_message(peer, BudgetReport{{.warned_balance_bytes = 0}});
  EXPECT_EQ(submit_request(), std::nullopt);
  receive_message(1, BudgetReport{{.warned_balance_bytes = 0}});
  EXPECT_EQ(submit_request(), ErrorCode::overloaded);
}

}  // namespace
}  // namespace furrow::mempool
