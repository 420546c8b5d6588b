#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Account 0 has $10,100 and a long position. Account 1 bids for any quantity at the mark price.
class ClosingOrderTest : public DefaultRulesTest {
 protected:
  static constexpr std::uint32_t kProfitPrice = 105'000;

  void open_position(std::uint64_t lots = kLots) {
    start_with_dollars({10'100, 1'000'000});
    execute_trade(0, 1, lots);
    execute_request(1, {make_order(1, Side::buy, kMarkPrice, 10 * kLots)});
  }
  std::vector<Event> submit_sell(std::uint32_t price, std::uint64_t lots, bool is_reduce_only = false,
                                 TimeInForce time_in_force = TimeInForce::good_till_cancel) {
    return execute_request(
        0, {PlaceOrder{{0}, Side::sell, {price}, {lots}, {++order_count_}, time_in_force, is_reduce_only}});
  }
  [[nodiscard]] SignedQuantity get_position_size() const {
    const AccountInfo account = get_account(0);
    return account.positions.empty() ? 0 : account.positions[0].size;
  }

  std::uint64_t order_count_ = 0;
};

TEST_F(ClosingOrderTest, TakeProfitDoesNotLimitACrossingClose) {
  open_position();
  submit_sell(kProfitPrice, kLots * 9 / 10, true);
  const auto events = submit_sell(99'000, kLots, true);
  EXPECT_EQ(get_position_size(), 0);
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::reduce_only));
}

TEST_F(ClosingOrderTest, RestingCloseTakesItsLotsFromAFartherTakeProfit) {
  open_position();
  submit_sell(kProfitPrice, kLots, true);
  const auto events = submit_sell(101'000, kLots / 4, true);
  EXPECT_EQ(select_events<OrderPlaced>(events).at(0).resting_quantity.value, kLots / 4);
  EXPECT_EQ(select_events<OrderReduced>(events).at(0).cancelled_quantity.value, kLots / 4);
}

TEST_F(ClosingOrderTest, EventsReportAllQuantityThatNeitherFillsNorRests) {
  open_position();
  const auto expect_remainder = [](const std::vector<Event>& events, std::uint64_t lots, CancelReason reason) {
    ASSERT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(reason));
    EXPECT_EQ(select_events<RemainderCancelled>(events)[0].cancelled_quantity.value, lots);
  };
  expect_remainder(submit_sell(kProfitPrice, kLots + 3, true), 3, CancelReason::reduce_only);
  expect_remainder(submit_sell(101'000, 7, false, TimeInForce::immediate_or_cancel), 7, CancelReason::expired);
  expect_remainder(submit_sell(kMarkPrice, kLots + 5, true, TimeInForce::fill_or_kill), 5, CancelReason::reduce_only);
  EXPECT_EQ(get_position_size(), 0);
}

TEST_F(ClosingOrderTest, EveryTypeOfOrderClosesBelowTheInitialMargin) {
  for (const TimeInForce time_in_force :
       {TimeInForce::good_till_cancel, TimeInForce::immediate_or_cancel, TimeInForce::fill_or_kill}) {
    open_position();
    set_oracle_price(96'000);
    ASSERT_LT(get_account(0).equity, get_account(0).initial_margin);
    EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, kLots, false, TimeInForce::post_only)), IsEmpty());
    EXPECT_EQ(get_account(0).order_margin, 0);
    const auto events = submit_sell(kMarkPrice, kLots, false, time_in_force);
    EXPECT_EQ(get_position_size(), 0);
    // The resting order would now open a position of over 10x.
    EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::insufficient_margin));
  }
}

TEST_F(ClosingOrderTest, ReversalNeedsMarginOnlyForTheLotsThatItOpens) {
  for (const TimeInForce time_in_force : {TimeInForce::good_till_cancel, TimeInForce::immediate_or_cancel}) {
    open_position();
    EXPECT_THAT(list_rejections(submit_sell(kMarkPrice, kLots * 201 / 100, false, time_in_force)),
                ElementsAre(RejectReason::insufficient_margin));
    EXPECT_EQ(count_filled_lots(submit_sell(kMarkPrice, 2 * kLots, false, time_in_force)), 2 * kLots);
  }
}

TEST_F(ClosingOrderTest, PositionBacksItsClosingLotsOnlyOnce) {
  open_position();
  EXPECT_THAT(list_rejections(submit_sell(kMarkPrice + 1, 2 * kLots)), IsEmpty());
  EXPECT_EQ(get_account(0).order_margin, 10'041 * kDollar);
  EXPECT_THAT(list_rejections(submit_sell(kMarkPrice + 1, kLots / 100)),
              ElementsAre(RejectReason::insufficient_margin));
  EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, kMarkPrice + 1, 3 * kLots)})), 2 * kLots);
}

TEST_F(ClosingOrderTest, OrderReservesMarginOnceItsPositionIsClosed) {
  open_position();
  submit_sell(kMarkPrice + 1, kLots);
  submit_sell(kMarkPrice, kLots, true);
  EXPECT_EQ(get_account(0).order_margin, 10'041 * kDollar);
}

TEST_F(ClosingOrderTest, OrderLimitAppliesOnlyToTheRemainderOfAClose) {
  config_.limits.max_orders_per_account = 2;
  open_position();
  execute_request(1, {make_order(2, Side::buy, kMarkPrice + 1, kLots / 2)});
  submit_sell(kProfitPrice, 1'000);
  submit_sell(kProfitPrice, 1'000);
  const auto events = submit_sell(kMarkPrice + 1, kLots);
  EXPECT_EQ(count_filled_lots(events), kLots / 2);
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::order_limit));
}

TEST_F(ClosingOrderTest, ReduceOnlyOrdersRestBeyondTheAccountOrderLimit) {
  config_.limits.max_orders_per_account = 1;
  open_position();
  submit_sell(kProfitPrice, 1'000);
  EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, kLots / 2, true)), IsEmpty());
  EXPECT_THAT(list_rejections(submit_sell(kMarkPrice + 1, kLots / 2, true, TimeInForce::post_only)), IsEmpty());
  EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, 1'000)), ElementsAre(RejectReason::account_order_limit));
  EXPECT_EQ(get_account(0).open_order_count, 3);
}

TEST_F(ClosingOrderTest, FirstCloseBeyondTheOrderLimitRestsAsReduceOnly) {
  config_.limits.max_orders_per_account = 1;
  open_position();
  submit_sell(kProfitPrice, 1'000);
  EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, kLots + 1)), ElementsAre(RejectReason::account_order_limit));
  EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, kLots)), IsEmpty());
  EXPECT_TRUE(chain_->create_reader()->find_client_order({0}, {order_count_}).value().is_reduce_only);
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(submit_sell(kMarkPrice, kLots)),
              ElementsAre(CancelReason::reduce_only));
}

TEST_F(ClosingOrderTest, OnlyAFirstReduceOnlyOrderUsesTheReservedSlotsOfTheOrderTable) {
  config_.limits.max_orders = 128;
  open_position();
  std::vector<Action> asks;
  for (std::uint64_t id = 2; id <= 129; ++id) asks.emplace_back(make_order(id, Side::sell, 101'000, 1'000));
  ASSERT_THAT(list_rejections(execute_request(1, asks)), ElementsAre(RejectReason::exchange_order_limit));
  EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, kLots / 2, true)), IsEmpty());
  EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, kLots / 2, true)),
              ElementsAre(RejectReason::exchange_order_limit));
}

TEST_F(ClosingOrderTest, OrderBelowTheMinimumNotionalRestsOnlyIfItClosesTheWholePosition) {
  for (const bool is_reduce_only : {false, true}) {
    open_position(150);
    submit_sell(kMarkPrice, 100);
    EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, 49, is_reduce_only)),
                ElementsAre(RejectReason::below_min_notional));
    EXPECT_EQ(count_filled_lots(submit_sell(kMarkPrice, 10, is_reduce_only)), 10);
    submit_sell(kProfitPrice, 40, is_reduce_only);
    submit_sell(kProfitPrice - 1, 40, is_reduce_only);
    EXPECT_EQ(get_account(0).open_order_count, 1);
  }
}

TEST_F(ClosingOrderTest, FirstReduceOnlyOrderNeedsNoOrderCapital) {
  config_.resource_prices.equity_per_order_micros = 10'000 * kDollar;
  open_position(1'000);
  submit_sell(kProfitPrice, 1'000);
  EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, 500, true)), IsEmpty());
  EXPECT_THAT(list_rejections(submit_sell(kProfitPrice, 500, true)), ElementsAre(RejectReason::insufficient_margin));
}

TEST_F(ClosingOrderTest, LastLotsOfARestingCloseStayInTheBook) {
  for (const bool is_reduce_only : {false, true}) {
    open_position(1'000);
    submit_sell(kProfitPrice, 1'000, is_reduce_only);
    for (const std::uint64_t lots : {990, 9, 1}) execute_request(1, {make_taker(Side::buy, kProfitPrice, lots)});
    EXPECT_EQ(get_position_size(), 0);
  }
}

TEST_F(ClosingOrderTest, PositionAtTheLeastMarginClosesInSeveralFillsBelowTheInitialMargin) {
  open_position(150);
  execute_trade(0, 1, kLots, 1);
  add_oracle_prices({97'000, 97'000}, 1);
  execute_block();
  ASSERT_LT(get_account(0).equity, get_account(0).initial_margin);
  for (const std::uint64_t lots : {100, 50}) EXPECT_EQ(count_filled_lots(submit_sell(kMarkPrice, lots, true)), lots);
}

}  // namespace
}  // namespace furrow::exchange
