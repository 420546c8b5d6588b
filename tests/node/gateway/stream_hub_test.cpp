#include "gateway/streams/stream_hub.h"

#include "environment_fixture.h"
#include "gateway_test_fixture.h"
#include "storage/posix_file_system.h"

namespace furrow::gateway {
namespace {

class StreamHubTest : public EnvironmentTest {
 protected:
  StreamHubTest() {
    environment.results = std::make_shared<ResultsReader>(chain_source.get_history(), index);
    environment.state = chain_source.make_state();
  }

  std::shared_ptr<RecordingClient> add_subscriber(const std::string& address,
                                                  const SubscribeFrame& frame = {TradeStream{}, Height{1}}) {
    const auto subscriber = std::make_shared<RecordingClient>(root->add_connection(address));
    streams.add_subscription(subscriber, frame);
    return subscriber;
  }

  // Has one fill, whose trade_id is the height.
  void commit_block() {
    const Height previous_height = environment.get_committed_height();
    const Height height = chain_source.append_block({{{}, {make_fill(previous_height.value + 1)}}}).height;
    environment.state = chain_source.make_state();
    streams.handle_committed_blocks(std::array{*chain_source.get_history()->read_results(height)}, previous_height);
  }

  // No step of a subscriber can run within another step.
  void commit_while_busy(std::size_t block_count) {
    bool has_committed = false;
    environment.scheduler.run_function(client->get_share(), [&] {
      for (std::size_t block_index = 0; block_index < block_count; ++block_index) commit_block();
      has_committed = true;
    });
    while (!has_committed) pool.get_context().poll_one();
  }

  void expect_every_fill(const RecordingClient& subscriber) const {
    ASSERT_EQ(subscriber.frames.size(), 1 + environment.get_committed_height().value);
    for (std::uint64_t height = 1; height < subscriber.frames.size(); ++height)
      ASSERT_THAT(std::get<StreamFrame>(subscriber.frames[height]).events, ElementsAre(make_fill(height)));
  }

  std::vector<std::shared_ptr<RecordingClient>> add_book_subscribers(std::size_t subscriber_count) {
    std::vector<std::shared_ptr<RecordingClient>> subscribers(subscriber_count);
    std::ranges::generate(subscribers, [&] { return add_subscriber("b", {BookStream{}, Height{1}}); });
    return subscribers;
  }

  // Each fill takes 2 from one level.
  void expect_every_book_change(const RecordingClient& subscriber) const {
    Height cursor{1};
    for (const ServerFrame& any_frame : std::span{subscriber.frames}.subspan(1)) {
      const auto& frame = std::get<StreamFrame>(any_frame);
      ASSERT_EQ(frame.from_height, cursor);
      ASSERT_EQ(-frame.book_changes.at(0).quantity_change, 2 * (frame.height.value + 1 - cursor.value));
      cursor = frame.height + 1;
    }
    ASSERT_EQ(cursor, environment.get_committed_height() + 1);
  }

  [[nodiscard]] std::int64_t count_restarts() {
    return registry.get_counter("gateway_stream_restarts_total", "").get();
  }

  FakeValidator chain_source;
  TemporaryDirectory index_directory;
  history_index::Index index{*storage::open_posix_file_system(index_directory.get_path()), 0, 1, registry};
  PendingBlocks pending_blocks;
  QueryBarrier barrier{environment};
  StreamHub streams{environment, barrier, pending_blocks};
};

TEST_F(StreamHubTest, SubscriberThatIsBehindReadsTheLogAndThenTheHistory) {
  const auto subscriber = add_subscriber("b");
  commit_while_busy(BlockLog::kMaxBlockCount);
  pool.get_context().poll();
  expect_every_fill(*subscriber);
  EXPECT_EQ(count_restarts(), 0);

  // The commits do nothing for it, however far behind it is.
  commit_while_busy(2 * BlockLog::kMaxBlockCount);
  EXPECT_EQ(count_restarts(), 0);
  pool.get_context().poll();
  EXPECT_EQ(count_restarts(), 1);
  commit_block();
  pool.get_context().poll();
  expect_every_fill(*subscriber);
}

TEST_F(StreamHubTest, ManySubscribersOfOneAddressDelayOnlyThemselves) {
  constexpr std::size_t kBlockCount = 200;
  std::vector<std::shared_ptr<RecordingClient>> subscribers(300);
  std::ranges::generate(subscribers, [&] { return add_subscriber("b"); });
  const auto other = add_subscriber("c");
  commit_while_busy(kBlockCount);
  while (other->frames.size() <= kBlockCount) ASSERT_EQ(pool.get_context().poll_one(), 1);
  EXPECT_TRUE(std::ranges::any_of(subscribers,
                                  [](const auto& subscriber) { return subscriber->frames.size() <= kBlockCount; }));
  pool.get_context().poll();
  for (const auto& subscriber : subscribers) expect_every_fill(*subscriber);
  EXPECT_EQ(chain_source.get_history_read_count(), kBlockCount);
}

TEST_F(StreamHubTest, CongestedBookSubscribersGetOneSumOfTheBlocksThatTheyLack) {
  const auto subscribers = add_book_subscribers(1'000);
  commit_while_busy(20);
  pool.get_context().poll();
  for (const auto& subscriber : subscribers) expect_every_book_change(*subscriber);
  // The congestion ends before the last ones have their turn.
  EXPECT_GT(std::ranges::count(subscribers, 2, [](const auto& subscriber) { return subscriber->frames.size(); }), 700);
}

TEST_F(StreamHubTest, OvertakenBookSubscribersGetSumsFromTheHistory) {
  constexpr std::size_t kBlockCount = BlockLog::kMaxBlockCount + 100;
  const auto subscribers = add_book_subscribers(20);
  commit_while_busy(kBlockCount);
  pool.get_context().poll();
  EXPECT_EQ(count_restarts(), subscribers.size());
  for (const auto& subscriber : subscribers) {
    expect_every_book_change(*subscriber);
    ASSERT_GT(std::get<StreamFrame>(subscriber->frames.at(1)).height, Height{100});
  }
}

TEST_F(StreamHubTest, SingleOvertakenBookSubscriberGetsAFrameForEachBlock) {
  constexpr std::size_t kBlockCount = BlockLog::kMaxBlockCount + 100;
  const auto subscriber = add_book_subscribers(1).front();
  commit_while_busy(kBlockCount);
  pool.get_context().poll();
  EXPECT_EQ(count_restarts(), 1);
  expect_every_book_change(*subscriber);
  EXPECT_EQ(subscriber->frames.size(), 1 + kBlockCount);
}

TEST_F(StreamHubTest, ScanJobWithoutWorkNeedsNoWorker) {
  using Work = std::function<int()>;
  std::vector<int> results;
  environment.scans.pause_jobs();
  for (int index = 0; index <= 100; ++index) {
    environment.scans.queue_job(
        client->get_share(), [index] { return index < 100 ? Work{} : [index] { return index; }; },
        [&](int result) { results.push_back(result); });
  }
  environment.scans.resume_jobs();
  EXPECT_EQ(pool.get_context().poll(), 2);  // The last job's work and its completion.
  EXPECT_THAT(results, ElementsAre(100));
}

TEST_F(StreamHubTest, ResumesFromTheLogOnlyIfItHasTheStreamsContent) {
  add_book_subscribers(1);
  commit_while_busy(10);
  const auto book_subscriber = add_book_subscribers(1).front();
  pool.get_context().poll();
  expect_every_book_change(*book_subscriber);
  EXPECT_EQ(chain_source.get_history_read_count(), 10);

  const auto trade_subscriber = add_subscriber("c");
  pool.get_context().poll();
  expect_every_fill(*trade_subscriber);
}

}  // namespace
}  // namespace furrow::gateway
