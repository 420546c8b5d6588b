#include <gmock/gmock.h>

#include "component_support/component_driver.h"
#include "follower/follower.h"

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

  void receive_message(PeerIndex peer, MempoolPeerMessage message) {
    driver.deliver_message(FromPeer<MempoolPeerMessage>{peer, std::move(message)});
  }
  void submit_requests(const std::vector<Bytes>& requests, Duration delay = 10ms) {
    driver.advance_time(delay);
    SubmitRequests submission;
    for (const Bytes& bytes : requests) {
      submission.entries.push_back({{make_request_id({}, driver.now.unix_ms + 30'000), bytes}});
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
  void commit_block_after(UnixTimeMs delay_ms) {
    driver.deliver_message(BlockCommitted{{.time_ms = driver.now.unix_ms + delay_ms}});
  }

  TestNetwork network{4};
  ComponentDriver<MempoolInput> driver{network, 0,
                                       [](const ComponentContext& context) { return make_forwarder(context, {2, 1}); }};
};

TEST_F(ForwarderTest, ReportsTheUpstreamsVerdicts) {
  submit_requests({{1}, {2}});
  EXPECT_THAT(take_refusals(), IsEmpty());
  answer_forwarding(2, {std::nullopt, ErrorCode::overloaded});
  EXPECT_THAT(take_refusals(), ElementsAre(std::nullopt, ErrorCode::overloaded));
}

TEST_F(ForwarderTest, CombinesTheSubmissionsOfOneSendInterval) {
  submit_requests({{1}});
  take_forwardings(2);
  submit_requests({{2}}, 1ms);
  submit_requests({{3}, {4}}, 1ms);
  EXPECT_THAT(take_forwardings(2), IsEmpty());
  driver.advance_time(8ms);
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

TEST_F(ForwarderTest, ForgetsAcknowledgedRequestsOnceLaterBlocksCommit) {
  submit_requests({{1}});
  answer_forwarding(2, {std::nullopt});
  submit_requests({{2}});
  take_forwardings(2);
  commit_block_after(10'000);
  driver.deliver_message(LinkChanged{2, false});
  EXPECT_THAT(take_forwarded_requests(1), ElementsAre(Bytes{2}));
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

}  // namespace
}  // namespace furrow::follower
