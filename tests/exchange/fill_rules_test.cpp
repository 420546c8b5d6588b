#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using FillRulesTest = DefaultRulesTest;

TEST_F(FillRulesTest, ReduceOnlyFillCannotMoveEquityOutOfRemainingPosition) {
  config_.markets[0].price_band_ppm = 500'000;
  start_with_dollars({1'000'000, 11'000});
  execute_trade(0, 1);
  add_request(0, {make_reduce_only(make_order(1, Side::sell, 140'000, kLots))});
  const auto events = execute_request(1, {make_reduce_only(make_taker(Side::buy, 140'000, kLots / 4))});
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::insufficient_margin));
  EXPECT_EQ(get_account(1).equity, 10'960 * kDollar);
}

TEST_F(FillRulesTest, MakerWhoseMarginNoLongerCoversItsBidIsCancelled) {
  start_with_dollars({10'100, 1'000'000});
  execute_request(0, {make_order(1, Side::buy, kMarkPrice, kLots)});
  set_oracle_price(92'000);
  const auto events = execute_request(1, {make_taker(Side::sell, kMarkPrice)});
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::insufficient_margin));
  EXPECT_EQ(count_filled_lots(events), 0);
}

TEST_F(FillRulesTest, BidThatRestedThroughPriceGapFillsOnlyIfItsAccountCanAffordTheLoss) {
  start_with_dollars({27'000, 29'000, 1'000'000});
  for (const std::uint32_t account : {0, 1}) execute_request(account, {make_order(1, Side::buy, kMarkPrice, kLots)});
  set_oracle_price(80'000);
  const auto events = execute_request(2, {make_taker(Side::sell, kMarkPrice, 2 * kLots)});
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::insufficient_margin));
  EXPECT_EQ(select_events<Fill>(events).at(0).maker.account.id, AccountId{1});
}

TEST_F(FillRulesTest, UnfillableOrdersDoNotRejectPostOnlyOrder) {
  config_.limits.max_bulk_cancels_per_second = 1;
  start_with_dollars({1'000, 1'000});
  execute_request(0, {make_order(1, Side::buy, kMarkPrice, 100), ScheduleCancelAll{block_.time_ms + 1}});
  const auto events = execute_request(1, {make_order(1, Side::sell, kMarkPrice, 100, TimeInForce::post_only)});
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::cancel_all));
  EXPECT_EQ(get_account(1).open_order_count, 1);
}

TEST_F(FillRulesTest, OrdersThatFailFillCheckDoNotRejectPostOnlyOrder) {
  start_with_dollars({10'100, 1'000'000, 1'000'000});
  execute_trade(1, 2);
  add_request(0, {make_order(1, Side::buy, kMarkPrice, kLots)});
  execute_request(2, {make_order(1, Side::buy, 90'000, kLots)});
  set_oracle_price(92'000);
  const auto place_ask = [&](std::uint32_t price) {
    return execute_request(1, {make_order(price, Side::sell, price, kLots, TimeInForce::post_only)});
  };
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(place_ask(93'000)), ElementsAre(CancelReason::insufficient_margin));
  EXPECT_THAT(list_rejections(place_ask(90'000)), ElementsAre(RejectReason::post_only_would_cross));
  EXPECT_EQ(get_account(1).open_order_count, 1);
}

TEST_F(FillRulesTest, TakerCannotSpendMarginOfItsRestingOrders) {
  start_with_dollars({24'000, 1'000'000});
  add_request(0, {set_market(1, make_order(1, Side::buy, 100'500, kLots))});
  add_request(1, {make_order(1, Side::sell, 110'000, kLots)});
  const auto events = execute_request(0, {make_taker(Side::buy, 110'000)});
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::insufficient_margin));
  EXPECT_EQ(count_filled_lots(execute_request(1, {set_market(1, make_taker(Side::sell, 100'500))})), kLots);
}

TEST_F(FillRulesTest, SaleCannotLeaveOneLotBelowMinPositionMargin) {
  start_chain({4'020'000, 1'000 * kDollar});
  execute_trade(0, 1, 400);
  add_request(1, {make_order(1, Side::buy, 90'100, 399)});
  const auto events = execute_request(0, {make_reduce_only(make_taker(Side::sell, 90'100, 399))});
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::insufficient_margin));
}

TEST_F(FillRulesTest, NoOrderOrRemainderRestsBelowMinNotional) {
  start_with_dollars({1'000, 1'000});
  const auto placed =
      execute_request(0, {make_order(1, Side::buy, kMarkPrice, 99), make_order(2, Side::buy, kMarkPrice, 100),
                          ReplaceOrder{{2}, {kMarkPrice}, {99}}, make_order(3, Side::buy, kMarkPrice, 100)});
  EXPECT_EQ(list_rejections(placed), std::vector(2, RejectReason::below_min_notional));
  const auto events =
      execute_request(1, {make_taker(Side::sell, kMarkPrice, 1), make_order(1, Side::sell, kMarkPrice, 199)});
  EXPECT_EQ(count_filled_lots(events), 101);
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::below_min_notional));
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::below_min_notional));
  EXPECT_EQ(get_totals().resting_order_count, 0);
}

TEST_F(FillRulesTest, TradeKeyCannotBuyBeyondBand) {
  config_.resource_prices.min_notional_micros = 0;
  start_with_dollars({100'000, 100'000});
  add_request(0, {AddTradeKey{make_key(100)}});
  add_request(1, {make_order(1, Side::sell, 110'000, 10), make_order(2, Side::sell, 110'001, 10),
                  make_order(3, Side::sell, kMaxPrice.value, 90)});
  block_.requests.push_back(
      {.signer = make_key(100),
       .owner = make_key(0),
       .actions = {make_taker(Side::buy, kMaxPrice.value, 110), make_order(1, Side::buy, 110'001, 10)}});
  const auto events = execute_block();
  EXPECT_EQ(count_filled_lots(events), 10);
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(events), ElementsAre(CancelReason::price_outside_band));
  EXPECT_THAT(list_rejections(events), ElementsAre(RejectReason::price_outside_band));
}

TEST_F(FillRulesTest, AccountWithLowMarginClosesWhateverItsPriceBoundIs) {
  start_with_dollars({11'000, 1'000'000});
  execute_trade(0, 1);
  set_oracle_price(94'000);
  add_request(1, {make_order(1, Side::buy, 93'999, kLots / 2), make_order(2, Side::buy, 93'000, kLots)});
  EXPECT_EQ(count_filled_lots(execute_request(0, {make_reduce_only(make_taker(Side::sell, 1))})), kLots);
}

TEST_F(FillRulesTest, StaleMarketRejectsTakersAndKeepsItsBook) {
  start_with_dollars({50'000, 50'000, 50'000});
  set_oracle_price(kMarkPrice);
  execute_trade(0, 1);
  execute_request(2, {make_order(1, Side::buy, kMarkPrice, kLots)});
  block_.time_ms += config_.max_oracle_age_ms;
  const auto events =
      execute_request(0, {make_reduce_only(make_taker(Side::sell, kMarkPrice, 1)),
                          make_order(1, Side::sell, kMarkPrice, 100), make_order(2, Side::sell, kMarkPrice + 1, 100)});
  EXPECT_THAT(select_events<MarketStatusChanged>(events),
              ElementsAre(MarketStatusChanged{{0}, MarketStatus::stale, {kMarkPrice}}));
  EXPECT_EQ(list_rejections(events), std::vector(2, RejectReason::market_stale));
  EXPECT_EQ(get_totals().resting_order_count, 2);
}

TEST_F(FillRulesTest, BidAboveOraclePriceCannotBlockAsksOfPausedMarket) {
  start_with_dollars({1'000, 1'000});
  set_oracle_price(kMarkPrice);
  exceed_max_oracle_age();
  add_request(0, {make_order(1, Side::buy, 107'199, 100)});
  EXPECT_THAT(list_rejections(execute_request(1, {make_order(1, Side::sell, 106'010, 100)})),
              ElementsAre(RejectReason::market_stale));
  EXPECT_EQ(get_account(1).open_order_count, 1);
}

TEST_F(FillRulesTest, MarketOpensWithItsFirstOraclePriceInTheSameBlock) {
  config_.is_initial_price_tradable = ExchangeConfig{}.is_initial_price_tradable;
  start_with_dollars({10'000});
  const PlaceOrder order = make_taker(Side::buy, 99'950, 2'500);
  EXPECT_THAT(list_rejections(execute_request(0, {order})), ElementsAre(RejectReason::market_stale));
  add_request(0, {order});
  EXPECT_THAT(list_rejections(set_oracle_price(kMarkPrice)), IsEmpty());
}

TEST_F(FillRulesTest, ReduceOnlyOrdersNeverExceedPosition) {
  start_with_dollars({1'000, 1'000});
  execute_trade(0, 1, 1'000);
  for (std::uint64_t id = 1; id <= 3; ++id)
    add_request(0, {make_reduce_only(make_order(id, Side::sell, 100'100, 600))});
  EXPECT_THAT(list_rejections(execute_block()), ElementsAre(RejectReason::reduce_only_would_increase));
  add_trade(1, 0, 500);
  const auto events = execute_block();
  EXPECT_EQ(select_events<OrderReduced>(events).at(0).cancelled_quantity.value, 100);
  EXPECT_EQ(select_events<OrderCancelled>(events).at(0).cancelled_quantity.value, 400);
  execute_trade(1, 0, 500);
  EXPECT_THAT(chain_->create_reader()->find_book({0}, 1).value().asks, IsEmpty());
}

TEST_F(FillRulesTest, FillOrKillForeseesThatEarlierFillUsesUpMakersMargin) {
  start_with_dollars({20'100, 1'000'000});
  execute_request(0, {make_order(1, Side::buy, kMarkPrice, kLots), make_order(2, Side::buy, kMarkPrice, kLots)});
  set_oracle_price(95'000);
  const auto events = execute_request(1, {make_order(1, Side::sell, kMarkPrice, 2 * kLots, TimeInForce::fill_or_kill)});
  EXPECT_THAT(events, SizeIs(1));
  EXPECT_THAT(list_rejections(events), ElementsAre(RejectReason::fill_or_kill_unfilled));
  EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::sell, kMarkPrice, 2 * kLots)})), kLots);
}

}  // namespace
}  // namespace furrow::exchange
