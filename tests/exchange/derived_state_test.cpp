// No result depends on a hash or on a cache.
#include "exchange_fixture.h"
#include "seeded_random.h"

namespace furrow::exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DerivedStateTest : public DefaultRulesTest {
 protected:
  static constexpr std::uint32_t kLowPrice = 100;  // A stale market's initial margin rises by 1% of it every 36 s.
  static constexpr std::uint64_t kLargeLots = 1'000'000'000;

  void open_position(std::uint32_t buyer, std::uint32_t seller, std::uint16_t market, std::uint32_t price,
                     std::uint64_t lots) {
    add_request(seller, {set_market(market, make_order(UINT32_MAX, Side::sell, price, lots))});
    add_request(buyer, {set_market(market, make_taker(Side::buy, price, lots))});
    ASSERT_THAT(list_rejections(execute_block()), IsEmpty());
  }
};

TEST_F(DerivedStateTest, LevelsOfOnePriceStayInTheirMarketAndSideWhenHashesCollide) {
  constexpr std::uint16_t kMarketCount = 40;
  config_ = make_default_config(kMarketCount, kBridgeKey, kOracleKeys);
  config_.is_initial_price_tradable = config_.allows_deposit_without_id = true;
  chain_ = std::make_unique<Chain>(config_, 1, kCheckedDerivedState);
  block_.requests.push_back({.signer = kBridgeKey, .actions = {Deposit{make_key(0), 1'000'000 * kDollar}}});
  const auto get_side = [](std::uint16_t market) { return market % 2 == 0 ? Side::buy : Side::sell; };
  for (std::uint16_t market = 0; market < kMarketCount; ++market)
    add_request(0, {set_market(market, make_order(market, get_side(market), kMarkPrice, 1'000U + market))});
  ASSERT_THAT(list_rejections(execute_block()), IsEmpty());

  for (const auto& reader : {chain_->create_reader(), chain_->restore_snapshot(2)->create_reader()}) {
    for (std::uint16_t market = 0; market < kMarketCount; ++market) {
      BookInfo expected;
      (get_side(market) == Side::buy ? expected.bids : expected.asks).push_back({{kMarkPrice}, {1'000U + market}, 1});
      EXPECT_EQ(reader->find_book({market}, 10), expected) << "market=" << market;
    }
  }
}

// Market 1's funding sample values account 0 between the two stale markets' margin increases.
TEST_F(DerivedStateTest, WithdrawalAboveTheWithdrawableAmountIsRejectedWhileStaleMarginsRise) {
  config_.markets = make_default_config(3, kBridgeKey, kOracleKeys).markets;
  config_.markets[0].initial_price = config_.markets[2].initial_price = {kLowPrice};
  block_interval_ms_ = 1'000;
  start_with_dollars({11'220, 1'000'000, 10'000});
  add_oracle_prices({kLowPrice, kLowPrice}, 0);
  add_oracle_prices({kLowPrice, kLowPrice}, 2);
  open_position(0, 1, 2, kLowPrice, kLargeLots);
  open_position(2, 1, 0, kLowPrice, kLargeLots / 100);
  ASSERT_THAT(list_rejections(execute_request(0, {set_market(1, make_order(1, Side::buy, kMarkPrice + 1, 1'000))})),
              IsEmpty());

  const Amount initial_margin = get_account(0).initial_margin;
  while (get_account(0).initial_margin == initial_margin) execute_block();
  EXPECT_THAT(list_rejections(execute_request(0, {Withdraw{get_account(0).withdrawable_amount + 1}})),
              ElementsAre(RejectReason::insufficient_margin));
}

TEST_F(DerivedStateTest, FundedActionsSurviveARestore) {
  start_with_dollars({50'000, 50'000});
  open_position(0, 1, 0, kMarkPrice, kLots);
  const RequestBody request{.signer = make_key(0), .expiry_ms = block_.time_ms, .actions = {CancelOrder{{1}}}};
  const auto count_funded_actions = [&](const Chain& chain) {
    return chain.create_reader()->check_request(request, block_.time_ms, 0).funded_action_count;
  };
  EXPECT_GT(count_funded_actions(*chain_), 1'000);
  EXPECT_EQ(count_funded_actions(*chain_->restore_snapshot(2)), count_funded_actions(*chain_));
}

// Cheap markets become stale and recover at random, while accounts at their margin quote beyond the oracle prices and
// withdraw. The chain verifies each use of a cache, and its replica is restored at random heights.
TEST_F(DerivedStateTest, CachesHoldWhileCheapMarketsBecomeStaleAndRecover) {
  constexpr std::uint16_t kMarketCount = 6;
  constexpr std::uint32_t kTraderCount = 4;
  config_.markets = make_default_config(kMarketCount, kBridgeKey, kOracleKeys).markets;
  config_.max_oracle_age_ms = 10'000;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random{seed};
    std::vector<std::uint32_t> prices;
    for (MarketConfig& market : config_.markets) {
      market.initial_price = {prices.emplace_back(random() % 3 == 0 ? kMarkPrice : kLowPrice * (1 + (random() % 3)))};
      market.impact_notional_micros = 10 * kDollar;
    }
    block_ = {{1}, block_.time_ms};
    start_with_dollars({20'000, 20'000, 20'000, 20'000, 10'000'000});
    for (std::uint16_t market = 0; market < kMarketCount; ++market) {
      add_oracle_prices({prices[market], prices[market]}, market);
      open_position(random() % kTraderCount, kTraderCount, market, prices[market], 20'000 * kDollar / prices[market]);
    }
    auto replica = chain_->restore_snapshot(seed);
    for (int count = 0; count < 120 && !HasFailure(); ++count) {
      block_interval_ms_ = 250 << (random() % 4);
      const auto market = static_cast<std::uint16_t>(random() % kMarketCount);
      const auto trader = static_cast<std::uint32_t>(random() % kTraderCount);
      if (prices[market] == kMarkPrice || random() % 40 == 0) {
        add_oracle_prices({prices[market], prices[market]}, market);
        const std::uint64_t lots = 20 * kDollar / prices[market];
        add_request(trader, {set_market(market, make_order(block_.height.value, Side::buy, prices[market] + 1, lots))});
      }
      add_request(trader,
                  {Withdraw{get_account(trader).withdrawable_amount + (random() % 4 == 0 ? -150 * kDollar : 1)}});
      const std::vector<Event> expected_events = replica->execute_block(block_);
      replica->commit_block();
      EXPECT_TRUE(execute_block() == expected_events);
      EXPECT_EQ(chain_->get_state_hash(), replica->get_state_hash());
      if (random() % 10 == 0) replica = replica->restore_snapshot(random());
    }
  }
}

}  // namespace
}  // namespace furrow::exchange
