#include "gateway/message_handler.h"

#include <gmock/gmock.h>

#include "component_support/test_network.h"
#include "gateway/transport/frame_json.h"

namespace furrow::gateway {
namespace {

class RecordingClient final : public Client {
 public:
  using Client::Client;

  [[nodiscard]] bool is_open() const override { return true; }
  [[nodiscard]] FrameFormat get_format() const override { return FrameFormat::json; }
  void send_shared_frame(OutgoingFrame& frame) override { frames.push_back(frame.get_frame()); }
  [[nodiscard]] bool is_drained() const override { return true; }
  void wait_until_drained(std::function<void()> /*resume*/) override {}

  std::vector<ServerFrame> frames;
};

// No thread is started: the test runs the jobs.
class MessageHandlerTest : public testing::Test, private Outbox {
 protected:
  void send_envelope(Envelope /*envelope*/) override {}
  void send_to_peers(std::span<const PeerIndex> /*peers*/, PeerMessage /*message*/) override {}
  void stop_validator(StopReason /*reason*/, Error error) override { FAIL() << error.message; }

  TestNetwork network{4};
  MetricRegistry registry;
  WorkerPool pool{"test", 1, ThreadPriority::throughput};
  SharePointer root = std::make_shared<Share>();
  Environment environment{.context = {network.chain, 0, network.signers[0], *network.verifier, *this, registry, 1},
                          .listener_share = root,
                          .scheduler = {pool.get_context(), root},
                          .parser = {{pool, pool}, root, QueueId::parser},
                          .queries = {{pool, pool}, root, QueueId::queries},
                          .scans = {{pool, pool}, root, QueueId::scans},
                          .commit_clock = CommitClock{network.chain.get_genesis()}};
  PendingBlocks pending_blocks;
  RequestMetrics metrics{registry};
  LookupScheduler lookups{environment};
  AdmissionPolicy policy{environment};
  RequestTracker tracker{environment, pending_blocks, policy, lookups, metrics};
  RequestVerifier verifier{environment, {pool, pool}, {}};
  RequestSubmitter submitter{environment, tracker, policy, verifier, lookups, metrics};
  StreamHub streams{environment, pending_blocks};
  MessageHandler handler{environment, submitter, tracker, streams};
  std::shared_ptr<RecordingClient> client = std::make_shared<RecordingClient>(root->add_connection("a"));
  std::string content = R"({"type": "configure", "book_interval_ms": 7})" + std::string(kMaxInlineJsonBytes, ' ');
};

TEST_F(MessageHandlerTest, CountsNoParserJobTowardsTheQueryLimit) {
  environment.options.max_queued_queries = 4;
  for (int index = 0; index < 8; ++index) handler.handle_message({client, content, false}, [] {});
  EXPECT_TRUE(environment.can_queue_job(*root->add_connection("b")));
  pool.get_context().poll();
}

// A connection that closes frees its input at once.
TEST_F(MessageHandlerTest, ReadsNoConnectionBufferOnTheParserThread) {
  handler.handle_message({client, content, false}, [] {});
  std::ranges::fill(content, 'x');
  pool.get_context().poll();
  EXPECT_TRUE(client->frames.empty());
  EXPECT_EQ(client->get_settings().book_interval_ms, 7);
}

using EnvironmentTest = MessageHandlerTest;

TEST_F(EnvironmentTest, DetectsASuspensionThatStoppedTheMonotonicClock) {
  Instant now{MonotonicTime{}, 1'800'000'000'000};
  environment.heartbeat_time = now;
  EXPECT_FALSE(environment.has_been_paused(now));
  now.unix_ms += 60'000;
  EXPECT_TRUE(environment.has_been_paused(now));
}

}  // namespace
}  // namespace furrow::gateway
