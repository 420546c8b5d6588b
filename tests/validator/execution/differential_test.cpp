// Three validators execute the same seeded chain and must compute equal headers, which cover the events and the state:
//
//   reference: one thread, no forks, never restored;
//   parallel:  1 to 8 threads, small windows, colliding hashes, discarded forks, and commits while a block is open;
//   restored:  replaced by a snapshot after about every third block.
//
// Another thread compares the queries of the parallel validator's committed views with those of the reference.
#include <gtest/gtest.h>

#include <future>

#include "block_generator.h"
#include "common/thread_pool.h"
#include "execution_harness/harness.h"

namespace furrow::execution {
namespace {

using namespace exchange;

bool have_equal_queries(const SharedState& actual_state, const SharedState& expected_state) {
  const ExchangeReader& actual = actual_state->get_exchange();
  const ExchangeReader& expected = expected_state->get_exchange();
  bool is_equal = actual.get_totals() == expected.get_totals();
  for (const MarketInfo& market : expected.list_markets())
    is_equal &= actual.find_book(market.market, 50) == expected.find_book(market.market, 50);
  for (AccountId id; id.value < expected.get_totals().account_count; ++id.value) {
    const OrderPage page = expected.list_open_orders(id, {}, 20);
    is_equal &= actual.find_account(id) == expected.find_account(id) && actual.list_open_orders(id, {}, 20) == page;
    for (const OrderInfo& order : page.orders) is_equal &= actual.find_order(order.order_id) == order;
  }
  return is_equal;
}

// The number of events by name, and of the other things that the seeds must cover.
using Counts = std::map<std::string_view, std::int64_t>;

class DifferentialRun {
 public:
  DifferentialRun(std::uint64_t seed, Counts& counts) : seed_{seed}, counts_{counts} {}

  void run_blocks(std::size_t block_count) {
    for (std::size_t index = 0; index < block_count && !testing::Test::HasFailure(); ++index) {
      SCOPED_TRACE(fmt::format("seed={} block_index={}", seed_, index));
      execute_fork();
      execute_block();
      if (generator_.draw_chance(30)) restore_snapshot();
      for (Harness* validator : {&reference_, &parallel_, restored_.get()}) validator->sent.clear();
    }
    finish_query_check();
    counts_["parallel_blocks"] += parallel_.get_counter("execution_parallel_blocks_total");
  }

 private:
  void finish_query_check() { EXPECT_TRUE(!query_check_.valid() || query_check_.get()) << "seed=" << seed_; }

  void run_parallel_steps() {
    for (auto count = generator_.draw_below(12); count > 0; --count) parallel_.run_step();
    for (; uncommitted_states_.size() > generator_.draw_below(6); uncommitted_states_.pop_front()) {
      parallel_.deliver_message(CommitBlock{make_certificate(uncommitted_states_.front()->get_header())});
      if (!generator_.draw_chance(25)) continue;
      finish_query_check();
      query_check_ =
          std::async(std::launch::async, have_equal_queries, parallel_.get_state(), uncommitted_states_.front());
    }
  }

  void execute_fork() {
    for (ExecutionHeader parent = reference_.get_state()->get_header(); generator_.draw_chance(25);) {
      const FullBlock fork = generator_.draw_block(parent);
      parallel_.deliver_message(ExecuteBlock{fork});
      run_parallel_steps();
      if (generator_.draw_chance(40)) parallel_.run_until_idle();
      parent = {.height = fork.block->height, .block_id = fork.block.get_digest(), .time_ms = fork.block->time_ms};
    }
  }

  void execute_block() {
    const FullBlock block = generator_.draw_block(reference_.get_state()->get_header());
    const ExecutionHeader expected_header = reference_.execute_block(block);
    count_events();
    reference_.commit_block(expected_header);
    parallel_.deliver_message(ExecuteBlock{block});
    run_parallel_steps();
    parallel_.run_until_idle();
    ASSERT_EQ(parallel_.execute_block(block), expected_header) << "parallel";
    ASSERT_EQ(restored_->execute_block(block), expected_header) << "restored";
    restored_->commit_block(expected_header);
    uncommitted_states_.push_back(reference_.get_state());
    generator_.last_order_id = reference_.get_state()->get_exchange().get_totals().last_order_id;
  }

  void restore_snapshot() {
    const SharedState source = (generator_.draw_chance(50) ? reference_ : *restored_).get_state();
    const ExecutionHeader& header = source->get_header();
    restored_ = std::make_unique<Harness>(chain_, verifier_, generator_.draw_chance(30) ? options_ : Options{},
                                          header.height.value);
    const auto snapshot = source->create_snapshot();
    restored_->deliver_message(BeginSnapshotRestore{make_certificate(header), snapshot->read_manifest()});
    for (std::uint32_t index = 0; index < snapshot->get_chunk_count(); ++index)
      restored_->deliver_message(RestoreSnapshotChunk{header.height, index, snapshot->read_chunk(index)});
    restored_->run_until_idle();
    ASSERT_EQ(restored_->get_state()->get_header(), header);
    ASSERT_TRUE(have_equal_queries(restored_->get_state(), reference_.get_state()));
  }

  void count_events() {
    const auto pages = reference_.list_messages<GatewayInput, ShadowExecuted>().back().pages;
    for_each_encoded<Receipt>(pages->bytes, [&](const Receipt& receipt) {
      for_each_encoded<Event>(receipt.encoded_events, [&](const Event& event) {
        std::visit([&]<typename Type>(const Type&) { ++counts_[Type::kName]; }, event);
      });
    });
  }

  std::uint64_t seed_;
  Counts& counts_;
  BlockGenerator generator_{seed_};
  Chain chain_ = generator_.draw_chain();
  StubVerifier verifier_;
  std::size_t thread_count_ = 1 + (seed_ % TaskRunner::kMaxThreadCount);
  Options options_{.actions_per_step = generator_.draw_one_of<std::size_t>({1, 30, 2'048}),
                   .actions_per_window = generator_.draw_one_of<std::size_t>({1, 4, 16, 64}),
                   .min_parallel_action_count = generator_.draw_one_of<std::size_t>({0, 0, 50}),
                   .min_parallel_actions_per_s = 0,
                   .executor_runner = std::make_shared<ThreadPool>(thread_count_, "executor"),
                   .hasher_runner = std::make_shared<ThreadPool>((thread_count_ + 1) / 2, "hasher"),
                   .derived_state = kCheckedDerivedState};
  Harness reference_{chain_, verifier_, {}, 1};
  Harness parallel_{chain_, verifier_, options_, seed_};
  std::unique_ptr<Harness> restored_ = std::make_unique<Harness>(chain_, verifier_, options_, 3);
  std::deque<SharedState> uncommitted_states_;  // Of reference_, for the blocks that parallel_ has not committed.
  std::future<bool> query_check_;
};

// FURROW_SEED_COUNT selects a longer run.
TEST(DifferentialTest, ThreadsForksAndRestoresGiveEqualHeaders) {
  const char* const seed_count_text = std::getenv("FURROW_SEED_COUNT");
  const std::uint64_t seed_count =
      seed_count_text != nullptr ? std::stoull(seed_count_text) : TaskRunner::kMaxThreadCount;
  Counts counts;
  for (std::uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed)
    DifferentialRun{seed, counts}.run_blocks(120);
  for (const std::string_view name :
       {Fill::kName, AccountLiquidated::kName, FundingApplied::kName, OrderCancelled::kName, SessionAdvanced::kName})
    EXPECT_GT(counts[name], 0) << name;
  EXPECT_GT(counts["parallel_blocks"], 0);
  for (const auto& [name, count] : counts) RecordProperty(std::string{name}, fmt::to_string(count));
}

}  // namespace
}  // namespace furrow::execution
