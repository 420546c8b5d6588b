#include <future>

#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

constexpr PeerIndex kPeer = 2;

// The follower's upstream is distant, so the follower waits for its answers as long as it ever does.
class DelayedAnswerTest : public testing::Test {
 protected:
  DelayedAnswerTest() {
    follower.deliver_message(LinkChanged{kPeer, true});
    follower.deliver_message(RoundTripsMeasured{std::vector<Duration>(4, std::chrono::seconds{1})});
    follower.set_block_time_to_now();
    follower.commit_block({});
  }

  void expect_upstream_result(const RequestId& request_id, const ReceiptResponse& response) {
    while (std::ranges::count(follower.receive_peer_message<ReceiptRequest>().request_ids, request_id) == 0) {
    }
    follower.deliver_message(FromGatewayPeer{kPeer, response});
    EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(request_id));
  }

  void expect_original_result(const EncodedRequest& request) {
    const Height height = follower.append_block({{request.id}}).height;
    client.send_frame(SubmitFrame{{request.bytes}});
    expect_upstream_result(request.id, follower.make_receipt_response(height));
  }

  FakeValidator follower{{.upstreams = {kPeer}}, 10'000};
  std::uint16_t port = follower.get_gateway().get_listen_port();
  TestWebSocket client{port};
};

TEST_F(DelayedAnswerTest, ResendGetsItsResultWhileOrdersAreRefused) {
  for (const ErrorCode code :
       {ErrorCode::no_quorum, ErrorCode::consensus_stalled, ErrorCode::disk_full, ErrorCode::clock_skew}) {
    follower.deliver_message(AdmissionChanged{code});
    expect_original_result(follower.make_request());
  }
  // Delayed answers keep their order, so no refusal of a resend follows this one.
  const EncodedRequest request = follower.make_request();
  client.send_frame(SubmitFrame{{request.bytes}});
  EXPECT_THAT(client.receive_frame<RefusedFrame>().request_ids, ElementsAre(request.id));
  EXPECT_TRUE(follower.list_submitted_ids().empty());
  follower.commit_block({{request.id}});
  client.expect_no_frame();
}

TEST_F(DelayedAnswerTest, ResendGetsItsResultDespiteItsExpiryOrItsAccount) {
  expect_original_result(follower.make_request(30'000, FakeValidator::kStrangerIndex));
  expect_original_result(follower.make_request(5'000));
}

TEST_F(DelayedAnswerTest, ResendThatTheUpstreamRefusesGetsItsResult) {
  follower.set_mempool_refusal(ErrorCode::overloaded);
  expect_original_result(follower.make_request());
  client.send_frame(SubmitFrame{{follower.make_request().bytes}});
  EXPECT_EQ(client.receive_frame<RefusedFrame>().code, ErrorCode::overloaded);
}

TEST_F(DelayedAnswerTest, ExpiredResendIsNotUnknownWhileOrdersAreRefused) {
  follower.deliver_message(AdmissionChanged{ErrorCode::no_quorum});
  std::this_thread::sleep_for(std::chrono::milliseconds{5});
  expect_original_result(follower.make_request(-1));
}

TEST_F(DelayedAnswerTest, RequestInABlockThatASnapshotSkippedIsNotUnknown) {
  const RequestId request_id = follower.make_request().id;
  const ReceiptResponse response = follower.make_receipt_response(follower.append_block({{request_id}}).height);
  follower.prune_history_below(follower.append_block({}).height);
  follower.announce_restored_state();
  follower.deliver_message(SyncStatus{.is_syncing = false, .is_backfilling = true});
  client.send_frame(WatchFrame{{request_id}});
  expect_upstream_result(request_id, response);

  client.send_frame(WatchFrame{{request_id}});
  std::ignore = follower.receive_peer_message<ReceiptRequest>();
  follower.advance_block_time(600'000);
  follower.commit_block({});
  EXPECT_THAT(client.receive_frame<UnknownFrame>().request_ids, ElementsAre(request_id));
}

TEST_F(DelayedAnswerTest, StatusIsUnknownOnlyIfTheUpstreamHasNoResult) {
  const RequestId request_id = follower.make_request().id;
  const auto fetch_status = [&] {
    return send_get(port, fmt::format("/v1/requests/{}", request_id)).get_field("/type");
  };
  auto status = std::async(std::launch::async, fetch_status);
  const std::uint64_t poll_id = follower.receive_peer_message<HeightRequest>().poll_id;
  follower.deliver_message(FromGatewayPeer{kPeer, HeightResponse{poll_id, Height{1}, Height{1}}});
  EXPECT_EQ(status.get(), "unknown");
  std::ignore = follower.take_peer_messages();
  const Height height = follower.append_block({{request_id}}).height;
  status = std::async(std::launch::async, fetch_status);
  while (!std::holds_alternative<ReceiptRequest>(follower.receive_any_peer_message())) {
  }
  follower.deliver_message(FromGatewayPeer{kPeer, follower.make_receipt_response(height)});
  EXPECT_EQ(status.get(), "committed");
}

TEST_F(DelayedAnswerTest, AdmittedResendReplacesTheRefusal) {
  follower.deliver_message(AdmissionChanged{ErrorCode::no_quorum});
  const EncodedRequest request = follower.make_request();
  client.send_frame(SubmitFrame{{request.bytes}});
  std::ignore = follower.receive_peer_message<ReceiptRequest>();
  follower.deliver_message(AdmissionChanged{});
  client.send_frame(SubmitFrame{{request.bytes}});
  for (int index = 0; index < 2; ++index)
    EXPECT_THAT(client.receive_frame<AcceptedFrame>().request_ids, ElementsAre(request.id));
  follower.commit_block({{request.id}});
  EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(request.id));
}

}  // namespace
}  // namespace furrow::gateway
