#include <gmock/gmock.h>

#include "component_support/component_driver.h"
#include "follower/follower.h"

namespace furrow::follower {
namespace {

using testing::ElementsAre;

class IngressTest : public testing::Test {
 protected:
  static constexpr PeerIndex kFollower = 4;
  static constexpr std::size_t kBytesPerSecond = 1000;

  Bytes make_request(UnixTimeMs lifetime_ms = 1000) {
    const crypto::Signer& signer = network.signers[1];
    const exchange::RequestBody body{.signer = network.chain.get_public_key(1),
                                     .expiry_ms = driver.now.unix_ms + lifetime_ms,
                                     .actions = {exchange::CancelAll{}}};
    return sign_request(network.chain.get_id(), body, signer).bytes;
  }
  // Returns the refusal of each entry that reaches the mempool.
  std::vector<std::optional<ErrorCode>> forward_requests(PeerIndex peer, std::vector<Bytes> requests) {
    driver.deliver_message(FromPeer<ForwardedRequests>{peer, {.requests = std::move(requests)}});
    std::vector<std::optional<ErrorCode>> refusals;
    for (const SubmitRequests& submission : driver.take_messages<MempoolInput, SubmitRequests>()) {
      EXPECT_EQ(submission.follower, peer);
      for (const SubmitRequests::Entry& entry : submission.entries) refusals.push_back(entry.refusal);
    }
    return refusals;
  }

  TestNetwork network{4};
  ComponentDriver<IngressInput> driver{network, 0, [](const ComponentContext& context) {
                                         return make_ingress(context, {.forwarded_bytes_per_s = kBytesPerSecond});
                                       }};
};

TEST_F(IngressTest, RefusesEachInvalidRequestAndSubmitsTheRest) {
  Bytes forged = make_request();
  forged.back() ^= 1;
  EXPECT_THAT(
      forward_requests(kFollower, {{1, 2, 3}, forged, make_request(), make_request(86'400'000)}),
      ElementsAre(ErrorCode::malformed, ErrorCode::invalid_signature, std::nullopt, ErrorCode::expiry_too_late));
}

TEST_F(IngressTest, LimitsEachFollowersRateSeparately) {
  EXPECT_THAT(forward_requests(kFollower, {Bytes(2 * kBytesPerSecond), make_request()}),
              ElementsAre(ErrorCode::malformed, ErrorCode::overloaded));
  EXPECT_THAT(forward_requests(kFollower + 1, {make_request()}), ElementsAre(std::nullopt));
  driver.advance_time(std::chrono::seconds{1});
  EXPECT_THAT(forward_requests(kFollower, {make_request()}), ElementsAre(std::nullopt));
}

TEST_F(IngressTest, PassesOnTheFollowersAccountChecks) {
  driver.deliver_message(FromPeer<ForwardedRequests>{
      kFollower, {.requests = {make_request(), make_request()}, .funded_action_counts = {7, std::nullopt, 9}}});
  const auto entries = driver.take_messages<MempoolInput, SubmitRequests>().at(0).entries;
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(entries[0].funded_action_count, 7U);
  EXPECT_FALSE(entries[0].is_optimistic);
  EXPECT_TRUE(entries[1].is_optimistic);
}

TEST_F(IngressTest, OrdersLeavePartOfTheRateForSmallClientsAndThoseForCancels) {
  const auto count_submitted_requests = [&](bool is_small_client, bool has_priority) {
    ForwardedRequests message;
    for (std::uint32_t index = 0; index < 100; ++index) {
      message.requests.push_back(make_request());
      if (is_small_client) message.small_client_indexes.push_back(index);
      if (has_priority) message.priority_indexes.push_back(index);
    }
    driver.deliver_message(FromPeer<ForwardedRequests>{kFollower, message});
    const auto entries = driver.take_messages<MempoolInput, SubmitRequests>().at(0).entries;
    return std::ranges::count_if(entries, [](const SubmitRequests::Entry& entry) { return !entry.refusal; });
  };
  EXPECT_GT(count_submitted_requests(false, false), 0);
  EXPECT_EQ(count_submitted_requests(false, false), 0);
  EXPECT_GT(count_submitted_requests(true, false), 0);
  EXPECT_GT(count_submitted_requests(false, true), 0);
}

TEST_F(IngressTest, ExpiredRequestDoesNotEnterTheMempool) {
  const Bytes request = make_request();
  driver.advance_time(std::chrono::seconds{2});
  EXPECT_THAT(forward_requests(kFollower, {request, make_request()}), ElementsAre(ErrorCode::overloaded, std::nullopt));
}

TEST_F(IngressTest, GivesFullPriorityOnlyToTheCancelsThatTheFollowerSelected) {
  driver.deliver_message(FromPeer<ForwardedRequests>{kFollower,
                                                     {.requests = {make_request(1), make_request(2), make_request(3)},
                                                      .priority_indexes = {1, 900},
                                                      .funded_action_counts = {0, 0, std::nullopt}}});
  const auto entries = driver.take_messages<MempoolInput, SubmitRequests>().at(0).entries;
  EXPECT_EQ(entries.at(0).priority, RequestPriority::unmatched_cancel);
  EXPECT_EQ(entries.at(1).priority, RequestPriority::cancel);
  EXPECT_EQ(entries.at(2).priority, RequestPriority::normal);  // Its account may not exist.
}

TEST_F(IngressTest, IgnoresValidatorsAndOversizedMessages) {
  EXPECT_THAT(forward_requests(1, {make_request()}), testing::IsEmpty());
  EXPECT_THAT(forward_requests(kFollower, std::vector<Bytes>(ForwardedRequests::kMaxCount + 1)), testing::IsEmpty());
}

}  // namespace
}  // namespace furrow::follower
