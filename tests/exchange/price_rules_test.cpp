#include "exchange_fixture.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PriceRulesTest : public DefaultRulesTest {
 protected:
  // Account 0 quotes $100,000 at 0.6% on each side of the mark price.
  void SetUp() override {
    config_.funding_interval_ms = 10'000;
    config_.resource_prices.min_notional_micros = 0;
    start_with_dollars({1'000'000, 1'000'000});
    execute_request(0, {make_order(1, Side::buy, 99'400, kLots), make_order(2, Side::sell, 100'600, kLots)});
  }

  // Returns the next funding rate of market 0. Account 1 sends `actions` in each block until then.
  std::int32_t run_until_funding(const std::vector<Action>& actions = {}) {
    while (true) {
      const auto applied = select_events<FundingApplied>(execute_request(1, actions));
      if (!applied.empty()) return applied[0].rate_ppm;
    }
  }

  std::vector<MarkPriceUpdated> publish_prices(const std::vector<std::uint32_t>& prices) {
    add_oracle_prices(prices);
    return select_events<MarkPriceUpdated>(execute_block());
  }
};

TEST_F(PriceRulesTest, OneOracleCannotSetMarkPriceWhileAnotherIsDown) {
  set_oracle_price(kMarkPrice);
  EXPECT_THAT(publish_prices({100 * kMarkPrice, kMarkPrice}), ElementsAre(MarkPriceUpdated{{0}, {kMarkPrice}, true}));
  block_.time_ms += config_.max_oracle_age_ms;
  EXPECT_THAT(publish_prices({100 * kMarkPrice, kMarkPrice}), IsEmpty());
}

TEST_F(PriceRulesTest, BareMajorityMovesThePriceOnlyAsFarAsBothReportsSay) {
  set_oracle_price(kMarkPrice);
  for (const std::uint32_t price : {101'000, 104'000, 96'100})
    EXPECT_THAT(publish_prices({kMarkPrice, price}), IsEmpty());
  EXPECT_THAT(publish_prices({100'100, 102'000}), ElementsAre(MarkPriceUpdated{{0}, {100'100}, false}));
}

TEST_F(PriceRulesTest, BidThatItsAccountCannotAffordSetsNoFunding) {
  block_.system_requests.push_back({.signer = kBridgeKey, .actions = {Deposit{make_key(2), 21'120 * kDollar}}});
  execute_trade(2, 1, 2 * kLots, 1);
  execute_request(2, {make_order(1, Side::buy, 100'500, 50'000), make_order(2, Side::buy, 100'500, 50'000)});
  run_until_funding();
  ASSERT_EQ(run_until_funding(), 5'000);
  add_oracle_prices({99'800, 99'800}, 1);  // The account can then afford either bid, but not both.
  run_until_funding();
  EXPECT_EQ(run_until_funding(), 0);
}

TEST_F(PriceRulesTest, MarkPriceThatMajorityContradictsIsStaleAtOnce) {
  set_oracle_price(kMarkPrice);
  EXPECT_THAT(publish_prices({90'000, 80'000, 70'000}), ElementsAre(MarkPriceUpdated{{0}, {80'000}, true}));
  EXPECT_THAT(publish_prices({70'100}), ElementsAre(MarkPriceUpdated{{0}, {70'100}, false}));
}

TEST_F(PriceRulesTest, BidBelowImpactNotionalSetsNoFunding) {
  add_request(1, {make_order(1, Side::buy, 100'500, 99'000)});
  EXPECT_EQ(run_until_funding(), 0);
}

TEST_F(PriceRulesTest, BidThatNeverRestsForWholeBlockSetsNoFunding) {
  EXPECT_EQ(run_until_funding({CancelAll{}, make_order(1, Side::buy, 100'500, kLots)}), 0);
}

TEST_F(PriceRulesTest, ThousandLevelsThatNeverRestForWholeBlockSetNoFunding) {
  add_request(0, {CancelAll{}});
  for (int count = 0; count < 8; ++count) {
    add_request(1, {CancelAll{}});
    for (std::uint32_t level = 1; level <= 1'000; ++level)
      add_request(1, {make_order(level, Side::buy, 101'000 + level, 1)});
    ASSERT_THAT(list_rejections(execute_block()), IsEmpty());
  }
  EXPECT_EQ(get_market().predicted_funding_rate_ppm, 0);
}

TEST_F(PriceRulesTest, LargePremiumPaysMaxFundingRate) {
  execute_request(0, {CancelAll{}, make_order(3, Side::buy, 106'000, kLots)});
  run_until_funding();
  EXPECT_EQ(run_until_funding(), config_.markets[0].max_funding_rate_ppm);
}

TEST_F(PriceRulesTest, OneLotLevelsNeitherSetNorHidePremium) {
  for (std::uint32_t index = 1; index <= 400; ++index)
    add_request(1, {make_order(index, Side::buy, 100'100 + index, 1)});
  EXPECT_EQ(run_until_funding(), 0);
  add_request(0, {make_order(3, Side::buy, 100'100, kLots)});
  run_until_funding();
  EXPECT_EQ(run_until_funding(), 1'000);
}

TEST_F(PriceRulesTest, OneLotOrdersHideNoPremiumOfAnotherMarket) {
  for (std::uint32_t id = 1; id <= 20'000; ++id) add_request(1, {make_order(id, Side::buy, 100'001, 1)});
  for (std::uint32_t id = 10; id < 200; ++id) add_request(0, {set_market(1, make_order(id, Side::buy, 100'301, 1))});
  add_request(0, {set_market(1, make_order(3, Side::buy, 100'300, kLots))});
  run_until_funding();
  EXPECT_EQ(run_until_funding(), 0);
  EXPECT_EQ(get_market(1).funding_rate_ppm, 3'000);
}

TEST_F(PriceRulesTest, PremiumBeginsAndEndsInEmptyBlocks) {
  run_until_funding();
  execute_request(1, {make_order(1, Side::buy, 100'400, kLots), ScheduleCancelAll{block_.time_ms + 1'000}});
  for (int count = 0; count < 10; ++count) execute_block();
  EXPECT_EQ(run_until_funding(), 400);  // 4,000 ppm in one of 10 samples.
}

TEST_F(PriceRulesTest, PremiumIsWeightedByTimeAndNotByBlocks) {
  run_until_funding();
  block_interval_ms_ = 10;
  execute_request(1, {make_order(1, Side::buy, 100'400, kLots)});
  for (int count = 0; count < 100; ++count) execute_block();
  block_interval_ms_ = 240;
  execute_request(1, {CancelAll{}});
  block_interval_ms_ = 250;
  EXPECT_EQ(run_until_funding(), 400);  // 4,000 ppm for 1 s of 10 s.
}

}  // namespace
}  // namespace furrow::exchange
