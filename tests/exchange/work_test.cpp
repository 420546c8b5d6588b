// A block's work is that of its own actions plus a bounded share of background work, whatever the state is.

#include <gtest/gtest-spi.h>

#include "exchange/account_order_index.h"
#include "exchange_fixture.h"
#include "seeded_random.h"

namespace furrow::exchange {
namespace {

constexpr std::uint16_t kMarketCount = 400;
constexpr std::uint32_t kHolderCount = 100;
constexpr std::uint64_t kPositionCount = std::uint64_t{kHolderCount} * kMarketCount;
// These are for a block of 10 ms.
constexpr std::uint64_t kSampleCount = 4;
constexpr std::uint64_t kEventBudget = 40;
constexpr std::uint64_t kVisitBudget = 128 * kEventBudget;
constexpr std::uint64_t kDeleveragingBudget = kVisitBudget / (48 + 16);  // A fill and an AccountLiquidated each.
constexpr std::uint64_t kCancelBudget = 100;

struct BlockWork {
  WorkCounts counts;
  std::vector<Event> events;
};

class WorkTest : public DefaultRulesTest {
 protected:
  // Each holder has a long of $20 in every market, at 10x leverage. Account 0 has the shorts.
  void SetUp() override {
    config_.markets = make_default_config(kMarketCount, kBridgeKey, kOracleKeys).markets;
    config_.resource_prices.min_notional_micros = 0;
    config_.limits.max_liquidation_steps_per_second = kEventBudget * 100 / 4;
    config_.limits.max_bulk_cancels_per_second = kCancelBudget * 100;
    block_interval_ms_ = 10;
    std::vector<Amount> deposits(kHolderCount + 1, 810);
    deposits[0] = 100'000'000;
    start_with_dollars(deposits);
    for (std::uint32_t account = 1; account <= kHolderCount; ++account) {
      for (std::uint16_t market = 0; market < kMarketCount; ++market) add_trade(account, 0, 200, market);
    }
    ASSERT_EQ(count_filled_lots(execute_block()), 200 * kPositionCount);
  }

  void add_prices(const std::vector<std::uint32_t>& prices) {
    UpdateOraclePrices update{block_.time_ms};
    for (std::uint16_t market = 0; market < kMarketCount; ++market)
      update.prices.push_back({{market}, {prices[market]}});
    for (const std::size_t oracle : {0, 1})
      block_.system_requests.push_back({.signer = kOracleKeys[oracle], .actions = {update}});
  }

  // Executes a block, and checks the bounds that hold without actions of traders.
  BlockWork execute_bounded_block() {
    const WorkCounts before = chain_->get_work_counts();
    BlockWork work{.events = chain_->execute_block(block_)};
    chain_->commit_block();
    const WorkCounts after = chain_->get_work_counts();
    work.counts = {after.market_count - before.market_count, after.level_count - before.level_count,
                   after.portfolio_count - before.portfolio_count, after.position_count - before.position_count};
    const std::size_t market_event_count =
        select_events<MarkPriceUpdated>(work.events).size() + select_events<MarketStatusChanged>(work.events).size();
    EXPECT_LE(market_event_count, 2 * kMarketCount);
    std::size_t price_count = 0;
    for (const RequestBody& request : block_.system_requests) price_count += get_request_cost(request) - 1;
    const std::size_t liquidation_count = select_events<AccountLiquidated>(work.events).size();
    const std::size_t cancel_count = select_events<OrderCancelled>(work.events).size();
    EXPECT_LE(liquidation_count, kDeleveragingBudget + 1);
    EXPECT_LE(cancel_count, kCancelBudget);
    EXPECT_EQ(work.events.size(),
              market_event_count + block_.system_requests.size() + (2 * liquidation_count) + cancel_count);
    EXPECT_LE(work.counts.market_count, kSampleCount + price_count + market_event_count);
    EXPECT_LE(work.counts.level_count, 1'000 * kSampleCount);
    EXPECT_LE(work.counts.portfolio_count, kVisitBudget);
    // A liquidation values the positions and then selects one.
    EXPECT_LE(work.counts.position_count, 2 * (kVisitBudget + kMarketCount));
    block_ = {block_.height + 1, block_.time_ms + block_interval_ms_};
    return work;
  }
};

TEST_F(WorkTest, EmptyBlockVisitsOnlyItsSamplesAndAtMost1000LevelsOfEach) {
  constexpr std::uint16_t kDeepMarketCount = 20;
  for (std::uint16_t market = 0; market < kDeepMarketCount; ++market) {
    for (std::uint32_t level = 1; level <= 2'000; ++level)
      add_request(0, {set_market(market, make_order((10'000ULL * market) + level, Side::buy, kMarkPrice + level, 1))});
  }
  execute_block();
  std::uint64_t level_count = 0;
  for (int count = 0; count < 100; ++count) {
    const WorkCounts counts = execute_bounded_block().counts;
    EXPECT_EQ(std::tuple(counts.market_count, counts.portfolio_count, counts.position_count),
              std::tuple(kSampleCount, 0, 0));
    level_count += counts.level_count;
  }
  EXPECT_EQ(level_count, 1'000 * kDeepMarketCount);
}

TEST_F(WorkTest, CrashOfAllMarketsIsSpreadOverBlocks) {
  add_prices(std::vector(kMarketCount, 80'000U));
  int block_count = 0;
  for (; get_market().mark_price.value != 80'000 && !HasFailure(); ++block_count) {
    ASSERT_LT(block_count, 5'000);
    execute_bounded_block();
  }
  EXPECT_GT(block_count, kPositionCount / kDeleveragingBudget);
  EXPECT_THAT(get_account(0).positions, testing::IsEmpty());
}

TEST_F(WorkTest, SimultaneousExpiriesAreSpreadOverBlocks) {
  constexpr std::uint64_t kOrderCount = 100 * kCancelBudget;
  PlaceOrder order = make_order(0, Side::buy, kMarkPrice, 1);
  order.good_till_ms = block_.time_ms + 1;
  for (; order.client_order_id.value < kOrderCount; ++order.client_order_id.value) add_request(0, {order});
  execute_block();
  for (int count = 0; count < 100; ++count) EXPECT_EQ(execute_bounded_block().events.size(), kCancelBudget);
  EXPECT_EQ(get_totals().resting_order_count, 0);
}

using SortingWorkTest = DefaultRulesTest;

// Expected to fail: a known issue. Each action's sorting is bounded, but no budget bounds a block's.
TEST_F(SortingWorkTest, CancelsOfAnEmptyMarketSortABoundedNumberOfOrdersInABlock) {
  constexpr std::uint64_t kMaxCount = AccountOrderIndex::kMaxRecentCount;
  constexpr std::uint64_t kRequestSize = 200;
  constexpr std::uint64_t kSmallOrderCount = 5 * kRequestSize;
  start_with_dollars({100'000'000, 100'000'000});
  for (const std::uint32_t account : {0, 1}) {
    for (std::uint64_t id = 0; id < (account == 0 ? kMaxCount + (2 * kSmallOrderCount) : kSmallOrderCount);) {
      std::vector<Action> orders;
      while (orders.size() < kRequestSize) orders.emplace_back(make_order(id++, Side::buy, 99'000, 200));
      add_request(account, std::move(orders));
    }
  }
  ASSERT_THAT(list_rejections(execute_block()), testing::IsEmpty());
  const std::uint64_t initial_count = chain_->get_work_counts().sorted_order_count;
  for (const std::uint32_t account : {0, 1}) add_request(account, {CancelAllInMarket{{1}}});
  ASSERT_THAT(list_rejections(execute_block()), testing::IsEmpty());
  const std::uint64_t sorted_order_count = chain_->get_work_counts().sorted_order_count - initial_count;
  EXPECT_LE(sorted_order_count, kMaxCount + kSmallOrderCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(sorted_order_count, kMaxCount), "sorted_order_count");
}

TEST_F(WorkTest, RandomWalkOfAllPricesRevaluesEachPositionAtMostOnce) {
  SeededRandom random{1};
  std::vector<std::uint32_t> prices(kMarketCount, kMarkPrice);
  std::uint64_t portfolio_count = 0;
  std::uint64_t position_count = 0;
  for (int count = 0; count < 500; ++count) {
    for (std::uint32_t& price : prices) price += static_cast<std::uint32_t>(random.draw_integer(0, 20)) - 10;
    add_prices(prices);
    const WorkCounts counts = execute_bounded_block().counts;
    portfolio_count += counts.portfolio_count;
    position_count += counts.position_count;
  }
  EXPECT_GT(portfolio_count, 40 * kHolderCount);
  EXPECT_LE(position_count, kPositionCount);
}

}  // namespace
}  // namespace furrow::exchange
