#pragma once

// The exchange's genesis parameters.

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "exchange_api/types.h"

namespace furrow::exchange {

inline constexpr std::size_t kMaxMarketCount = 4096;
inline constexpr std::size_t kMaxOracleCount = 32;
inline constexpr std::size_t kMaxBridgeKeyCount = 32;
inline constexpr std::size_t kMaxSymbolSize = 32;
// The largest value of each member of ExchangeLimits. It keeps the tables within the store's address range.
inline constexpr std::uint32_t kMaxLimit = 25'000'000;
// The limit on deposits minus withdrawals, including the initial insurance fund.
inline constexpr Amount kMaxNetDeposits = 9'000'000'000'000'000'000;

// An amount in millionths of one whole coin of collateral, whatever collateral_decimals is.
using Micros = std::uint64_t;
inline constexpr Micros kMaxMicros = 1'000'000'000'000'000;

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
  std::int32_t max_funding_rate_ppm = 5'000;       // Per funding interval.
  std::int32_t price_band_ppm = 100'000;           // No incoming order fills further from the oracle price.
  Micros impact_notional_micros = 10'000'000'000;  // The book depth at which the funding premium is measured.
  Quantity max_open_interest;                      // The limit on the sum of long positions; 0 for none.
  std::int32_t oracle_tolerance_ppm = 50'000;      // A report further from the oracle price disputes it.
  FURROW_RECORD(MarketConfig, symbol, price_decimals, quantity_decimals, initial_price, initial_margin_ppm,
                maintenance_margin_ppm, maker_fee_ppm, taker_fee_ppm, liquidation_fee_ppm, max_funding_rate_ppm,
                price_band_ppm, impact_notional_micros, max_open_interest, oracle_tolerance_ppm)
};

// Bounds on memory and on the work of one action and one second.
struct ExchangeLimits {
  std::uint32_t max_accounts = 8'000'000;
  std::uint32_t max_orders = 25'000'000;
  std::uint32_t max_orders_per_account = 1'000'000;
  std::uint32_t max_positions = 25'000'000;
  std::uint32_t max_trade_keys_per_account = 16;
  std::uint32_t max_actions_per_second = 500'000;  // Per account, whatever its collateral is.
  std::uint32_t max_matches_per_order = 1'000;
  std::uint32_t max_bulk_cancels_per_second = 200'000;
  std::uint32_t max_liquidation_steps_per_second = 32'768;
  std::uint32_t max_deposit_ids = 8'000'000;
  std::uint32_t max_sessions = 1U << 24U;
  FURROW_RECORD(ExchangeLimits, max_accounts, max_orders, max_orders_per_account, max_positions,
                max_trade_keys_per_account, max_actions_per_second, max_matches_per_order, max_bulk_cancels_per_second,
                max_liquidation_steps_per_second, max_deposit_ids, max_sessions)
};

// The fee or the capital that an account needs for its share of each limit.
struct ResourcePrices {
  Micros entry_fee_micros = 1'000'000;  // For a new account or trade key.
  Micros equity_per_order_micros = 1'000'000;
  Micros min_position_margin_micros = 1'000'000;  // Maintenance margin. The least initial margin is twice this.
  Micros collateral_per_action_rate_micros = 100'000'000;  // For each action per second.
  Micros min_notional_micros = 10'000'000;                 // The least price * quantity of a resting order.
  FURROW_RECORD(ResourcePrices, entry_fee_micros, equity_per_order_micros, min_position_margin_micros,
                collateral_per_action_rate_micros, min_notional_micros)
};

// A deposit is credited once `threshold` of the `keys` have signed it.
struct Bridge {
  std::vector<PublicKey> keys;
  std::uint8_t threshold = 1;
  FURROW_RECORD(Bridge, keys, threshold)
};

struct ExchangeConfig {
  std::uint8_t collateral_decimals = 6;  // One unit of collateral is 10^-collateral_decimals.
  std::vector<MarketConfig> markets;
  PublicKey bridge_key;  // Without `bridge`, the only key that signs deposits.
  std::optional<Bridge> bridge;
  std::vector<PublicKey> oracle_keys;
  std::uint32_t max_oracle_age_ms = 60'000;
  std::uint32_t funding_interval_ms = 3'600'000;
  std::uint32_t max_stale_seconds = 86'400;  // A market that is stale for this long has its positions closed.
  Amount initial_insurance_fund = 0;
  ExchangeLimits limits;
  ResourcePrices resource_prices;
  // For test networks: a market trades at its initial_price until its first oracle price, instead of being stale.
  bool is_initial_price_tradable = false;
  // For test networks: the bridge may sign Deposit, whose repetition is credited again.
  bool allows_deposit_without_id = false;

  // One past the last market of a valid configuration.
  [[nodiscard]] MarketId get_end_market() const { return MarketId{static_cast<std::uint16_t>(markets.size())}; }
  [[nodiscard]] std::span<const PublicKey> get_bridge_keys() const {
    return bridge ? std::span{bridge->keys} : std::span{&bridge_key, 1};
  }
  [[nodiscard]] std::uint8_t get_bridge_threshold() const { return bridge ? bridge->threshold : 1; }
  [[nodiscard]] bool is_bridge_key(const PublicKey& key) const {
    return std::ranges::count(get_bridge_keys(), key) != 0;
  }
  FURROW_RECORD(ExchangeConfig, collateral_decimals, markets, bridge_key, bridge, oracle_keys, max_oracle_age_ms,
                funding_interval_ms, max_stale_seconds, initial_insurance_fund, limits, resource_prices,
                is_initial_price_tradable, allows_deposit_without_id)
};

// Returns `micros` in units of collateral, rounded up, and at most kMaxNetDeposits. `config` is valid.
[[nodiscard]] Amount convert_micros(const ExchangeConfig& config, Micros micros);

// Returns an error that names the first invalid parameter, or nothing if `config` is valid.
[[nodiscard]] std::optional<Error> validate_config(const ExchangeConfig& config);

// Returns the default parameters, with markets named "M0-PERP", "M1-PERP" and so on.
[[nodiscard]] ExchangeConfig make_default_config(std::size_t market_count, const PublicKey& bridge_key,
                                                 std::vector<PublicKey> oracle_keys);

}  // namespace furrow::exchange
