#pragma once

#include "exchange_api/config.h"
#include "exchange_api/events.h"
#include "load/cluster.h"

namespace furrow::cli {

using Row = std::vector<std::string>;

// Aligns the first column left and the others right.
void print_table(const std::vector<Row>& rows);
[[nodiscard]] std::string format_percentage(std::int32_t rate_ppm);

// Formats the chain's integers as decimals. A market that does not exist, as in unverified data, is shown as "?".
class ExchangeFormat {
 public:
  explicit ExchangeFormat(const load::Cluster& cluster) : cluster_{cluster} {}

  [[nodiscard]] std::string get_symbol(exchange::MarketId market) const { return get_market(market).symbol; }
  [[nodiscard]] std::string format_amount(exchange::Amount amount) const;
  [[nodiscard]] std::string format_price(exchange::MarketId market, exchange::Price price) const;
  [[nodiscard]] std::string format_quantity(exchange::MarketId market, exchange::Quantity quantity) const;
  [[nodiscard]] std::string format_position(exchange::MarketId market, exchange::SignedQuantity size) const;
  // For example "buy 0.2500 M0-PERP at 999.50".
  [[nodiscard]] std::string format_order(exchange::MarketId market, exchange::Side side, exchange::Quantity quantity,
                                         exchange::Price price) const;
  // For example "stop_loss at 950.00: sell 0.2500 M0-PERP within 1% of the mark price, reduce-only".
  [[nodiscard]] std::string format_trigger_order(const exchange::TriggerOrderInfo& order) const;

 private:
  [[nodiscard]] exchange::MarketConfig get_market(exchange::MarketId market) const;

  const load::Cluster& cluster_;
  mutable bool has_fetched_config_ = false;
};

[[nodiscard]] std::string format_percentage(std::uint32_t ppm);

}  // namespace furrow::cli
