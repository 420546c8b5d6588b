// The bounds that docs/guarantees.md gives for the limits of the exchange.

#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

class InherentLimitsTest : public DefaultRulesTest {
 protected:
  static constexpr std::uint32_t kFillCount = 100'000;
  static constexpr std::uint64_t kSmallLots = 110;

  // Accounts 2 and 3 open as much as they can beside an older long and short. Returns their gain from the gap.
  Amount measure_pair_gain(std::uint32_t gap_price, bool is_insured) {
    start_with_dollars({10'100, 20'000, 10'050, 10'050});
    execute_trade(0, 1);
    exceed_max_oracle_age();
    execute_trade(2, 3);
    if (is_insured) exceed_max_oracle_age();
    Amount gain = -2 * 10'050 * kDollar;
    for (const std::uint32_t account : {2, 3}) {
      gain += get_account(account).withdrawable_amount;
      execute_request(account, {Withdraw{get_account(account).withdrawable_amount}});
    }
    set_oracle_price(gap_price);
    return gain + get_account(2).equity + get_account(3).equity;
  }

  // Both markets fall by 9%, which is four steps. Returns the block time until market 0 is active again.
  UnixTimeMs measure_pause_ms() {
    for (const std::uint16_t market : {0, 1}) add_oracle_prices({91'000, 91'000}, market);
    const UnixTimeMs start_ms = block_.time_ms;
    std::size_t fill_count = 0;
    do {
      fill_count += select_events<Fill>(execute_block()).size();
    } while (get_market().status != MarketStatus::active && block_.time_ms < start_ms + 10'000);
    EXPECT_THAT(fill_count, testing::AllOf(testing::Ge(kFillCount), testing::Le(kFillCount + 10)));
    EXPECT_GE(get_account(0).equity, get_account(0).maintenance_margin);
    return block_.time_ms - start_ms;
  }
};

TEST_F(InherentLimitsTest, PairGainsAtMostTheGapBeyondTheInitialMargin) {
  for (const Amount fund : {Amount{0}, 1'000'000 * kDollar}) {
    config_.initial_insurance_fund = fund;
    for (const int gap_percent : {-90, -20, -11, -10, 10, 11, 20, 200}) {
      for (const bool is_insured : {false, true}) {
        EXPECT_LE(measure_pair_gain(1'000 * (100 + gap_percent), is_insured),
                  (std::abs(gap_percent) - 10) * 1'000 * kDollar)
            << "gap_percent " << gap_percent << ", fund " << fund << ", is_insured " << is_insured;
      }
    }
  }
  EXPECT_GT(measure_pair_gain(80'000, true), 9'900 * kDollar) << "the bound is not tight";
}

TEST_F(InherentLimitsTest, MaxOpenInterestBoundsTheNotionalOfAllPairs) {
  config_.markets[0].max_open_interest = {kLots};
  start_with_dollars({20'000, 20'000, 20'000, 20'000});
  execute_trade(0, 1);
  add_trade(2, 3, kSmallLots);
  execute_block();
  EXPECT_EQ(get_market().open_interest.value, kLots);
}

TEST_F(InherentLimitsTest, HundredThousandLiquidatedAccountsPauseAnotherMarketForAtMost1250Ms) {
  std::vector<Amount> deposits{10'100 * kDollar, 10'000'000 * kDollar};
  deposits.resize(2 + kFillCount, 2'250'000);
  start_chain(deposits);
  execute_trade(0, 1);
  add_request(1, {set_market(1, make_order(1, Side::sell, kMarkPrice, 2 * kSmallLots * kFillCount)),
                  set_market(1, make_order(2, Side::buy, 92'000, 2 * kSmallLots * kFillCount))});
  for (std::uint32_t account = 2; account < deposits.size(); ++account)
    add_request(account, {set_market(1, make_taker(Side::buy, kMarkPrice, 2 * kSmallLots))});
  execute_block();
  EXPECT_LE(measure_pause_ms(), 1'250);
}

TEST_F(InherentLimitsTest, HundredThousandSmallBidsPauseAnotherMarketForAtMostASecond) {
  start_with_dollars({10'100, 100'000'000, 161'000});
  execute_trade(0, 1);
  execute_trade(2, 1, 16 * kLots, 1);
  for (std::uint32_t index = 0; index < kFillCount; ++index)
    add_request(1, {set_market(1, make_order(index, Side::buy, 91'000, kSmallLots))});
  execute_block();
  EXPECT_LE(measure_pause_ms(), 1'000);
}

}  // namespace
}  // namespace furrow::exchange
