#pragma once

#include "v4/config.h"

namespace furrow::frozen::exchange {

// ResourcePrices in units of collateral.
struct ResourceAmounts {
  explicit ResourceAmounts(const ExchangeConfig& config)
      : entry_fee{convert_micros(config, config.resource_prices.entry_fee_micros)},
        equity_per_order{convert_micros(config, config.resource_prices.equity_per_order_micros)},
        min_position_margin{convert_micros(config, config.resource_prices.min_position_margin_micros)},
        collateral_per_action_rate{convert_micros(config, config.resource_prices.collateral_per_action_rate_micros)},
        min_notional{convert_micros(config, config.resource_prices.min_notional_micros)},
        max_actions_per_second{config.limits.max_actions_per_second} {}

  [[nodiscard]] bool is_below_min_notional(Price price, Quantity quantity) const {
    return __int128_t{quantity.value} * price.value < min_notional;
  }

  Amount entry_fee;
  Amount equity_per_order;
  Amount min_position_margin;
  Amount collateral_per_action_rate;
  Amount min_notional;
  std::int64_t max_actions_per_second;  // The most that collateral_per_action_rate buys.
};

}  // namespace furrow::frozen::exchange
