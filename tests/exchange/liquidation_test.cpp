#include "exchange_fixture.h"
#include "seeded_random.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class LiquidationTest : public DefaultRulesTest {
 protected:
  void start_with_hedged_account() {
    start_with_dollars({18'200, 1'000'000});
    execute_trade(0, 1, kLots, 0);
    execute_trade(1, 0, 700'000, 1);
    exceed_max_oracle_age();
    set_oracle_price(90'200);
  }

  std::vector<RejectReason> withdraw_one_dollar(std::uint32_t account) {
    return list_rejections(execute_request(account, {Withdraw{kDollar}}));
  }
  [[nodiscard]] SignedQuantity get_size(std::uint32_t account) const {
    const std::vector<PositionInfo> positions = get_account(account).positions;
    return positions.empty() ? 0 : positions[0].size;
  }
};

TEST_F(LiquidationTest, MarketIsPausedDuringBacklogAndNewPositionPaysForNoEarlierLoss) {
  constexpr std::uint32_t kMaker = 21;
  config_.limits.max_liquidation_steps_per_second = 2;
  std::vector<Amount> deposits(kMaker + 1, 101);
  deposits[0] = deposits[kMaker] = 1'000'000;
  start_with_dollars(deposits);
  for (std::uint32_t account = 1; account < kMaker; ++account) execute_trade(account, 0, kLots / 100);
  add_request(kMaker, {make_order(1, Side::sell, 80'000, kLots)});
  EXPECT_THAT(select_events<MarketStatusChanged>(set_oracle_price(80'000)),
              ElementsAre(MarketStatusChanged{{0}, MarketStatus::mark_lagging, {80'000}}));
  int paused_block_count = 0;
  while (!list_rejections(execute_request(0, {make_taker(Side::buy, 80'000)})).empty()) {
    ASSERT_EQ(get_market().status, MarketStatus::mark_lagging);
    ASSERT_LT(++paused_block_count, 10);
  }
  EXPECT_GT(paused_block_count, 3);
  execute_block();
  EXPECT_EQ(get_account(kMaker).equity, (1'000'000 - 8) * kDollar);  // The deposit minus the maker's fee.
}

TEST_F(LiquidationTest, BidTakesLiquidationAcrossGapBeyondMargin) {
  start_with_dollars({10'100, 100'000, 1'000'000});
  execute_trade(0, 1);
  execute_request(2, {make_order(1, Side::buy, 92'000, kLots)});
  set_oracle_price(88'000);
  EXPECT_EQ(get_size(1), -kLots);
  EXPECT_EQ(get_size(2), kLots);
}

TEST_F(LiquidationTest, SmallShortfallClosesOneFifthAndIgnoresBidAtBankruptcyPrice) {
  start_with_dollars({10'100, 10'100, 1'000'000, 10'100});
  execute_trade(0, 2, kLots, 0);
  execute_trade(1, 2, kLots, 1);
  execute_request(3, {set_market(1, make_order(1, Side::buy, 89'910, kLots))});
  add_oracle_prices({94'640, 94'640}, 1);
  set_oracle_price(94'640);
  EXPECT_EQ(get_account(1).equity, 4'730 * kDollar);
  EXPECT_EQ(get_account(0).equity, 4'730 * kDollar);
  EXPECT_EQ(get_size(1), kLots * 4 / 5);
}

TEST_F(LiquidationTest, QueriedLiquidationPriceIsLastMarkPriceWithoutLiquidation) {
  start_with_dollars({10'100, 10'100, 1'000'000});
  execute_trade(0, 2, kLots, 0);
  execute_trade(2, 1, kLots, 1);
  EXPECT_EQ(get_account(2).positions.at(1).liquidation_price, std::nullopt);
  for (const std::uint16_t index : {0, 1}) {
    const std::uint32_t price = get_account(index).positions.at(0).liquidation_price.value().value;
    const int adverse_tick = index == 0 ? -1 : 1;
    // Each lot's margin is rounded up, which can move the price by one tick.
    add_oracle_prices({price - adverse_tick, price - adverse_tick}, index);
    EXPECT_THAT(select_events<AccountLiquidated>(execute_block()), IsEmpty());
    add_oracle_prices({price + (2 * adverse_tick), price + (2 * adverse_tick)}, index);
    EXPECT_THAT(select_events<AccountLiquidated>(execute_block()), SizeIs(1));
  }
}

TEST_F(LiquidationTest, QueriedLiquidationPriceIsExactWithTheMinimumMarginAndWithout) {
  for (const std::uint32_t scale : {1, 100}) {
    start_with_dollars({Amount{5} * scale, 10'000});
    execute_trade(0, 1, 100ULL * scale);
    const std::uint32_t price = get_account(0).positions.at(0).liquidation_price.value().value;
    EXPECT_THAT(select_events<AccountLiquidated>(set_oracle_price(price)), IsEmpty());
    EXPECT_THAT(select_events<AccountLiquidated>(set_oracle_price(price - 1)), SizeIs(1));
  }
}

// The second move adds almost no drift, because it ends no further from the epoch's origin than the first.
TEST_F(LiquidationTest, PriceThatReversesWithinOneDriftEpochLiquidates) {
  start_with_dollars({10'100, 1'000'000});
  execute_trade(0, 1);
  const std::uint32_t price = get_account(0).positions.at(0).liquidation_price.value().value;
  for (const std::uint32_t distance : {40, 200})
    EXPECT_THAT(select_events<Fill>(set_oracle_price(price + distance)), IsEmpty());
  execute_request(0, {Withdraw{1}});  // Caches a valuation at this price.
  EXPECT_THAT(select_events<AccountLiquidated>(set_oracle_price(price - 30)), SizeIs(1));
}

TEST_F(LiquidationTest, HedgedAccountKeepsItsEquityAtOraclePricesAndCostsFundNothing) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  start_with_hedged_account();
  const Amount fund = get_totals().insurance_fund;
  add_oracle_prices({85'000, 85'000}, 1);
  EXPECT_THAT(select_events<AccountLiquidated>(set_oracle_price(76'670)), SizeIs(1));
  EXPECT_EQ(get_account(0).equity, 5'332 * kDollar);
  EXPECT_EQ(get_totals().insurance_fund, fund);
}

TEST_F(LiquidationTest, HedgedAccountKeepsEquityBelowHalfItsMaintenanceMargin) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  for (const std::uint32_t dollars : {32, 532, 1'032, 2'032, 3'032}) {
    start_with_hedged_account();
    const Amount fund = get_totals().insurance_fund;
    add_oracle_prices({70'000, 70'000}, 1);
    set_oracle_price(60'838 + dollars);
    EXPECT_EQ(get_account(0).equity, dollars * kDollar);
    EXPECT_EQ(get_totals().insurance_fund, fund);
  }
}

// The counterparty's equity above its maintenance margin covers only a part of the winning position's pending gain.
TEST_F(LiquidationTest, OppositeHedgesThatAreSolventAtOraclePricesKeepTheirEquityAndCostFundNothing) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  for (const std::uint32_t price : {50'000, 150'000, 200'000, 400'000, 4'000'000}) {
    start_with_dollars({18'200, 18'200});
    execute_trade(0, 1, kLots, 0);
    execute_trade(1, 0, 700'000, 1);
    exceed_max_oracle_age();
    set_oracle_price(90'200);
    ASSERT_THAT(list_rejections(execute_request(1, {Withdraw{11'900 * kDollar}})), IsEmpty());
    const Amount fund = get_totals().insurance_fund;
    add_oracle_prices({price, price}, 1);
    set_oracle_price(12'300 + (price * 7 / 10));
    EXPECT_EQ(get_account(0).equity, 462 * kDollar) << "price " << price;
    EXPECT_EQ(get_totals().insurance_fund, fund) << "price " << price;
  }
}

TEST_F(LiquidationTest, RandomHedgesThatAreAllSolventAtOraclePricesKeepTheirEquityAndCostFundNothing) {
  constexpr std::uint32_t kAccountCount = 4;
  config_.initial_insurance_fund = 1'000'000 * kDollar;
  std::size_t liquidation_count = 0;
  for (std::uint64_t seed = 1; seed <= 4 * get_seed_count() && !HasFailure(); ++seed) {
    SeededRandom random{seed};
    config_.limits.max_liquidation_steps_per_second = random.draw_element({2U, 32'768U});
    const auto price = static_cast<std::int64_t>(random.draw_integer(20'000, 400'000));
    start_with_dollars(std::vector<Amount>(kAccountCount, 10'000'000));
    for (int count = 0; count < 5; ++count) {
      const std::uint32_t buyer = random.draw_integer(0, kAccountCount - 1);
      const std::uint32_t seller = (buyer + random.draw_integer(1, kAccountCount - 1)) % kAccountCount;
      execute_trade(buyer, seller, kLots, 0);
      execute_trade(seller, buyer, random.draw_integer(kLots * 8 / 10, kLots * 12 / 10), 1);
    }
    std::vector<Amount> expected_equities;
    for (std::uint32_t id = 0; id < kAccountCount; ++id) {
      const AccountInfo account = get_account(id);
      Amount gain = 0;
      for (const PositionInfo& position : account.positions) gain += position.size * (price - kMarkPrice);
      const Amount equity = std::max(account.initial_margin, (20 * kDollar) - gain);
      execute_request(id, {Withdraw{account.equity - equity}});
      expected_equities.push_back(equity + gain);
    }
    exceed_max_oracle_age();
    const Amount fund = get_totals().insurance_fund;
    while (get_market(0).mark_price.value != price || get_market(1).mark_price.value != price) {
      add_oracle_prices(std::vector<std::uint32_t>(2, price), 1);
      liquidation_count += select_events<AccountLiquidated>(set_oracle_price(price)).size();
    }
    EXPECT_EQ(get_totals().insurance_fund, fund) << "seed " << seed;
    for (std::uint32_t id = 0; id < kAccountCount; ++id)
      EXPECT_EQ(get_account(id).equity, expected_equities[id]) << "seed " << seed;
  }
  EXPECT_GT(liquidation_count, 0);
}

TEST_F(LiquidationTest, MarkPriceOfFewTicksMovesWithItsHedgeWhileThirdMarketCrashes) {
  config_.markets = make_default_config(3, kBridgeKey, kOracleKeys).markets;
  config_.markets[1].initial_price = {100};
  start_with_dollars({21'200, 1'000'000, 1'000});
  execute_trade(0, 1, kLots, 0);
  add_request(1, {set_market(1, make_order(1, Side::buy, 100, 1'000 * kLots))});
  execute_request(0, {set_market(1, make_taker(Side::sell, 100, 1'000 * kLots))});
  execute_trade(2, 1, 1'000, 2);
  add_oracle_prices({70, 70}, 1);
  add_oracle_prices({5'000, 5'000}, 2);
  const std::vector<Event> events = set_oracle_price(70'000);
  EXPECT_THAT(select_events<Fill>(events), IsEmpty());
  std::array<std::int64_t, 3> marks{kMarkPrice, 100};
  for (const MarkPriceUpdated& event : select_events<MarkPriceUpdated>(events)) {
    marks.at(event.market.value) = event.mark_price.value;
    ASSERT_LT(std::abs(marks[0] - (1'000 * marks[1])), 2'000);
  }
}

TEST_F(LiquidationTest, HedgedAccountAwaitsGainFromInsuredCounterpartyThatCannotPayIt) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  start_with_dollars({18'200, 1'000'000, 7'100});
  execute_trade(0, 1, kLots, 0);
  execute_trade(2, 0, 700'000, 1);
  exceed_max_oracle_age();
  set_oracle_price(90'200);
  add_oracle_prices({85'000, 85'000}, 1);
  set_oracle_price(76'670);
  EXPECT_EQ(get_account(0).equity, 5'332 * kDollar);
}

TEST_F(LiquidationTest, HedgedGroupNeitherProfitsFromGapNorBlocksWithdrawals) {
  start_with_dollars({10'100, 40'200, 30'200, 1'000'000, 1'000'000});
  execute_trade(3, 4, 1'000);
  execute_trade(0, 1, kLots, 0);
  execute_trade(1, 2, 3 * kLots, 1);
  add_oracle_prices({80'000, 80'000}, 1);
  add_request(3, {Withdraw{kDollar}});
  EXPECT_THAT(select_events<Withdrawn>(set_oracle_price(80'000)), SizeIs(1));
  EXPECT_LT(get_account(0).equity + get_account(1).equity + get_account(2).equity, 80'500 * kDollar);
}

TEST_F(LiquidationTest, PairThatOpensJustBeforeGapPaysForItsOwnDeficit) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  start_with_dollars({200'000, 1'000'000, 210'000, 101'000});
  execute_trade(0, 1, 10 * kLots);
  exceed_max_oracle_age();
  execute_trade(2, 3, 10 * kLots);
  add_request(2, {make_reduce_only(make_order(1, Side::sell, 120'000, 10 * kLots))});
  execute_trade(0, 1, 100);  // Anyone can sell a few lots to an older long that quotes.
  const Amount fund = get_totals().insurance_fund;
  set_oracle_price(120'000);
  EXPECT_EQ(get_account(2).equity + get_account(3).equity, (311'000 - 500) * kDollar);
  EXPECT_EQ(get_size(0), (10 * kLots) + 100);
  EXPECT_EQ(get_totals().insurance_fund, fund);
}

TEST_F(LiquidationTest, PositionThatOpenedOrDoubledLastIsDeleveragedFirstEvenAfterSnapshot) {
  start_with_dollars({20'200, 100'000, 100'000, 100'000});
  for (const std::uint32_t seller : {2, 3, 1, 2}) execute_trade(0, seller, kLots / 2);
  chain_ = chain_->restore_snapshot(2);
  std::vector<std::uint32_t> makers;
  for (const Fill& fill : select_events<Fill>(set_oracle_price(80'000))) makers.push_back(fill.maker.account.id.value);
  EXPECT_THAT(makers, ElementsAre(2, 1, 3));
}

TEST_F(LiquidationTest, ImportedDebtIsWrittenDownAndSparesIdleAccountsAndNewDeposits) {
  migration::StateRecords records{.net_deposits = 390 * kDollar, .insurance_fund = 10 * kDollar};
  records.markets.resize(config_.markets.size());
  records.accounts = {{make_key(0), 100 * kDollar},
                      {make_key(1), -90 * kDollar},
                      {make_key(2), 300 * kDollar},
                      {.owner = make_key(3), .collateral = 70 * kDollar, .is_idle = true}};
  chain_ = std::make_unique<Chain>(config_, 1);
  chain_->import_records(records);
  block_.system_requests.push_back({.signer = kBridgeKey, .actions = {Deposit{make_key(1), 1'000 * kDollar}}});
  std::uint32_t account = 0;
  for (const Amount dollars : {80, 1'000, 240, 70}) add_request(account++, {Withdraw{dollars * kDollar}});
  EXPECT_THAT(select_events<Withdrawn>(execute_block()), SizeIs(4));
  EXPECT_EQ(get_totals().net_deposits, 0);
}

TEST_F(LiquidationTest, StaleMarketRaisesMarginGraduallyAndFinallyClosesItsPositions) {
  config_.max_stale_seconds = 4'000;
  start_with_dollars({100'000, 11'100, 1'000'000});
  execute_trade(0, 1, 1'100'000);
  set_oracle_price(kMarkPrice);
  exceed_max_oracle_age();
  ASSERT_EQ(get_market().status, MarketStatus::stale);
  EXPECT_THAT(withdraw_one_dollar(0), IsEmpty());
  execute_trade(0, 2, 1'000, 1);
  block_interval_ms_ = 1'000;
  for (int count = 0; count < 3'600; ++count) execute_block();
  EXPECT_EQ(get_account(1).initial_margin, 121'000 * kDollar);
  const Amount equity = get_account(1).equity;
  for (int count = 0; count < 400; ++count) execute_block();
  EXPECT_EQ(get_market().open_interest.value, 0);
  EXPECT_THAT(select_events<Withdrawn>(execute_request(1, {Withdraw{equity}})), SizeIs(1));
}

TEST_F(LiquidationTest, GapWithinMaintenanceMarginAfterDeclineInEmptyBookCostsFundNothing) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  start_with_dollars({10'100, 10'100});
  execute_trade(1, 0);
  const Amount fund = get_totals().insurance_fund;
  set_oracle_price(92'300);
  set_oracle_price(87'685);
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

TEST_F(LiquidationTest, AccountKeepsSurplusFromBidAboveMarkPriceAfterFee) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  start_with_dollars({1'000'000, 10'100});
  execute_trade(1, 0);
  execute_request(0, {make_order(1, Side::buy, 95'000, kLots)});
  EXPECT_EQ(select_events<Fill>(set_oracle_price(80'000)).at(0).taker.fee, 475 * kDollar);
  EXPECT_EQ(get_account(1).collateral, 4'615 * kDollar);
}

TEST_F(LiquidationTest, SmallPositionIsDeleveragedCompletely) {
  start_with_dollars({1'000'000, 101});
  execute_trade(1, 0, kLots / 100);
  EXPECT_EQ(select_events<Fill>(set_oracle_price(94'000)).at(0).price.value, 94'000);
  EXPECT_THAT(get_account(1).positions, IsEmpty());
}

TEST_F(LiquidationTest, TenThousandSmallestAccountsDelayLargeLiquidationByLessThan200Ms) {
  constexpr std::uint32_t kLargeAccount = 10'001;
  std::vector<Amount> deposits(kLargeAccount + 1, 3);
  deposits[0] = 1'000'000;
  deposits[kLargeAccount] = 10'100;
  block_interval_ms_ = 200;
  start_with_dollars(deposits);
  for (std::uint32_t account = 1; account < kLargeAccount; ++account) add_trade(account, 0, 295, 1);
  add_trade(kLargeAccount, 0);
  execute_block();
  add_oracle_prices({90'000, 90'000}, 1);
  const auto liquidations = select_events<AccountLiquidated>(set_oracle_price(90'000));
  ASSERT_THAT(liquidations, SizeIs(kLargeAccount));
  EXPECT_EQ(liquidations.back().account.id.value, kLargeAccount);
}

// A twentieth of 798,000 positions, with a twentieth of the budget.
TEST_F(LiquidationTest, SmallPositionsInOtherMarketsDelayLiquidationByLessThanThreeSeconds) {
  constexpr std::uint16_t kMarketCount = 400;
  constexpr std::uint32_t kLargeAccount = 101;
  config_.markets = make_default_config(kMarketCount, kBridgeKey, kOracleKeys).markets;
  config_.limits.max_liquidation_steps_per_second /= 20;
  std::vector<Amount> deposits(kLargeAccount + 1, 802);
  deposits[0] = 10'000'000;
  deposits[kLargeAccount] = 10'100;
  start_with_dollars(deposits);
  for (std::uint32_t account = 1; account < kLargeAccount; ++account) {
    for (std::uint16_t market = 1; market < kMarketCount; ++market) add_trade(0, account, 200, market);
  }
  add_trade(kLargeAccount, 0);
  execute_block();
  ASSERT_THAT(get_account(1).positions, SizeIs(kMarketCount - 1));
  for (std::uint16_t market = 1; market < kMarketCount; ++market) add_oracle_prices({107'000, 107'000}, market);
  add_oracle_prices({94'000, 94'000});
  for (UnixTimeMs time_ms = 0; time_ms < 3'000; time_ms += block_interval_ms_) execute_block();
  EXPECT_LT(get_size(kLargeAccount), kLots);
}

TEST_F(LiquidationTest, OneLotBidsBeyondBlockBudgetForceNoDeleveraging) {
  config_.resource_prices.min_notional_micros = 0;
  start_with_dollars({1'000'000, 10'100, 10'100, 100'000});
  execute_trade(1, 0);
  execute_trade(2, 0);
  for (std::uint64_t id = 1; id <= 40'000; ++id) add_request(3, {make_order(id, Side::buy, 91'001, 1)});
  execute_request(0, {make_order(1, Side::buy, 91'000, 2 * kLots)});
  auto events = set_oracle_price(91'000);
  std::ranges::copy(execute_block(), std::back_inserter(events));
  EXPECT_EQ(count_filled_lots(events), 2 * kLots);
  EXPECT_EQ(std::ranges::count(select_events<Fill>(events), FillKind::deleverage, &Fill::kind), 0);
}

}  // namespace
}  // namespace furrow::exchange
