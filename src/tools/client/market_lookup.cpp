#include "client/market_lookup.h"

#include "json/json.h"

namespace furrow::client {

Result<exchange::MarketId> find_market(const exchange::ExchangeConfig& config, std::string_view name) {
  const auto& markets = config.markets;
  if (const auto market = std::ranges::find(markets, name, &exchange::MarketConfig::symbol); market != markets.end()) {
    return exchange::MarketId{static_cast<std::uint16_t>(market - markets.begin())};
  }
  if (auto id = json::from_json<exchange::MarketId>(json::Value(name)); id && id->value < markets.size()) return id;
  return make_error("unknown market \"{}\": expected a symbol such as {} or an index below {}", name,
                    markets.front().symbol, markets.size());
}

}  // namespace furrow::client
