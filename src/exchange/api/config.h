#pragma once

// The exchange's genesis parameters.

#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "exchange_api/types.h"

namespace furrow::exchange {

inline constexpr std::size_t kMaxMarketCount = 4096;
inline constexpr std::size_t kMaxOracleCount = 32;
// The largest value of each member of ExchangeLimits. It keeps the tables within the store's address range.
inline constexpr std::uint32_t kMaxLimit = 25'000'000;
// The limit on deposits minus withdrawals, including the initial insurance fund.
inline constexpr Amount kMaxNetDeposits = 9'000'000'000'000'000'000;

struct MarketConfig {
  std::string symbol;
  // A tick is 10^-price_decimals and a lot is 10^-quantity_decimals. Their sum is ExchangeConfig::collateral_decimals.
  std::uint8_t price_decimals = 2;
  std::uint8_t quantity_decimals = 4;
  Price initial_price{100'000};  // The mark price until the oracles publish one.
  std::int32_t initial_margin_ppm = 100'000;
  std::int32_t maintenance_margin_ppm = 50'000;
  std::int32_t maker_fee_ppm = 100;  // Negative for a rebate.
  std::int32_t taker_fee_ppm = 400;
  std::int32_t liquidation_fee_ppm = 5'000;
  std::int32_t max_funding_rate_ppm = 5'000;  // Per funding interval.
  FURROW_RECORD(MarketConfig, symbol, price_decimals, quantity_decimals, initial_price, initial_margin_ppm,
                maintenance_margin_ppm, maker_fee_ppm, taker_fee_ppm, liquidation_fee_ppm, max_funding_rate_ppm)
};

// Bounds on memory and on the work of one action and one block.
struct ExchangeLimits {
  std::uint32_t max_accounts = 8'000'000;
  std::uint32_t max_orders =
      25'000'000;  // This and the next limit apply separately to resting orders and recorded cancels.
  std::uint32_t max_orders_per_account = 1'000'000;
  std::uint32_t max_positions = 25'000'000;
  std::uint32_t max_trade_keys_per_account = 16;
  std::uint32_t max_actions_per_second = 250'000;  // Per account. Cancels are exempt.
  std::uint32_t max_matches_per_order = 1'000;
  std::uint32_t max_bulk_cancels_per_block = 50'000;
  std::uint32_t margin_checks_per_block = 262'144;
  std::uint32_t max_liquidation_steps_per_block = 8'192;
  FURROW_RECORD(ExchangeLimits, max_accounts, max_orders, max_orders_per_account, max_positions,
                max_trade_keys_per_account, max_actions_per_second, max_matches_per_order, max_bulk_cancels_per_block,
                margin_checks_per_block, max_liquidation_steps_per_block)
};

struct ExchangeConfig {
  std::uint8_t collateral_decimals = 6;  // One unit of collateral is 10^-collateral_decimals.
  std::vector<MarketConfig> markets;
  PublicKey bridge_key;
  std::vector<PublicKey> oracle_keys;
  std::uint32_t max_oracle_age_ms = 60'000;
  std::uint32_t funding_interval_ms = 3'600'000;
  Amount initial_insurance_fund = 0;
  ExchangeLimits limits;

  // One past the last market of a valid configuration.
  [[nodiscard]] MarketId get_end_market() const { return MarketId{static_cast<std::uint16_t>(markets.size())}; }
  FURROW_RECORD(ExchangeConfig, collateral_decimals, markets, bridge_key, oracle_keys, max_oracle_age_ms,
                funding_interval_ms, initial_insurance_fund, limits)
};

// Returns an error that names the first invalid parameter, or nothing if `config` is valid.
[[nodiscard]] std::optional<Error> validate_config(const ExchangeConfig& config);

// Returns the default parameters, with markets named "M0-PERP", "M1-PERP" and so on.
[[nodiscard]] ExchangeConfig make_default_config(std::size_t market_count, const PublicKey& bridge_key,
                                                 std::vector<PublicKey> oracle_keys);

}  // namespace furrow::exchange
