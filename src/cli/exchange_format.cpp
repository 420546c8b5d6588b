#include "cli/exchange_format.h"

#include <fmt/format.h>

#include <boost/describe/enum_to_string.hpp>

#include "client/decimal.h"

namespace furrow::cli {
namespace {

std::string format_signed_decimal(std::int64_t value, std::uint8_t decimal_count) {
  const auto bits = static_cast<std::uint64_t>(value);
  return (value < 0 ? "-" : "") + client::format_decimal(value < 0 ? -bits : bits, decimal_count);
}

}  // namespace

void print_table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const Row& row : rows) {
    fmt::print("  {:<{}}", row.front(), widths.front());
    for (std::size_t column = 1; column < row.size(); ++column) fmt::print("  {:>{}}", row[column], widths[column]);
    fmt::print("\n");
  }
}

std::string format_percentage(std::int32_t rate_ppm) { return format_signed_decimal(rate_ppm, 4) + "%"; }

exchange::MarketConfig ExchangeFormat::get_market(exchange::MarketId market) const {
  const auto has_market = [&](const exchange::ExchangeConfig& config) { return market < config.get_end_market(); };
  if (!has_market(cluster_.get_config()) && !std::exchange(has_fetched_config_, true))
    cluster_.fetch_config(has_market);
  return has_market(cluster_.get_config()) ? cluster_.get_config().markets[market.value] : exchange::MarketConfig{"?"};
}

std::string ExchangeFormat::format_amount(exchange::Amount amount) const {
  return format_signed_decimal(amount, cluster_.get_config().collateral_decimals);
}

std::string ExchangeFormat::format_price(exchange::MarketId market, exchange::Price price) const {
  return client::format_decimal(price.value, get_market(market).price_decimals);
}

std::string ExchangeFormat::format_quantity(exchange::MarketId market, exchange::Quantity quantity) const {
  return client::format_decimal(quantity.value, get_market(market).quantity_decimals);
}

std::string ExchangeFormat::format_position(exchange::MarketId market, exchange::SignedQuantity size) const {
  return format_signed_decimal(size, get_market(market).quantity_decimals);
}

std::string ExchangeFormat::format_order(exchange::MarketId market, exchange::Side side, exchange::Quantity quantity,
                                         exchange::Price price) const {
  return fmt::format("{} {} {} at {}", boost::describe::enum_to_string(side, ""), format_quantity(market, quantity),
                     get_symbol(market), format_price(market, price));
}

std::string ExchangeFormat::format_trigger_order(const exchange::TriggerOrderInfo& order) const {
  using boost::describe::enum_to_string;
  return fmt::format(
      "{} at {}: {} {} {} {}{}{}", enum_to_string(order.kind, ""), format_price(order.market, order.trigger_price),
      enum_to_string(order.side, ""),
      order.quantity ? format_quantity(order.market, *order.quantity) : "the position in", get_symbol(order.market),
      order.limit_price ? "at " + format_price(order.market, *order.limit_price)
                        : "within " + format_percentage(order.max_slippage_ppm) + " of the mark price",
      order.is_reduce_only ? ", reduce-only" : "",
      order.entry_client_order_id ? fmt::format(", exit of order {}", *order.entry_client_order_id) : "");
}

std::string format_percentage(std::uint32_t ppm) {
  return fmt::format("{}%", 100.0 * ppm / exchange::kPartsPerMillion);
}

}  // namespace furrow::cli
