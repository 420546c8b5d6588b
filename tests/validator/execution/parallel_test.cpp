#include <random>

#include "common/thread_pool.h"
#include "execution_fixture.h"

namespace furrow::execution {
namespace {

// Runs the tasks on the calling thread, in a random order and with random thread indexes.
class ShufflingRunner final : public TaskRunner {
 public:
  explicit ShufflingRunner(std::size_t thread_count) : thread_count_{thread_count}, random_{thread_count} {}

  [[nodiscard]] std::size_t get_thread_count() const override { return thread_count_; }
  void run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& run_task) override {
    std::vector<std::size_t> indexes(task_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random_);
    for (const std::size_t index : indexes) {
      thread_index = index == 0 ? 0 : random_() % thread_count_;
      run_task(index);
    }
    thread_index = 0;
  }

 private:
  std::size_t thread_count_;
  std::mt19937_64 random_;
};

// validator_ has one thread. The parameter is the thread count of its peer.
class ParallelTest : public ExecutionFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr std::uint32_t kAccountCount = 10'000;

  // The state is large enough for several hashing tasks.
  ParallelTest()
      : ExecutionFixture{{}, {.workload = {.account_count = kAccountCount, .resting_order_count = 20'000}}} {}

  // Returns the workload's flow, mixed with the requests that make the stages of a block depend on one another.
  FullBlock generate_block(const Block& parent) {
    const UnixTimeMs time_ms = factory_.get_child_time(parent);
    std::vector<EncodedRequest> requests = factory_.generate_flow(time_ms, 1 + (random_() % 2'000));
    const auto insert_request = [&](const EncodedRequest& request) {
      requests.insert(requests.begin() + static_cast<std::ptrdiff_t>(random_() % requests.size()), request);
    };
    for (std::size_t count = random_() % 100; count > 0; --count) {
      sent_requests_.push_back(factory_.make_request(draw_key(), {draw_action(time_ms), draw_action(time_ms)},
                                                     time_ms + BlockFactory::kLifetimeMs));
      insert_request(sent_requests_.back());
      if (random_() % 4 == 0) insert_request(sent_requests_.back());
      if (random_() % 4 == 0) insert_request(sent_requests_[random_() % sent_requests_.size()]);
    }
    return factory_.make_block(parent, requests);
  }

  void expect_equal_results(const std::shared_ptr<TaskRunner>& runner, std::size_t actions_per_window) {
    Harness peer = make_peer({.actions_per_step = 64,
                              .actions_per_window = actions_per_window,
                              .min_parallel_action_count = 300,
                              .min_parallel_actions_per_s = 0,
                              .executor_runner = runner,
                              .hasher_runner = runner});
    for (int round = 0; round < 12; ++round) {
      if (round % 6 == 0) restore_snapshot(peer);
      // The peer abandons one executed block, and one that is often unfinished.
      const FullBlock fork = generate_block(tip_);
      peer.execute_block(fork);
      peer.deliver_message(ExecuteBlock{generate_block(fork.block)});
      for (std::size_t count = random_() % 12; count > 0; --count) peer.run_step();

      const FullBlock block = generate_block(tip_);
      const ExecutionHeader expected_header = commit_child(block);
      ASSERT_EQ(peer.execute_block(block), expected_header) << "round " << round;
      peer.commit_block(expected_header);
    }
    EXPECT_EQ(peer.get_counter("execution_parallel_blocks_total") > 0, runner->get_thread_count() > 1);
  }

 private:
  // The peer receives all chunks before it advances.
  void restore_snapshot(Harness& peer) {
    const ExecutionHeader header = commit_child(generate_block(tip_));
    const auto snapshot = validator_.get_state()->create_snapshot();
    peer.deliver_message(BeginSnapshotRestore{make_certificate(header), snapshot->read_manifest()});
    for (std::uint32_t index = 0; index < snapshot->get_chunk_count(); ++index) {
      for (const Bytes& chunk : {Bytes{1}, snapshot->read_chunk(index), snapshot->read_chunk(index)}) {
        if (index % 3 == 0 || chunk.size() > 1) peer.deliver_message(RestoreSnapshotChunk{header.height, index, chunk});
      }
    }
    peer.run_until_idle();
    ASSERT_EQ(peer.get_state()->get_header(), header);
  }

  // Half of these keys have no account until a transfer creates it.
  PublicKey draw_key() { return BlockFactory::get_account_key(kAccountCount - 10 + (random_() % 20)); }

  exchange::Action draw_action(UnixTimeMs time_ms) {
    using namespace exchange;
    const ClientOrderId id{random_() % 16};
    const Price price{static_cast<std::uint32_t>(99'000 + (random_() % 1'100))};
    const OrderId last_order_id = validator_.get_state()->get_exchange().get_totals().last_order_id;
    const std::vector<Action> actions{
        PlaceOrder{{}, Side::buy, price, Quantity{2}, id, TimeInForce::post_only},
        PlaceOrder{{}, Side::buy, price, Quantity{2}, id, TimeInForce::good_till_cancel},
        PlaceOrder{{}, Side::buy, price, Quantity{2}, id, TimeInForce::post_only, false, time_ms + 300},
        ReplaceOrder{id, price, Quantity{3}},
        CancelOrder{ClientOrderId{random_() % 8}},
        CancelOrderById{last_order_id + (random_() % 100)},
        CancelAll{},
        CancelAllInMarket{},
        Transfer{draw_key(), 50'000'000}};
    return actions[random_() % actions.size()];
  }

  std::mt19937_64 random_{GetParam()};
  std::vector<EncodedRequest> sent_requests_;
};

TEST_P(ParallelTest, ThreadPoolGivesTheHeadersOfOneThread) {
  expect_equal_results(std::make_shared<ThreadPool>(GetParam(), "test"), 8 * GetParam());
}

TEST_P(ParallelTest, CommitsAndShutdownInterruptABlockWhoseStagesAreRunning) {
  Harness peer = make_peer({.actions_per_step = 64,
                            .actions_per_window = 4,
                            .min_parallel_action_count = 0,
                            .min_parallel_actions_per_s = 0,
                            .executor_runner = std::make_shared<ThreadPool>(GetParam(), "test")});
  peer.process_message(get_history());
  ExecutionHeader parent_header = validator_.get_state()->get_header();
  const auto begin_block = [&](const FullBlock& block) {
    peer.deliver_message(ExecuteBlock{block});
    for (int step = 0; step < 6; ++step) ASSERT_TRUE(peer.run_step());
  };
  for (int round = 0; round < 4; ++round) {
    const FullBlock block = factory_.generate_flow_block(tip_, 1'000);
    const ExecutionHeader expected_header = commit_child(block);
    begin_block(block);
    peer.deliver_message(CommitBlock{make_certificate(parent_header)});
    ASSERT_EQ(peer.get_state()->get_header(), parent_header);
    ASSERT_EQ(peer.execute_block(block), expected_header);
    parent_header = expected_header;
  }
  begin_block(factory_.generate_flow_block(tip_, 1'000));
}

using TaskOrderTest = ParallelTest;

TEST_P(TaskOrderTest, AnyTaskOrderGivesTheHeadersOfOneThread) {
  expect_equal_results(std::make_shared<ShufflingRunner>(GetParam()), GetParam());
}

using ParallelThresholdTest = ExecutionFixture;

TEST_F(ParallelThresholdTest, OnlyLargeBlocksAtAHighRateOrInABacklogUseSeveralThreads) {
  // Blocks are 250 ms apart, so the rate is that of 400 actions in a block.
  bool has_idle_core = true;
  Harness peer = make_peer({.min_parallel_action_count = 100,
                            .min_parallel_actions_per_s = 1'600,
                            .has_idle_core = [&] { return has_idle_core; },
                            .executor_runner = std::make_shared<ShufflingRunner>(2)});
  peer.process_message(get_history());
  const auto count_parallel_blocks = [&](std::size_t block_count, std::size_t action_count) {
    const std::int64_t old_count = peer.get_counter("execution_parallel_blocks_total");
    for (; block_count > 0; --block_count) {
      const FullBlock block = factory_.generate_flow_block(tip_, action_count);
      tip_ = block.block;
      peer.deliver_message(ExecuteBlock{block});
    }
    peer.run_until_idle();
    return peer.get_counter("execution_parallel_blocks_total") - old_count;
  };
  EXPECT_EQ(count_parallel_blocks(3, 60), 0);
  EXPECT_EQ(count_parallel_blocks(1, 300), 0);
  EXPECT_EQ(count_parallel_blocks(3, 300), 2);
  EXPECT_EQ(count_parallel_blocks(1, 450), 1);
  has_idle_core = false;
  EXPECT_EQ(count_parallel_blocks(1, 450), 0);
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, TaskOrderTest, testing::Values(2, 5));
INSTANTIATE_TEST_SUITE_P(ThreadCounts, ParallelTest, testing::Range(std::size_t{1}, TaskRunner::kMaxThreadCount + 1));

}  // namespace
}  // namespace furrow::execution
