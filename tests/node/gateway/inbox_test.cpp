#include "gateway/inbox.h"

#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using InboxTest = GatewayTest;

TEST_F(InboxTest, StaysBoundedWhileTheGatewayIsStalledAndLosesNoResult) {
  constexpr std::uint64_t kBlockCount = 3 * Inbox::kMaxCommitCount;
  const EncodedRequest request = submit_accepted_request();
  TestWebSocket subscriber{port};
  subscriber.send_frame(SubscribeFrame{TradeStream{}});
  std::ignore = subscriber.receive_frame<SubscribedFrame>();
  {
    const auto stall = validator.stall_gateway();
    for (std::uint64_t height = 1; height <= kBlockCount; ++height) {
      validator.deliver_message(ConsensusStatus{.is_recovering = false, .committed_height = {height}});
      validator.execute_shadow_block({height}, {}, {});
      validator.commit_block({{height == 5 ? std::optional{request.id} : std::nullopt, {make_fill(height)}}});
      ASSERT_LE(validator.get_gauge("gateway_inbox_messages"), 4 * (Inbox::kMaxCommitCount + 2));
    }
  }
  EXPECT_EQ(verify_proof(client.receive_frame<CommittedFrame>()), Height{5});
  for (std::uint64_t height = 1; height <= kBlockCount; ++height)
    ASSERT_THAT(subscriber.receive_frame<StreamFrame>().events, ElementsAre(make_fill(height)));
}

TEST_F(InboxTest, LimitsTheSizeOfTheQueuedResults) {
  const std::vector<Event> fills(Inbox::kMaxResultBytes / 4 / encode(make_fill(1)).size() + 1, make_fill(1));
  const auto stall = validator.stall_gateway();
  for (int block_count = 0; block_count < 5; ++block_count) validator.commit_block({{{}, fills}});
  EXPECT_EQ(validator.get_gauge("gateway_inbox_messages"), 2);
}

TEST(InboxWakeupTest, RoutineMessagesWakeOnlyAThreadThatIsNotPolling) {
  const ConsensusStatus healthy{.is_recovering = false, .is_voting = true, .health = ChainHealth::healthy};
  MetricRegistry metrics;
  Inbox inbox{metrics};
  EXPECT_TRUE(inbox.push_message(healthy));
  EXPECT_EQ(inbox.take_messages(false).size(), 1U);
  EXPECT_TRUE(inbox.push_message(healthy));
  EXPECT_EQ(inbox.take_messages(true).size(), 1U);

  EXPECT_FALSE(inbox.push_message(healthy));
  EXPECT_FALSE(inbox.push_message(StateCommitted{}));
  EXPECT_TRUE(inbox.push_message(RequestsAdmitted{}));
  EXPECT_FALSE(inbox.push_message(RequestsAdmitted{}));
  EXPECT_EQ(inbox.take_messages(true).size(), 4U);

  for (const ConsensusStatus& change : {ConsensusStatus{}, healthy}) {
    EXPECT_TRUE(inbox.push_message(change));
    EXPECT_EQ(inbox.take_messages(true).size(), 1U);
  }
}

}  // namespace
}  // namespace furrow::gateway
