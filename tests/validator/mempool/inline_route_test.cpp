#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;
using Numbers = std::vector<std::uint64_t>;

// Each request is identified by the number that it starts with.
class InlineRouteTest : public MempoolFixture {
 protected:
  explicit InlineRouteTest(const Options& options = kOptions)
      : MempoolFixture{100, kDefaultMinBlockIntervalMs, options} {}

  static Bytes make_request(std::uint64_t number, std::size_t size_bytes) {
    Bytes request = encode(number);
    request.resize(size_bytes);
    return request;
  }
  static Bytes encode_requests(const Numbers& numbers, std::size_t size_bytes = 100) {
    Writer writer;
    for (const std::uint64_t number : numbers) write_value(writer, make_request(number, size_bytes));
    return writer.take_bytes();
  }
  static Numbers decode_numbers(ByteView requests) {
    Numbers numbers;
    for_each_encoded<ByteView>(requests, [&](ByteView request) { numbers.push_back(Reader{request}.read_varint()); });
    return numbers;
  }

  void submit_number(std::uint64_t number) {
    driver.deliver_message(
        SubmitRequests{1, {{{make_request_id({}, driver.now.unix_ms + 10'000), make_request(number, 100)}}}});
  }
  void schedule_proposal(PeerIndex leader, std::uint64_t height, std::vector<Block> branch = {}) {
    driver.deliver_message(ProposalScheduled{leader, driver.now.monotonic + 10ms, std::move(branch), {height}});
  }
  Block receive_proposal(std::uint64_t height, const Bytes& requests) {
    const Batch batch{BatchContent{.author = 1, .requests = requests}};
    Block block = make_block(height, {batch});
    driver.deliver_message(FetchPayload{.block = block, .inline_batches = {batch}});
    EXPECT_EQ(count_ready_payloads(), 1U);
    return block;
  }
  // Returns what was sent to `leader` within one round, and keeps the last message.
  Numbers collect_sent_numbers(PeerIndex leader) {
    driver.advance_time(10ms);
    const auto sent = take_sent<InlineRequests>();
    if (sent.empty()) return {};
    EXPECT_EQ(sent.size(), 1U);
    EXPECT_EQ(sent[0].peers, std::vector{leader});
    last_message = sent[0].message;
    return decode_numbers(last_message.requests);
  }

  void commit_overdue_request(std::uint64_t number) {
    submit_number(number);
    driver.advance_time(170ms);
    commit_block(make_block(++counter, {take_sent<BatchMessage>().at(0).message.batch}));
  }

  void receive_first_message(PeerIndex sender, const Numbers& numbers, std::size_t size_bytes = 100) {
    receive_message(sender, InlineRequests{{}, Hash{}, encode_requests(numbers, size_bytes)});
  }
  void receive_quorum_of_hints(const std::vector<Batch>& batches) {
    AvailabilityHint hint;
    for (const Batch& batch : batches) hint.digest_prefixes.push_back(batch.get_digest().get_prefix());
    for (PeerIndex peer = 1; peer < 67; ++peer) receive_message(peer, hint);
  }
  PayloadSelected select_payload(std::uint64_t height, std::vector<Block> ancestors = {}) {
    driver.deliver_message(SelectPayload{{height}, {}, std::move(ancestors), kMebibyte});
    return driver.take_messages<ConsensusInput, PayloadSelected>().at(0);
  }
  Numbers select_numbers(std::uint64_t height, std::vector<Block> ancestors = {}) {
    const PayloadSelected payload = select_payload(height, std::move(ancestors));
    if (payload.inline_batches.empty()) return {};
    EXPECT_TRUE(is_inline_batch(payload.inline_batches[0]));
    EXPECT_EQ(payload.batches.back(), make_batch_reference(payload.inline_batches[0]));
    return decode_numbers(payload.inline_batches[0]->requests);
  }

  InlineRequests last_message;
};

TEST_F(InlineRouteTest, SendsOneMessageARoundToTheLeaderAloneUntilTheRequestsCommit) {
  for (const std::uint64_t number : {1, 2}) submit_number(number);
  schedule_proposal(1, 1);
  EXPECT_EQ(collect_sent_numbers(1), (Numbers{1, 2}));
  const Block block = receive_proposal(1, encode_requests({1}));
  schedule_proposal(1, 2, {block});
  submit_number(3);
  EXPECT_EQ(collect_sent_numbers(1), Numbers{3});
  EXPECT_FALSE(last_message.previous_digest);

  schedule_proposal(2, 5, {block});
  EXPECT_EQ(collect_sent_numbers(2), (Numbers{2, 3}));
  EXPECT_EQ(last_message.previous_digest, block->batches[0].digest);
  commit_block(block);
  commit_block(receive_proposal(5, encode_requests({2, 3})));
  schedule_proposal(3, 9);
  driver.advance_time(3s);
  EXPECT_TRUE(take_sent<InlineRequests>().empty());
  EXPECT_TRUE(take_sent<BatchMessage>().empty());
}

TEST_F(InlineRouteTest, ResendsInOrderAfterAnAbandonedBlockOrANewLink) {
  for (const std::uint64_t number : {1, 2}) submit_number(number);
  schedule_proposal(1, 1);
  collect_sent_numbers(1);
  schedule_proposal(2, 5, {receive_proposal(4, encode_requests({1}))});
  EXPECT_EQ(collect_sent_numbers(2), Numbers{2});
  schedule_proposal(2, 5);
  EXPECT_EQ(collect_sent_numbers(2), (Numbers{1, 2}));
  EXPECT_EQ(last_message.previous_digest, Hash{});
  for (const bool is_up : {false, true}) driver.deliver_message(LinkChanged{2, is_up});
  EXPECT_EQ(collect_sent_numbers(2), (Numbers{1, 2}));
}

TEST_F(InlineRouteTest, CorruptedCopyInABlockDoesNotEndTheDelivery) {
  schedule_proposal(1, 1);
  submit_number(1);
  collect_sent_numbers(1);
  Bytes corrupted = encode_requests({1});
  corrupted.back() = 1;
  commit_block(receive_proposal(1, corrupted));
  schedule_proposal(2, 5);
  EXPECT_EQ(collect_sent_numbers(2), Numbers{1});
}

TEST_F(InlineRouteTest, ReportsAndThenBroadcastsWhatLeadersLeaveOut) {
  for (const std::uint64_t number : {1, 2}) submit_number(number);
  schedule_proposal(1, 1);
  collect_sent_numbers(1);
  schedule_proposal(1, 2, {receive_proposal(1, encode_requests({1}))});
  driver.advance_time(40ms);
  EXPECT_TRUE((driver.take_messages<ConsensusInput, RequestsOverdue>().at(0).is_overdue));
  driver.advance_time(120ms);
  const Batch batch = take_sent<BatchMessage>().at(0).message.batch;
  EXPECT_EQ(decode_numbers(batch->requests), (Numbers{1, 2}));

  schedule_proposal(1, 3, {make_block(2, {batch})});
  EXPECT_FALSE((driver.take_messages<ConsensusInput, RequestsOverdue>().at(0).is_overdue));
}

TEST_F(InlineRouteTest, FirstInlineRequestAfterABroadcastNamesItsBatch) {
  schedule_proposal(1, 1);
  driver.deliver_message(SyncStatus{.is_syncing = true});
  submit_number(1);
  driver.advance_time(10ms);
  const Batch batch = take_sent<BatchMessage>().at(0).message.batch;
  driver.deliver_message(SyncStatus{.is_syncing = false});
  submit_number(3);
  EXPECT_EQ(collect_sent_numbers(1), Numbers{3});
  EXPECT_EQ(last_message.previous_digest, batch.get_digest());
}

TEST_F(InlineRouteTest, RouteFollowsTheLoadOfTheNetwork) {
  std::uint64_t height = 0;
  const auto is_inline_at = [&](std::size_t requests_per_s, Duration round_time) {
    for (int round = 0; round < 200; ++round) {
      const Block block = make_block(++counter, {receive_batch(make_batch(1, requests_per_s * 124 * round_time / 1s))});
      driver.deliver_message(ProposalScheduled{1, driver.now.monotonic, {block}, {++height}, round_time});
      commit_block(block);
      driver.advance_time(round_time);
    }
    submit_number(height);
    driver.advance_time(40ms);
    const bool is_inline = !take_sent<InlineRequests>().empty();
    const auto broadcasts = take_sent<BatchMessage>();
    EXPECT_EQ(broadcasts.empty(), is_inline);
    for (const auto& sent : broadcasts) commit_block(make_block(++counter, {sent.message.batch}));
    commit_block(receive_proposal(++counter, encode_requests({height})));
    return is_inline;
  };
  EXPECT_TRUE(is_inline_at(20'000, 10ms));
  EXPECT_TRUE(is_inline_at(33'000, 10ms));
  EXPECT_TRUE(is_inline_at(38'000, 20ms)) << "the upload takes 15 ms of that round";
  EXPECT_FALSE(is_inline_at(45'000, 30ms));
  EXPECT_FALSE(is_inline_at(38'000, 20ms)) << "the upload would add to that round";
  EXPECT_TRUE(is_inline_at(27'000, 25ms)) << "broadcast has lengthened that round";
  EXPECT_TRUE(is_inline_at(20'000, 10ms));
  EXPECT_FALSE(is_inline_at(120'000, 10ms));
  EXPECT_TRUE(is_inline_at(20'000, 10ms));
}

TEST_F(InlineRouteTest, OneSlowPeerInTheOnlyQuorumIsNotAWideAreaNetwork) {
  const auto is_inline_with = [&](std::size_t slow_peer_count) {
    std::vector<Duration> round_trips(100);
    for (std::size_t peer = 1; peer < 67; ++peer) round_trips[peer] = peer <= slow_peer_count ? 22ms : 3ms;
    driver.deliver_message(RoundTripsMeasured{round_trips});
    return driver.metrics.get_gauge("mempool_inline_route", "").get() == 1;
  };
  for (PeerIndex author = 1; author <= 5; ++author) receive_batch(make_batch(author, 240'000));
  EXPECT_TRUE(is_inline_with(1));
  EXPECT_FALSE(is_inline_with(44));
}

TEST_F(InlineRouteTest, ValidatorAtACentralSiteCountsACopyForEveryPeer) {
  for (PeerIndex author = 1; author <= 5; ++author) receive_batch(make_batch(author, 240'000));
  std::vector<Duration> round_trips(100);
  for (std::size_t peer = 1; peer < 100; ++peer) round_trips[peer] = peer < 33 ? 3ms : (peer < 66 ? 18ms : 24ms);
  driver.deliver_message(RoundTripsMeasured{round_trips});
  EXPECT_EQ(driver.metrics.get_gauge("mempool_inline_route", "").get(), 0);
}

TEST_F(InlineRouteTest, IdleLeaderAnswersOnTheFirstRequestOrAtTheDeadline) {
  const auto count_answers_after = [&](Duration duration) {
    driver.advance_time(duration);
    return driver.take_messages<ConsensusInput, PayloadSelected>().size();
  };
  driver.deliver_message(SelectPayload{{1}, {}, {}, kMebibyte, driver.now.monotonic + 240ms});
  EXPECT_EQ(count_answers_after(239ms), 0U);
  EXPECT_EQ(count_answers_after(1ms), 1U);
  driver.deliver_message(SelectPayload{{2}, {}, {}, kMebibyte, driver.now.monotonic + 240ms});
  EXPECT_EQ(count_answers_after(20ms), 0U);
  receive_first_message(1, {1});
  EXPECT_EQ(count_answers_after(0ms), 1U);
}

TEST_F(InlineRouteTest, LeaderListsEachRequestOnceAndOnlyInTheTermThatItWasSentFor) {
  commit_block(receive_proposal(1, encode_requests({1})));
  const Block parent = receive_proposal(2, encode_requests({2}));
  receive_first_message(1, {1, 2, 3});
  receive_first_message(2, {3});
  EXPECT_EQ(select_numbers(3, {parent}), Numbers{3});
  EXPECT_TRUE(select_numbers(5, {parent}).empty());
}

TEST_F(InlineRouteTest, LeaderLetsNoRequestOvertakeAnEarlierOne) {
  const Block block = receive_proposal(1, encode_requests({1}));
  receive_message(1, InlineRequests{{}, block->batches[0].digest, encode_requests({2})});
  EXPECT_TRUE(select_numbers(2).empty());
  EXPECT_EQ(select_numbers(2, {block}), Numbers{2});
  for (const Bytes& dropped : {encode_requests(Numbers(16, 3), kMaxRequestBytes), Bytes(1000), Bytes{200}}) {
    receive_first_message(1, {2});
    receive_message(1, InlineRequests{.requests = dropped});
    receive_message(1, InlineRequests{.requests = encode_requests({4})});
    EXPECT_TRUE(select_numbers(2).empty());
  }
}

TEST_F(InlineRouteTest, RequestThatIsResentAfterItsCommitPrecedesItsSuccessor) {
  commit_block(receive_proposal(1, encode_requests({1})));
  schedule_proposal(5, 2);
  driver.deliver_message(LinkChanged{5, false});
  submit_number(1);
  submit_number(2);
  driver.deliver_message(LinkChanged{5, true});
  ASSERT_EQ(collect_sent_numbers(5), (Numbers{1, 2}));
  receive_message(7, last_message);
  EXPECT_EQ(select_numbers(2), (Numbers{1, 2}));
  commit_block(receive_proposal(2, encode_requests({1, 3})));
  EXPECT_EQ(select_numbers(3), Numbers{2});
}

TEST_F(InlineRouteTest, FloodsNeitherExcludeASenderNorDecideItsPosition) {
  receive_first_message(1, {1});
  receive_first_message(2, {10, 11, 12, 13, 14, 15, 16, 17}, 16'000);
  receive_first_message(3, {20, 21, 22, 23, 24, 25, 26, 27}, 16'000);
  int first_count = 0;
  for (int count = 0; count < 300; ++count) {
    const Numbers numbers = select_numbers(1);
    ASSERT_EQ(std::ranges::count(numbers, 1U), 1);
    first_count += numbers[0] == 1 ? 1 : 0;
  }
  EXPECT_NEAR(first_count, 100, 30);
}

TEST_F(InlineRouteTest, LeaderIgnoresOnlyTheSenderOfInvalidRequests) {
  receive_first_message(1, {1}, 10'000);
  receive_first_message(2, {2}, 10'000);
  const Batch batch = select_payload(1).inline_batches.at(0);
  RequestsSkipped skipped{{1}, {{0}}};
  for (const std::uint64_t number : decode_numbers(batch->requests))
    skipped.batches[0].outcomes.push_back(number == 1 ? RequestsSkipped::Outcome::invalid
                                                      : RequestsSkipped::Outcome::executed);
  driver.deliver_message(FetchPayload{.block = make_block(1, {batch}), .inline_batches = {batch}});
  driver.deliver_message(skipped);
  commit_block(make_block(1, {batch}));
  receive_first_message(1, {3});
  receive_first_message(2, {4});
  EXPECT_EQ(select_numbers(2), Numbers{4});
}

TEST_F(InlineRouteTest, SendsAsSoonAsARoundStartsAndEverythingToASuccessorInTheSameTerm) {
  schedule_proposal(1, 1);
  for (const std::uint64_t number : {1, 2}) submit_number(number);
  EXPECT_EQ(take_sent<InlineRequests>().size(), 1U);
  driver.advance_time(1ms);
  schedule_proposal(1, 2);
  EXPECT_EQ(decode_numbers(take_sent<InlineRequests>().at(0).message.requests), Numbers{2});
  driver.advance_time(1ms);
  schedule_proposal(2, 2);
  EXPECT_EQ(decode_numbers(take_sent<InlineRequests>().at(0).message.requests), (Numbers{1, 2}));
}

TEST_F(InlineRouteTest, BroadcastsPromptlyWhileItDoesNotSeeTheContentsOfBlocks) {
  const auto is_broadcast = [&] {
    submit_number(++counter);
    driver.advance_time(10ms);
    const bool is_sent = !take_sent<BatchMessage>().empty();
    driver.advance_time(25ms);  // The rest of the spacing of small batches.
    return is_sent;
  };
  schedule_proposal(1, 1);
  driver.deliver_message(SyncStatus{.is_syncing = true});
  EXPECT_TRUE(is_broadcast());
  driver.deliver_message(SyncStatus{.is_syncing = false});
  commit_block(make_block(1, {make_batch(1)}));
  EXPECT_TRUE(is_broadcast());
  commit_block(receive_proposal(2, encode_requests({0})));
  EXPECT_FALSE(is_broadcast());
}

TEST_F(InlineRouteTest, OnlyAMajorSenderSendsAgainWithinAShortRound) {
  const auto count_messages_in_round = [&](std::uint64_t height, std::size_t listed_request_count) {
    receive_proposal(height, encode_requests(Numbers(listed_request_count, 0)));
    schedule_proposal(1, height + 1);
    for (int step = 0; step < 2; ++step) {
      submit_number(++counter);
      driver.advance_time(4ms);
    }
    return take_sent<InlineRequests>().size();
  };
  EXPECT_EQ(count_messages_in_round(1, 4), 2U);
  EXPECT_EQ(count_messages_in_round(2, 100), 1U);
}

TEST_F(InlineRouteTest, LeaderNamesTheMajorSenders) {
  receive_first_message(1, {1, 2, 3, 4, 5, 6, 7});
  receive_first_message(2, {8});
  receive_first_message(3, {9, 10});
  EXPECT_TRUE(std::ranges::is_permutation(select_payload(1).major_senders, std::vector<PeerIndex>{1, 3}));
}

TEST_F(InlineRouteTest, StaysInlineWhileItSyncsButSeesTheProposals) {
  driver.deliver_message(SyncStatus{.is_syncing = true});
  const auto commit_numbers = [&](std::uint64_t height, const Numbers& numbers) {
    const Batch batch{BatchContent{.author = 1, .requests = encode_requests(numbers)}};
    driver.deliver_message(
        ProposalScheduled{1, driver.now.monotonic, {make_block(height, {batch})}, {height + 1}, {}, {height}, {batch}});
  };
  commit_numbers(3, {0});
  for (const std::uint64_t number : {1, 2}) {
    submit_number(number);
    EXPECT_EQ(collect_sent_numbers(1), Numbers{number});
  }
  commit_numbers(4, {1});
  EXPECT_EQ(collect_sent_numbers(1), Numbers{2});
  EXPECT_TRUE(take_sent<BatchMessage>().empty());
}

TEST_F(InlineRouteTest, BroadcastsAtOnceWhatWouldOverflowTheLeadersQueue) {
  schedule_proposal(1, 1);
  for (int count = 0; count < 20; ++count) ASSERT_FALSE(submit_request(10'000));
  EXPECT_FALSE(take_sent<RelayedBatch>().empty());
}

TEST_F(InlineRouteTest, BroadcastsOnceInlineBatchesAreFullForLongerThanABurstExplains) {
  const Metric& is_inline = driver.metrics.get_gauge("mempool_inline_route", "");
  for (const std::uint64_t height : {1, 2, 3}) {
    receive_proposal(height, encode_requests({height}, 240'000));
    EXPECT_EQ(is_inline.get(), 1);
    driver.advance_time(35ms);
  }
  receive_proposal(4, encode_requests({4}, 240'000));
  EXPECT_EQ(is_inline.get(), 0);
  driver.advance_time(500ms);
  EXPECT_EQ(is_inline.get(), 1);
}

TEST_F(InlineRouteTest, LeaderDropsTheRequestsThatASealedBatchRepeatsButNotLaterOnes) {
  receive_first_message(1, {1});
  const Batch first_batch = receive_batch(make_batch(1));
  const Batch batch = make_batch(2);
  receive_message(2, InlineRequests{{}, batch.get_digest(), encode_requests({2})});
  receive_batch(batch);
  receive_quorum_of_hints({first_batch, batch});
  EXPECT_EQ(select_numbers(1), Numbers{2});
}

TEST_F(InlineRouteTest, InlineRequestsOnALocalNetworkWaitForNoBatchThatVotersMayLack) {
  const Batch batch = receive_batch(make_batch(2));
  EXPECT_EQ(select_payload(1).batches, list_references({batch}));
  receive_first_message(1, {1});
  EXPECT_EQ(select_payload(1).batches.size(), 1U);
  EXPECT_EQ(select_numbers(1), Numbers{1});
  receive_quorum_of_hints({batch});
  EXPECT_EQ(select_payload(1).batches.size(), 2U);
}

TEST_F(InlineRouteTest, InlineRequestsMakeNoBatchWaitForHintsWhileTheLeaderBroadcasts) {
  driver.deliver_message(SyncStatus{.is_syncing = true});
  receive_batch(make_batch(2));
  receive_first_message(1, {1});
  EXPECT_EQ(select_payload(1).batches.size(), 2U);
}

TEST_F(InlineRouteTest, OneOverdueRequestEndsTheRouteOnlyUntilItsBatchIsListed) {
  const Metric& is_inline = driver.metrics.get_gauge("mempool_inline_route", "");
  schedule_proposal(1, 1);
  submit_number(1);
  driver.advance_time(170ms);
  const Batch batch = take_sent<BatchMessage>().at(0).message.batch;
  submit_number(2);
  EXPECT_EQ(is_inline.get(), 0);
  driver.advance_time(40ms);
  const Batch next_batch = take_sent<BatchMessage>().at(0).message.batch;
  schedule_proposal(1, 2, {make_block(1, {batch})});
  EXPECT_EQ(is_inline.get(), 1);
  take_sent<InlineRequests>();
  submit_number(3);
  EXPECT_EQ(collect_sent_numbers(1), Numbers{3});
  EXPECT_EQ(last_message.previous_digest, next_batch.get_digest());
}

TEST_F(InlineRouteTest, SendsNoFurtherRequestsToALeaderWhoseProposalIsLate) {
  schedule_proposal(1, 1);
  std::size_t sent_count = 0;
  for (std::uint64_t number = 1; number <= 15; ++number) {
    submit_number(number);
    sent_count += collect_sent_numbers(1).size();
  }
  EXPECT_LE(sent_count, 7U);
  schedule_proposal(1, 2);
  EXPECT_EQ(sent_count + collect_sent_numbers(1).size(), 15U);
}

TEST_F(InlineRouteTest, RepeatedOverdueRequestsEndTheRouteForASecond) {
  const Metric& is_inline = driver.metrics.get_gauge("mempool_inline_route", "");
  schedule_proposal(1, 1);
  commit_overdue_request(1);
  driver.advance_time(1s);
  commit_overdue_request(2);
  EXPECT_EQ(is_inline.get(), 1);
  for (const std::uint64_t number : {3, 4}) {
    commit_overdue_request(number);
    driver.advance_time(900ms);
    EXPECT_EQ(is_inline.get(), 0);
    driver.advance_time(400ms);
    EXPECT_EQ(is_inline.get(), 1);
  }
}

TEST_F(InlineRouteTest, DuplicateOfACommittedRequestIsBroadcastButDoesNotEndTheRoute) {
  commit_block(receive_proposal(++counter, encode_requests({1, 2})));
  schedule_proposal(1, 2);
  for (const std::uint64_t number : {1, 2}) commit_overdue_request(number);
  EXPECT_EQ(driver.metrics.get_gauge("mempool_inline_route", "").get(), 1);
}

TEST_F(InlineRouteTest, StaysOnTheBroadcastRouteWhileABatchIsOverdue) {
  schedule_proposal(1, 1);
  submit_number(1);
  driver.advance_time(400ms);
  submit_number(2);
  driver.advance_time(10ms);
  EXPECT_EQ(take_sent<BatchMessage>().size(), 2U);
}

class PreferredInlineRouteTest : public InlineRouteTest {
 protected:
  PreferredInlineRouteTest() : InlineRouteTest{{.prefer_inline_route = true}} {}
};

TEST_F(PreferredInlineRouteTest, OutlastsFullProposalsAndSlowRoundsButNotAnOmission) {
  for (const std::uint64_t height : {1, 2}) receive_proposal(height, encode_requests({height}, 240'000));
  schedule_proposal(1, 3);
  submit_number(3);
  EXPECT_EQ(count_batches_after(600ms), 0U);
  EXPECT_EQ(collect_sent_numbers(1), Numbers{3});
  EXPECT_EQ(count_batches_after(100ms), 1U);
}

TEST_F(PreferredInlineRouteTest, EndsWhenTheProposalsCannotCarryTheShareOfTheLoadUpToThisValidator) {
  const Metric& is_inline = driver.metrics.get_gauge("mempool_inline_route", "");
  receive_proposal(1, encode_requests({1}));
  receive_batch(make_batch(1, 200'000));
  EXPECT_EQ(is_inline.get(), 1);
  driver.advance_time(3s);
  receive_batch(make_batch(1, 200'000));
  EXPECT_EQ(is_inline.get(), 0);
}

}  // namespace
}  // namespace furrow::mempool
