#include <gtest/gtest.h>

#include "node/component_runner.h"

namespace furrow::node {
namespace {

Batch make_batch(PeerIndex author) { return Batch{BatchContent{.author = author, .requests = Bytes(kMebibyte)}}; }

// The runner has no thread, so its inbox is never read.
template <typename Input>
struct StalledComponent {
  std::int64_t count_queued_messages() {
    return metrics.get_gauge("component_queue_messages", "", R"(component="test")").get();
  }

  MetricRegistry metrics;
  ComponentRunner<Input> runner{"test", ThreadPriority::latency, metrics};
};

TEST(InboxLimitTest, StalledLogWriterDropsEarlyBatchesButNoRecord) {
  StalledComponent<StorageInput> component;
  const Batch batch = make_batch(0);
  for (int index = 0; index < 1000; ++index) component.runner.push_message(StoreBatch{batch});
  EXPECT_EQ(component.count_queued_messages(), 128);
  EXPECT_EQ(component.metrics.get_counter("component_dropped_hints_total", "", R"(component="test")").get(), 872);
  component.runner.push_message(PersistSafety{});
  EXPECT_EQ(component.count_queued_messages(), 129);
}

TEST(InboxLimitTest, StalledExecutorDropsEarlyBatchesButNotTheEndOfADeferral) {
  StalledComponent<ExecutionInput> component;
  const Batch deferred_batch = make_batch(0);
  const Batch batch = make_batch(1);
  component.runner.push_message(PrepareBatch{deferred_batch, PrepareBatch::Mode::defer});
  for (int index = 0; index < 1000; ++index) component.runner.push_message(PrepareBatch{batch});
  component.runner.push_message(PrepareBatch{batch, PrepareBatch::Mode::defer});
  component.runner.push_message(PrepareBatch{batch, PrepareBatch::Mode::trust});
  EXPECT_EQ(component.count_queued_messages(), 128);
  component.runner.push_message(PrepareBatch{deferred_batch, PrepareBatch::Mode::trust});
  EXPECT_EQ(component.count_queued_messages(), 129);
}

TEST(InboxLimitTest, StalledConsensusKeepsOneCopyOfAChangeAndFewOfEachSigner) {
  StalledComponent<ConsensusInput> component;
  for (int index = 0; index < 1000; ++index) component.runner.push_message(SubmitChange{{{.deadline_ms = 1}}});
  EXPECT_EQ(component.count_queued_messages(), 1);
  for (UnixTimeMs deadline_ms = 0; deadline_ms < 1000; ++deadline_ms)
    component.runner.push_message(SubmitChange{{{.sole_operator = 0, .deadline_ms = deadline_ms}}});
  EXPECT_EQ(component.count_queued_messages(), 17);
  component.runner.push_message(SubmitChange{{{.deadline_ms = 2}}});
  component.runner.push_message(SubmitChange{{{.sole_operator = 1}}});
  EXPECT_EQ(component.count_queued_messages(), 19);
}

TEST(InboxLimitTest, TakenMessagesNoLongerCount) {
  MetricRegistry metrics;
  InboxLimit<StorageInput> limit{"", metrics};
  const StorageInput hint = StoreBatch{make_batch(0)};
  for (std::size_t index = 0; index <= InboxLimit<StorageInput>::kMaxMessageCount; ++index) {
    ASSERT_TRUE(limit.admit_message(hint));
    ASSERT_TRUE(limit.admit_message(RetainHistory{}));
    limit.release_messages(0);
  }
}

TEST(InboxLimitDeathTest, NotificationsAboveTheLimitAbortButPeersMessagesDoNot) {
  StalledComponent<AuthenticatorInput> component;
  for (std::size_t index = 0; index < InboxLimit<AuthenticatorInput>::kMaxMessageCount; ++index)
    component.runner.push_message(LinkChanged{});
  component.runner.push_message(FromPeer<ConsensusPeerMessage>{});
  EXPECT_DEATH(component.runner.push_message(LinkChanged{}), "test.* is stalled: its inbox exceeds 262144 messages");
}

}  // namespace
}  // namespace furrow::node
