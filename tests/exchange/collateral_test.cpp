#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;

using CollateralTest = DefaultRulesTest;

TEST_F(CollateralTest, KeyThatCannotSignGetsNoAccount) {
  start_with_dollars({1'000});
  // A point of order 4, and a y coordinate without a point.
  for (const PublicKey& key : {PublicKey{}, PublicKey{{2}}}) {
    block_.requests.push_back({.signer = kBridgeKey, .actions = {DepositOnce{key, kDollar, 1}}});
    EXPECT_THAT(list_rejections(execute_request(0, {Transfer{key, 400 * kDollar}})),
                ElementsAre(RejectReason::invalid_recipient, RejectReason::invalid_recipient));
  }
  EXPECT_EQ(get_account(0).collateral, 1'000 * kDollar);
  EXPECT_EQ(get_totals().account_count, 1);
}

TEST_F(CollateralTest, TransferToExistingAccountCreatesNone) {
  start_with_dollars({1'000, 10});
  const auto events = execute_request(
      0, {TransferToExistingAccount{make_key(2), kDollar}, TransferToExistingAccount{make_key(1), kDollar}});
  EXPECT_THAT(list_rejections(events), ElementsAre(RejectReason::unknown_recipient));
  EXPECT_EQ(get_account(0).collateral, 999 * kDollar);
  EXPECT_EQ(get_account(1).collateral, 11 * kDollar);
}

TEST_F(CollateralTest, WithdrawableAmountIsExactAndIncludesUnrealizedProfit) {
  start_with_dollars({1'000, 1'000'000});
  execute_trade(0, 1, 90'000);
  set_oracle_price(130'000);
  execute_request(0, {make_order(1, Side::buy, 120'000, 1'000)});
  const AccountInfo account = get_account(0);
  EXPECT_EQ(account.withdrawable_amount, account.equity - account.initial_margin - account.order_margin);
  EXPECT_GT(account.withdrawable_amount, account.collateral);
  const auto events =
      execute_request(0, {Withdraw{account.withdrawable_amount + 1}, Withdraw{account.withdrawable_amount}});
  EXPECT_EQ(select_events<Withdrawn>(events).at(0).amount, account.withdrawable_amount);
  EXPECT_EQ(get_account(0).withdrawable_amount, 0);
}

TEST_F(CollateralTest, FillsOfALiquidationAddUpToTheChangeOfCollateral) {
  start_with_dollars({10'100, 1'000'000});
  execute_trade(0, 1);
  execute_request(1, {make_order(1, Side::buy, 93'001, 10'001), make_order(2, Side::buy, 93'000, kLots)});
  Amount collateral = get_account(0).collateral;
  const std::vector<Fill> fills = select_events<Fill>(set_oracle_price(93'000));
  ASSERT_GE(fills.size(), 2);
  for (const Fill& fill : fills) {
    collateral += fill.taker.realized_profit - fill.taker.fee - fill.taker.funding_payment;
    EXPECT_LE(std::abs(fill.taker.fee - static_cast<Amount>(fill.quantity.value * fill.price.value / 200)), 1);
  }
  EXPECT_EQ(get_account(0).collateral, collateral);
}

TEST_F(DefaultRulesTest, RequestWithAnOversizedDestinationIsSkipped) {
  SKIP_UNLESS_RULES_VERSION(6);
  start_with_dollars({1'000});
  EXPECT_THAT(list_rejections(execute_request(0, {WithdrawTo{1, Bytes(128)}})),
              testing::ElementsAre(RejectReason::invalid_destination));
  EXPECT_THAT(execute_request(0, {CancelAll{}, WithdrawTo{1, Bytes(129)}}), testing::IsEmpty());
}

}  // namespace
}  // namespace furrow::exchange
