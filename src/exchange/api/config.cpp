#include "exchange_api/config.h"

#include <set>

namespace furrow::exchange {
namespace {

struct RangeCheck {
  std::string_view name;
  __int128_t value;
  std::int64_t minimum;
  std::int64_t maximum;
};

std::optional<Error> check_ranges(std::string_view prefix, std::initializer_list<RangeCheck> checks) {
  for (const auto& [name, value, minimum, maximum] : checks) {
    if (value < minimum || value > maximum) {
      return make_error("{}{}={} is outside [{}, {}]", prefix, name, value, minimum, maximum);
    }
  }
  return std::nullopt;
}

std::optional<Error> validate_market(const MarketConfig& market, std::size_t index, int collateral_decimals) {
  constexpr std::int64_t kMaxRatePpm = 100'000;
  const int quantity_decimals = collateral_decimals - market.price_decimals;
  return check_ranges(
      fmt::format("markets[{}].", index),
      {{"symbol.size", std::ssize(market.symbol), 1, kMaxSymbolSize},
       {"price_decimals", market.price_decimals, 0, collateral_decimals},
       {"quantity_decimals", market.quantity_decimals, quantity_decimals, quantity_decimals},
       {"initial_price", market.initial_price.value, 1, kMaxPrice.value},
       {"initial_margin_ppm", market.initial_margin_ppm, 1, kPartsPerMillion},
       {"maintenance_margin_ppm", market.maintenance_margin_ppm, 1, market.initial_margin_ppm},
       {"taker_fee_ppm", market.taker_fee_ppm, 0, kMaxRatePpm},
       {"liquidation_fee_ppm", market.liquidation_fee_ppm, market.taker_fee_ppm, kMaxRatePpm},
       {"maker_fee_ppm", market.maker_fee_ppm, -std::int64_t{market.taker_fee_ppm}, market.taker_fee_ppm},
       {"max_funding_rate_ppm", market.max_funding_rate_ppm, 0, kMaxRatePpm},
       {"oracle_tolerance_ppm", market.oracle_tolerance_ppm, 1, kPartsPerMillion},
       {"price_band_ppm", market.price_band_ppm, 1, kPartsPerMillion},
       {"impact_notional_micros", market.impact_notional_micros, 1, kMaxMicros},
       {"max_open_interest", market.max_open_interest.value, 0, kMaxOpenInterest}});
}

std::optional<Error> check_members(std::string_view prefix, const auto& record, std::int64_t min, std::int64_t max) {
  std::optional<Error> error;
  for_each_member(record, [&](const char* name, std::uint64_t value) {
    if (!error) error = check_ranges(prefix, {{name, value, min, max}});
  });
  return error;
}

}  // namespace

Amount convert_micros(const ExchangeConfig& config, Micros micros) {
  __int128_t scaled = micros;
  for (int digit = 0; digit < config.collateral_decimals; ++digit) scaled *= 10;
  return static_cast<Amount>(std::min<__int128_t>((scaled + kPartsPerMillion - 1) / kPartsPerMillion, kMaxNetDeposits));
}

std::optional<Error> validate_config(const ExchangeConfig& config) {
  constexpr std::int64_t kMaxDecimals = 18;
  if (auto error = check_ranges("", {{"collateral_decimals", config.collateral_decimals, 0, kMaxDecimals},
                                     {"markets.size", std::ssize(config.markets), 1, kMaxMarketCount},
                                     {"oracle_keys.size", std::ssize(config.oracle_keys), 0, kMaxOracleCount},
                                     {"max_oracle_age_ms", config.max_oracle_age_ms, 1, UINT32_MAX},
                                     {"funding_interval_ms", config.funding_interval_ms, 1, UINT32_MAX},
                                     {"max_stale_seconds", config.max_stale_seconds, 1, UINT32_MAX},
                                     {"initial_insurance_fund", config.initial_insurance_fund, 0, kMaxNetDeposits}})) {
    return error;
  }
  std::set<std::string_view> symbols;
  for (const MarketConfig& market : config.markets) {
    if (auto error = validate_market(market, symbols.size(), config.collateral_decimals)) return error;
    if (!symbols.insert(market.symbol).second) return make_error("market symbol={} is repeated", market.symbol);
  }
  std::set<PublicKey> oracle_keys;
  for (const PublicKey& key : config.oracle_keys) {
    if (!oracle_keys.insert(key).second) return make_error("oracle key={} is repeated", key);
  }
  const std::span<const PublicKey> bridge_keys = config.get_bridge_keys();
  if (auto error = check_ranges("bridge.", {{"keys.size", std::ssize(bridge_keys), 1, kMaxBridgeKeyCount},
                                            {"threshold", config.get_bridge_threshold(), 1, std::ssize(bridge_keys)}}))
    return error;
  for (const PublicKey& key : bridge_keys) {
    if (std::ranges::count(bridge_keys, key) > 1) return make_error("bridge key={} is repeated", key);
  }
  if (auto error = check_members("resource_prices.", config.resource_prices, 0, kMaxMicros)) return error;
  return check_members("limits.", config.limits, 1, kMaxLimit);
}

ExchangeConfig make_default_config(std::size_t market_count, const PublicKey& bridge_key,
                                   std::vector<PublicKey> oracle_keys) {
  ExchangeConfig config{.bridge_key = bridge_key, .oracle_keys = std::move(oracle_keys)};
  for (std::size_t index = 0; index < market_count; ++index) {
    config.markets.push_back({.symbol = fmt::format("M{}-PERP", index)});
  }
  return config;
}

}  // namespace furrow::exchange
