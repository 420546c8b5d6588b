#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <set>

#include "component_support/component_driver.h"
#include "follower/follower.h"
#include "follower/forwarding_window.h"

namespace furrow::follower {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Refusals = std::vector<std::optional<ErrorCode>>;

// A follower whose upstreams, validators 2 and 1, both admit orders.
class ForwarderTest : public testing::Test {
 protected:
  ForwarderTest() {
    driver.deliver_message(SyncStatus{.is_syncing = false});
    receive_message(2, AdmissionReport{});
    receive_message(1, AdmissionReport{});
  }

  [[nodiscard]] RequestId make_id(std::uint8_t first_byte) const {
    return make_request_id(Hash{{first_byte}}, expiry_ms);
  }
  void receive_message(PeerIndex peer, MempoolPeerMessage message) {
    driver.deliver_message(FromPeer<MempoolPeerMessage>{peer, std::move(message)});
  }
  void submit_requests(const std::vector<Bytes>& requests, Duration delay = 10ms,
                       RequestPriority priority = RequestPriority::normal) {
    driver.advance_time(delay);
    SubmitRequests submission;
    for (const Bytes& bytes : requests) {
      submission.entries.push_back({.request = {make_id(bytes[0]), bytes}, .priority = priority});
    }
    driver.deliver_message(std::move(submission));
  }
  // Asserts that everything was sent to `expected_peer`.
  std::vector<ForwardedRequests> take_forwardings(PeerIndex expected_peer) {
    std::vector<ForwardedRequests> messages;
    for (auto& sent : driver.take_peer_messages<MempoolPeerMessage, ForwardedRequests>()) {
      EXPECT_THAT(sent.peers, ElementsAre(expected_peer));
      messages.push_back(std::move(sent.message));
    }
    return messages;
  }
  std::vector<Bytes> take_forwarded_requests(PeerIndex expected_peer) {
    std::vector<Bytes> requests;
    for (const ForwardedRequests& message : take_forwardings(expected_peer)) {
      requests.insert(requests.end(), message.requests.begin(), message.requests.end());
    }
    return requests;
  }
  void answer_forwarding(PeerIndex peer, Refusals refusals) {
    receive_message(peer, ForwardingResult{take_forwardings(peer).at(0).forwarding_id, std::move(refusals)});
  }
  Refusals take_refusals() {
    Refusals refusals;
    for (const RequestsAdmitted& answer : driver.take_messages<GatewayInput, RequestsAdmitted>()) {
      refusals.insert(refusals.end(), answer.refusals.begin(), answer.refusals.end());
    }
    return refusals;
  }
  void commit_block(std::vector<RequestId> request_ids = {}, UnixTimeMs commit_delay_ms = 100) {
    driver.deliver_message(BlockCommitted{{.time_ms = driver.now.unix_ms - commit_delay_ms}});
    driver.deliver_message(RequestsCommitted{std::move(request_ids)});
  }
  // Sends a request and commits a block every 100 ms. Every upstream acknowledges the requests, and those in
  // `delivering_peers` get them into the next block. Returns the upstream of the last request.
  PeerIndex trade_for(Duration duration, const std::set<PeerIndex>& delivering_peers,
                      UnixTimeMs commit_delay_ms = 100) {
    PeerIndex peer = 0;
    for (; duration > 0s; duration -= 100ms) {
      submit_requests({{++request_count}}, 100ms);
      std::vector<RequestId> delivered_ids;
      for (auto& sent : driver.take_peer_messages<MempoolPeerMessage, ForwardedRequests>()) {
        peer = sent.peers.at(0);
        receive_message(peer, ForwardingResult{sent.message.forwarding_id, Refusals(sent.message.requests.size())});
        if (!delivering_peers.contains(peer)) continue;
        for (const Bytes& request : sent.message.requests) delivered_ids.push_back(make_id(request[0]));
      }
      delivered_count += delivered_ids.size();
      commit_block(std::move(delivered_ids), commit_delay_ms);
    }
    return peer;
  }
  void delay_three_of_four_cancels() {
    SubmitRequests submission;
    for (std::uint8_t index = 0; index < 4; ++index) {
      const RequestId id = make_request_id({}, driver.now.unix_ms + 10'000 + index);
      submission.entries.push_back({.request = {id, Bytes{index}}, .priority = RequestPriority::cancel});
    }
    driver.deliver_message(submission);
    answer_forwarding(2, Refusals(4));
    driver.deliver_message(RequestsCommitted{.request_ids = {submission.entries[0].request.id}});
    driver.advance_time(1s);
    commit_block();
  }

  TestNetwork network{4};
  ComponentDriver<MempoolInput> driver{network, 0,
                                       [](const ComponentContext& context) { return make_forwarder(context, {2, 1}); }};
  UnixTimeMs expiry_ms = driver.now.unix_ms + 60'000;
  std::uint8_t request_count = 0;
  std::size_t delivered_count = 0;
};

TEST_F(ForwarderTest, BacklogOnASlowUplinkCausesNoFailover) {
  std::deque<ForwardedRequests> link_queue;
  std::size_t failover_message_count = 0;
  // The link carries one forwarding in 100 ms, half of the offered rate, and the upstream answers each at once.
  for (int step = 1; step <= 160; ++step) {
    submit_requests({{++request_count}}, 50ms);
    for (auto& sent : driver.take_peer_messages<MempoolPeerMessage, ForwardedRequests>()) {
      if (sent.peers.at(0) == 2) {
        link_queue.push_back(std::move(sent.message));
      } else {
        ++failover_message_count;
      }
    }
    if (step % 2 != 0 || link_queue.empty()) continue;
    receive_message(2,
                    ForwardingResult{link_queue.front().forwarding_id, Refusals(link_queue.front().requests.size())});
    link_queue.pop_front();
  }
  EXPECT_EQ(failover_message_count, 0U);
  EXPECT_LE(link_queue.size(), 7U);
}

class SlowUplinkTest : public ForwarderTest {
 protected:
  // Every 10 ms, submits `offered_count` orders of 10 kB, and the link carries one. Returns their longest delay there.
  Duration run_flood(std::size_t offered_count, Duration duration) {
    Duration max_delay{};
    for (; duration > 0s; duration -= 10ms) {
      submit_requests(std::vector<Bytes>(offered_count, Bytes(10'000)));
      for (ForwardedRequests& message : take_forwardings(2))
        link_queue.emplace_back(std::move(message), driver.now.monotonic);
      if (link_queue.empty() || ++carried_count < link_queue.front().first.requests.size()) continue;
      const auto& [message, send_time] = link_queue.front();
      max_delay = std::max(max_delay, driver.now.monotonic - send_time);
      receive_message(2, ForwardingResult{message.forwarding_id, Refusals(std::exchange(carried_count, 0))});
      link_queue.pop_front();
    }
    return max_delay;
  }
  // Returns whether the request is refused at once.
  bool is_refused(SubmitRequests::Entry entry) {
    std::ignore = take_refusals();
    driver.deliver_message(SubmitRequests{.entries = {std::move(entry)}});
    return take_refusals() == Refusals{ErrorCode::overloaded};
  }

  std::deque<std::pair<ForwardedRequests, MonotonicTime>> link_queue;
  std::size_t carried_count = 0;
};

TEST_F(SlowUplinkTest, FloodOfTenTimesTheLinkCausesNoFailoverAndSettlesAtTheWindowsDelay) {
  EXPECT_GT(run_flood(10, 9s), 3s) << "what was sent before the first late answer";
  EXPECT_LE(run_flood(10, 3s), ForwardingWindow::kMaxDelay + 100ms);
}

TEST_F(SlowUplinkTest, FullWindowAdmitsSmallClientsAndCancelsUnlessTheyWaitForARefusedRequest) {
  run_flood(10, 2s);
  while (!is_refused({.request = {make_id(1), Bytes(1'000)}})) {
  }
  const auto make_request = [&](exchange::Sequence sequence) {
    return EncodedRequest{make_id(2), encode(SignedRequest{{.actions = {exchange::CancelAll{}, sequence}}})};
  };
  EXPECT_FALSE(is_refused({.request = make_request({1}), .is_from_small_client = true}));
  EXPECT_FALSE(is_refused({.request = make_request({2, 1}), .priority = RequestPriority::cancel}));
  EXPECT_TRUE(is_refused({.request = make_request({3, 2})}));
  EXPECT_TRUE(is_refused({.request = make_request({4, 3}), .priority = RequestPriority::cancel}));
}

TEST_F(SlowUplinkTest, UpstreamThatHoldsAllAnswersForTwoSecondsGetsNothingRefused) {
  for (int count = 0; count < 200; ++count) submit_requests({Bytes(10'000)});
  for (const ForwardedRequests& message : take_forwardings(2))
    receive_message(2, ForwardingResult{message.forwarding_id, Refusals(message.requests.size())});
  for (int count = 0; count < 300; ++count) EXPECT_FALSE(is_refused({.request = {make_id(1), Bytes(3'000)}}));
}

// Offers an order every 10 ms, which is answered after `round_trip`, plus `added_delay` from the third second on.
// Returns the number of refused orders.
std::size_t count_refusals(ForwardingWindow& window, MonotonicTime start_time, Duration round_trip,
                           Duration added_delay = {}, std::size_t rank = 0, std::size_t order_bytes = 200) {
  std::deque<MonotonicTime> send_times;
  std::size_t refusal_count = 0;
  for (MonotonicTime now = start_time; now < start_time + 15s || !send_times.empty(); now += 10ms) {
    if (now == start_time + 2s) round_trip += added_delay;
    for (; !send_times.empty() && send_times.front() + round_trip <= now; send_times.pop_front()) {
      window.remove_unanswered_bytes(rank, order_bytes);
      window.record_answer(order_bytes, send_times.front(), now);
    }
    if (now >= start_time + 15s) continue;
    if (window.admit_request(rank, now)) {
      window.add_unanswered_bytes(rank, order_bytes);
      send_times.push_back(now);
    } else {
      ++refusal_count;
    }
  }
  return refusal_count;
}

TEST(ForwardingWindowTest, SteadyLoadIsNotRefusedAtAnyDistance) {
  ForwardingWindow window;
  MonotonicTime start_time;
  for (const Duration round_trip : {560ms, 20ms, 1500ms})
    EXPECT_EQ(count_refusals(window, start_time += 20s, round_trip), 0U) << round_trip / 1ms;
}

TEST(ForwardingWindowTest, SteadyLoadIsNotRefusedAfterTheRoundTripGrows) {
  for (const Duration added_delay : {450ms, 500ms, 1000ms}) {
    ForwardingWindow window;
    EXPECT_LT(count_refusals(window, MonotonicTime{}, 100ms, added_delay), 300U) << added_delay / 1ms;
  }
}

// Every 10 ms, ten orders are offered and the link carries one. Those admitted together are one forwarding.
TEST(ForwardingWindowTest, DrainsDoNotRaiseTheDelayOfAFloodedSlowLink) {
  constexpr std::size_t kOrderBytes = 200;
  struct Forwarding {
    std::size_t size_bytes = 0;
    MonotonicTime send_time;
    MonotonicTime answer_time;
  };
  ForwardingWindow window;
  std::deque<Forwarding> forwardings;
  MonotonicTime idle_time;
  Duration max_delay{};
  std::size_t answered_count = 0;
  for (MonotonicTime now; now < MonotonicTime{} + 120s; now += 10ms) {
    for (; !forwardings.empty() && forwardings.front().answer_time <= now; forwardings.pop_front()) {
      const Forwarding& forwarding = forwardings.front();
      window.remove_unanswered_bytes(0, forwarding.size_bytes);
      window.record_answer(forwarding.size_bytes, forwarding.send_time, now);
      if (now < MonotonicTime{} + 20s) continue;
      max_delay = std::max(max_delay, now - forwarding.send_time);
      answered_count += forwarding.size_bytes / kOrderBytes;
    }
    std::size_t order_count = 0;
    for (; order_count < 10 && window.admit_request(0, now); ++order_count) window.add_unanswered_bytes(0, kOrderBytes);
    if (order_count == 0) continue;
    idle_time = std::max(idle_time, now) + static_cast<int>(order_count) * 10ms;
    forwardings.push_back({order_count * kOrderBytes, now, idle_time + 100ms});
  }
  EXPECT_LE(max_delay, ForwardingWindow::kMaxDelay + 150ms);
  EXPECT_GE(answered_count, 9'500U) << "of the link's 10,000";
}

// An expected failure: their reserve keeps the link from draining.
TEST(ForwardingWindowTest, HighLoadOfSmallClientsIsNotRefusedAfterTheRoundTripGrows) {
  ForwardingWindow window;
  const std::size_t refusal_count = count_refusals(window, MonotonicTime{}, 100ms, 500ms, 1, 4'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(refusal_count, 300U), "refusal_count");
  EXPECT_LT(refusal_count, 800U);
}

TEST_F(ForwarderTest, PassesAdmissionAndResultsOnToItsOwnFollower) {
  constexpr PeerIndex kFollower = 5;
  const auto submit_for_follower = [&](std::uint8_t id) {
    driver.advance_time(10ms);
    const std::vector<SubmitRequests::Entry> entries{{.refusal = ErrorCode::invalid_signature},
                                                     {.request = {make_id(id), {id}}}};
    driver.deliver_message(SubmitRequests{id, entries, kFollower});
  };
  const auto take_results = [&] { return driver.take_peer_messages<MempoolPeerMessage, ForwardingResult>(); };
  const auto take_reports = [&] { return driver.take_peer_messages<MempoolPeerMessage, AdmissionReport>(); };
  driver.deliver_message(LinkChanged{kFollower, true});
  EXPECT_EQ(take_reports().at(0).message, AdmissionReport{});

  submit_for_follower(1);
  answer_forwarding(2, {ErrorCode::overloaded});
  const auto result = take_results().at(0);
  EXPECT_THAT(result.peers, ElementsAre(kFollower));
  EXPECT_EQ(result.message, (ForwardingResult{1, {ErrorCode::invalid_signature, ErrorCode::overloaded}}));

  submit_for_follower(2);
  driver.deliver_message(LinkChanged{2, false});
  EXPECT_EQ(take_results().at(0).message, (ForwardingResult{2, {ErrorCode::invalid_signature, std::nullopt}}));

  // The request may be in a mempool, and the quorum may be lost, so it is neither refused nor accepted.
  submit_for_follower(3);
  driver.deliver_message(LinkChanged{1, false});
  EXPECT_THAT(take_results(), IsEmpty());
  EXPECT_EQ(take_reports().back().message.refusal, ErrorCode::no_quorum);
  EXPECT_THAT(take_refusals(), IsEmpty());
}

TEST_F(ForwarderTest, ReportsTheUpstreamsVerdicts) {
  submit_requests({{1}, {2}});
  EXPECT_THAT(take_refusals(), IsEmpty());
  answer_forwarding(2, {std::nullopt, ErrorCode::overloaded});
  EXPECT_THAT(take_refusals(), ElementsAre(std::nullopt, ErrorCode::overloaded));
}

TEST_F(ForwarderTest, LeavesOnlyADroppingUpstreamWhileItSyncs) {
  constexpr UnixTimeMs kBlockAgeMs = 600'000;
  driver.deliver_message(SyncStatus{.is_syncing = true});
  EXPECT_EQ(trade_for(5s, {2, 1}, kBlockAgeMs), 2);
  EXPECT_EQ(trade_for(6s, {1}, kBlockAgeMs), 1);
  EXPECT_EQ(delivered_count, request_count);
}

// One request is unanswered, and one unsent, when both upstreams report a quorum loss.
class QuorumLossTest : public ForwarderTest {
 protected:
  QuorumLossTest() {
    submit_requests({{1}});
    submit_requests({{2}}, 1ms);
    receive_message(1, AdmissionReport{ErrorCode::no_quorum});
    receive_message(2, AdmissionReport{ErrorCode::no_quorum});
  }
};

TEST_F(QuorumLossTest, AwaitsTheVerdictsOfTheLastUpstream) {
  ASSERT_THAT(take_refusals(), IsEmpty());
  for (int index = 0; index < 2; ++index) {
    answer_forwarding(2, {ErrorCode::no_quorum});
    EXPECT_THAT(take_refusals(), ElementsAre(ErrorCode::no_quorum));
    driver.advance_time(10ms);
  }
  receive_message(1, AdmissionReport{});
  EXPECT_THAT(take_forwardings(1), IsEmpty());
}

TEST_F(QuorumLossTest, RefusesNoUnansweredRequestAfterTheTimeout) {
  driver.advance_time(3s);
  EXPECT_EQ(take_refusals(), Refusals(2));
}

TEST_F(QuorumLossTest, RefusesNoUnansweredRequestWhenTheLinkFails) {
  driver.deliver_message(LinkChanged{2, false});
  EXPECT_EQ(take_refusals(), Refusals(2));
}

// The follower fails over before the second report arrives.
TEST_F(ForwarderTest, AcceptsNoRequestBetweenTwoReportsOfAQuorumLoss) {
  submit_requests({{1}});
  receive_message(2, AdmissionReport{ErrorCode::no_quorum});
  receive_message(1, AdmissionReport{ErrorCode::no_quorum});
  const auto answers = driver.take_messages<GatewayInput, RequestsAdmitted>();
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_EQ(answers[0].refusals, Refusals(1));
  EXPECT_TRUE(answers[0].is_unconfirmed);
}

TEST_F(ForwarderTest, CombinesTheSubmissionsOfOneSendInterval) {
  submit_requests({{1}});
  take_forwardings(2);
  submit_requests({{2}}, 1ms);
  submit_requests({{3}, {4}}, 1ms);
  EXPECT_THAT(take_forwardings(2), IsEmpty());
  driver.advance_time(kDefaultMinBlockIntervalMs * 1ms - 2ms);
  answer_forwarding(2, {std::nullopt, ErrorCode::overloaded, std::nullopt});
  EXPECT_THAT(take_refusals(), ElementsAre(std::nullopt, ErrorCode::overloaded, std::nullopt));
  submit_requests({{5}}, 0ms);
  driver.deliver_message(LinkChanged{2, false});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{1}, Bytes{2}, Bytes{4}, Bytes{5}));
}

TEST_F(ForwarderTest, ResendsAcceptedAndUnansweredRequestsInOrderButNoRefusedOne) {
  submit_requests({{1}, {2}});
  answer_forwarding(2, {std::nullopt, ErrorCode::overloaded});
  submit_requests({{3}});
  take_forwardings(2);
  take_refusals();
  driver.deliver_message(LinkChanged{2, false});
  EXPECT_THAT(take_refusals(), ElementsAre(std::nullopt));
  submit_requests({{4}});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{1}, Bytes{3}, Bytes{4}));
}

TEST_F(ForwarderTest, ResendsNoRequestThatABlockHasSkipped) {
  submit_requests({{1}, {2}});
  answer_forwarding(2, Refusals(2));
  driver.deliver_message(RequestsSkipped{{1}, {{0, {RequestsSkipped::Outcome::ignored}, {make_id(1)}}}});
  driver.deliver_message(LinkChanged{2, false});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{2}));
}

TEST_F(ForwarderTest, ResendsARequestAfterALaterOneOfItsSignerHasCommitted) {
  // All requests that are shorter than a key have the same signer.
  submit_requests({{1}, {2}, {3}});
  answer_forwarding(2, Refusals(3));
  driver.deliver_message(RequestsCommitted{{make_id(2)}});
  driver.deliver_message(LinkChanged{2, false});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{1}, Bytes{3}));
}

TEST_F(ForwarderTest, RepeatsARefusedResendAtTheNextFailover) {
  submit_requests({{1}, {2}, {3}});
  answer_forwarding(2, Refusals(3));
  driver.deliver_message(LinkChanged{2, false});
  answer_forwarding(1, {ErrorCode::no_quorum, std::nullopt, ErrorCode::no_quorum});
  receive_message(1, AdmissionReport{ErrorCode::no_quorum});
  receive_message(1, AdmissionReport{});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{1}, Bytes{2}, Bytes{3}));
}

TEST_F(ForwarderTest, IgnoresAResultForACopyThatItSentOnAnEarlierLink) {
  driver.deliver_message(LinkChanged{1, false});
  submit_requests({{1}});
  const std::uint64_t stale_id = take_forwardings(2).at(0).forwarding_id;
  driver.deliver_message(LinkChanged{2, false});
  receive_message(2, AdmissionReport{});
  receive_message(2, ForwardingResult{stale_id, Refusals{ErrorCode::no_quorum}});
  answer_forwarding(2, Refusals(1));
  submit_requests({{2}});
  answer_forwarding(2, Refusals(1));
  driver.deliver_message(LinkChanged{2, false});
  receive_message(1, AdmissionReport{});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{1}, Bytes{2}));
}

TEST_F(ForwarderTest, ForwardsAgainAsSoonAsAStepOfItsClockIsUndone) {
  constexpr UnixTimeMs kStepMs = 3'600'000;
  driver.now.unix_ms += kStepMs;
  driver.deliver_message(SubmitRequests{1, {{{make_request_id({}, expiry_ms + kStepMs), Bytes{1}}}}});
  for (const PeerIndex peer : {2, 1}) answer_forwarding(peer, {ErrorCode::expiry_too_late});
  driver.now.unix_ms -= kStepMs;
  commit_block();
  submit_requests({{2}});
  EXPECT_THAT(take_forwarded_requests(2), ElementsAre(Bytes{2}));
}

TEST_F(ForwarderTest, NeverReportsTheRefusalOfAResend) {
  submit_requests({{1}});
  take_forwardings(2);
  receive_message(2, AdmissionReport{ErrorCode::no_quorum});
  answer_forwarding(1, {ErrorCode::overloaded});
  EXPECT_THAT(take_refusals(), ElementsAre(std::nullopt));
}

TEST_F(ForwarderTest, FailsOverWhenTheUpstreamGivesNoValidAnswer) {
  submit_requests({{1}});
  answer_forwarding(2, {std::nullopt, std::nullopt});
  driver.advance_time(3s);
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{1}));
}

TEST_F(ForwarderTest, AnswersToLaterForwardingsDoNotPostponeTheAnswerTimeout) {
  submit_requests({{++request_count}});
  take_forwardings(2);
  EXPECT_EQ(trade_for(3s, {1}), 1);
  EXPECT_EQ(delivered_count, request_count);
}

TEST_F(ForwarderTest, FailsOverWhenAnswersArriveInOrderButFallBehind) {
  for (std::uint8_t index = 0; index < 3; ++index) submit_requests({{index}});
  const std::vector<ForwardedRequests> forwardings = take_forwardings(2);
  driver.advance_time(2s);
  receive_message(2, ForwardingResult{forwardings.at(0).forwarding_id, Refusals(1)});
  driver.advance_time(1s);
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{0}, Bytes{1}, Bytes{2}));
}

TEST_F(ForwarderTest, LeavesAnUpstreamThatDropsRequestsWhichExpireBeforeTheyAreLate) {
  for (int count = 0; count < 20; ++count) {
    expiry_ms = driver.now.unix_ms + 150;
    trade_for(100ms, {1});
  }
  EXPECT_EQ(trade_for(100ms, {1}), 1);
}

TEST_F(ForwarderTest, KeepsItsUpstreamWhenThePreferredOneReturns) {
  driver.deliver_message(LinkChanged{2, false});
  receive_message(2, AdmissionReport{});
  submit_requests({{1}});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{1}));
}

TEST_F(ForwarderTest, RefusesWithTheCauseWhenNoUpstreamAdmitsOrders) {
  driver.deliver_message(LinkChanged{2, false});
  receive_message(1, AdmissionReport{ErrorCode::consensus_stalled});
  submit_requests({{1}});
  driver.deliver_message(LinkChanged{1, false});
  submit_requests({{2}});
  EXPECT_THAT(take_refusals(), ElementsAre(ErrorCode::consensus_stalled, ErrorCode::no_quorum));
  receive_message(1, AdmissionReport{});
  EXPECT_THAT(take_forwardings(1), IsEmpty());
}

TEST_F(ForwarderTest, RetainsARequestUntilItCommitsOrExpires) {
  submit_requests({{1}, {2}});
  answer_forwarding(2, Refusals(2));
  driver.advance_time(10s);
  commit_block({make_id(1)});
  driver.deliver_message(LinkChanged{2, false});
  const ForwardedRequests resent = take_forwardings(1).at(0);
  EXPECT_THAT(resent.requests, ElementsAre(Bytes{2}));
  receive_message(1, ForwardingResult{resent.forwarding_id, Refusals(1)});
  driver.advance_time(60s);
  commit_block();
  EXPECT_EQ(driver.metrics.get_gauge("follower_retained_bytes", "").get(), 0);
}

TEST_F(ForwarderTest, LeavesAnUpstreamWithASlowClockWithoutRefusingTheRequest) {
  submit_requests({{1}});
  answer_forwarding(2, {ErrorCode::expiry_too_late});
  EXPECT_THAT(take_refusals(), ElementsAre(std::nullopt));
  answer_forwarding(1, {ErrorCode::expiry_too_late});
  EXPECT_EQ((driver.take_messages<GatewayInput, AdmissionChanged>().back().refusal), ErrorCode::clock_skew);
  driver.advance_time(30s);
  EXPECT_THAT(take_forwarded_requests(2), ElementsAre(Bytes{1}));
}

TEST_F(ForwarderTest, LeavesAnUpstreamThatWithholdsRequestsOnceAnotherReturns) {
  driver.deliver_message(LinkChanged{1, false});
  EXPECT_EQ(trade_for(3s, {1}), 2);
  receive_message(1, AdmissionReport{});
  EXPECT_EQ(trade_for(2s, {1}), 1);
  EXPECT_EQ(trade_for(15s, {1}), 1);
  EXPECT_EQ(delivered_count, request_count);
  EXPECT_EQ(driver.metrics.get_counter("follower_failovers_total", "").get(), 1);
}

TEST_F(ForwarderTest, KeepsItsUpstreamWhileCommitsAreSlow) {
  trade_for(5s, {}, 4'000);
  EXPECT_EQ(driver.metrics.get_counter("follower_failovers_total", "").get(), 0);
}

TEST_F(ForwarderTest, ChangesUpstreamsRarelyWhenNoneDelivers) {
  trade_for(20s, {});
  EXPECT_LE(driver.metrics.get_counter("follower_failovers_total", "").get(), 2);
}

TEST_F(ForwarderTest, ForwardsOnlyTheHigherPrioritiesWhileEveryDiskIsNearlyFull) {
  for (const PeerIndex peer : {1, 2}) receive_message(peer, AdmissionReport{ErrorCode::disk_full});
  submit_requests({{1}});
  EXPECT_THAT(take_refusals(), ElementsAre(ErrorCode::disk_full));
  submit_requests({{2}}, 10ms, RequestPriority::cancel);
  EXPECT_THAT(take_forwardings(2).at(0).priority_indexes, ElementsAre(0));
  receive_message(1, AdmissionReport{});
  submit_requests({{3}});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{2}, Bytes{3}));
}

TEST_F(ForwarderTest, LeavesAnUpstreamThatRefusesCancelsForOneWithANearlyFullDisk) {
  for (const PeerIndex peer : {1, 2}) receive_message(peer, AdmissionReport{ErrorCode::disk_full});
  submit_requests({{1}, {2}, {3}, {4}}, 10ms, RequestPriority::cancel);
  answer_forwarding(2, Refusals(4, ErrorCode::disk_full));
  driver.advance_time(1s);
  commit_block();
  submit_requests({{5}}, 10ms, RequestPriority::cancel);
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{5}));
}

TEST_F(ForwarderTest, KeepsADelayingNearlyFullUpstreamIfTheOtherIsFull) {
  receive_message(1, AdmissionReport{.refusal = ErrorCode::disk_full, .is_disk_reserve_exhausted = true});
  receive_message(2, AdmissionReport{ErrorCode::disk_full});
  delay_three_of_four_cancels();
  submit_requests({{5}}, 10ms, RequestPriority::cancel);
  answer_forwarding(2, Refusals(1));
  EXPECT_EQ(take_refusals(), Refusals(5));
}

TEST_F(ForwarderTest, UsesNoUpstreamWhileItReportsAFullDisk) {
  const AdmissionReport full_report{.refusal = ErrorCode::disk_full, .is_disk_reserve_exhausted = true};
  for (const PeerIndex peer : {1, 2}) receive_message(peer, AdmissionReport{ErrorCode::disk_full});
  receive_message(2, full_report);
  submit_requests({{1}}, 10ms, RequestPriority::cancel);
  answer_forwarding(1, Refusals(1));
  receive_message(1, full_report);
  submit_requests({{2}}, 10ms, RequestPriority::cancel);
  EXPECT_THAT(take_refusals(), ElementsAre(std::nullopt, ErrorCode::disk_full));
  receive_message(2, AdmissionReport{ErrorCode::disk_full});
  submit_requests({{3}}, 10ms, RequestPriority::cancel);
  EXPECT_THAT(take_forwarded_requests(2), ElementsAre(Bytes{1}, Bytes{3}));
}

// Validator 1 falsely reports that it admits cancels.
TEST_F(ForwarderTest, LeavesADelayingNearlyFullUpstreamAndReturnsFromAFullOne) {
  for (const PeerIndex peer : {1, 2}) receive_message(peer, AdmissionReport{ErrorCode::disk_full});
  delay_three_of_four_cancels();
  answer_forwarding(1, Refusals(3, ErrorCode::disk_full));
  submit_requests({{5}}, 10ms, RequestPriority::cancel);
  answer_forwarding(1, {ErrorCode::disk_full});
  driver.advance_time(1s);
  commit_block();
  submit_requests({{6}}, 10ms, RequestPriority::cancel);
  // Cancels 1 to 3 are undecided, because validator 2 may hold them. Cancel 5 was refused.
  EXPECT_THAT(take_forwarded_requests(2), ElementsAre(Bytes{1}, Bytes{2}, Bytes{3}, Bytes{6}));
}

TEST_F(ForwarderTest, RefusesWhatExceedsOneMessage) {
  submit_requests(std::vector<Bytes>(ForwardedRequests::kMaxCount + 1, Bytes{1}));
  answer_forwarding(2, Refusals(ForwardedRequests::kMaxCount));
  Refusals expected(ForwardedRequests::kMaxCount);
  expected.emplace_back(ErrorCode::overloaded);
  EXPECT_EQ(take_refusals(), expected);
}

TEST_F(ForwarderTest, RefusesWhileUnacknowledgedRequestsFillItsCapacity) {
  for (std::size_t count = 0; count < kMaxRetainedBytes / ForwardedRequests::kMaxBytes; ++count) {
    submit_requests({Bytes(ForwardedRequests::kMaxBytes)});
  }
  EXPECT_THAT(take_refusals(), testing::AllOf(testing::Not(IsEmpty()), testing::Each(ErrorCode::overloaded)));
  EXPECT_LE(driver.metrics.get_gauge("follower_retained_bytes", "").get(), kMaxRetainedBytes);
  answer_forwarding(2, {std::nullopt});
  submit_requests({{1}});
  EXPECT_THAT(take_forwarded_requests(2), ElementsAre(Bytes{1}));
}

TEST_F(ForwarderTest, OrdersLeavePartOfItsCapacityForCancelsAndThoseForOraclePrices) {
  for (const RequestPriority priority : {RequestPriority::normal, RequestPriority::cancel, RequestPriority::oracle}) {
    for (int count = 0; count < 70; ++count) submit_requests({Bytes(kMaxRetainedBytes / 64)}, 10ms, priority);
    EXPECT_THAT(take_forwardings(2), testing::Not(IsEmpty()));
    EXPECT_THAT(take_refusals(), testing::Contains(ErrorCode::overloaded));
  }
}

}  // namespace
}  // namespace furrow::follower
