// What a client's undecided requests cost it and the node's other clients.
#include "gateway/requests/admission_policy.h"

#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

class AdmissionPolicyTest : public GatewayTest {
 protected:
  void set_allowance(std::uint32_t action_count) {
    validator.set_allowance(action_count);
    validator.set_block_time_to_now();
    validator.commit_block({});
  }

  static std::optional<ErrorCode> submit_request(TestWebSocket& sender, const EncodedRequest& request) {
    sender.send_frame(SubmitFrame{{request.bytes}});
    const ServerFrame frame = sender.receive_any_frame();
    if (std::holds_alternative<AcceptedFrame>(frame)) return std::nullopt;
    return std::get<RefusedFrame>(frame).code;
  }

  // Returns once the gateway has handled it.
  void ignore_request(const EncodedRequest& request) {
    validator.deliver_message(RequestsIgnored{{request.id}});
    client.expect_no_frame();
  }
};

TEST_F(AdmissionPolicyTest, SkippedRequestStopsCountingAgainstTheAllowance) {
  set_allowance(1);
  const EncodedRequest request = submit_accepted_request();
  EXPECT_EQ(submit_request(client, validator.make_request()), ErrorCode::rate_limited);
  ignore_request(request);
  EXPECT_EQ(submit_request(client, validator.make_request()), std::nullopt);
}

TEST_F(AdmissionPolicyTest, UndecidedOrdersAndFreeCancelsDoNotCountAgainstEachOther) {
  const auto submit_actions = [&](std::size_t count, const exchange::Action& action) {
    return submit_request(client, validator.make_request(30'000, FakeValidator::kTraderIndex, {count, action}));
  };
  set_allowance(400);
  EXPECT_EQ(submit_actions(200, exchange::CancelAllInMarket{}), std::nullopt);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(submit_actions(200, exchange::PlaceOrder{}), std::nullopt);
  EXPECT_EQ(submit_actions(1, exchange::PlaceOrder{}), ErrorCode::rate_limited);
  EXPECT_EQ(submit_actions(200, exchange::CancelAllInMarket{}), std::nullopt);
  EXPECT_EQ(submit_actions(1, exchange::CancelAllInMarket{}), ErrorCode::rate_limited);
}

// Both requests are in one frame, so that no delay of the test lets the record of the refusal expire.
TEST_F(AdmissionPolicyTest, RefusesTheRequestThatWaitsForARefusedOne) {
  set_allowance(2);
  const auto make_orders = [&](std::size_t count, exchange::Sequence sequence) {
    std::vector<exchange::Action> actions{count, exchange::PlaceOrder{}};
    actions.emplace_back(sequence);
    return sign_request(validator.get_chain().get_id(), {trader_key, {}, 0, read_unix_time_ms() + 30'000, actions},
                        get_test_signer(FakeValidator::kTraderIndex));
  };
  const EncodedRequest refused = make_orders(5, {20, 0});
  const EncodedRequest successor = make_orders(1, {30, 20});
  client.send_frame(SubmitFrame{{refused.bytes, successor.bytes}});
  EXPECT_THAT(client.receive_frame<RefusedFrame>().request_ids, ElementsAre(refused.id));
  const auto refusal = client.receive_frame<RefusedFrame>();
  EXPECT_THAT(refusal.request_ids, ElementsAre(successor.id));
  EXPECT_EQ(refusal.code, ErrorCode::rate_limited);
  TestWebSocket other_client{port};
  EXPECT_EQ(submit_request(other_client, successor), std::nullopt);
}

TEST_F(AdmissionPolicyTest, RequestDoesNotInheritTheRefusalOfACommittedOne) {
  constexpr std::uint64_t kNumber = FakeValidator::kSessionNumber;
  const auto make_order = [&](exchange::Sequence sequence) {
    const std::vector<exchange::Action> actions{exchange::PlaceOrder{}, sequence};
    return sign_request(validator.get_chain().get_id(), {trader_key, {}, 0, read_unix_time_ms() + 30'000, actions},
                        get_test_signer(FakeValidator::kTraderIndex));
  };
  validator.deliver_message(AdmissionChanged{ErrorCode::consensus_stalled});
  while (submit_request(client, make_order({kNumber, 0})) != ErrorCode::consensus_stalled) {
  }
  validator.deliver_message(AdmissionChanged{});
  while (submit_request(client, validator.make_request()) == ErrorCode::consensus_stalled) {
  }
  EXPECT_EQ(submit_request(client, make_order({kNumber + 1, kNumber})), std::nullopt);
}

// The allocator gives a closed connection's memory to a later one.
TEST_F(AdmissionPolicyTest, LaterConnectionDoesNotInheritTheRefusalsOfAClosedOne) {
  constexpr std::uint64_t kConnectionCount = 20;
  set_allowance(2 * kConnectionCount);
  const auto make_orders = [&](std::size_t count, exchange::Sequence sequence) {
    std::vector<exchange::Action> actions{count, exchange::PlaceOrder{}};
    actions.emplace_back(sequence);
    return sign_request(validator.get_chain().get_id(), {trader_key, {}, 0, read_unix_time_ms() + 30'000, actions},
                        get_test_signer(FakeValidator::kTraderIndex));
  };
  for (std::uint64_t index = 0; index < kConnectionCount; ++index) {
    TestWebSocket other_client{port};
    EXPECT_EQ(submit_request(other_client, make_orders(200, {20, 0})), ErrorCode::rate_limited);
  }
  for (std::uint64_t index = 0; index < kConnectionCount; ++index) {
    TestWebSocket other_client{port};
    EXPECT_EQ(submit_request(other_client, make_orders(1, {30 + index, 20})), std::nullopt);
  }
}

TEST_F(AdmissionPolicyTest, OnlyAClientWithFewUndecidedRequestsIsSmall) {
  TestWebSocket flooding_client{port};
  for (int count = 0; count < 12; ++count) {
    EXPECT_EQ(submit_request(flooding_client, validator.make_request()), std::nullopt);
  }
  EXPECT_FALSE(validator.was_last_client_small());
  submit_accepted_request();
  EXPECT_TRUE(validator.was_last_client_small());
}

TEST_F(AdmissionPolicyTest, SenderOfASessionLearnsOfASkipAfterTheReceiptsOfItsBlock) {
  const auto submit_session_request = [&](std::uint64_t number) {
    EncodedRequest request = validator.make_request(30'000, FakeValidator::kTraderIndex,
                                                    {exchange::PlaceOrder{}, exchange::Sequence{number, 0}});
    EXPECT_EQ(submit_request(client, request), std::nullopt);
    return request;
  };
  const EncodedRequest executed = submit_session_request(FakeValidator::kSessionNumber + 1);
  const EncodedRequest skipped = submit_session_request(FakeValidator::kSessionNumber + 2);
  const EncodedRequest unordered = submit_accepted_request();
  TestWebSocket watcher{port};
  watcher.send_frame(WatchFrame{{skipped.id}});
  EXPECT_THAT(watcher.receive_frame<AcceptedFrame>().request_ids, ElementsAre(skipped.id));

  validator.deliver_message(
      RequestsIgnored{{skipped.id, unordered.id}, validator.append_block({{executed.id}}).height});
  client.expect_no_frame();
  validator.announce_commit();
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(executed.id));
  EXPECT_THAT(client.receive_frame<SkippedFrame>().request_ids, ElementsAre(skipped.id));
  watcher.expect_no_frame();

  validator.commit_block({{skipped.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(skipped.id));
}

TEST_F(AdmissionPolicyTest, ResendOfASkippedRequestIsSubmittedAgainAndKeepsItsFirstWaiter) {
  const EncodedRequest request = submit_accepted_request();
  ignore_request(request);
  validator.set_mempool_refusal(ErrorCode::overloaded);
  TestWebSocket resender{port};
  EXPECT_EQ(submit_request(resender, request), ErrorCode::overloaded);
  validator.set_mempool_refusal({});
  EXPECT_EQ(submit_request(resender, request), std::nullopt);
  validator.commit_block({{request.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(request.id));
}

TEST_F(AdmissionPolicyTest, OptimisticBudgetThatShrinksStillLeavesOtherClientsTheirShare) {
  validator.set_block_time_to_now();
  validator.deliver_message(SyncStatus{.is_syncing = true});
  const auto make_large_request = [&](std::uint8_t signer_index) {
    return validator.make_request(30'000, signer_index, {exchange::kMaxActionsPerRequest, exchange::AddTradeKey{}});
  };
  TestWebSocket flooding_client{port};
  std::vector<TestReceipt> receipts;
  while (receipts.size() < 150) {
    const EncodedRequest request = make_large_request(FakeValidator::kTraderIndex);
    ASSERT_EQ(submit_request(client, request), std::nullopt);
    receipts.push_back({request.id});
  }
  validator.commit_block(receipts);
  std::ignore = client.receive_frame<CommittedFrame>();
  while (!submit_request(flooding_client, make_large_request(FakeValidator::kStrangerIndex))) {
  }
  // The budget forgets the executed bytes at its second cleanup.
  for (int count = 0; count < 2; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds{1'050});
    EXPECT_EQ(submit_request(client, validator.make_request()), std::nullopt);
  }
}

}  // namespace
}  // namespace furrow::gateway
