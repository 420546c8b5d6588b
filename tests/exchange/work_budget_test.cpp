#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint32_t kMatchCount = 100;
constexpr std::size_t kRequestWork = 16ULL * kMatchCount;
constexpr std::size_t kPoolWork = 4 * kRequestWork;
constexpr std::size_t kFreeWork = 8;
constexpr std::size_t kShareWork = 7'000 / 32;  // Of an account with $10,000.
constexpr std::uint32_t kTakerCount = 20;
constexpr std::uint32_t kMaker = kTakerCount;
constexpr std::uint32_t kOtherTrader = kTakerCount + 1;

class WorkBudgetTest : public DefaultRulesTest {
 protected:
  void SetUp() override {
    config_.limits.max_matches_per_order = kMatchCount;
    std::vector<Amount> deposits(kOtherTrader + 1, 10'000);
    deposits[kMaker] = 1'000'000;
    start_with_dollars(deposits);
  }

  // Each is worth $10.
  void place_asks(std::uint32_t account, std::uint64_t count, std::uint16_t market = 0) {
    for (std::uint64_t id = 0; id < count; ++id)
      add_request(account, {set_market(market, make_order((2 * id) + market, Side::sell, kMarkPrice, 100))});
    ASSERT_THAT(list_rejections(execute_block()), IsEmpty());
  }
  [[nodiscard]] static PlaceOrder make_sweep(std::uint64_t fill_count, TimeInForce time_in_force) {
    return make_order(0, Side::buy, kMarkPrice, 100 * fill_count, time_in_force);
  }
};

TEST_F(WorkBudgetTest, RequestMakesBoundedFillsAndItsLastSmallOrderStillFills) {
  place_asks(kMaker, 30'000);
  std::vector<Action> actions(kMaxActionsPerRequest, make_sweep(kMatchCount, TimeInForce::immediate_or_cancel));
  actions.back() = make_sweep(kFreeWork, TimeInForce::fill_or_kill);
  const std::vector<Event> events = execute_request(0, actions);
  EXPECT_EQ(select_events<Fill>(events).size(), kRequestWork + (kFreeWork * actions.size()));
  EXPECT_THAT(list_rejections(events), IsEmpty());
}

TEST_F(WorkBudgetTest, BlockMakesBoundedFillsAndAnotherAccountKeepsItsShare) {
  constexpr std::size_t kActionCount = 16;
  place_asks(kMaker, 40'000);
  for (std::uint32_t account = 0; account < kTakerCount; ++account) {
    for (std::size_t count = 0; count < kActionCount; ++count)
      add_request(account, {make_sweep(kMatchCount, TimeInForce::immediate_or_cancel)});
  }
  const std::vector<Event> events = execute_request(kOtherTrader, {make_sweep(kMatchCount, TimeInForce::fill_or_kill)});
  EXPECT_THAT(list_rejections(events), IsEmpty());
  EXPECT_LE(select_events<Fill>(events).size(),
            kPoolWork + (kTakerCount * (kShareWork + (kActionCount * kFreeWork))) + kMatchCount);
}

TEST_F(WorkBudgetTest, RejectedFillOrKillOrdersUseTheWorkOfTheirRequest) {
  place_asks(kMaker, 1'000);
  std::vector<Action> actions(20, make_sweep(kMatchCount + 1, TimeInForce::fill_or_kill));
  actions.emplace_back(make_sweep(kMatchCount, TimeInForce::immediate_or_cancel));
  EXPECT_EQ(select_events<Fill>(execute_request(0, actions)).size(), kFreeWork);
}

TEST_F(WorkBudgetTest, RejectedFillOrKillOrderCostsOneActionForEachStep) {
  place_asks(kMaker, 16);
  const std::uint32_t allowance = get_account(0).allowance_capacity;
  block_.time_ms += 60'000;
  execute_request(0, {make_sweep(17, TimeInForce::fill_or_kill)});
  EXPECT_EQ(get_account(0).remaining_allowance, allowance - 16);
}

TEST_F(WorkBudgetTest, RejectedPostOnlyOrdersUseNoWorkForTheMakersReduceOnlyOrders) {
  execute_trade(kMaker, 0, 10'000);
  for (std::uint64_t id = 0; id < 32; ++id)
    add_request(kMaker, {make_reduce_only(make_order(id, Side::sell, kMarkPrice, 100))});
  std::vector<Action> actions(200, make_sweep(1, TimeInForce::post_only));
  actions.emplace_back(make_sweep(32, TimeInForce::immediate_or_cancel));
  EXPECT_EQ(select_events<Fill>(execute_request(1, actions)).size(), 32);
}

TEST_F(WorkBudgetTest, CancelAllsRemoveBoundedOrdersInOneBlockAndNoOtherOrderFills) {
  for (std::uint32_t account = 0; account < kTakerCount; ++account) place_asks(account, 1'500);
  for (std::uint32_t account = 0; account < kTakerCount; ++account) add_request(account, {CancelAll{}});
  const std::vector<Event> events = execute_request(kOtherTrader, {make_sweep(1, TimeInForce::immediate_or_cancel)});
  EXPECT_THAT(select_events<CancelAllAccepted>(events), SizeIs(kTakerCount));
  EXPECT_LE(select_events<OrderCancelled>(events).size(),
            kPoolWork + (kTakerCount * (kShareWork + kFreeWork)) + kRequestWork);
  EXPECT_THAT(select_events<Fill>(events), IsEmpty());
  execute_block();
  EXPECT_EQ(get_totals().resting_order_count, 0);
}

TEST_F(WorkBudgetTest, OrdersThatCancelAllInMarketLeavesNeverFillAndLaterOnesDo) {
  block_interval_ms_ = 1;
  place_asks(kMaker, 10, 1);
  place_asks(kMaker, kFreeWork + (kRequestWork / 2) + kRequestWork);
  const std::vector<Event> events =
      execute_request(kMaker, {CancelAllInMarket{{0}}, make_order(0, Side::sell, kMarkPrice, 100)});
  EXPECT_EQ(select_events<CancelAllInMarketAccepted>(events).at(0).remaining_order_count, kRequestWork);
  chain_ = chain_->restore_snapshot(2);
  EXPECT_EQ(count_filled_lots(execute_request(0, {make_sweep(2, TimeInForce::immediate_or_cancel)})), 100);
  block_.time_ms += 250;
  execute_block();
  EXPECT_EQ(get_account(kMaker).open_order_count, 10);
}

TEST_F(WorkBudgetTest, CancelAllInMarketNeedsNoAllowance) {
  block_interval_ms_ = 1;
  execute_block();
  place_asks(0, get_account(0).remaining_allowance);
  ASSERT_EQ(get_account(0).remaining_allowance, 0);
  EXPECT_THAT(select_events<CancelAllInMarketAccepted>(execute_request(0, {CancelAllInMarket{{0}}})), SizeIs(1));
  block_.time_ms += 250;
  execute_block();
  EXPECT_EQ(get_account(0).open_order_count, 0);
}

}  // namespace
}  // namespace furrow::exchange
