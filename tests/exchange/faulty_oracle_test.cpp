// Oracles 0 and 1 are honest. Oracle 2 sends random reports with random publish times, several to a request.

#include "exchange_fixture.h"
#include "seeded_random.h"

namespace furrow::exchange {
namespace {

class FaultyOracleTest : public DefaultRulesTest {
 protected:
  void start_seed(std::uint64_t seed) {
    random_.emplace(seed);
    block_interval_ms_ = 100;
    start_with_dollars({1});
    reports_ = {};
    // Each seed uses a few prices, so that it repeats a pattern.
    for (std::uint32_t& price : false_prices_)
      price = random_->draw_element({1U, 80'000U, 93'500U, 94'900U, 96'100U, 98'100U, kMarkPrice, 102'000U, 108'000U});
    report_probability_ = random_->draw_element({0.1, 1.0});
    for (const std::size_t index : {0, 1, 2}) add_report(index, kMarkPrice, block_.time_ms);
    execute_block();
  }

  void add_report(std::size_t index, std::uint32_t price, UnixTimeMs publish_time_ms) {
    block_.system_requests.push_back(
        {.signer = kOracleKeys[index], .actions = {UpdateOraclePrices{publish_time_ms, {{{0}, {price}}}}}});
    reports_[index] = {price, publish_time_ms};
  }

  // Checks that the price is between the honest reports, and that a new one is the median of three.
  MarketInfo execute_with_false_reports() {
    for (std::uint64_t count = random_->draw_flag(report_probability_) ? random_->draw_integer(1, 3) : 0; count > 0;
         --count) {
      const std::size_t index =
          random_->draw_flag(0.01) || report_probability_ < 1 ? random_->draw_integer(0, 2) : count - 1;
      const UnixTimeMs age_ms = random_->draw_element({0U, 59'900U});
      add_report(2, false_prices_[index], std::max(reports_[2].second + 1, block_.time_ms - age_ms));
    }
    const Price old_price = get_market().oracle_price;
    execute_block();
    const MarketInfo market = get_market();
    std::array prices{reports_[0].first, reports_[1].first, reports_[2].first};
    std::ranges::sort(prices);
    const auto [min_price, max_price] = std::minmax(reports_[0].first, reports_[1].first);
    EXPECT_TRUE(min_price <= market.oracle_price.value && market.oracle_price.value <= max_price);
    EXPECT_TRUE(market.oracle_price == old_price || market.oracle_price.value == prices[1]);
    return market;
  }

  std::optional<SeededRandom> random_;
  std::array<std::pair<std::uint32_t, UnixTimeMs>, 3> reports_;
  std::array<std::uint32_t, 3> false_prices_{};
  double report_probability_ = 0;
};

TEST_F(FaultyOracleTest, PausesAMarketBrieflyAndForAtMostOnePercentOfTheTime) {
  constexpr int kBlockCount = 12'000;
  for (std::uint64_t seed = 1; seed <= get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    start_seed(seed);
    const std::uint32_t spread = random_->draw_element({0U, 1'900U});
    int paused_count = 0;
    for (int index = 0, consecutive_count = 0; index < kBlockCount && !HasFailure(); ++index) {
      if (index % 10 == 0) add_report(0, kMarkPrice, block_.time_ms);
      if (index % 10 == 3) add_report(1, kMarkPrice + spread, block_.time_ms);
      const bool is_paused = execute_with_false_reports().status != MarketStatus::active;
      paused_count += is_paused ? 1 : 0;
      consecutive_count = is_paused ? consecutive_count + 1 : 0;
      EXPECT_LE(consecutive_count, 30);
    }
    EXPECT_LE(paused_count, kBlockCount / 100);
  }
}

TEST_F(FaultyOracleTest, CannotKeepAMarketActiveFarFromAnUnansweredHonestReport) {
  for (std::uint64_t seed = 1; seed <= 20 * get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    start_seed(seed);
    for (std::uint64_t count = random_->draw_integer(0, 100); count > 0; --count) {
      for (const std::size_t index : {0, 1}) add_report(index, kMarkPrice, block_.time_ms);
      execute_with_false_reports();
    }
    const std::uint32_t gap_price = random_->draw_element({80'000U, 91'400U, 93'500U});
    bool was_confirmed = false;
    for (int index = 0; index < 150 && !HasFailure(); ++index) {
      if (index % 10 == 0) add_report(0, gap_price, block_.time_ms);
      if (index < 20 && random_->draw_flag(0.1)) add_report(1, kMarkPrice, block_.time_ms);
      const MarketInfo market = execute_with_false_reports();
      const std::uint32_t price = market.oracle_price.value;
      was_confirmed = was_confirmed || price - gap_price <= (price + 49) / 50;
      EXPECT_TRUE(market.status != MarketStatus::active || (was_confirmed && price - gap_price <= (price + 19) / 20))
          << "block " << index << " has oracle_price " << price;
    }
  }
}

}  // namespace
}  // namespace furrow::exchange
