#include "config/chain_validation.h"

#include "crypto/key_validation.h"
#include "json/json.h"

namespace furrow::config {
namespace {

Result<void> validate_public_keys(const Genesis& genesis) {
  const auto validate_key = [](const PublicKey& key, const std::string& owner) -> Result<void> {
    if (crypto::is_valid_public_key(key)) return {};
    return make_error("the public key {} of {} is not a valid Ed25519 key, so nobody can sign with it", key, owner);
  };
  for (const GenesisValidator& validator : genesis.validators) {
    FURROW_RETURN_IF_ERROR(validate_key(validator.public_key, fmt::format("validator \"{}\"", validator.name)));
    FURROW_RETURN_IF_ERROR(
        validate_key(validator.get_operator_key(), fmt::format("the operator of \"{}\"", validator.name)));
  }
  for (const PublicKey& key : genesis.exchange.oracle_keys) FURROW_RETURN_IF_ERROR(validate_key(key, "an oracle"));
  for (const PublicKey& key : genesis.exchange.get_bridge_keys())
    FURROW_RETURN_IF_ERROR(validate_key(key, "the bridge"));
  return {};
}

Result<void> validate_trade_resources(const exchange::ExchangeConfig& config) {
  constexpr std::uint32_t kPartyCount = 2;
  if (std::min(config.limits.max_accounts, config.limits.max_positions) < kPartyCount) {
    return make_error("limits.max_accounts is {} and limits.max_positions is {}; a trade needs {} of each",
                      config.limits.max_accounts, config.limits.max_positions, kPartyCount);
  }
  const exchange::ResourcePrices& prices = config.resource_prices;
  const exchange::Amount account_capital = convert_micros(
      config,
      std::max({prices.entry_fee_micros, prices.equity_per_order_micros, 2 * prices.min_position_margin_micros}));
  const exchange::Amount max_deposits = exchange::kMaxNetDeposits - config.initial_insurance_fund;
  if (max_deposits / kPartyCount <= account_capital) {
    return make_error(
        "initial_insurance_fund={} leaves {} units for all deposits, but with collateral_decimals={} the "
        "resource_prices require more than {} units from each party of a trade",
        config.initial_insurance_fund, max_deposits, config.collateral_decimals, account_capital);
  }
  return {};
}

}  // namespace

Result<void> validate_new_chain(const Genesis& genesis) {
  FURROW_RETURN_IF_ERROR(validate_public_keys(genesis));
  // The other strings come from JSON files.
  if (!json::parse_text(json::format_compact(json::Value(genesis.chain_name)))) {
    return make_error("chain_name is not valid UTF-8");
  }
  if (genesis.exchange.max_oracle_age_ms < 2 * genesis.block_interval_ms) {
    return make_error(
        "max_oracle_age_ms is {}, so prices expire between blocks; expected at least twice block_interval_ms={}",
        genesis.exchange.max_oracle_age_ms, genesis.block_interval_ms);
  }
  // An idle chain's committed block is up to three intervals old, and a request must outlast one more.
  constexpr std::uint32_t kIdleIntervalCount = 4;
  constexpr std::uint32_t kOrderLifetimeMs = 3'000;
  if (const std::uint32_t min_ms = (kIdleIntervalCount * genesis.block_interval_ms) + kOrderLifetimeMs;
      genesis.max_request_lifetime_ms < min_ms) {
    return make_error(
        "max_request_lifetime_ms is {}, so an idle chain refuses requests; expected at least {} with "
        "block_interval_ms={}",
        genesis.max_request_lifetime_ms, min_ms, genesis.block_interval_ms);
  }
  return validate_trade_resources(genesis.exchange);
}

Result<void> validate_production_chain(const Genesis& genesis) {
  if (genesis.exchange.oracle_keys.empty()) {
    return make_error("oracle_keys is empty, so no market would ever have a price; pass --oracle-key");
  }
  for (const exchange::MarketConfig& market : genesis.exchange.markets) {
    if (market.max_open_interest.value != 0) continue;
    return make_error(
        "market {} has no max_open_interest, so nothing bounds the loss from a price gap; pass --max-open-interest, or "
        "set it for each market in --parameters",
        market.symbol);
  }
  return {};
}

}  // namespace furrow::config
