#include <gtest/gtest-spi.h>

#include "exchange_fixture.h"
#include "seeded_random.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;

// Account 0 has $100,000 and a trade key. Account 1 is the accomplice.
class LossBudgetTest : public DefaultRulesTest {
 protected:
  static constexpr Amount kAccompliceDollars = 10'000'000;
  static constexpr UnixTimeMs kHourMs = 3'600'000;

  void start_with_trade_key() {
    start_with_dollars({100'000, kAccompliceDollars});
    execute_request(0, {AddTradeKey{make_key(100)}});
  }
  std::vector<Event> execute_as_trade_key(const Action& action) {
    add_request(100, {action});
    block_.requests.back().owner = make_key(0);
    return execute_block();
  }
  // The trade key trades on `side`. Returns the events of the taker's block.
  std::vector<Event> trade_with_accomplice(Side side, std::uint32_t price, std::uint64_t lots, bool is_maker = false) {
    add_request(0, {CancelAll{}});
    add_request(1, {CancelAll{}});
    if (is_maker) {
      execute_as_trade_key(make_order(1, side, price, lots));
      return execute_request(1, {make_taker(get_opposite_side(side), price, lots)});
    }
    execute_request(1, {make_order(1, get_opposite_side(side), price, lots)});
    return execute_as_trade_key(make_taker(side, price, lots));
  }
  // The owner or its trade key trades `size` at or near the mark price.
  void trade_at_mark_price(bool is_owner, std::int64_t size, std::uint32_t price = kMarkPrice) {
    const Side side = size > 0 ? Side::buy : Side::sell;
    const auto lots = static_cast<std::uint64_t>(std::abs(size));
    execute_request(1, {make_order(1, get_opposite_side(side), price, lots)});
    const PlaceOrder order = make_taker(side, price, lots);
    ASSERT_EQ(count_filled_lots(is_owner ? execute_request(0, {order}) : execute_as_trade_key(order)), lots);
  }
  void place_stop_loss(std::uint64_t id, Price trigger_price, std::optional<Quantity> quantity = {},
                       std::optional<Price> limit_price = {}) {
    const PlaceTriggerOrder stop{{0}, Side::sell, TriggerKind::stop_loss, trigger_price, {id}, quantity, limit_price};
    ASSERT_THAT(list_rejections(execute_request(0, {stop})), testing::IsEmpty());
  }
  // Returns the lots that the stop-losses close without any budget, at 1% below the mark price.
  std::int64_t count_exempt_lots() {
    execute_request(0, {SetTradeKeyLossLimit{0}});
    std::uint64_t lots = count_filled_lots(execute_request(1, {make_order(2, Side::buy, 99'000, 20 * kLots)}));
    for (const std::uint32_t price : {99'900, 99'800}) lots += count_filled_lots(set_oracle_price(price));
    return static_cast<std::int64_t>(lots);
  }
  [[nodiscard]] Amount get_budget_dollars() const { return get_account(0).trade_key_loss_budget / kDollar; }
};

TEST_F(LossBudgetTest, FillBeyondTheBudgetStopsATakerAndCancelsAMaker) {
  start_with_trade_key();
  EXPECT_EQ(get_budget_dollars(), 10'000);
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(trade_with_accomplice(Side::buy, 110'000, kLots)),
              ElementsAre(CancelReason::trade_key_loss_limit));
  EXPECT_THAT(list_cancel_reasons<OrderCancelled>(trade_with_accomplice(Side::buy, 110'000, kLots, true)),
              ElementsAre(CancelReason::trade_key_loss_limit));
  EXPECT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, 109'700, kLots)), kLots);
  EXPECT_EQ(get_budget_dollars(), 0);
}

TEST_F(LossBudgetTest, BudgetRefillsInADayOrFromAGainUpToTheLimit) {
  config_.markets[0].maker_fee_ppm = config_.markets[0].taker_fee_ppm = 0;
  start_with_trade_key();
  trade_with_accomplice(Side::buy, kMarkPrice, kLots);
  trade_with_accomplice(Side::sell, 90'000, kLots);
  for (const Amount expected_dollars : {block_.rules_version == 5 ? 4'000 : 0, 9'000, 9'000}) {
    block_.time_ms += 12 * kHourMs;
    execute_block();
    EXPECT_EQ(get_budget_dollars(), expected_dollars);
  }
  trade_with_accomplice(Side::buy, 105'000, kLots);
  EXPECT_EQ(get_budget_dollars(), 3'300);
  trade_with_accomplice(Side::sell, 110'000, 2 * kLots);
  EXPECT_EQ(get_budget_dollars(), 10'500);
}

TEST_F(LossBudgetTest, PositionStaysClosableWithoutBudget) {
  start_with_trade_key();
  execute_trade(0, 1, 2 * kLots);
  execute_request(0, {SetTradeKeyLossLimit{0}});
  EXPECT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, kLots)), 0);
  EXPECT_EQ(count_filled_lots(trade_with_accomplice(Side::sell, kMarkPrice, kLots)), kLots);
  EXPECT_EQ(count_filled_lots(trade_with_accomplice(Side::sell, 95'000, kLots)), 0);
  EXPECT_EQ(count_filled_lots(execute_request(0, {make_taker(Side::sell, 95'000)})), kLots);
}

TEST_F(LossBudgetTest, StopLossNearTheMarkPriceNeedsNoBudget) {
  start_with_trade_key();
  trade_with_accomplice(Side::buy, 100'900, 8 * kLots);
  set_oracle_price(97'500);
  ASSERT_EQ(get_account(0).trade_key_loss_budget, 0);
  EXPECT_EQ(count_filled_lots(trade_with_accomplice(Side::sell, 97'300, 8 * kLots)), 0);
  EXPECT_EQ(count_filled_lots(trade_with_accomplice(Side::sell, 97'310, 8 * kLots)), 8 * kLots);
}

TEST_F(LossBudgetTest, FeesOfRoundTripsStayWithinTheLimit) {
  start_with_trade_key();
  // The accomplice's price pays the maker fee.
  for (int count = 0; count < 100; ++count) {
    const std::uint64_t lots = count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice - 10, 5 * kLots, true));
    if (lots != 0) trade_with_accomplice(Side::sell, kMarkPrice, lots);
  }
  EXPECT_THAT(get_account(0).equity / kDollar, testing::AllOf(testing::Ge(90'000), testing::Lt(95'000)));
}

TEST_F(LossBudgetTest, OnlyTheOwnerKeySetsTheLimit) {
  start_with_trade_key();
  EXPECT_THAT(list_rejections(execute_as_trade_key(SetTradeKeyLossLimit{kNoLossLimitPpm})),
              ElementsAre(RejectReason::unauthorized));
  EXPECT_THAT(list_rejections(execute_request(
                  0, {SetTradeKeyLossLimit{kNoLossLimitPpm}, SetTradeKeyLossLimit{kNoLossLimitPpm + 1}})),
              ElementsAre(RejectReason::invalid_amount));
  EXPECT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, 110'000, 4 * kLots)), 4 * kLots);
  EXPECT_EQ(count_filled_lots(trade_with_accomplice(Side::sell, 91'000, 4 * kLots)), 4 * kLots);
}

TEST_F(LossBudgetTest, OrderCountsForTheKeyThatReplacedItLast) {
  start_with_trade_key();
  const ReplaceOrder replacement{{1}, {110'000}, {2 * kLots}};
  execute_request(0, {make_order(1, Side::buy, 99'000, kLots)});
  execute_as_trade_key(replacement);
  EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::sell, 110'000, 2 * kLots)})), 0);
  execute_request(0, {make_order(1, Side::buy, 99'000, kLots)});
  execute_as_trade_key(replacement);
  execute_request(0, {replacement});
  EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::sell, 110'000, 2 * kLots)})), 2 * kLots);
}

TEST_F(LossBudgetTest, OwnersReplacementOfAnOrderThatATradeKeyPlacedStaysBudgeted) {
  for (const std::uint32_t price : {95'000, 101'000}) {
    start_with_trade_key();
    execute_request(0, {make_order(1, Side::buy, 95'000, 4 * kLots)});
    execute_as_trade_key(CancelOrder{{1}});
    execute_as_trade_key(make_order(1, Side::sell, price, 4 * kLots));
    ASSERT_THAT(list_rejections(execute_request(0, {ReplaceOrder{{1}, {95'000}, {4 * kLots}}})), testing::IsEmpty());
    EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, 95'000, 4 * kLots)})),
              block_.rules_version == 5 ? 4 * kLots : 0);
  }
}

TEST_F(LossBudgetTest, OwnersReplacementExemptsOnlyItsOwnOrdersOfRulesVersion5) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const bool is_owner_order : {false, true}) {
    block_.rules_version = 5;
    start_with_dollars({100'000, kAccompliceDollars});
    block_.rules_version = 5;
    execute_request(0, {AddTradeKey{make_key(100)}});
    block_.rules_version = 5;
    const PlaceOrder ask = make_order(1, Side::sell, 101'000, 4 * kLots);
    is_owner_order ? execute_request(0, {ask}) : execute_as_trade_key(ask);
    execute_as_trade_key(ReplaceOrder{{1}, {101'000}, {4 * kLots}});
    ASSERT_THAT(list_rejections(execute_request(0, {ReplaceOrder{{1}, {95'000}, {4 * kLots}}})), testing::IsEmpty());
    EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, 95'000, 4 * kLots)})),
              is_owner_order ? 4 * kLots : 0);
  }
}

TEST_F(LossBudgetTest, OrderBeyondTheBudgetSetsNoFundingPremium) {
  start_with_trade_key();
  execute_as_trade_key(make_order(1, Side::buy, 110'000, 2 * kLots));
  for (int count = 0; count < 8; ++count) execute_block();
  EXPECT_EQ(get_market().predicted_funding_rate_ppm, 0);
  add_request(0, {SetTradeKeyLossLimit{300'000}});
  for (int count = 0; count < 8; ++count) execute_block();
  EXPECT_GT(get_market().predicted_funding_rate_ppm, 0);
}

TEST_F(LossBudgetTest, GainsThatOnlyRefillTheBudgetPassNothingToAnAccomplice) {
  config_.markets[0].maker_fee_ppm = config_.markets[0].taker_fee_ppm = 0;
  start_with_trade_key();
  for (int count = 0; count < 20; ++count) {
    const Amount limit_dollars = get_account(0).equity / 10 / kDollar;
    trade_with_accomplice(Side::buy, kMarkPrice - (count == 0 ? 0 : limit_dollars), kLots);
    trade_with_accomplice(Side::sell, kMarkPrice - get_budget_dollars(), kLots);
    ASSERT_LE((get_account(1).equity / kDollar) - kAccompliceDollars, 10'002) << "the accomplice's gain";
  }
}

// The accomplice also gives gains, which refill the budget and raise the limit.
TEST_F(LossBudgetTest, NoSeriesOfTradesPassesMoreThanTheLimitToAnAccomplice) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SeededRandom random{seed};
    config_.markets[0].maker_fee_ppm = config_.markets[0].taker_fee_ppm = seed % 2 == 0 ? 0 : 100;
    start_with_trade_key();
    Amount max_gain = 0;
    for (int count = 0; count < 300; ++count) {
      const AccountInfo account = get_account(0);
      const bool is_long = !account.positions.empty() && account.positions[0].size > 0;
      const auto gift = static_cast<Amount>(random.draw_integer(1, 10'000));
      const Amount loss = count % 2 == 1 ? -gift : std::min<Amount>(get_budget_dollars() - 11, 10'000);
      trade_with_accomplice(is_long ? Side::sell : Side::buy, kMarkPrice + (is_long ? -loss : loss), kLots,
                            random.draw_flag(0.5));
      max_gain = std::max(max_gain, (get_account(1).equity / kDollar) - kAccompliceDollars);
    }
    // 150 s refill $18.
    EXPECT_LE(max_gain, 10'018) << "seed " << seed;
    EXPECT_GT(max_gain, 0) << "seed " << seed;
  }
}

TEST_F(LossBudgetTest, OwnersExitIsBudgetedOnceATradeKeyEnlargesItsEntry) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const bool is_maker : {false, true}) {
    start_with_trade_key();
    const ExitOrder exit{TriggerKind::take_profit, {100'100}, {2}, Price{95'000}};
    execute_request(
        0, {PlaceBracketOrder{.price = {99'000}, .quantity = {1'000}, .client_order_id = {1}, .exits = {exit}}});
    const PlaceOrder ask = make_order(1, Side::sell, kMarkPrice, 9 * kLots);
    if (!is_maker) execute_request(1, {ask});
    execute_as_trade_key(ReplaceOrder{{1}, {kMarkPrice}, {9 * kLots}});
    if (is_maker) execute_request(1, {ask});
    execute_request(1, {make_order(2, Side::buy, 95'000, 9 * kLots)});
    EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(set_oracle_price(100'100)),
                ElementsAre(CancelReason::trade_key_loss_limit));
  }
}

TEST_F(LossBudgetTest, OwnersStopLossIsExemptOnlyForTheOwnersLots) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const std::optional<Quantity> quantity : {std::optional<Quantity>{}, {{9 * kLots}}, {{kLots}}}) {
    start_with_trade_key();
    execute_trade(0, 1);
    execute_request(
        0, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, quantity, Price{90'000}}});
    ASSERT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, 8 * kLots)), 8 * kLots);
    execute_request(1, {make_order(2, Side::buy, 91'000, 9 * kLots)});
    EXPECT_EQ(count_filled_lots(set_oracle_price(99'900)), kLots);
  }
}

TEST_F(LossBudgetTest, NoTradeOfATradeKeyPutsTheOwnersLotsUnderTheBudget) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const bool is_exit : {false, true}) {
    for (const std::uint64_t sold_lots : {std::uint64_t{0}, kLots - 1}) {
      start_with_trade_key();
      add_request(1, {make_order(1, Side::sell, kMarkPrice, kLots)});
      const ExitOrder exit{TriggerKind::stop_loss, {99'900}, {2}};
      if (is_exit) {
        execute_request(0, {PlaceBracketOrder{
                               .price = {kMarkPrice}, .quantity = {kLots}, .client_order_id = {1}, .exits = {exit}}});
      } else {
        execute_request(0, {make_taker(Side::buy, kMarkPrice),
                            PlaceTriggerOrder{{0}, Side::sell, exit.kind, exit.trigger_price, {2}}});
      }
      if (sold_lots != 0) trade_with_accomplice(Side::sell, kMarkPrice, sold_lots);
      ASSERT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, sold_lots + 200)), sold_lots + 200);
      execute_request(0, {SetTradeKeyLossLimit{0}});
      execute_request(1, {make_order(2, Side::buy, 99'400, 2 * kLots)});
      EXPECT_EQ(count_filled_lots(set_oracle_price(99'900)), kLots) << is_exit << ' ' << sold_lots;
    }
  }
}

TEST_F(LossBudgetTest, OwnersStopLossClosesATradeKeysLotsInTheSameBlockWithinTheBudget) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const std::optional<Price> limit_price : {std::optional<Price>{}, {{99'000}}}) {
    start_with_trade_key();
    execute_trade(0, 1);
    execute_request(0, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, {}, limit_price}});
    trade_with_accomplice(Side::buy, kMarkPrice, kLots);
    execute_trade(0, 1);
    execute_request(1, {make_order(2, Side::buy, 99'400, 3 * kLots)});
    EXPECT_THAT(select_events<Fill>(set_oracle_price(99'900)),
                ElementsAre(testing::Field(&Fill::quantity, Quantity{2 * kLots}),
                            testing::Field(&Fill::quantity, Quantity{kLots})));
    EXPECT_THAT(get_account(0).trigger_orders, testing::IsEmpty());
  }
}

TEST_F(LossBudgetTest, OwnersStopLimitRestsWithATradeKeysLotsIfTheBudgetCoversBoth) {
  start_with_trade_key();
  execute_trade(0, 1);
  execute_request(0, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, {}, Price{99'000}}});
  trade_with_accomplice(Side::buy, kMarkPrice, kLots);
  set_oracle_price(99'900);
  EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, 99'000, 2 * kLots)})), 2 * kLots);
}

TEST_F(LossBudgetTest, OwnersRestingStopLimitKeepsAnOrderForATradeKeysLots) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  execute_request(0, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, {}, Price{96'000}}});
  ASSERT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, 4 * kLots)), 4 * kLots);
  set_oracle_price(99'900);
  ASSERT_GE(count_filled_lots(execute_request(1, {make_order(2, Side::buy, 99'800, 5 * kLots)})), kLots);
  execute_block();
  const AccountInfo account = get_account(0);
  const bool is_closed_or_protected = account.positions.empty() || !account.trigger_orders.empty();
  EXPECT_TRUE(is_closed_or_protected);
}

TEST_F(LossBudgetTest, RestingStopLimitFillsItsExemptLotsWithoutBudgetAndRearmsTheOthers) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const std::uint64_t crossed_lots : {std::uint64_t{0}, kLots / 4}) {
    for (const std::uint32_t limit_price : {96'000U, 99'800U}) {
      SCOPED_TRACE(fmt::format("crossed_lots={} limit_price={}", crossed_lots, limit_price));
      start_with_trade_key();
      execute_trade(0, 1);
      execute_request(
          0, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, {}, Price{limit_price}}});
      trade_with_accomplice(Side::buy, kMarkPrice, 2 * kLots);
      if (crossed_lots != 0) execute_request(1, {make_order(2, Side::buy, 99'800, crossed_lots)});
      ASSERT_EQ(count_filled_lots(set_oracle_price(99'900)), crossed_lots);
      EXPECT_EQ(chain_->create_reader()->find_client_order({0}, {2}).value().resting_quantity.value,
                (3 * kLots) - crossed_lots);

      execute_request(0, {SetTradeKeyLossLimit{0}});
      const PlaceOrder fill_or_kill =
          make_order(3, Side::buy, 99'800, kLots - crossed_lots + 1, TimeInForce::fill_or_kill);
      EXPECT_THAT(list_rejections(execute_request(1, {fill_or_kill})),
                  ElementsAre(RejectReason::fill_or_kill_unfilled));
      EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, 99'800, kLots / 2)})), kLots / 2);
      EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, 99'800, 3 * kLots)})),
                (kLots / 2) - crossed_lots);
      const TriggerOrderInfo trigger = get_account(0).trigger_orders.at(0);
      EXPECT_EQ(std::tie(trigger.quantity, trigger.limit_price, trigger.trigger_price),
                std::tuple(Quantity{2 * kLots}, Price{limit_price}, Price{99'899}));

      execute_request(1, {make_order(4, Side::buy, 99'800, 2 * kLots)});
      EXPECT_EQ(count_filled_lots(set_oracle_price(99'890)), 0);
      execute_request(0, {SetTradeKeyLossLimit{100'000}});
      EXPECT_EQ(count_filled_lots(set_oracle_price(99'880)), 2 * kLots);
    }
  }
}

TEST_F(LossBudgetTest, FillOrKillReachesASmallRemainderBehindExemptLotsIfItIsTheWholePosition) {
  SKIP_UNLESS_RULES_VERSION(6);
  constexpr std::uint64_t kKeyLots = 50;
  for (const std::uint64_t earlier_lots : {std::uint64_t{0}, kLots / 4}) {
    for (const std::uint64_t unprotected_lots : {0, 1}) {
      SCOPED_TRACE(fmt::format("earlier_lots={} unprotected_lots={}", earlier_lots, unprotected_lots));
      start_with_trade_key();
      execute_trade(0, 1);
      execute_request(
          0, {PlaceTriggerOrder{
                 {0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, Quantity{kLots + kKeyLots}, Price{99'800}}});
      execute_request(1, {make_order(1, Side::sell, kMarkPrice, kLots)});
      execute_as_trade_key(make_taker(Side::buy, kMarkPrice, kKeyLots));
      add_request(1, {CancelAll{}});
      set_oracle_price(99'900);
      if (const std::uint64_t lots = earlier_lots + unprotected_lots; lots != 0) {
        // An order of the trade key adds no exempt lots.
        execute_request(1, {make_order(1, Side::sell, 99'700, kLots)});
        ASSERT_EQ(count_filled_lots(execute_as_trade_key(make_taker(Side::buy, 99'700, lots))), lots);
        execute_request(1, {CancelAll{}});
      }
      if (earlier_lots != 0) {
        PlaceOrder earlier_order = make_order(3, Side::sell, 99'750, earlier_lots);
        earlier_order.is_reduce_only = true;
        execute_request(0, {earlier_order});
      }
      const std::uint64_t lots = earlier_lots + kLots + kKeyLots;
      const PlaceOrder fill_or_kill = make_order(3, Side::buy, 99'800, lots, TimeInForce::fill_or_kill);
      EXPECT_EQ(count_filled_lots(execute_request(1, {fill_or_kill})), unprotected_lots == 0 ? lots : 0);
    }
  }
}

TEST_F(LossBudgetTest, OwnerKeepsItsExemptLotsAfterSellingATradeKeysLots) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const bool is_maker : {false, true}) {
    for (const std::uint64_t sold_lots : {kLots / 2, kLots, 3 * kLots / 2}) {
      start_with_trade_key();
      execute_trade(0, 1);
      execute_request(0, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}}});
      ASSERT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, kLots)), kLots);
      PlaceOrder close = make_order(3, Side::sell, kMarkPrice, sold_lots);
      close.is_reduce_only = true;
      if (is_maker) add_request(0, {close});
      add_request(1, {make_order(3, Side::buy, kMarkPrice, sold_lots)});
      if (!is_maker) add_request(0, {close});
      ASSERT_EQ(count_filled_lots(execute_block()), sold_lots);
      execute_request(0, {SetTradeKeyLossLimit{0}});
      execute_request(1, {make_order(2, Side::buy, 99'400, 2 * kLots)});
      EXPECT_EQ(count_filled_lots(set_oracle_price(99'900)), std::min(kLots, (2 * kLots) - sold_lots))
          << is_maker << ' ' << sold_lots;
    }
  }
}

TEST_F(LossBudgetTest, FillOfARestingStopLimitUsesTheExemptionOfOtherStopLosses) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  execute_request(0, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, {}, Price{99'000}},
                      PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'800}, {3}}});
  ASSERT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, kLots)), kLots);
  execute_request(0, {SetTradeKeyLossLimit{0}});
  set_oracle_price(99'900);
  ASSERT_EQ(count_filled_lots(execute_request(1, {make_order(2, Side::buy, 99'000, 2 * kLots)})), kLots);
  EXPECT_EQ(count_filled_lots(set_oracle_price(99'800)), 0);
}

TEST_F(LossBudgetTest, OwnersStopLossesShareTheirExemption) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  for (const std::uint64_t id : {2, 3, 4}) {
    execute_request(0, {PlaceTriggerOrder{
                           {0}, Side::sell, TriggerKind::stop_loss, {99'900}, {id}, Quantity{kLots}, Price{90'000}}});
  }
  trade_with_accomplice(Side::buy, kMarkPrice, 2 * kLots);
  execute_request(0, {SetTradeKeyLossLimit{0}});
  execute_request(1, {make_order(2, Side::buy, 95'000, 3 * kLots)});
  EXPECT_EQ(count_filled_lots(set_oracle_price(99'900)), kLots);
}

TEST_F(LossBudgetTest, OwnersRestingStopLimitsShareTheirExemption) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const std::uint64_t order_lots : {kLots / 2, kLots, 3 * kLots / 2}) {
    for (const std::uint64_t added_lots : {std::uint64_t{0}, kLots / 4}) {
      SCOPED_TRACE(fmt::format("order_lots={} added_lots={}", order_lots, added_lots));
      start_with_trade_key();
      execute_trade(0, 1);
      for (const std::uint64_t id : {2, 3, 4}) {
        execute_request(
            0, {PlaceTriggerOrder{
                   {0}, Side::sell, TriggerKind::stop_loss, {99'900}, {id}, Quantity{order_lots}, Price{99'000}}});
      }
      ASSERT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, 4 * kLots)), 4 * kLots);
      execute_request(0, {SetTradeKeyLossLimit{0}});
      ASSERT_THAT(select_events<OrderPlaced>(set_oracle_price(99'900)), testing::SizeIs(3));
      if (added_lots != 0) {
        execute_request(1, {make_order(2, Side::sell, 98'900, added_lots)});
        ASSERT_EQ(count_filled_lots(execute_request(0, {make_taker(Side::buy, 98'900, added_lots)})), added_lots);
      }
      const std::uint64_t owner_lots = kLots + added_lots;
      const PlaceOrder fill_or_kill = make_order(3, Side::buy, 99'000, owner_lots + 1'000, TimeInForce::fill_or_kill);
      EXPECT_EQ(count_filled_lots(execute_request(1, {fill_or_kill})), 0);
      EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, 99'000, 5 * kLots)})), owner_lots);
    }
  }
}

TEST_F(LossBudgetTest, OwnersLaterStopLeavesARestingStopLimitItsExemption) {
  SKIP_UNLESS_RULES_VERSION(6);
  const auto place_stop_limit = [&](std::uint64_t id, Price trigger_price, Price limit_price) {
    execute_request(0,
                    {PlaceTriggerOrder{
                        {0}, Side::sell, TriggerKind::stop_loss, trigger_price, {id}, Quantity{kLots}, limit_price}});
  };
  for (const bool is_taker : {false, true}) {
    // If both orders precede the trade key's fill, they share one exemption.
    for (const bool is_shared : {false, true}) {
      SCOPED_TRACE(fmt::format("is_taker={} is_shared={}", is_taker, is_shared));
      start_with_trade_key();
      execute_trade(0, 1);
      place_stop_limit(2, {99'900}, {99'100});
      if (is_shared) place_stop_limit(3, {99'800}, {99'000});
      ASSERT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, kLots)), kLots);
      if (!is_shared) place_stop_limit(3, {99'800}, {99'000});
      execute_request(0, {SetTradeKeyLossLimit{0}});
      ASSERT_THAT(select_events<OrderPlaced>(set_oracle_price(99'900)), testing::SizeIs(1));
      if (is_taker) execute_request(1, {make_order(2, Side::buy, 99'000, kLots)});
      ASSERT_EQ(count_filled_lots(set_oracle_price(99'800)), is_taker ? kLots : 0);
      const std::uint64_t resting_lots = is_taker ? kLots : 2 * kLots;
      const PlaceOrder fill_or_kill = make_order(3, Side::buy, 99'100, resting_lots, TimeInForce::fill_or_kill);
      EXPECT_EQ(count_filled_lots(execute_request(1, {fill_or_kill})), is_shared ? 0 : resting_lots);
    }
  }
}

TEST_F(LossBudgetTest, ExemptLotsOfARestingStopLimitNeedNoBudgetToSetAFundingPremium) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  execute_request(0, {PlaceTriggerOrder{{0}, Side::sell, TriggerKind::stop_loss, {99'900}, {2}, {}, Price{99'000}}});
  ASSERT_EQ(count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice, kLots / 100)), kLots / 100);
  // At the limit price, the trade key's lots lose $9 and the owner's $900.
  for (const std::uint32_t loss_limit_ppm : {0U, 1'000U}) {
    execute_request(0, {SetTradeKeyLossLimit{loss_limit_ppm}});
    set_oracle_price(99'900);
    for (int count = 0; count < 8; ++count) execute_block();
    EXPECT_EQ(get_market().predicted_funding_rate_ppm < 0, loss_limit_ppm != 0) << loss_limit_ppm;
  }
}

// The trade key is a thief's for the upper bound, and an honest program's for the lower one.
TEST_F(LossBudgetTest, ExemptLotsStayBetweenTheOwnersLotsAndTheirPeak) {
  SKIP_UNLESS_RULES_VERSION(6);
  constexpr std::int64_t kUnitLots = 100'000;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SeededRandom random{seed};
    start_with_trade_key();
    std::int64_t position = 8 * kUnitLots;
    std::int64_t owner_lots = position;
    std::int64_t peak_lots = position;
    trade_at_mark_price(true, position);
    // A stop-limit rests before any fill of the trade key, and is taken after the other stop-loss has fired.
    const bool is_resting = seed % 3 == 0;
    const std::uint32_t price = is_resting ? 99'900 : kMarkPrice;
    place_stop_loss(2, {is_resting ? 99'800U : 99'900U});
    if (is_resting) {
      place_stop_loss(3, {99'900}, {}, Price{99'950});
      set_oracle_price(99'900);
    } else if (random.draw_flag(0.5)) {
      place_stop_loss(3, {99'800}, {}, Price{99'000});
    }
    for (int count = 0; count < 10; ++count) {
      const bool is_owner = random.draw_flag(0.6);
      const std::int64_t size = kUnitLots * random.draw_element({-5, -3, -1, 1, 3, 5});
      if (position + size <= 0) continue;
      trade_at_mark_price(is_owner, size, price);
      position += size;
      if (is_owner) owner_lots = std::clamp<std::int64_t>(owner_lots + size, 0, std::max(owner_lots, position));
      peak_lots = std::max(peak_lots, owner_lots);
    }
    trade_at_mark_price(false, 20 * kUnitLots, price);
    std::int64_t exempt_lots = count_exempt_lots();
    if (is_resting) {
      add_request(1, {CancelAll{}});
      set_oracle_price(101'000);
      exempt_lots += static_cast<std::int64_t>(count_filled_lots(execute_request(1, {make_taker(Side::buy, 99'950)})));
    }
    EXPECT_THAT(exempt_lots, testing::AllOf(testing::Ge(owner_lots), testing::Le(peak_lots)));
  }
}

TEST_F(LossBudgetTest, OwnersRoundTripsExemptNoLotsOfATradeKey) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const bool is_resting : {false, true}) {
    start_with_trade_key();
    execute_trade(0, 1);
    place_stop_loss(2, {99'900}, {}, Price{99'000});
    trade_at_mark_price(false, 4 * kLots);
    if (is_resting) set_oracle_price(99'900);
    for (int count = 0; count < 4; ++count) {
      execute_request(1, {make_order(1, Side::sell, 98'950, kLots)});
      ASSERT_EQ(count_filled_lots(execute_request(0, {make_taker(Side::buy, 98'950)})), kLots);
      execute_request(1, {make_order(1, Side::buy, 98'950, kLots)});
      ASSERT_EQ(count_filled_lots(execute_request(0, {make_taker(Side::sell, 98'950)})), kLots);
    }
    EXPECT_EQ(count_exempt_lots(), 2 * kLots) << is_resting;
  }
}

TEST_F(LossBudgetTest, OwnersLaterStopLeavesAWaitingStopLossItsExemption) {
  SKIP_UNLESS_RULES_VERSION(6);
  for (const bool is_resting : {false, true}) {
    for (const bool trades_again : {false, true}) {
      start_with_trade_key();
      execute_trade(0, 1);
      place_stop_loss(2, {99'800});
      trade_at_mark_price(false, kLots);
      place_stop_loss(3, {99'900}, Quantity{kLots}, Price{99'000});
      if (trades_again) trade_at_mark_price(false, kLots);
      if (is_resting) set_oracle_price(99'900);
      EXPECT_EQ(count_exempt_lots(), 2 * kLots) << is_resting << ' ' << trades_again;
    }
  }
}

TEST_F(LossBudgetTest, StopLimitThatRestedBeforeATradeKeysFillSharesItsExemption) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  place_stop_loss(2, {99'800});
  place_stop_loss(3, {99'900}, {}, Price{99'000});
  set_oracle_price(99'900);
  execute_request(1, {make_order(1, Side::sell, 98'900, kLots)});
  ASSERT_EQ(count_filled_lots(execute_as_trade_key(make_taker(Side::buy, 98'900))), kLots);
  EXPECT_EQ(count_exempt_lots(), kLots);
}

TEST_F(LossBudgetTest, StopLimitThatRestedBeforeATradeKeysFillLosesTheLotsThatAnotherStopCloses) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  place_stop_loss(2, {99'800});
  place_stop_loss(3, {99'900}, {}, Price{99'100});
  set_oracle_price(99'900);
  trade_at_mark_price(false, kLots, 98'900);
  EXPECT_EQ(count_exempt_lots(), kLots);
  EXPECT_EQ(count_filled_lots(execute_request(1, {make_taker(Side::buy, 99'100)})), 0);
}

// A known issue: the prediction of a fill-or-kill order needs resting orders to share one exemption.
TEST_F(LossBudgetTest, RestingStopLimitKeepsItsExemptionIfATradeKeyTradesAfterALaterStop) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  place_stop_loss(2, {99'900}, Quantity{kLots}, Price{99'100});
  trade_at_mark_price(false, kLots);
  place_stop_loss(3, {99'800}, Quantity{kLots}, Price{99'000});
  trade_at_mark_price(false, kLots);
  execute_request(0, {SetTradeKeyLossLimit{0}});
  for (const std::uint32_t price : {99'900, 99'800}) set_oracle_price(price);
  const std::uint64_t exempt_lots = count_filled_lots(execute_request(1, {make_taker(Side::buy, 99'100, 2 * kLots)}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exempt_lots, 2 * kLots), "exempt_lots");
}

// The next three are known issues. An owner who protects an honest program's lots sends the same requests.
TEST_F(LossBudgetTest, OwnersNewStopLossExemptsNoLotsOfAThief) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  trade_at_mark_price(false, 4 * kLots);
  place_stop_loss(2, {99'900});
  const std::int64_t exempt_lots = count_exempt_lots();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exempt_lots, kLots), "exempt_lots");
}

// The clients' close_position sends such an order.
TEST_F(LossBudgetTest, OwnersReduceOnlyOrderExemptsNoLotsOfAThief) {
  start_with_trade_key();
  execute_trade(0, 1);
  trade_at_mark_price(false, 4 * kLots);
  execute_request(0, {SetTradeKeyLossLimit{0}});
  execute_request(1, {make_order(2, Side::buy, 99'000, 5 * kLots)});
  PlaceOrder order = make_taker(Side::sell, 99'000, 5 * kLots);
  order.is_reduce_only = true;
  const std::uint64_t exempt_lots = count_filled_lots(execute_request(0, {order}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exempt_lots, kLots), "exempt_lots");
}

TEST_F(LossBudgetTest, StopLossOfLotsThatTheOwnerHasClosedExemptsNoLotsOfAThief) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_trade_key();
  execute_trade(0, 1);
  place_stop_loss(2, {99'900});
  trade_at_mark_price(false, kLots);
  execute_trade(1, 0);
  const std::int64_t exempt_lots = count_exempt_lots();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exempt_lots, 0), "exempt_lots");
}

TEST_F(LossBudgetTest, NoDayHasMoreLossesThanTheLimit) {
  SKIP_UNLESS_RULES_VERSION(6);
  config_.markets[0].maker_fee_ppm = config_.markets[0].taker_fee_ppm = 0;
  start_with_trade_key();
  std::vector<Amount> equities{get_account(0).equity};  // Before each hour's trades.
  for (std::size_t hour = 0; hour < 100; ++hour) {
    // Small losses come first, and try to start the day early.
    const Amount loss_dollars = std::clamp<Amount>(get_budget_dollars() - 200, 0, hour < 20 ? 1 : 9'000);
    if (count_filled_lots(trade_with_accomplice(Side::buy, kMarkPrice + loss_dollars, kLots)) != 0)
      trade_with_accomplice(Side::sell, kMarkPrice, kLots);
    equities.push_back(get_account(0).equity);
    const Amount old_equity = equities[hour - std::min<std::size_t>(hour, 22)];
    ASSERT_LE(old_equity - equities.back(), old_equity / 10) << "hour " << hour;
    block_.time_ms += kHourMs;
    execute_block();
  }
  EXPECT_LT(equities.back(), 85'000 * kDollar);
}

}  // namespace
}  // namespace furrow::exchange
