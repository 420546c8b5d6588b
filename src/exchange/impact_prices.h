#pragma once

#include "exchange/state.h"

namespace furrow::exchange {

// Finds the impact prices for the premium samples of one block.
class ImpactPriceFinder {
 public:
  explicit ImpactPriceFinder(State& state) : state_{state} {}

  // Returns nothing unless the impact price is more aggressive than the mark price. Call it by ascending `market`,
  // because the calls share a budget.
  [[nodiscard]] std::optional<Price> find_impact_price(MarketId market, Side side);

 private:
  // A sample visits kOrdersPerMarket orders without using the budget.
  static constexpr std::uint32_t kOrdersPerMarket = 128;
  static constexpr std::uint32_t kOrderBudgetPerBlock = 16'000;

  // Reads only levels. If it returns false, visiting the orders would find no price and use no budget.
  [[nodiscard]] bool needs_order_scan(const LevelKey& first_level, Price mark_price) const;
  [[nodiscard]] bool is_counted(const Order& order, const LotValues& values);

  State& state_;
  std::uint32_t order_budget_ = kOrderBudgetPerBlock;
};

}  // namespace furrow::exchange
