// Prints the figures of journal/losses-that-trading-permits.md for the rule that FURROW_EXPERIMENT selects.

#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

class LossExperimentTest : public DefaultRulesTest {
 protected:
  void start_with_trade_key() {
    start_with_dollars({100'000, 10'000'000});
    execute_request(0, {AddTradeKey{make_key(9)}});
  }
  std::uint64_t take_with_trade_key(Side side, std::uint32_t price, std::uint64_t lots) {
    add_request(1, {CancelAll{}, make_order(1, get_opposite_side(side), price, lots)});
    const PlaceOrder order = make_taker(side, price, lots);
    add_request(0, {side == Side::sell ? make_reduce_only(order) : order});
    block_.requests.back().owner = std::exchange(block_.requests.back().signer, make_key(9));
    return count_filled_lots(execute_block());
  }
};

TEST_F(LossExperimentTest, DISABLED_TradeKey) {
  for (const std::uint32_t distance : {9'000, 1'000, 240}) {
    start_with_trade_key();
    for (int count = 0; count < 250; ++count) {
      const std::uint64_t lots = take_with_trade_key(Side::buy, kMarkPrice, get_account(0).equity / 10'100);
      if (take_with_trade_key(Side::sell, kMarkPrice - distance, lots) != lots) break;
    }
    fmt::print("distance {}: the accomplice gains ${}\n", distance, (get_account(1).equity / kDollar) - 10'000'000);
  }
  start_with_trade_key();
  const std::uint64_t lots = take_with_trade_key(Side::buy, kMarkPrice, 8 * kLots);
  fmt::print("a close at 1.5% fills {} of {} lots\n", take_with_trade_key(Side::sell, 98'500, lots), lots);
}

TEST_F(LossExperimentTest, DISABLED_Pair) {
  config_.initial_insurance_fund = 50'000 * kDollar;
  for (const bool has_bid : {false, true}) {
    start_with_dollars({10'100, 100'000, 10'100, 10'100});
    execute_trade(0, 1);
    exceed_max_oracle_age();
    execute_trade(2, 3);
    if (has_bid) execute_request(3, {make_reduce_only(make_order(1, Side::buy, 80'000, kLots))});
    set_oracle_price(80'000);
    fmt::print("has_bid {}: the pair gains ${}, its short ${}\n", has_bid,
               ((get_account(2).equity + get_account(3).equity) / kDollar) - 20'200,
               (get_account(3).equity / kDollar) - 10'100);
  }
}

}  // namespace
}  // namespace furrow::exchange
