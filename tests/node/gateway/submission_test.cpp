#include <thread>

#include "common/clock.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using SubmissionTest = GatewayTest;
constexpr UnixTimeMs kPastEveryExpiryMs = 50'000;

TEST_F(SubmissionTest, ReportsPendingAndThenCommittedWithAProof) {
  const EncodedRequest request = submit_accepted_request();
  validator.execute_shadow_block(Height{1}, Hash{{1}}, {{request.id}});
  client.expect_no_frame();
  validator.commit_block({{validator.make_request().id}, {request.id, {make_placed(kTrader, 1)}}});
  const auto committed = client.receive_frame<CommittedFrame>();
  EXPECT_THAT(committed.request_ids, ElementsAre(request.id));
  EXPECT_EQ(committed.pages.at(0).page_index, 1);
  EXPECT_EQ(verify_proof(committed), Height{1});
}

TEST_F(SubmissionTest, ProvesABlockThatCommitsAsAnAncestor) {
  const EncodedRequest request = submit_accepted_request();
  validator.append_block({{request.id}});
  validator.append_block({}, 4);
  validator.append_block({});
  validator.announce_commit();
  EXPECT_EQ(verify_proof(client.receive_frame<CommittedFrame>()), Height{1});
}

TEST_F(SubmissionTest, ReadsTheResultsAndStreamsOfAVeryLongCommitFromTheHistory) {
  const EncodedRequest request = submit_accepted_request();
  TestWebSocket subscriber{port};
  subscriber.send_frame(SubscribeFrame{AccountStream{trader_key}});
  EXPECT_EQ(subscriber.receive_frame<SubscribedFrame>().from_height, Height{1});
  validator.append_block({{request.id, {make_placed(kTrader, 1)}}});
  for (int count = 0; count < 300; ++count) validator.append_block({});
  validator.announce_commit();
  const auto committed = client.receive_frame<CommittedFrame>();
  EXPECT_EQ(verify_proof(committed), Height{1});
  EXPECT_TRUE(committed.finality.headers.empty());
  EXPECT_THAT(subscriber.receive_frame<StreamFrame>().events, ElementsAre(make_placed(kTrader, 1)));
}

TEST_F(SubmissionTest, SplitsManyResultsOverSeveralFrames) {
  WatchFrame watch;
  std::vector<TestReceipt> receipts;
  while (receipts.size() < 300) receipts.push_back({watch.request_ids.emplace_back(validator.make_request().id)});
  client.send_frame(watch);
  client.expect_no_frame();
  validator.commit_block(receipts);
  EXPECT_EQ(client.receive_frame<CommittedFrame>().request_ids.size(), 256);
  EXPECT_EQ(client.receive_frame<CommittedFrame>().request_ids.size(), 44);
}

TEST_F(SubmissionTest, SendsPendingResultsWithoutSequenceNumbersAndRetractsThem) {
  const EncodedRequest request = submit_accepted_request(true);
  validator.execute_shadow_block(Height{1}, Hash{{1}}, {{request.id, {make_placed(kTrader, 9)}}});
  const Bytes cleared_event = encode(make_placed(kTrader, 0));
  EXPECT_EQ(client.receive_frame<PendingFrame>(),
            (PendingFrame{Height{1}, Hash{{1}}, encode(Receipt{request.id, cleared_event})}));
  validator.deliver_message(ShadowDiscarded{Height{1}, Hash{{1}}});
  EXPECT_EQ(client.receive_frame<RetractedFrame>().block_id, Hash{{1}});

  const ExecutionHeader header = validator.append_block({{request.id}});
  validator.execute_shadow_block(header.height, header.block_id, {{request.id}});
  validator.announce_commit();
  EXPECT_EQ(client.receive_frame<PendingFrame>().block_id, header.block_id);
  EXPECT_EQ(verify_proof(client.receive_frame<CommittedFrame>()), header.height);
  client.expect_no_frame();
}

TEST_F(SubmissionTest, RetractsABlockThatAnotherCommitOvertakes) {
  const EncodedRequest request = submit_accepted_request(true);
  validator.execute_shadow_block(Height{1}, Hash{{1}}, {{request.id}});
  validator.commit_block({});
  EXPECT_EQ(client.receive_frame<PendingFrame>().block_id, Hash{{1}});
  EXPECT_EQ(client.receive_frame<RetractedFrame>().block_id, Hash{{1}});
}

TEST_F(SubmissionTest, RefusesBadInputWithASpecificCode) {
  Bytes forged = validator.make_request().bytes;
  forged.back() ^= 1U;
  Bytes truncated = validator.make_request().bytes;
  truncated.pop_back();
  const auto make_with_actions = [&](std::size_t count) {
    return validator.make_request(30'000, FakeValidator::kTraderIndex, {count, exchange::CancelAll{}}).bytes;
  };
  EXPECT_EQ(submit_refused_request(forged), ErrorCode::invalid_signature);
  EXPECT_EQ(submit_refused_request(truncated), ErrorCode::malformed);
  EXPECT_EQ(submit_refused_request(make_with_actions(0)), ErrorCode::malformed);
  EXPECT_EQ(submit_refused_request(make_with_actions(exchange::kMaxActionsPerRequest + 1)), ErrorCode::too_large);
  EXPECT_EQ(submit_refused_request(Bytes(kMaxRequestBytes + 1)), ErrorCode::too_large);
  EXPECT_EQ(submit_refused_request(validator.make_request(600'000).bytes), ErrorCode::expiry_too_late);
  EXPECT_EQ(submit_refused_request(validator.make_request(30'000, FakeValidator::kStrangerIndex).bytes),
            ErrorCode::unknown_account);
  EXPECT_TRUE(validator.list_submitted_ids().empty());
}

TEST_F(SubmissionTest, RefusesAMalformedOrSupersededSequenceAndAdmitsOneThatAwaitsItsPredecessor) {
  using exchange::Sequence;
  const auto make_request = [&](std::vector<exchange::Action> actions, const exchange::Action& last_action) {
    actions.push_back(last_action);
    return validator.make_request(30'000, FakeValidator::kTraderIndex, std::move(actions));
  };
  EXPECT_EQ(submit_refused_request(make_request({}, Sequence{9, 9}).bytes), ErrorCode::malformed);
  EXPECT_EQ(submit_refused_request(make_request({Sequence{9}}, exchange::CancelAll{}).bytes), ErrorCode::malformed);
  const EncodedRequest superseded = make_request({}, Sequence{FakeValidator::kSessionNumber});
  EXPECT_EQ(submit_refused_request(superseded.bytes), ErrorCode::superseded);
  const EncodedRequest largest = make_request({exchange::kMaxActionsPerRequest, exchange::CancelAll{}}, Sequence{9, 8});
  client.send_frame(SubmitFrame{{largest.bytes}});
  EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(largest.id));

  validator.commit_block({{superseded.id}});
  client.send_frame(SubmitFrame{{superseded.bytes}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(superseded.id));
}

TEST_F(SubmissionTest, RefusesTheNonceTagsOfRulesVersion4OnlyInATradersUnorderedRequest) {
  const auto sign_with_tag = [&](std::uint64_t tag, std::uint8_t signer_index, const exchange::Action& action) {
    const crypto::Signer& signer = get_test_signer(signer_index);
    return sign_request(validator.get_chain().get_id(),
                        {signer.get_public_key(), {}, tag << 56U, read_unix_time_ms() + 30'000, {action}}, signer)
        .bytes;
  };
  for (const std::uint64_t tag : {0xC5, 0xC6}) {
    EXPECT_EQ(submit_refused_request(sign_with_tag(tag, FakeValidator::kTraderIndex, exchange::CancelAll{})),
              ErrorCode::malformed);
    client.send_frame(SubmitFrame{{sign_with_tag(tag, FakeValidator::kTraderIndex, exchange::Sequence{9}),
                                   sign_with_tag(tag, FakeValidator::kBridgeIndex, exchange::DepositOnce{}),
                                   sign_with_tag(tag + 2, FakeValidator::kTraderIndex, exchange::CancelAll{})}});
    EXPECT_EQ(client.receive_frame<AcceptedFrame>().request_ids.size(), 3);
  }
}

TEST_F(SubmissionTest, RefusesAnExpiryThatTheNextBlockCouldSkipAsTooEarly) {
  const std::int64_t max_lifetime_ms = validator.get_chain().get_genesis().max_request_lifetime_ms;
  validator.set_block_time_to_now();
  const UnixTimeMs block_time_ms = validator.commit_block({}).time_ms;
  while (read_unix_time_ms() <= block_time_ms) std::this_thread::sleep_for(std::chrono::milliseconds{1});
  const EncodedRequest request = validator.make_request(max_lifetime_ms);
  client.send_frame(SubmitFrame{{request.bytes}});
  const auto refusal = client.receive_frame<RefusedFrame>();
  EXPECT_EQ(refusal.code, ErrorCode::expiry_too_late);
  EXPECT_EQ(block_time_ms + max_lifetime_ms + refusal.retry_after_ms, get_expiry_ms(request.id));
  validator.advance_block_time(refusal.retry_after_ms);
  validator.commit_block({});
  client.send_frame(SubmitFrame{{request.bytes}});
  EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(request.id));
}

TEST(SubmissionExpiryTest, RefusesAnExpiryWithinOneBlockInterval) {
  FakeValidator validator{{}, 30'000};
  const TestResponse response = send_post(validator.get_gateway().get_listen_port(), "/v1/requests",
                                          fmt::format(R"("{}")", encode_hex(validator.make_request(29'000).bytes)));
  EXPECT_EQ(response.get_field("/code"), "expiry_too_soon");
}

TEST(SubmissionExpiryTest, NodeWithoutAQuorumDoesNotBlameTheExpiry) {
  FakeValidator validator{{}, 30'000};
  validator.deliver_message(AdmissionChanged{ErrorCode::no_quorum});
  const TestResponse response = send_post(validator.get_gateway().get_listen_port(), "/v1/requests",
                                          fmt::format(R"("{}")", encode_hex(validator.make_request(29'000).bytes)));
  EXPECT_EQ(response.get_field("/code"), "no_quorum");
}

TEST_F(SubmissionTest, RefusesAnOversizedDestination) {
  const crypto::Signer& signer = get_test_signer(FakeValidator::kTraderIndex);
  const exchange::RequestBody body{
      signer.get_public_key(), {}, 0, read_unix_time_ms() + 30'000, {exchange::WithdrawTo{1, Bytes(129)}}};
  EXPECT_EQ(submit_refused_request(sign_request(validator.get_chain().get_id(), body, signer).bytes),
            ErrorCode::too_large);
}

TEST_F(SubmissionTest, AcceptsTheBridgeKeyWithoutAnAccount) {
  client.send_frame(SubmitFrame{{validator.make_request(30'000, FakeValidator::kBridgeIndex).bytes}});
  EXPECT_EQ(client.receive_frame<AcceptedFrame>().request_ids.size(), 1);
}

TEST_F(SubmissionTest, RefusesForTheValidatorsConditionWithARetryHint) {
  for (const ErrorCode code : {ErrorCode::no_quorum, ErrorCode::consensus_stalled, ErrorCode::recovering,
                               ErrorCode::syncing, ErrorCode::disk_full}) {
    validator.deliver_message(AdmissionChanged{code});
    const EncodedRequest request = validator.make_request();
    client.send_frame(SubmitFrame{{request.bytes}});
    const auto refusal = client.receive_frame<RefusedFrame>();
    EXPECT_EQ(refusal.code, code);
    EXPECT_GT(refusal.retry_after_ms, 0);
    EXPECT_THAT(refusal.request_ids, ElementsAre(request.id));
  }
  EXPECT_TRUE(validator.list_submitted_ids().empty());
}

TEST_F(SubmissionTest, LetsAnOverloadedMempoolDecideAndForgetsWhatItRefuses) {
  const EncodedRequest request = validator.make_request();
  validator.deliver_message(AdmissionChanged{ErrorCode::overloaded});
  validator.set_mempool_refusal(ErrorCode::overloaded);
  EXPECT_EQ(submit_refused_request(request.bytes), ErrorCode::overloaded);
  validator.set_mempool_refusal({});
  client.send_frame(SubmitFrame{{request.bytes}});
  EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(request.id));
  EXPECT_THAT(validator.list_submitted_ids(), ElementsAre(request.id, request.id));
}

TEST_F(SubmissionTest, NeverRefusesAResendOfAnAcceptedRequest) {
  const EncodedRequest request = submit_accepted_request();
  validator.deliver_message(AdmissionChanged{ErrorCode::no_quorum});
  TestWebSocket other_client{port};
  other_client.send_frame(SubmitFrame{{request.bytes}});
  EXPECT_THAT(other_client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(request.id));
  validator.commit_block({{request.id}});
  EXPECT_EQ(client.receive_frame<CommittedFrame>(), other_client.receive_frame<CommittedFrame>());
  EXPECT_THAT(validator.list_submitted_ids(), ElementsAre(request.id));
}

TEST_F(SubmissionTest, AnswersAResendWithTheOriginalResultBeforeAndAfterExpiry) {
  const EncodedRequest request = validator.make_request();
  for (int index = 0; index < 200; ++index) validator.append_block({});
  const Height height = validator.commit_block({{request.id}}).height;
  validator.deliver_message(AdmissionChanged{ErrorCode::no_quorum});
  for (int round = 0; round < 2; ++round) {
    client.send_frame(SubmitFrame{{request.bytes}});
    EXPECT_EQ(verify_proof(client.receive_frame<CommittedFrame>()), height);
    validator.advance_block_time(kPastEveryExpiryMs);
    validator.commit_block({});
  }
  EXPECT_TRUE(validator.list_submitted_ids().empty());
}

TEST_F(SubmissionTest, ReportsExpiredOnlyOnceTheCommittedTimePassesTheExpiry) {
  const EncodedRequest request = submit_accepted_request();
  const UnixTimeMs time_ms = validator.commit_block({}).time_ms;
  validator.advance_block_time(get_expiry_ms(request.id) - time_ms - 1);
  EXPECT_EQ(validator.commit_block({}).time_ms, get_expiry_ms(request.id));
  client.expect_no_frame();
  validator.commit_block({});
  EXPECT_THAT(client.receive_frame<ExpiredFrame>().request_ids, ElementsAre(request.id));
  client.send_frame(SubmitFrame{{request.bytes}});
  EXPECT_THAT(client.receive_frame<ExpiredFrame>().request_ids, ElementsAre(request.id));
}

TEST_F(SubmissionTest, WaitsForTheCommitsThatDecideARequestThatHasJustExpired) {
  const EncodedRequest request = validator.make_request(-1'000);
  const EncodedRequest marker = validator.make_request();
  client.send_frame(SubmitFrame{{request.bytes, marker.bytes}});
  EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(marker.id));
  validator.commit_block({{request.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(request.id));
}

TEST_F(SubmissionTest, ReportsUnknownWhenTheHistoryDoesNotCoverTheLifetime) {
  const EncodedRequest request = validator.make_request();
  validator.commit_block({{request.id}});
  validator.commit_block({});
  validator.advance_block_time(kPastEveryExpiryMs);
  validator.commit_block({});
  validator.prune_history_below(Height{2});
  client.send_frame(WatchFrame{{request.id}});
  EXPECT_THAT(client.receive_frame<UnknownFrame>().request_ids, ElementsAre(request.id));
}

TEST_F(SubmissionTest, DoesNotReportExpiredAcrossASnapshotThatSkippedBlocks) {
  const EncodedRequest request = submit_accepted_request();
  validator.append_block({{request.id}});
  validator.advance_block_time(kPastEveryExpiryMs);
  validator.append_block({});
  validator.prune_history_below(Height{3});
  validator.announce_restored_state();
  validator.commit_block({});
  EXPECT_THAT(client.receive_frame<UnknownFrame>().request_ids, ElementsAre(request.id));
  client.expect_no_frame();
}

TEST_F(SubmissionTest, FindsAResultInTheBlocksThatASnapshotSkipped) {
  const EncodedRequest executed = submit_accepted_request();
  const EncodedRequest waiting = submit_accepted_request();
  validator.append_block({{executed.id}});
  validator.announce_restored_state();
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(executed.id));
  validator.commit_block({{waiting.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(waiting.id));
}

TEST_F(SubmissionTest, CountsUndecidedRequestsAgainstTheAllowance) {
  validator.set_allowance(2);
  validator.set_block_time_to_now();
  validator.commit_block({});
  const EncodedRequest first = submit_accepted_request();
  validator.set_mempool_refusal(ErrorCode::overloaded);
  EXPECT_EQ(submit_refused_request(validator.make_request().bytes), ErrorCode::overloaded);
  validator.set_mempool_refusal({});
  submit_accepted_request();
  client.send_frame(SubmitFrame{{validator.make_request().bytes}});
  const auto refusal = client.receive_frame<RefusedFrame>();
  EXPECT_EQ(refusal.code, ErrorCode::rate_limited);
  EXPECT_EQ(refusal.retry_after_ms, FakeValidator::kAllowanceRetryMs);
  EXPECT_THAT(refusal.message, HasSubstr("allowance"));
  validator.commit_block({{first.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(first.id));
  submit_accepted_request();
}

// The trader's only open order has client_order_id 1.
class PriorityTest : public GatewayTest {
 protected:
  RequestPriority submit_actions(std::vector<exchange::Action> actions,
                                 std::uint8_t signer = FakeValidator::kTraderIndex) {
    client.send_frame(SubmitFrame{{validator.make_request(30'000, signer, std::move(actions)).bytes}});
    EXPECT_EQ(client.receive_frame<AcceptedFrame>().request_ids.size(), 1);
    return validator.get_last_priority();
  }
};

TEST_F(PriorityTest, PrefersOnlyOraclePricesAndRequestsThatOnlyReduceRisk) {
  EXPECT_EQ(submit_actions({exchange::UpdateOraclePrices{}}, FakeValidator::kOracleIndex), RequestPriority::oracle);
  EXPECT_EQ(submit_actions({exchange::CancelOrder{{2}}}), RequestPriority::cancel);
  EXPECT_EQ(submit_actions({exchange::RevokeTradeKey{}, exchange::CancelAll{}}), RequestPriority::cancel);
  EXPECT_EQ(submit_actions({exchange::CancelOrder{{1}}, exchange::PlaceOrder{}}), RequestPriority::normal);
  EXPECT_EQ(submit_actions({exchange::UpdateOraclePrices{}}), RequestPriority::normal);
}

TEST_F(PriorityTest, RanksALargeClientsCancelLowerUnlessItMayRemoveAnOrder) {
  int request_count = 0;
  while (submit_actions({exchange::CancelOrder{{2}}}) == RequestPriority::cancel) ASSERT_LT(++request_count, 100);
  EXPECT_EQ(validator.get_last_priority(), RequestPriority::unmatched_cancel);
  EXPECT_EQ(submit_actions({exchange::CancelOrder{{1}}}), RequestPriority::cancel);
  // Another account's order.
  EXPECT_EQ(submit_actions({exchange::CancelOrderById{{1}}}), RequestPriority::unmatched_cancel);
  EXPECT_EQ(submit_actions({exchange::CancelAllInMarket{}}), RequestPriority::cancel);
  submit_accepted_request();
  EXPECT_EQ(submit_actions({exchange::CancelOrder{{2}}}), RequestPriority::cancel);
}

TEST_F(PriorityTest, TradeKeyCannotUseUpTheOwnersReserve) {
  validator.deliver_message(AdmissionChanged{ErrorCode::disk_full});
  const crypto::Signer& thief = get_test_signer(FakeValidator::kStrangerIndex);
  exchange::RequestBody body{thief.get_public_key(),
                             trader_key,
                             0,
                             read_unix_time_ms() + 30'000,
                             {exchange::kMaxActionsPerRequest, exchange::CancelAll{}}};
  ServerFrame answer;
  do {
    ASSERT_LT(++body.nonce, 10'000);
    client.send_frame(SubmitFrame{{sign_request(validator.get_chain().get_id(), body, thief).bytes}});
    answer = client.receive_any_frame();
  } while (std::holds_alternative<AcceptedFrame>(answer));
  EXPECT_EQ(std::get<RefusedFrame>(answer).code, ErrorCode::disk_full);
  EXPECT_EQ(std::get<RefusedFrame>(answer).retry_after_ms, 1'000);
  EXPECT_NE(submit_actions({exchange::kMaxActionsPerRequest, exchange::RevokeTradeKey{}}), RequestPriority::normal);
}

TEST_F(PriorityTest, LimitsAnAccountsUseOfTheReserveButAdmitsItsCancelAll) {
  const std::vector<exchange::Action> cancels{exchange::kMaxActionsPerRequest, exchange::CancelOrder{{UINT64_MAX}}};
  submit_accepted_request();
  int request_count = 0;
  while (submit_actions(cancels) == RequestPriority::cancel) ASSERT_LT(++request_count, 1'000);
  EXPECT_EQ(submit_actions({exchange::CancelAll{}}), RequestPriority::cancel);
}

TEST_F(PriorityTest, PassesANearlyFullDisk) {
  validator.deliver_message(AdmissionChanged{ErrorCode::disk_full});
  EXPECT_EQ(submit_refused_request(validator.make_request().bytes), ErrorCode::disk_full);
  using namespace exchange;
  EXPECT_EQ(submit_actions({CancelAll{}}), RequestPriority::cancel);
  EXPECT_EQ(submit_actions({CancelOrder{{1}}}), RequestPriority::cancel);
  for (const Action& action :
       std::vector<Action>{CancelOrderById{{1}}, CancelOrder{{2}}, CancelOrderById{{2}}, CancelTriggerOrder{{2}},
                           ScheduleCancelAll{}, RevokeTradeKey{}, Sequence{9}}) {
    EXPECT_EQ(submit_actions({action}), RequestPriority::unmatched_cancel) << action.index();
  }
}

TEST_F(PriorityTest, RanksASmallClientsUnmatchedCancelLowerOnANearlyFullDisk) {
  validator.deliver_message(AdmissionChanged{ErrorCode::disk_full});
  EXPECT_EQ(submit_actions({exchange::CancelOrder{{2}}}), RequestPriority::unmatched_cancel);
  EXPECT_EQ(submit_actions({exchange::CancelAllInMarket{}}), RequestPriority::cancel);
  validator.set_mempool_refusal(ErrorCode::disk_full);
  const EncodedRequest cancel =
      validator.make_request(30'000, FakeValidator::kTraderIndex, {exchange::CancelOrder{{2}}});
  client.send_frame(SubmitFrame{{cancel.bytes}});
  EXPECT_EQ(client.receive_frame<RefusedFrame>().retry_after_ms, 1'000);
}

TEST_F(PriorityTest, RanksARepeatedCancelLowerOnANearlyFullDisk) {
  using namespace exchange;
  validator.deliver_message(AdmissionChanged{ErrorCode::disk_full});
  for (const Action& action : std::vector<Action>{CancelOrder{{1}}, CancelAll{}, CancelAllInMarket{}}) {
    EXPECT_EQ(submit_actions({action}), RequestPriority::cancel) << action.index();
    EXPECT_EQ(submit_actions({action}), RequestPriority::unmatched_cancel) << action.index();
  }
  EXPECT_EQ(submit_actions({CancelAllInMarket{}, CancelOrder{{7}}}), RequestPriority::unmatched_cancel);
  EXPECT_EQ(submit_actions({CancelAllInMarket{{1}}, Sequence{9, 8}}), RequestPriority::cancel);
  EXPECT_EQ(submit_actions({CancelAllInMarket{{1}}, Sequence{10, 8}}), RequestPriority::unmatched_cancel);
  EXPECT_EQ(submit_actions({CancelAllInMarket{{2}}, Sequence{9, 8}}), RequestPriority::cancel);
  validator.deliver_message(AdmissionChanged{});
  EXPECT_EQ(submit_actions({CancelOrder{{1}}}), RequestPriority::cancel);
}

TEST_F(PriorityTest, RetryOfARefusedCancelKeepsItsRankOnANearlyFullDisk) {
  validator.deliver_message(AdmissionChanged{ErrorCode::disk_full});
  validator.set_mempool_refusal(ErrorCode::overloaded);
  EXPECT_EQ(submit_refused_request(
                validator.make_request(30'000, FakeValidator::kTraderIndex, {exchange::CancelOrder{{1}}}).bytes),
            ErrorCode::overloaded);
  validator.set_mempool_refusal(std::nullopt);
  EXPECT_EQ(submit_actions({exchange::CancelOrder{{1}}}), RequestPriority::cancel);
}

class ParallelVerifierTest : public GatewayTest {
 protected:
  ParallelVerifierTest() : GatewayTest{{.verifier_thread_count = 4}} {}
};

TEST_F(ParallelVerifierTest, KeepsTheOrderOfSubmissions) {
  std::vector<RequestId> expected_ids;
  std::vector<SubmitFrame> frames;
  for (const std::size_t request_count : {600, 1, 1, 300, 1, 20}) {
    SubmitFrame& frame = frames.emplace_back();
    while (frame.requests.size() < request_count) {
      const EncodedRequest request = validator.make_request();
      expected_ids.push_back(request.id);
      frame.requests.push_back(request.bytes);
    }
  }
  for (const SubmitFrame& frame : frames) client.send_frame(frame);
  for (std::size_t count = 0; count < expected_ids.size();)
    count += client.receive_frame<AcceptedFrame>().request_ids.size();
  EXPECT_EQ(validator.list_submitted_ids(), expected_ids);
}

}  // namespace
}  // namespace furrow::gateway
