#include "exchange_api/changes.h"

#include <set>

namespace furrow::exchange {
namespace {

constexpr UnixTimeMs kMaxDelistingTimeMs = 1ULL << 47U;

// Symbols appear in terminals and in the errors below.
Result<void> validate_symbol(std::string_view symbol) {
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (!symbol.empty() && symbol.size() <= kMaxSymbolSize && std::ranges::all_of(symbol, is_visible)) return {};
  return make_error("a symbol must have 1 to {} printable ASCII characters and no space", kMaxSymbolSize);
}

Result<void> update_market(MarketConfig& market, const MarketUpdate& update) {
  if (update == MarketUpdate{update.symbol}) return make_error("the update of market {} sets nothing", update.symbol);
  if (update.delisting_time_ms > kMaxDelistingTimeMs)
    return make_error("delisting_time_ms={} is outside [0, {}]", *update.delisting_time_ms, kMaxDelistingTimeMs);
  if (update.maintenance_margin_ppm > market.initial_margin_ppm) {
    return make_error(
        "maintenance_margin_ppm={} of market {} exceeds its present initial_margin_ppm={}, so it would liquidate new "
        "positions; raise initial_margin_ppm in an earlier change",
        *update.maintenance_margin_ppm, update.symbol, market.initial_margin_ppm);
  }
  const auto assign = [](auto& member, const auto& value) { member = value.value_or(member); };
  assign(market.initial_margin_ppm, update.initial_margin_ppm);
  assign(market.maintenance_margin_ppm, update.maintenance_margin_ppm);
  assign(market.maker_fee_ppm, update.maker_fee_ppm);
  assign(market.taker_fee_ppm, update.taker_fee_ppm);
  assign(market.liquidation_fee_ppm, update.liquidation_fee_ppm);
  assign(market.max_funding_rate_ppm, update.max_funding_rate_ppm);
  assign(market.price_band_ppm, update.price_band_ppm);
  assign(market.impact_notional_micros, update.impact_notional_micros);
  assign(market.max_open_interest, update.max_open_interest);
  assign(market.oracle_tolerance_ppm, update.oracle_tolerance_ppm);
  return {};
}

Result<void> update_markets(ExchangeConfig& config, const UpdateExchange& update) {
  if (const std::size_t count = update.add_markets.size() + update.update_markets.size();
      count > kMaxChangedMarketCount)
    return make_error("the change adds and updates {} markets; expected at most {}", count, kMaxChangedMarketCount);
  for (const MarketConfig& market : update.add_markets) {
    FURROW_RETURN_IF_ERROR(validate_symbol(market.symbol));
    config.markets.push_back(market);
  }
  std::set<std::string_view> symbols;
  for (const MarketUpdate& market_update : update.update_markets) {
    const auto market = std::ranges::find(config.markets, market_update.symbol, &MarketConfig::symbol);
    if (market == config.markets.end()) {
      FURROW_RETURN_IF_ERROR(validate_symbol(market_update.symbol));
      return make_error("no market has the symbol {}", market_update.symbol);
    }
    if (!symbols.insert(market_update.symbol).second)
      return make_error("the change updates market {} twice", market_update.symbol);
    FURROW_RETURN_IF_ERROR(update_market(*market, market_update));
  }
  return {};
}

Result<void> update_keys(std::string_view role, std::vector<PublicKey>& keys, std::span<const PublicKey> added_keys,
                         std::span<const PublicKey> removed_keys) {
  constexpr std::size_t kMaxCount = std::max(kMaxOracleCount, kMaxBridgeKeyCount);
  if (added_keys.size() > kMaxCount)
    return make_error("the change adds {} {} keys; expected at most {}", added_keys.size(), role, kMaxCount);
  for (const PublicKey& key : added_keys) {
    if (std::ranges::count(keys, key) != 0) return make_error("{} is already one of the {} keys", key, role);
    keys.push_back(key);
  }
  for (const PublicKey& key : removed_keys) {
    if (std::ranges::count(added_keys, key) != 0 || std::erase(keys, key) == 0)
      return make_error("{} is not one of the present {} keys", key, role);
  }
  return {};
}

}  // namespace

Result<ExchangeConfig> apply_update(const ExchangeConfig& config, const UpdateExchange& update) {
  if (update == UpdateExchange{}) return make_error("it sets nothing");
  ExchangeConfig next = config;
  FURROW_RETURN_IF_ERROR(update_markets(next, update));
  FURROW_RETURN_IF_ERROR(update_keys("oracle", next.oracle_keys, update.add_oracle_keys, update.remove_oracle_keys));
  // The status of a market without a price depends on it.
  if (next.oracle_keys.empty() != config.oracle_keys.empty())
    return make_error("a change can neither remove the last oracle key nor add one to a chain without oracles");
  Bridge bridge{{config.get_bridge_keys().begin(), config.get_bridge_keys().end()},
                update.bridge_threshold.value_or(config.get_bridge_threshold())};
  FURROW_RETURN_IF_ERROR(update_keys("bridge", bridge.keys, update.add_bridge_keys, update.remove_bridge_keys));
  if (next.bridge || bridge != Bridge{{config.bridge_key}}) next.bridge = std::move(bridge);
  if (const std::optional<Error> error = validate_config(next)) return *error;
  return next;
}

}  // namespace furrow::exchange
