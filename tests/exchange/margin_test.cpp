#include <numeric>

#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Amount kLargeDeposit = 1'000'000'000'000;

class MarginTest : public ExchangeTest {
 protected:
  // Account 1 buys 1,000 lots at 1,000 from account 0 and pays a fee of 400, which leaves it 110,000 of collateral.
  // The maker's fee is 100, so the insurance fund gains 500. Account 2 has no position.
  void open_leveraged_position() {
    start_chain({kLargeDeposit, 110'400, kLargeDeposit});
    add_request(0, {make_order(1, Side::sell, 1'000, 1'000)});
    ASSERT_EQ(select_events<Fill>(execute_request(1, {make_order(1, Side::buy, 1'000, 1'000)})).size(), 1);
  }
};

TEST_F(MarginTest, OrderNeedsInitialMarginAndTakerFeeAndItsLossAgainstMark) {
  start_chain({1'010, 1'009, 2'109});
  add_request(0, {make_order(1, Side::buy, 1'000, 10)});  // 10 * ceil(100.4)
  EXPECT_THAT(list_rejections(execute_block()), IsEmpty());
  add_request(0, {Withdraw{1}});
  add_request(1, {make_order(1, Side::buy, 1'000, 10)});
  add_request(2, {make_order(1, Side::buy, 1'100, 10)});  // 10 * (ceil(110.44) + 100)
  EXPECT_THAT(list_rejections(execute_block()),
              testing::AllOf(testing::SizeIs(3), testing::Each(RejectReason::insufficient_margin)));
}

TEST_F(MarginTest, ReduceOnlyOrderClosesAtMostThePositionAndRealizesProfit) {
  open_leveraged_position();
  set_oracle_price(1'100);
  EXPECT_EQ(get_account(1).equity, 210'000);
  PlaceOrder order = make_order(2, Side::sell, 1'100, 5'000);
  order.is_reduce_only = true;
  add_request(2, {make_order(1, Side::buy, 1'100, 5'000)});
  const Fill fill = select_events<Fill>(execute_request(1, {order})).at(0);
  EXPECT_EQ(fill.quantity.value, 1'000);
  EXPECT_EQ(fill.taker.previous_fill_height, Height{2});
  EXPECT_EQ(get_account(1).collateral, 110'000 + 100'000 - 440);
  EXPECT_EQ(get_account(1).open_order_count, 0);
}

TEST_F(MarginTest, MarkPriceIsMedianOfMajorityAndFreezesWhenStale) {
  start_chain({});
  add_oracle_prices({5'000});
  EXPECT_THAT(select_events<MarkPriceUpdated>(execute_block()), IsEmpty());
  add_oracle_prices({5'000, 1'010, 1'020});
  EXPECT_THAT(select_events<MarkPriceUpdated>(execute_block()), ElementsAre(MarkPriceUpdated{{0}, {1'020}, false}));
  block_.time_ms += config_.max_oracle_age_ms;
  EXPECT_THAT(select_events<MarkPriceUpdated>(execute_block()), ElementsAre(MarkPriceUpdated{{0}, {1'020}, true}));
}

TEST_F(MarginTest, LongsPayFundingWhileBookIsAboveMark) {
  config_.funding_interval_ms = 1'250;
  config_.markets[0].impact_notional_micros = 1'000;
  open_leveraged_position();
  add_request(2, {make_order(1, Side::buy, 1'002, 1)});
  for (int count = 0; count < 3; ++count) execute_block();
  EXPECT_EQ(get_market().predicted_funding_rate_ppm, 2'000);
  EXPECT_THAT(select_events<FundingApplied>(execute_block()), ElementsAre(FundingApplied{{0}, 2'000, 2'000'000}));
  EXPECT_EQ(get_account(1).positions.at(0).unsettled_funding, 2'000);
  EXPECT_EQ(get_account(0).positions.at(0).unsettled_funding, -2'000);
}

TEST_F(MarginTest, LiquidatesThroughBookOnlyBelowMaintenanceMargin) {
  open_leveraged_position();
  add_request(2, {make_order(1, Side::buy, 930, 1'000)});
  EXPECT_THAT(select_events<Fill>(set_oracle_price(937)), IsEmpty());  // Equity and maintenance margin are both 47,000.
  const Fill fill = select_events<Fill>(set_oracle_price(936)).at(0);
  EXPECT_EQ(fill.kind, FillKind::liquidation);
  EXPECT_EQ(get_account(1).collateral, 110'000 - 14'000 - 930);  // The loss and the fee of 200 lots.
}

TEST_F(MarginTest, InsuranceFundCoversLossBeyondEquity) {
  config_.initial_insurance_fund = 1'000'000;
  open_leveraged_position();
  add_request(2, {make_order(1, Side::buy, 800, 1'000)});
  exceed_max_oracle_age();
  EXPECT_EQ(select_events<AccountLiquidated>(set_oracle_price(800)).at(0).insurance_payment, 90'000);
  EXPECT_EQ(get_account(1).collateral, 0);
  EXPECT_EQ(get_totals().insurance_fund, 1'000'500 + 80 - 90'000);
}

TEST_F(MarginTest, EventsOfABankruptAccountSumToItsCollateralChange) {
  config_.initial_insurance_fund = 1'000'000;
  open_leveraged_position();
  add_request(2, {make_order(1, Side::buy, 800, 1'000)});
  exceed_max_oracle_age();
  Amount collateral = get_account(1).collateral;
  const std::vector<Event> events = set_oracle_price(800);
  for (const Fill& fill : select_events<Fill>(events))
    collateral += fill.taker.realized_profit - fill.taker.fee - fill.taker.funding_payment;
  ASSERT_LT(collateral, 0);
  for (const AccountLiquidated& event : select_events<AccountLiquidated>(events)) collateral += event.insurance_payment;
  EXPECT_EQ(collateral, get_account(1).collateral);
}

TEST_F(MarginTest, DeleveragesWhenInsuranceFundRunsOut) {
  config_.initial_insurance_fund = 29'500;
  open_leveraged_position();
  add_request(2, {make_order(1, Side::buy, 800, 1'000)});
  exceed_max_oracle_age();
  const Fill fill = select_events<Fill>(set_oracle_price(800)).at(0);
  EXPECT_EQ(fill.kind, FillKind::deleverage);
  EXPECT_EQ(fill.price.value, 800 + 60);  // The fund covers 30,000 of a deficit of 90,000.
  EXPECT_EQ(get_account(1).collateral, 0);
  EXPECT_EQ(get_totals().insurance_fund, 0);
}

TEST_F(MarginTest, PriceDropOf20PercentLiquidates10000AccountsIn250Ms) {
  constexpr std::uint32_t kLeveragedCount = 10'000;
  constexpr std::uint32_t kAccountCount = 10 * kLeveragedCount;
  // A deleverage fill, account_liquidated, 2 units for the emptied account, and visits to 9 accounts with a position.
  constexpr std::size_t kUnitsPerLiquidation = 48 + 16 + 2 + (9 * 5);
  std::vector<Amount> deposits(kAccountCount + 1, 100'000);
  deposits[0] = kLargeDeposit;
  for (std::uint32_t account = 10; account <= kAccountCount; account += 10) deposits[account] = 1'100;
  for (const UnixTimeMs interval_ms : {10, 50}) {
    block_interval_ms_ = interval_ms;
    start_chain(deposits);
    add_request(
        0, {make_order(1, Side::sell, 1'000, 10 * kAccountCount), make_order(2, Side::buy, 797, 10 * kAccountCount)});
    for (std::uint32_t account = 1; account <= kAccountCount; ++account)
      add_request(account, {make_order(1, Side::buy, 1'000, 10)});
    ASSERT_THAT(list_rejections(execute_block()), IsEmpty());

    add_oracle_prices({800, 800});
    std::vector<std::size_t> liquidation_counts((250 / interval_ms) + 1);
    for (std::size_t& count : liquidation_counts) count = select_events<AccountLiquidated>(execute_block()).size();
    const std::size_t unit_count = 128 * (((interval_ms * 4 * 32'768) + 999) / 1'000);
    const std::size_t max_count = (unit_count + kUnitsPerLiquidation - 1) / kUnitsPerLiquidation;
    EXPECT_THAT(liquidation_counts, testing::Each(testing::Le(max_count)));
    if (2 * max_count <= kLeveragedCount) {
      EXPECT_THAT(liquidation_counts, testing::Contains(max_count));
    }
    EXPECT_EQ(std::reduce(liquidation_counts.begin(), liquidation_counts.end() - 1), kLeveragedCount);
  }
}

TEST_F(MarginTest, AccountThatWasFoundSafeIsCheckedAgainAfterWithdrawal) {
  constexpr std::uint32_t kAccountCount = 100;
  start_chain(std::vector<Amount>(kAccountCount, 1'000'000));
  add_request(0, {make_order(1, Side::sell, 1'000, 10 * kAccountCount)});
  for (std::uint32_t account = 1; account < kAccountCount; ++account)
    add_request(account, {make_order(1, Side::buy, 1'000, 10)});
  execute_block();
  set_oracle_price(1'001);
  execute_request(50, {Withdraw{998'900}});
  set_oracle_price(930);
  EXPECT_LT(get_account(50).positions.at(0).size, 10) << "no liquidation";
}

TEST_F(MarginTest, OpenInterestIsLimited) {
  config_.markets[0].initial_price = {1};
  start_chain({kMaxNetDeposits / 2, kMaxNetDeposits / 2});
  for (std::uint64_t id = 1; id <= 4'096; ++id) {
    add_request(0, {make_order(id, Side::sell, 1, kMaxOrderQuantity.value)});
    add_request(1, {make_order(id, Side::buy, 1, kMaxOrderQuantity.value)});
  }
  add_request(0, {make_order(1, Side::sell, 1, 4'096), make_order(2, Side::sell, 1, 1)});
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(execute_request(1, {make_order(1, Side::buy, 1, 4'097)})),
              ElementsAre(CancelReason::open_interest_limit));
  EXPECT_EQ(get_market().open_interest.value, kMaxOpenInterest);
}

TEST_F(MarginTest, PositionsStillCloseAtMaxOpenInterest) {
  config_.markets[0].max_open_interest = {1'000};
  open_leveraged_position();
  add_request(2, {make_order(1, Side::buy, 1'000, 1'000)});
  EXPECT_THAT(list_cancel_reasons<RemainderCancelled>(execute_request(0, {make_order(1, Side::sell, 1'000, 1)})),
              ElementsAre(CancelReason::open_interest_limit));
  execute_request(1, {make_reduce_only(make_order(1, Side::sell, 1'000, 1'000))});
  EXPECT_THAT(get_account(1).positions, IsEmpty());
}

}  // namespace
}  // namespace furrow::exchange
