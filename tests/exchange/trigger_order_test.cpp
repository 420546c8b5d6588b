#include <gtest/gtest-spi.h>

#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using enum TriggerKind;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint32_t kTrader = 0;
constexpr std::uint32_t kMaker = 1;

class TriggerOrderTest : public DefaultRulesTest {
 protected:
  void start_with_long_position(Amount dollars = 50'000) {
    start_with_dollars({dollars, 10'000'000});
    execute_trade(kTrader, kMaker);
  }
  [[nodiscard]] static PlaceTriggerOrder make_close(std::uint64_t id, TriggerKind kind, std::uint32_t trigger_price) {
    return {{0}, Side::sell, kind, {trigger_price}, {id}};
  }
  // Buys kLots at `price`, with the stop-loss 2 at 95,000 and the take-profit 3 at 105,000.
  [[nodiscard]] static PlaceBracketOrder make_bracket(std::uint32_t price) {
    return {.price = {price},
            .quantity = {kLots},
            .client_order_id = {1},
            .exits = {{stop_loss, {95'000}, {2}}, {take_profit, {105'000}, {3}}}};
  }
  // Moves the price, with a new bid of `lots` at it.
  std::vector<Event> move_price(std::uint32_t price, std::uint64_t lots = kLots) {
    add_oracle_prices({price, price, price});
    block_.maker_requests.push_back(
        {.signer = make_key(kMaker), .actions = {CancelAll{}, make_order(9, Side::buy, price, lots)}});
    return execute_block();
  }
  [[nodiscard]] static std::vector<std::uint64_t> list_cancelled_ids(const std::vector<Event>& events) {
    std::vector<std::uint64_t> ids;
    for (const auto& event : select_events<TriggerOrderCancelled>(events))
      ids.push_back(event.order.client_order_id.value);
    return ids;
  }
  [[nodiscard]] std::vector<std::uint64_t> list_exit_lots() const {
    std::vector<std::uint64_t> lots;
    for (const TriggerOrderInfo& order : get_account(kTrader).trigger_orders)
      lots.push_back(order.quantity.value().value);
    return lots;
  }
};

TEST_F(TriggerOrderTest, StopLossClosesThePositionAtItsTriggerPriceAndEndsTheTakeProfit) {
  start_with_long_position();
  execute_request(kTrader, {make_close(1, stop_loss, 97'000), make_close(2, take_profit, 110'000)});
  EXPECT_THAT(select_events<TriggerOrderFired>(move_price(97'001)), IsEmpty());
  const std::vector<Event> events = move_price(97'000);
  EXPECT_THAT(select_events<TriggerOrderFired>(events), SizeIs(1));
  EXPECT_EQ(select_events<OrderPlaced>(events).back().price, Price{96'030});
  EXPECT_EQ(count_filled_lots(events), kLots);
  EXPECT_THAT(list_cancel_reasons<TriggerOrderCancelled>(events), ElementsAre(CancelReason::reduce_only));
  EXPECT_THAT(get_account(kTrader).positions, IsEmpty());
  EXPECT_THAT(get_account(kTrader).trigger_orders, IsEmpty());
}

TEST_F(TriggerOrderTest, SurvivesBulkCancelsAndAPauseButNotItsOwnCancel) {
  start_with_long_position();
  execute_request(kTrader, {make_close(1, stop_loss, 99'000), make_close(2, stop_loss, 90'000), CancelAll{},
                            CancelAllInMarket{}, ScheduleCancelAll{block_.time_ms + 1}});
  move_price(kMarkPrice);
  exceed_max_oracle_age();
  ASSERT_EQ(get_market().status, MarketStatus::stale);
  EXPECT_THAT(
      list_cancel_reasons<TriggerOrderCancelled>(execute_request(kTrader, {CancelOrder{{1}}, CancelTriggerOrder{{2}}})),
      ElementsAre(CancelReason::requested));
  EXPECT_THAT(get_account(kTrader).trigger_orders, SizeIs(1));
  EXPECT_EQ(count_filled_lots(move_price(98'000)), kLots);
}

TEST_F(TriggerOrderTest, WaitsWhileItsMarketIsPaused) {
  start_with_long_position();
  move_price(kMarkPrice);
  execute_request(kTrader, {make_close(1, stop_loss, 99'000)});
  add_oracle_prices({98'000, 98'000, 80'000});
  EXPECT_THAT(select_events<TriggerOrderFired>(execute_block()), IsEmpty());
  ASSERT_EQ(get_market().status, MarketStatus::disputed);
  ASSERT_EQ(get_market().mark_price, Price{98'000});
  EXPECT_EQ(count_filled_lots(move_price(98'000)), kLots);
}

TEST_F(TriggerOrderTest, LiquidationPrecedesAStopLossAfterAGap) {
  start_with_long_position(10'100);
  execute_request(kTrader, {make_close(1, stop_loss, 99'000)});
  const std::vector<Event> events = move_price(70'000);
  EXPECT_THAT(select_events<AccountLiquidated>(events), testing::Not(IsEmpty()));
  EXPECT_THAT(select_events<TriggerOrderFired>(events), IsEmpty());
  EXPECT_THAT(get_account(kTrader).trigger_orders, IsEmpty());
}

TEST_F(TriggerOrderTest, RejectsAnOrderThatWouldFireAtOnceOrReuseAnId) {
  start_with_long_position();
  PlaceBracketOrder bracket = make_bracket(94'000);
  bracket.client_order_id = {7};
  EXPECT_THAT(list_rejections(execute_request(
                  kTrader, {make_close(1, stop_loss, kMarkPrice), bracket, make_close(1, stop_loss, 90'000),
                            make_order(1, Side::buy, 95'000, kLots / 10)})),
              ElementsAre(RejectReason::trigger_price_reached, RejectReason::trigger_price_reached,
                          RejectReason::duplicate_client_order_id));
  EXPECT_EQ(get_account(kTrader).open_order_count, 0);
}

TEST_F(TriggerOrderTest, LimitsTheOrdersOfOneAccountAndCancelAllRemovesThoseThatCouldOpenAPosition) {
  config_.markets = make_default_config(33, kBridgeKey, kOracleKeys).markets;
  start_with_dollars({1'000'000, 1'000'000});
  for (std::uint16_t market = 0; market < 33; ++market) {
    add_trade(kTrader, kMaker, 100, market);
    for (std::uint64_t id = 32ULL * market; id < 32ULL * (market + 1); ++id)
      add_request(kTrader,
                  {PlaceTriggerOrder{{market}, Side::sell, stop_loss, {1}, {id}, Quantity{1}, {}, 0, market >= 5}});
  }
  EXPECT_THAT(list_rejections(execute_block()),
              testing::AllOf(SizeIs(32), testing::Each(RejectReason::trigger_order_limit)));
  EXPECT_THAT(list_rejections(execute_request(kTrader, {PlaceTriggerOrder{{4}, Side::sell, stop_loss, {1}, {9'999}}})),
              ElementsAre(RejectReason::trigger_order_limit));
  EXPECT_EQ(get_account(kTrader).withdrawable_amount, get_account(kTrader).equity - (1'024 * kDollar));
  EXPECT_THAT(select_events<TriggerOrderCancelled>(execute_request(kTrader, {CancelAllInMarket{{1}}})), SizeIs(32));
  EXPECT_THAT(select_events<TriggerOrderCancelled>(execute_request(kTrader, {CancelAll{}})), SizeIs(96));
  EXPECT_THAT(get_account(kTrader).trigger_orders,
              testing::Each(testing::Field(&TriggerOrderInfo::is_reduce_only, true)));
}

TEST_F(TriggerOrderTest, CancelAllFreesTheIdsOfABracketWhoseEntryAwaitsRemoval) {
  config_.limits.max_matches_per_order = 1;
  start_with_dollars({50'000});
  for (std::uint64_t id = 100; id > 3; --id) add_request(kTrader, {make_order(id, Side::buy, 95'000, 200)});
  PlaceBracketOrder bracket = make_bracket(99'000);
  add_request(kTrader, {bracket, CancelAll{}, bracket, CancelAll{}});
  bracket.exits[0].client_order_id = {4};
  add_request(kTrader, {bracket});
  EXPECT_THAT(list_rejections(execute_block()), IsEmpty());
  execute_block();
  EXPECT_THAT(list_exit_lots(), ElementsAre(0, 0));
  EXPECT_EQ(get_account(kTrader).open_order_count, 1);
}

TEST_F(TriggerOrderTest, StopLossThatTheLossBudgetBlocksIsArmedAgain) {
  start_with_long_position();
  execute_request(kTrader, {AddTradeKey{make_key(9)}, SetTradeKeyLossLimit{0}});
  block_.requests.push_back(
      {.signer = make_key(9), .owner = make_key(kTrader), .actions = {make_close(1, stop_loss, 99'000)}});
  add_request(kMaker, {make_order(1, Side::buy, 98'500, kLots)});
  execute_block();
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(set_oracle_price(99'000)),
              ElementsAre(CancelReason::trade_key_loss_limit));
  EXPECT_THAT(execute_block(), IsEmpty());
  EXPECT_EQ(get_account(kTrader).trigger_orders.at(0).trigger_price, Price{98'999});
  EXPECT_EQ(count_filled_lots(set_oracle_price(98'500)), kLots);
}

TEST_F(TriggerOrderTest, ExitsEndWithAnUnfilledEntry) {
  start_with_dollars({50'000, 10'000'000});
  execute_request(kTrader, {make_bracket(99'000)});
  EXPECT_THAT(select_events<TriggerOrderFired>(move_price(106'000)), IsEmpty());
  EXPECT_THAT(list_cancel_reasons<TriggerOrderCancelled>(execute_request(kTrader, {CancelOrder{{1}}})),
              ElementsAre(CancelReason::entry_ended, CancelReason::entry_ended));
}

TEST_F(TriggerOrderTest, ExitsFollowTheFillsOfAReplacedEntryAndKeepWhatTheOtherExitLeavesUnfilled) {
  start_with_dollars({50'000, 10'000'000});
  execute_request(kTrader, {make_bracket(99'000)});
  execute_request(kMaker, {make_taker(Side::sell, 99'000, 1'000)});
  EXPECT_THAT(list_exit_lots(), ElementsAre(1'000, 1'000));
  execute_request(kTrader, {ReplaceOrder{{1}, {99'500}, {kLots}}});
  execute_request(kMaker, {make_taker(Side::sell, 99'000, 2'000)});
  EXPECT_THAT(list_exit_lots(), ElementsAre(3'000, 3'000));

  const std::vector<Event> events = move_price(105'000, 500);
  EXPECT_EQ(count_filled_lots(events), 500);
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(events), ElementsAre(CancelReason::exit_fired));
  EXPECT_THAT(list_exit_lots(), testing::AllOf(SizeIs(block_.rules_version == 5 ? 1 : 2), testing::Each(2'500)));
  EXPECT_EQ(count_filled_lots(move_price(95'000)), 2'500);
  EXPECT_THAT(get_account(kTrader).positions, IsEmpty());
}

TEST_F(TriggerOrderTest, CrashFiresAHundredThousandOrdersWithinEachBlocksBudgetAndDelaysNoOtherMarket) {
  constexpr std::uint32_t kAccountCount = 3'125;
  constexpr std::uint64_t kOrdersPerAccount = 32;
  constexpr std::uint64_t kOrderLots = 100;
  constexpr std::uint64_t kTotalLots = kAccountCount * kOrdersPerAccount * kOrderLots;
  constexpr std::size_t kEventBudget = 32'768;
  std::vector<Amount> dollars(kAccountCount + 2, 100);
  dollars[kTrader] = dollars[kMaker] = 10'000'000;
  start_with_dollars(dollars);
  add_request(kMaker, {make_order(1, Side::sell, kMarkPrice, kTotalLots)});
  for (std::uint32_t account = 2; account < dollars.size(); ++account) {
    std::vector<Action> actions{make_taker(Side::buy, kMarkPrice, kOrdersPerAccount * kOrderLots)};
    for (std::uint64_t id = 0; id < kOrdersPerAccount; ++id) {
      PlaceTriggerOrder order = make_close(id, stop_loss, 99'000 - account - id);
      order.quantity = {kOrderLots};
      actions.emplace_back(order);
    }
    add_request(account, actions);
  }
  add_request(kTrader, {PlaceTriggerOrder{{1}, Side::buy, stop_loss, {100'100}, {1}, Quantity{1}, {}, 0, false}});
  ASSERT_THAT(list_rejections(execute_block()), IsEmpty());

  std::vector<Event> events = move_price(92'000, kTotalLots);
  add_oracle_prices({100'100, 100'100}, 1);
  std::uint64_t filled_lots = 0;
  for (int block_count = 0; count_filled_lots(events) != 0; ++block_count) {
    EXPECT_LE(events.size(), kEventBudget + 16);
    const auto fired = select_events<TriggerOrderFired>(events);
    EXPECT_EQ(std::ranges::count(fired, MarketId{1}, [](const auto& event) { return event.order.market; }),
              block_count == 1);
    filled_lots += count_filled_lots(events);
    events = execute_block();
  }
  EXPECT_EQ(filled_lots, kTotalLots);
  EXPECT_EQ(get_market().open_interest, Quantity{});
}

TEST_F(TriggerOrderTest, RejectedScheduleRejectsOnlyATriggerOrderThatCanOpenAPosition) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_long_position();
  const PlaceTriggerOrder opening{{0}, Side::buy, stop_loss, {101'000}, {1}, Quantity{kLots}, {}, 0, false};
  EXPECT_THAT(list_rejections(execute_request(
                  kTrader, {ScheduleCancelAll{block_.time_ms}, opening, make_close(2, stop_loss, 97'000)})),
              ElementsAre(RejectReason::invalid_time, RejectReason::invalid_time));
  EXPECT_THAT(get_account(kTrader).trigger_orders,
              ElementsAre(testing::Field(&TriggerOrderInfo::is_reduce_only, true)));
}

TEST_F(TriggerOrderTest, ReplaceIsRejectedIfAnExitWouldFireAtItsFill) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_dollars({50'000, 10'000'000});
  PlaceBracketOrder bracket = make_bracket(96'000);
  bracket.exits[1].trigger_price = {98'000};
  execute_request(kTrader, {bracket});
  for (const std::uint32_t price : {100'100, 98'000, 95'000}) {
    EXPECT_THAT(list_rejections(execute_request(kTrader, {ReplaceOrder{{1}, {price}, {kLots}}})),
                ElementsAre(RejectReason::trigger_price_reached))
        << price;
  }
  EXPECT_THAT(list_rejections(execute_request(kTrader, {ReplaceOrder{{1}, {97'999}, {kLots}}})), IsEmpty());
}

TEST_F(TriggerOrderTest, StopLossWithoutLiquidityStaysArmedForWhatItDidNotClose) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_long_position();
  execute_request(kTrader, {make_close(1, stop_loss, 99'000)});
  EXPECT_THAT(select_events<TriggerOrderFired>(set_oracle_price(98'000)), SizeIs(1));
  EXPECT_THAT(execute_block(), IsEmpty());
  EXPECT_EQ(count_filled_lots(move_price(97'999, kLots / 4)), kLots / 4);
  EXPECT_EQ(count_filled_lots(move_price(97'998)), 3 * kLots / 4);
  EXPECT_THAT(get_account(kTrader).trigger_orders, IsEmpty());
}

TEST_F(TriggerOrderTest, StopLossIsArmedAgainWithoutAllowanceButNotOnceItRests) {
  SKIP_UNLESS_RULES_VERSION(6);
  config_.limits.max_actions_per_second = 10;
  start_with_long_position();
  PlaceTriggerOrder limit_order = make_close(2, stop_loss, 99'000);
  limit_order.limit_price = {98'500};
  execute_request(kTrader, {make_close(1, stop_loss, 99'000), limit_order});
  block_interval_ms_ = 0;
  for (int count = 0; count < 10; ++count) add_request(kTrader, {Withdraw{0}});
  execute_block();
  block_.time_ms += 100;
  ASSERT_EQ(get_account(kTrader).remaining_allowance, 0);
  EXPECT_THAT(select_events<TriggerOrderFired>(set_oracle_price(98'000)), SizeIs(2));
  EXPECT_THAT(get_account(kTrader).trigger_orders,
              ElementsAre(testing::Field(&TriggerOrderInfo::client_order_id, ClientOrderId{1})));
  EXPECT_EQ(get_account(kTrader).open_order_count, 1);
}

TEST_F(TriggerOrderTest, CancelAllRemovesOnlyTheStopLossesOfKeysThatItsRequestRevokes) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_long_position();
  const auto add_key_request = [&](std::uint64_t key_number, const Action& action) {
    block_.requests.push_back({.signer = make_key(key_number), .owner = make_key(kTrader), .actions = {action}});
  };
  add_request(kTrader, {make_close(1, stop_loss, 90'000)});
  for (const std::uint64_t key_number : {7, 8, 9}) {
    add_request(kTrader, {AddTradeKey{make_key(key_number)}});
    add_key_request(key_number, make_close(key_number, stop_loss, 90'000));
  }
  add_request(kTrader, {RevokeTradeKey{make_key(7)}});
  add_key_request(9, CancelAll{});
  block_.requests.back().actions.emplace_back(RevokeTradeKey{make_key(8)});
  add_request(kTrader, {CancelAll{}});
  EXPECT_THAT(list_cancelled_ids(execute_block()), IsEmpty());
  EXPECT_THAT(list_cancelled_ids(execute_request(kTrader, {CancelAll{}, RevokeTradeKey{make_key(8)}})), ElementsAre(8));
  EXPECT_THAT(list_cancelled_ids(execute_request(kTrader, {RevokeTradeKey{make_key(7)}, CancelAll{}})), ElementsAre(7));
}

TEST_F(TriggerOrderTest, RevocationWithCancelAllRemovesATradeKeysStopLossFromVersion5) {
  SKIP_UNLESS_RULES_VERSION(6);
  const auto execute_under_version_5 = [&] {
    block_.rules_version = 5;
    return execute_block();
  };
  block_.rules_version = 5;
  start_with_dollars({50'000, 10'000'000});
  add_trade(kTrader, kMaker);
  add_request(kTrader, {AddTradeKey{make_key(7)}, make_close(1, stop_loss, 90'000)});
  block_.requests.push_back(
      {.signer = make_key(7), .owner = make_key(kTrader), .actions = {make_close(7, stop_loss, 90'000)}});
  ASSERT_THAT(select_events<TriggerOrderPlaced>(execute_under_version_5()), SizeIs(2));
  add_request(kTrader, {RevokeTradeKey{make_key(8)}, CancelAll{}});
  EXPECT_THAT(list_cancelled_ids(execute_under_version_5()), IsEmpty());
  EXPECT_THAT(list_cancelled_ids(execute_request(kTrader, {CancelAll{}})), IsEmpty());
  EXPECT_THAT(list_cancelled_ids(execute_request(kTrader, {RevokeTradeKey{make_key(7)}, CancelAll{}})), ElementsAre(7));
}

TEST_F(TriggerOrderTest, StopLossOutlastsTheAllowanceAndTheOverdraft) {
  SKIP_UNLESS_RULES_VERSION(6);
  config_.limits.max_actions_per_second = 10;
  start_with_long_position();
  execute_request(kTrader, {make_close(1, stop_loss, 99'000)});
  block_interval_ms_ = 0;
  for (int count = 0; count < 300; ++count) add_request(kTrader, {CancelOrder{{2}}});
  execute_block();
  ASSERT_THAT(execute_request(kTrader, {CancelOrder{{2}}}), IsEmpty());
  block_.time_ms += 1;
  EXPECT_THAT(select_events<TriggerOrderFired>(set_oracle_price(98'000)), SizeIs(1));
  EXPECT_THAT(get_account(kTrader).trigger_orders,
              ElementsAre(testing::Field(&TriggerOrderInfo::trigger_price, Price{97'509})));
  block_.time_ms += 250;
  EXPECT_EQ(count_filled_lots(move_price(97'509)), kLots);
}

TEST_F(TriggerOrderTest, FiringAndLiquidationWaitForALiveBidBehindSkippedOrders) {
  SKIP_UNLESS_RULES_VERSION(6);
  constexpr std::uint32_t kAttacker = 2;
  config_.limits.max_bulk_cancels_per_second = 1'000;
  for (const bool is_liquidation : {false, true}) {
    start_with_dollars({is_liquidation ? 10'100 : 50'000, 10'000'000, 50'000});
    execute_trade(kTrader, kMaker);
    if (!is_liquidation) execute_request(kTrader, {make_close(1, stop_loss, 94'500)});
    set_oracle_price(95'000);
    std::vector<Action> bids;
    bids.reserve(100);
    for (std::uint64_t id = 0; id < 100; ++id) bids.emplace_back(make_order(id, Side::buy, 94'480, 200));
    add_request(kMaker, {make_order(1, Side::buy, 94'490, 200), make_order(2, Side::buy, 94'470, kLots)});
    add_request(kAttacker, bids);
    ASSERT_THAT(list_rejections(execute_block()), IsEmpty());
    block_interval_ms_ = 1;
    execute_request(kAttacker, {ScheduleCancelAll{block_.time_ms + 1}});
    add_oracle_prices({94'500, 94'500});
    std::vector<Event> events;
    for (int count = 0; count < 20; ++count) {
      block_.detach_pool_count = 4;
      std::ranges::copy(execute_block(), std::back_inserter(events));
    }
    const std::vector<Fill> fills = select_events<Fill>(events);
    ASSERT_THAT(fills, SizeIs(2)) << is_liquidation;
    EXPECT_EQ(fills[1].kind, is_liquidation ? FillKind::liquidation : FillKind::trade);
    EXPECT_EQ(fills[1].price, Price{94'470});
    EXPECT_GT(select_events<TriggerOrderFired>(events).size() + select_events<AccountLiquidated>(events).size(), 1);
    block_interval_ms_ = 250;
  }
}

TEST_F(TriggerOrderTest, SkippedOrdersInTwoMarketsForceNoDeleveragingWhileAMarkPriceLags) {
  SKIP_UNLESS_RULES_VERSION(6);
  constexpr std::uint32_t kAttacker = 2;
  constexpr std::uint32_t kSecondTrader = 3;
  config_.limits.max_bulk_cancels_per_second = 1;
  start_with_dollars({10'100, 10'000'000, 50'000, 10'100});
  execute_trade(kTrader, kMaker);
  execute_trade(kSecondTrader, kMaker, kLots, 1);
  const auto add_prices = [&](std::uint32_t price) {
    for (const std::uint16_t market : {0, 1}) add_oracle_prices({price, price}, market);
  };
  add_prices(95'000);
  execute_block();
  std::vector<Action> bids;
  for (std::uint64_t id = 0; id < 100; ++id) {
    PlaceOrder bid = make_order(id, Side::buy, 94'480, 200);
    bid.market = MarketId{static_cast<std::uint16_t>(id < 90 ? 0 : 1)};
    bids.emplace_back(bid);
  }
  add_request(kAttacker, bids);
  for (const std::uint16_t market : {0, 1}) {
    PlaceOrder bid = make_order(market, Side::buy, 94'470, kLots);
    bid.market = MarketId{market};
    add_request(kMaker, {bid});
  }
  ASSERT_THAT(list_rejections(execute_block()), IsEmpty());
  execute_request(kAttacker, {ScheduleCancelAll{block_.time_ms + 250}});
  std::vector<Event> events;
  for (std::uint32_t count = 0; count < 30; ++count) {
    add_prices(94'500 + (count % 2));
    block_.detach_pool_count = 4;
    std::ranges::copy(execute_block(), std::back_inserter(events));
  }
  const auto is_live_bid_fill =
      testing::AllOf(testing::Field(&Fill::kind, FillKind::liquidation), testing::Field(&Fill::price, Price{94'470}));
  EXPECT_THAT(select_events<Fill>(events), ElementsAre(is_live_bid_fill, is_live_bid_fill));
}

// Expected to fail: a known issue. The blocked liquidation in market 0 keeps the pass of all markets from ending.
TEST_F(TriggerOrderTest, LiquidationBehindSkippedOrdersDelaysNoOtherMarketsMarkPrice) {
  SKIP_UNLESS_RULES_VERSION(6);
  constexpr std::uint32_t kAttacker = 2;
  config_.limits.max_bulk_cancels_per_second = 1'000;
  start_with_dollars({10'100, 10'000'000, 50'000});
  execute_trade(kTrader, kMaker);
  execute_trade(kAttacker, kMaker, 1'000, 1);
  set_oracle_price(95'000);
  std::vector<Action> bids;
  bids.reserve(100);
  for (std::uint64_t id = 0; id < 100; ++id) bids.emplace_back(make_order(id, Side::buy, 94'480, 200));
  add_request(kAttacker, bids);
  ASSERT_THAT(list_rejections(execute_block()), IsEmpty());
  block_interval_ms_ = 1;
  execute_request(kAttacker, {ScheduleCancelAll{block_.time_ms + 1}});
  block_.detach_pool_count = 4;
  ASSERT_THAT(select_events<AccountLiquidated>(set_oracle_price(94'500)), testing::Not(IsEmpty()));
  add_oracle_prices({99'900, 99'900}, 1);
  for (int count = 0; count < 3; ++count) {
    block_.detach_pool_count = 4;
    execute_block();
  }
  ASSERT_EQ(get_market(1).oracle_price, Price{99'900});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_market(1).mark_price, Price{99'900}), "mark_price");
}

TEST_F(TriggerOrderTest, CancelAllOfOpeningTriggerOrdersNeedsNoAllowance) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_dollars({1'000});
  block_interval_ms_ = 0;
  add_request(kTrader, {PlaceTriggerOrder{{0}, Side::buy, stop_loss, {101'000}, {1}, Quantity{1}, {}, 0, false}});
  for (int count = 0; count < 2'000; ++count) add_request(kTrader, {CancelOrder{{2}}});
  execute_block();
  ASSERT_THAT(execute_request(kTrader, {CancelOrder{{2}}}), IsEmpty());
  EXPECT_THAT(select_events<TriggerOrderCancelled>(execute_request(kTrader, {CancelAll{}})), SizeIs(1));
}

TEST_F(TriggerOrderTest, LiquidationCancelsOnlyTheOrdersThatCouldOpenAPosition) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_long_position(10'100);
  execute_request(kTrader, {PlaceTriggerOrder{{0}, Side::buy, take_profit, {90'000}, {1}, Quantity{1}, {}, 0, false},
                            make_close(2, stop_loss, 90'000)});
  EXPECT_THAT(list_cancel_reasons<TriggerOrderCancelled>(move_price(94'500)), ElementsAre(CancelReason::liquidation));
  EXPECT_THAT(get_account(kTrader).trigger_orders,
              ElementsAre(testing::Field(&TriggerOrderInfo::is_reduce_only, true)));
}

}  // namespace
}  // namespace furrow::exchange
