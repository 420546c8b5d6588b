#pragma once

#include "random_flow.h"

namespace furrow::exchange {

// A RandomFlow with trigger orders on a chain whose operators change the exchange often. The chain starts without the
// flow's last market, and other bridge keys repeat the deposits.
class GovernedFlow : public RandomFlow {
 public:
  explicit GovernedFlow(std::uint64_t seed);

  [[nodiscard]] const ExchangeConfig& get_config() const { return genesis_config_; }
  [[nodiscard]] TestBlock generate_block(OrderId last_order_id);

 private:
  [[nodiscard]] MarketUpdate draw_market_update(UnixTimeMs time_ms);
  [[nodiscard]] UpdateExchange draw_update(UnixTimeMs time_ms);

  ExchangeConfig genesis_config_;
};

}  // namespace furrow::exchange
