// The gateway between execution's release of its state and the moment that the downloaded one is durable.

#include <gtest/gtest-spi.h>

#include <map>
#include <thread>

#include "common/clock.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

class ReleasedStateTest : public GatewayTest {
 protected:
  ReleasedStateTest() { validator.set_block_time_to_now(); }

  // Returns the state of the new block, which only the gateway holds.
  std::weak_ptr<const CommittedState> commit_observed_state(const std::vector<TestReceipt>& receipts = {}) {
    const ExecutionHeader header = validator.append_block(receipts);
    const SharedState state = validator.make_state();
    validator.deliver_message(StateCommitted{state});
    validator.deliver_message(StoreRestoredState{
        std::make_shared<const QuorumCertificate>(certify_header(validator.get_chain(), header)), header});
    return state;
  }

  void release_state() { validator.deliver_message(StateReleased{Height{1'000}}); }
};

TEST_F(ReleasedStateTest, NothingRetainsTheState) {
  const auto state = commit_observed_state();
  client.send_frame(SubscribeFrame{StateStream{exchange::AccountQuery{trader_key}}});
  std::ignore = client.receive_frame<SubscribedFrame>();
  std::ignore = client.receive_any_frame();
  validator.append_block({});
  SharedState unstored_state = validator.make_state();
  const std::weak_ptr observed_state = unstored_state;
  validator.deliver_message(StateCommitted{std::move(unstored_state)});
  release_state();
  EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, ErrorCode::syncing);
  // The frame can overtake the end of the handler and of the stream's last job, which still refer to the states.
  const MonotonicTime deadline = read_monotonic_time() + std::chrono::seconds{30};
  while (!(state.expired() && observed_state.expired()) && read_monotonic_time() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  EXPECT_TRUE(state.expired());
  EXPECT_TRUE(observed_state.expired());
}

TEST_F(ReleasedStateTest, QueriesAndStreamsAreRefusedUntilTheDownloadedStateIsDurable) {
  commit_observed_state();
  const SubscribeFrame subscription{AccountStream{trader_key}, Height{2}};
  client.send_frame(subscription);
  std::ignore = client.receive_frame<SubscribedFrame>();
  release_state();
  const auto ended = client.receive_frame<UnsubscribedFrame>();
  EXPECT_EQ(ended.code, ErrorCode::syncing);
  EXPECT_EQ(ended.from_height, Height{2});

  const std::string account_path = fmt::format("/v1/accounts/{}", trader_key);
  for (int count = 0; count < 2; ++count) {
    client.send_frame(subscription);
    EXPECT_EQ(client.receive_frame<UnsubscribedFrame>().code, ErrorCode::syncing);
    for (const std::string& path : {account_path, std::string{"/v1/proofs/markets/0"}})
      EXPECT_EQ(send_get(port, path).get_field("/code"), "syncing") << path;
    EXPECT_EQ(send_get(port, "/v1/status").get_field("/committed_height"), "1");
    validator.append_block({});
    validator.withhold_commit();
  }
  validator.append_block({});
  validator.announce_restored_state();
  EXPECT_EQ(send_get(port, account_path).status, 200);
}

TEST_F(ReleasedStateTest, StoredBlocksAreServed) {
  validator.commit_block({{validator.make_request(1'000).id}});
  validator.commit_block({});
  std::map<std::string, std::string> expected_bodies;
  for (const char* const suffix : {"1", "2", "2/headers", "1/results", "1/finality"}) {
    const std::string path = fmt::format("/v1/blocks/{}", suffix);
    const auto response = send_get(port, path);
    ASSERT_EQ(response.status, 200) << path;
    expected_bodies[path] = response.body;
  }
  release_state();
  for (const auto& [path, body] : expected_bodies) EXPECT_EQ(send_get(port, path).body, body) << path;
}

// An expected failure: a proof needs the state.
TEST_F(ReleasedStateTest, ProofsAreServed) {
  commit_observed_state();
  release_state();
  const auto response = send_get(port, "/v1/proofs/totals");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(response.status, 503), "response.status");
}

TEST_F(ReleasedStateTest, OrdersAreAdmittedAndNoneIsCalledExpired) {
  const EncodedRequest executed = validator.make_request(-1'000);
  commit_observed_state({{executed.id}});
  release_state();
  client.send_frame(WatchFrame{{executed.id}});
  submit_accepted_request();

  validator.append_block({});
  validator.withhold_commit();
  const EncodedRequest cancel = validator.make_request(30'000, FakeValidator::kTraderIndex, {exchange::CancelAll{}});
  client.send_frame(SubmitFrame{{cancel.bytes}});
  std::ignore = client.receive_frame<AcceptedFrame>();
  EXPECT_EQ(validator.get_last_priority(), RequestPriority::cancel);
}

TEST_F(ReleasedStateTest, CommitThatStorageHadQueuedCallsNoExecutedRequestExpired) {
  const EncodedRequest executed = validator.make_request(1'000);
  validator.commit_block({{executed.id}});
  validator.advance_block_time(2'000);
  const ExecutionHeader header = validator.append_block({});
  validator.deliver_message(StateCommitted{validator.make_state()});
  release_state();
  client.send_frame(WatchFrame{{executed.id}});
  submit_accepted_request();  // Its answer shows that the watch has arrived.

  validator.announce_durable_commit();
  EXPECT_EQ(send_get(port, "/v1/status").get_field("/committed_height"), std::to_string(header.height.value));
  validator.append_block({});
  validator.announce_restored_state();
  EXPECT_TRUE(std::holds_alternative<CommittedFrame>(client.receive_any_frame()));
}

}  // namespace
}  // namespace furrow::gateway
