#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class LiquidationTest : public DefaultRulesTest {
 protected:
  std::vector<RejectReason> withdraw_one_dollar(std::uint32_t account) {
    return list_rejections(execute_request(account, {Withdraw{kDollar}}));
  }
};

TEST_F(LiquidationTest, FundIsDebitedOnceEvenIfBankruptAccountsHavePositionsInStaleMarket) {
  config_.initial_insurance_fund = 12'000 * kDollar;
  start_with_dollars({1'000'000, 10'100, 10'100});
  add_oracle_prices({kMarkPrice, kMarkPrice}, 1);
  for (const std::uint32_t account : {1, 2}) {
    execute_trade(account, 0);
    execute_trade(account, 0, 200, 1);
  }
  const Amount fund = get_totals().insurance_fund;
  block_.time_ms += config_.max_oracle_age_ms;
  const auto liquidations = select_events<AccountLiquidated>(set_mark_price(80'000));
  ASSERT_THAT(liquidations, SizeIs(2));
  EXPECT_EQ(liquidations[0].insurance_payment, -liquidations[0].equity);
  EXPECT_EQ(get_totals().insurance_fund, fund - liquidations[0].insurance_payment - liquidations[1].insurance_payment);
  EXPECT_LT(get_totals().insurance_fund, kDollar);
  EXPECT_THAT(get_account(2).positions, IsEmpty());
  EXPECT_EQ(get_account(2).equity, 0);
  EXPECT_THAT(withdraw_one_dollar(0), IsEmpty());
}

TEST_F(LiquidationTest, DeficitIsChargedOnlyToMarketThatCausedIt) {
  start_with_dollars({20'200, 11'000, 11'000, 11'000});
  execute_trade(0, 1, kLots, 0);
  execute_trade(0, 2, kLots, 1);
  execute_request(3, {set_market(1, make_order(1, Side::buy, kMarkPrice, kLots))});
  const AccountInfo other_short = get_account(2);
  const auto fills = select_events<Fill>(set_mark_price(50'000));
  ASSERT_THAT(fills, SizeIs(2));
  EXPECT_EQ(std::tuple(fills[0].market.value, fills[0].kind, fills[0].price.value),
            std::tuple(1, FillKind::liquidation, kMarkPrice));
  // The deficit is $29,820, of which the fund has $100.
  EXPECT_EQ(std::tuple(fills[1].market.value, fills[1].kind, fills[1].price.value),
            std::tuple(0, FillKind::deleverage, 79'720));
  EXPECT_EQ(get_account(2), other_short);
  EXPECT_EQ(get_totals().uncovered_deficit, 0);
}

TEST_F(LiquidationTest, CounterpartyWithHighestReturnTimesLeverageIsDeleveragedFirst) {
  start_with_dollars({100'000, 100'000, 10'100, 10'100});
  execute_trade(0, 1);
  execute_trade(2, 3);
  EXPECT_EQ(select_events<Fill>(set_mark_price(130'000)).at(0).maker.account.id, AccountId{2});
  EXPECT_EQ(get_account(0).equity, 129'990 * kDollar);
}

TEST_F(LiquidationTest, CounterpartyStaysSolventAndWithdrawalsWaitUntilDeficitIsCovered) {
  start_with_dollars({10'100, 20'200, 100'000});
  execute_trade(0, 1, kLots, 0);
  execute_trade(1, 2, kLots, 1);
  add_oracle_prices({50'000, 50'000}, 1);
  add_request(2, {Withdraw{kDollar}});
  EXPECT_THAT(list_rejections(set_mark_price(50'000)), ElementsAre(RejectReason::withdrawals_suspended));
  EXPECT_GE(get_account(1).equity, 0);
  add_request(2, {FundInsurance{get_totals().uncovered_deficit}});
  EXPECT_THAT(withdraw_one_dollar(2), IsEmpty());
}

TEST_F(LiquidationTest, IdleAccountWithdrawsDuringDeficitAndReceivesNoSuspendedCollateral) {
  start_with_dollars({10'100, 20'200, 100'000, 1'000, 1'000});
  execute_trade(3, 2, 100);
  execute_trade(2, 3, 100);
  execute_trade(0, 1, kLots, 0);
  execute_trade(1, 2, kLots, 1);
  add_oracle_prices({50'000, 50'000}, 1);
  set_mark_price(50'000);
  execute_block();  // Deleverages account 1 against account 2.
  ASSERT_GT(get_totals().uncovered_deficit, 0);
  ASSERT_THAT(get_account(2).positions, IsEmpty());
  const auto events =
      execute_request(2, {Withdraw{1}, Transfer{make_key(3), 1}, Transfer{make_key(100), 1}, Transfer{make_key(1), 1}});
  EXPECT_EQ(list_rejections(events), std::vector(3, RejectReason::withdrawals_suspended));
  EXPECT_EQ(select_events<Transferred>(events).at(0).recipient.id, AccountId{1});
  for (const std::uint32_t account : {3, 4}) add_request(account, {Withdraw{get_account(account).collateral}});
  EXPECT_THAT(select_events<Withdrawn>(execute_block()), SizeIs(2));
}

TEST_F(LiquidationTest, ImportedBadDebtSuspendsWithdrawalsOfAllAccounts) {
  StateRecords records{.net_deposits = 10 * kDollar};
  records.markets.resize(config_.markets.size());
  records.accounts = {{make_key(0), 100 * kDollar}, {make_key(1), -90 * kDollar}};
  chain_ = std::make_unique<Chain>(config_, 1);
  chain_->import_records(records);
  execute_block();
  EXPECT_THAT(withdraw_one_dollar(0), ElementsAre(RejectReason::withdrawals_suspended));
}

TEST_F(LiquidationTest, WithdrawalsWaitForBankruptAccountsInBacklogAndBudgetCountsTime) {
  config_.limits.max_liquidation_steps_per_second = 4;
  start_with_dollars({1'000'000, 10'100, 10'100});
  execute_trade(1, 0);
  execute_trade(2, 0);
  block_interval_ms_ = 125;
  EXPECT_THAT(select_events<AccountLiquidated>(set_mark_price(80'000)), SizeIs(1));
  EXPECT_THAT(withdraw_one_dollar(0), ElementsAre(RejectReason::withdrawals_suspended));
  EXPECT_THAT(withdraw_one_dollar(0), IsEmpty());
}

TEST_F(LiquidationTest, SolventAccountCostsFundNothingAndIsDeleveragedOnlyToItsMaintenanceMargin) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  start_with_dollars({1'000'000, 10'100});
  execute_trade(1, 0);
  execute_request(0, {make_order(1, Side::buy, 89'000, kLots)});  // Below the bankruptcy price of 89,910.
  const Amount fund = get_totals().insurance_fund;
  const Fill fill = select_events<Fill>(set_mark_price(94'000)).at(0);
  EXPECT_EQ(std::tuple(fill.kind, fill.price.value), std::tuple(FillKind::deleverage, 94'000));
  EXPECT_EQ(fill.taker.position, 4'090 * kDollar / 4'700);  // The equity divided by one lot's maintenance margin.
  EXPECT_EQ(get_totals().insurance_fund, fund);
}

TEST_F(LiquidationTest, GapWithinMaintenanceMarginAfterDeclineInEmptyBookCostsFundNothing) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  start_with_dollars({10'100, 10'100});
  execute_trade(1, 0);
  const Amount fund = get_totals().insurance_fund;
  set_mark_price(92'300);
  set_mark_price(87'685);
  EXPECT_EQ(get_totals().insurance_fund, fund);
  EXPECT_EQ(get_account(0).equity + get_account(1).equity, 20'150 * kDollar);  // The deposits minus $50 of fees.
}

TEST_F(LiquidationTest, AccountWithManyPositionsIsLiquidatedAtExactPriceWhenOneMarketMovesPerBlock) {
  constexpr std::uint16_t kPositionCount = 20;
  config_.markets = make_default_config(kPositionCount + 1, kBridgeKey, kOracleKeys).markets;
  start_with_dollars({10'000'000, 202'000});
  for (std::uint16_t market = 0; market < kPositionCount; ++market) execute_trade(1, 0, kLots, market);
  const auto move_market = [&](std::uint16_t market, std::uint32_t price) {
    add_oracle_prices({price, price}, market);
    return select_events<AccountLiquidated>(execute_block());
  };
  // At 94,700 the equity exceeds the maintenance margin by $1,100. One tick in one market changes that by $0.95.
  for (std::uint16_t market = 0; market <= kPositionCount; ++market)
    EXPECT_THAT(move_market(market, 94'700), IsEmpty());
  EXPECT_THAT(move_market(kPositionCount, 50'000), IsEmpty());
  EXPECT_THAT(move_market(3, 95'700), IsEmpty());
  EXPECT_THAT(move_market(7, 92'543), IsEmpty());
  const auto liquidations = move_market(7, 92'542);
  ASSERT_THAT(liquidations, SizeIs(1));
  EXPECT_EQ(liquidations[0].equity, 94'642 * kDollar);
  EXPECT_EQ(liquidations[0].maintenance_margin, 94'643 * kDollar);
}

TEST_F(LiquidationTest, BankruptAccountKeepsSurplusFromBidAboveMarkPrice) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  start_with_dollars({1'000'000, 10'100});
  execute_trade(1, 0);
  execute_request(0, {make_order(1, Side::buy, 95'000, kLots)});
  EXPECT_EQ(select_events<AccountLiquidated>(set_mark_price(80'000)).at(0).insurance_payment, 0);
  EXPECT_EQ(get_account(1).collateral, 5'090 * kDollar);
}

TEST_F(LiquidationTest, SmallPositionIsDeleveragedCompletely) {
  start_with_dollars({1'000'000, 101});
  execute_trade(1, 0, kLots / 100);
  EXPECT_EQ(select_events<Fill>(set_mark_price(94'000)).at(0).price.value, 94'000);
  EXPECT_THAT(get_account(1).positions, IsEmpty());
}

TEST_F(LiquidationTest, LargestRiskGoesBeforeManySmallAccounts) {
  constexpr std::uint32_t kLargeAccount = 50;
  config_.limits.max_liquidation_steps_per_second = 40;
  std::vector<Amount> deposits(kLargeAccount + 1, 3);
  deposits[0] = 1'000'000;
  deposits[kLargeAccount] = 10'100;
  start_with_dollars(deposits);
  for (std::uint32_t account = 1; account < kLargeAccount; ++account) execute_trade(account, 0, 200, 1);
  execute_trade(kLargeAccount, 0);
  execute_request(0, {make_order(1, Side::buy, 94'000, kLots)});
  add_oracle_prices({50'000, 50'000}, 1);
  EXPECT_EQ(select_events<AccountLiquidated>(set_mark_price(94'000)).at(0).account.id.value, kLargeAccount);
}

TEST_F(LiquidationTest, OneLotBidsNeitherDelayLiquidationsNorForceDeleveraging) {
  start_with_dollars({1'000'000, 10'100, 10'100, 100'000});
  execute_trade(1, 0);
  execute_trade(2, 0);
  for (std::uint64_t id = 1; id <= 40'000; ++id) add_request(3, {make_order(id, Side::buy, 92'001, 1)});
  execute_request(0, {make_order(1, Side::buy, 92'000, 2 * kLots)});
  const auto events = set_mark_price(92'000);
  EXPECT_EQ(count_filled_lots(events), 2 * kLots);
  EXPECT_EQ(std::ranges::count(select_events<Fill>(events), FillKind::deleverage, &Fill::kind), 0);
}

}  // namespace
}  // namespace furrow::exchange
