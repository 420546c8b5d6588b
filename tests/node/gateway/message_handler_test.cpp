#include "gateway/message_handler.h"

#include "environment_fixture.h"

namespace furrow::gateway {
namespace {

class MessageHandlerTest : public EnvironmentTest {
 protected:
  PendingBlocks pending_blocks;
  RequestMetrics metrics{registry};
  LookupScheduler lookups{environment};
  AdmissionPolicy policy{environment};
  RequestTracker tracker{environment, pending_blocks, policy, lookups, metrics};
  RequestVerifier verifier{environment, {pool, pool}, {}};
  RequestSubmitter submitter{environment, tracker, policy, verifier, lookups, metrics};
  QueryBarrier barrier{environment};
  StreamHub streams{environment, barrier, pending_blocks};
  MessageHandler handler{environment, submitter, tracker, streams};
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

using JobQueueTest = EnvironmentTest;

TEST_F(JobQueueTest, GivesAWorkerOneLargeJobOrSeveralSmallOnes) {
  for (const auto& [size, expected_count] : {std::pair{JobSize::large, 1}, {JobSize::small, 16}}) {
    int started_count = 0;
    int finished_count = 0;
    const auto make_work = [&] {
      ++started_count;
      return [] { return 1; };
    };
    for (int index = 0; index < 40; ++index)
      environment.queries.queue_job(client->get_share(), make_work, [&](int count) { finished_count += count; }, size);
    EXPECT_EQ(started_count, expected_count);
    pool.get_context().poll();
    EXPECT_EQ(finished_count, 40);
  }
}

using HeightPollerTest = EnvironmentTest;

TEST_F(HeightPollerTest, CountsASuspensionThatStoppedTheMonotonicClock) {
  HeightPoller& poller = environment.height_poller;
  environment.linked_validators = {1, 2};
  Instant now{MonotonicTime{}, 1'800'000'000'000};
  NextDeadline deadline{now.monotonic};
  const HeightResponse heights{0, Height{}, Height{}};
  ASSERT_TRUE(poller.request_refresh(now.monotonic));
  poller.advance({}, heights, now, deadline);
  for (const PeerIndex peer : {1, 2}) poller.handle_response(peer, heights);
  poller.advance({}, heights, now, deadline);
  EXPECT_EQ(poller.get_confirmation_age(HeightPoller::Rule::quorum, now), Duration{});
  now.unix_ms += 60'000;
  EXPECT_EQ(poller.get_confirmation_age(HeightPoller::Rule::quorum, now), std::chrono::minutes{1});
}

}  // namespace
}  // namespace furrow::gateway
