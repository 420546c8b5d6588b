#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// 10,000 lots are worth $1,000.
using LeverageLimitTest = DefaultRulesTest;

TEST_F(LeverageLimitTest, RaisesTheMarginOfOrdersAndPositionsInItsMarketOnly) {
  start_with_dollars({1'000, 1'000'000});
  execute_request(0, {SetLeverageLimit{{0}, 2}});
  EXPECT_THAT(get_account(0).leverage_limits, ElementsAre(LeverageLimitInfo{{0}, 2}));
  EXPECT_THAT(list_rejections(execute_request(0, {make_order(1, Side::buy, kMarkPrice, 20'000)})),
              ElementsAre(RejectReason::insufficient_margin));
  execute_trade(0, 1, 10'000);
  execute_trade(0, 1, 10'000, 1);
  EXPECT_EQ(get_account(0).initial_margin, (500 + 100) * kDollar);
  EXPECT_EQ(get_account(0).maintenance_margin, (50 + 50) * kDollar);
  EXPECT_THAT(list_rejections(execute_request(0, {Withdraw{400 * kDollar}})),
              ElementsAre(RejectReason::insufficient_margin));
  EXPECT_THAT(list_rejections(execute_request(0, {SetLeverageLimit{{0}, kNoLeverageLimit}, Withdraw{700 * kDollar}})),
              IsEmpty());
  EXPECT_THAT(get_account(0).leverage_limits, IsEmpty());
}

TEST_F(LeverageLimitTest, NeverLowersTheMarketsMargin) {
  start_with_dollars({1'000, 1'000'000});
  execute_request(0, {SetLeverageLimit{{0}, 100}});
  execute_trade(0, 1, 10'000);
  EXPECT_EQ(get_account(0).initial_margin, 100 * kDollar);
}

TEST_F(LeverageLimitTest, ExceedingItCausesNoLiquidationAndBlocksNoClose) {
  start_with_dollars({1'001, 1'000'000});
  execute_request(0, {SetLeverageLimit{{0}, 1}});
  execute_trade(1, 0, 10'000);
  EXPECT_THAT(select_events<AccountLiquidated>(set_oracle_price(150'000)), IsEmpty());
  ASSERT_LT(get_account(0).equity, get_account(0).initial_margin);
  execute_request(1, {make_order(1, Side::sell, 150'000, kLots)});
  EXPECT_EQ(count_filled_lots(execute_request(0, {make_taker(Side::buy, 150'000, 1'000)})), 1'000);
}

// The margin of a short position at 1x grows as fast as its loss, which a cached valuation must allow for.
TEST_F(LeverageLimitTest, SmallPriceMovesAreNotHiddenByTheCachedValuation) {
  start_with_dollars({1'100, 1'000'000});
  execute_request(0, {SetLeverageLimit{{0}, 1}});
  execute_trade(1, 0, 10'000);
  for (std::uint32_t price = kMarkPrice; price <= 103'000; price += 20) set_oracle_price(price);
  const Amount amount = get_account(0).withdrawable_amount;
  const auto events = execute_request(0, {Withdraw{amount + 1}, Withdraw{amount}});
  EXPECT_EQ(select_events<Withdrawn>(events).at(0).amount, amount);
}

// Otherwise an account could show orders that cannot fill.
TEST_F(LeverageLimitTest, LowerLimitNeedsItsMarginAndNoOrderInTheMarket) {
  start_with_dollars({1'000, 1'000'000});
  execute_trade(0, 1, 10'000);
  execute_request(0, {set_market(1, make_order(1, Side::buy, 99'000, 60'000))});
  EXPECT_THAT(
      list_rejections(execute_request(
          0, {SetLeverageLimit{{1}, 5}, SetLeverageLimit{{0}, 2}, SetLeverageLimit{{0}, 3}, SetLeverageLimit{{2}, 3}})),
      ElementsAre(RejectReason::has_open_orders, RejectReason::insufficient_margin, RejectReason::unknown_market));
  EXPECT_THAT(get_account(0).leverage_limits, ElementsAre(LeverageLimitInfo{{0}, 3}));
}

TEST_F(LeverageLimitTest, TradeKeyCanLowerItButNotRaiseItOrPayAFee) {
  config_.limits.max_accounts = 4;
  start_with_dollars({1'000});
  execute_request(0, {AddTradeKey{make_key(9)}});
  block_.requests.push_back(
      {.signer = make_key(9),
       .owner = make_key(0),
       .actions = {SetLeverageLimit{{0}, 5}, SetLeverageLimit{{0}, 4}, SetLeverageLimit{{0}, 4},
                   SetLeverageLimit{{0}, 5}, SetLeverageLimit{{0}, kNoLeverageLimit}, SetLeverageLimit{{1}, 4}}});
  EXPECT_THAT(list_rejections(execute_block()),
              ElementsAre(RejectReason::unauthorized, RejectReason::unauthorized, RejectReason::unauthorized));
  EXPECT_EQ(get_account(0).collateral, 1'000 * kDollar);
  execute_request(0, {SetLeverageLimit{{1}, 2}});
  EXPECT_EQ(get_account(0).collateral, 999 * kDollar);
  EXPECT_THAT(get_account(0).leverage_limits, ElementsAre(LeverageLimitInfo{{0}, 4}, LeverageLimitInfo{{1}, 2}));
}

TEST_F(LeverageLimitTest, FullTableStillAllowsChanges) {
  config_.limits.max_accounts = 1;
  start_with_dollars({1'000});
  EXPECT_THAT(list_rejections(execute_request(0, {SetLeverageLimit{{0}, 5}, SetLeverageLimit{{1}, 5},
                                                  SetLeverageLimit{{0}, 2}, SetLeverageLimit{{1}, kNoLeverageLimit}})),
              ElementsAre(RejectReason::account_limit));
}

}  // namespace
}  // namespace furrow::exchange
