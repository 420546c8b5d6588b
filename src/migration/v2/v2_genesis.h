#pragma once

#include "v2/v1_genesis.h"

// The genesis of format_version 2, with the defaults of that version. Its JSON form defines the chain id.
namespace furrow::frozen::rules::v2 {

inline constexpr std::uint32_t kVersion = 2;  // Of the genesis and of the rules.

struct MarketConfig {
  std::string symbol;
  std::uint8_t price_decimals = 2;
  std::uint8_t quantity_decimals = 4;
  exchange::Price initial_price{100'000};
  std::int32_t initial_margin_ppm = 100'000;
  std::int32_t maintenance_margin_ppm = 50'000;
  std::int32_t maker_fee_ppm = 100;
  std::int32_t taker_fee_ppm = 400;
  std::int32_t liquidation_fee_ppm = 5'000;
  std::int32_t max_funding_rate_ppm = 5'000;
  std::int32_t price_band_ppm = 100'000;
  std::uint64_t impact_notional_micros = 10'000'000'000;
  FURROW_RECORD(MarketConfig, symbol, price_decimals, quantity_decimals, initial_price, initial_margin_ppm,
                maintenance_margin_ppm, maker_fee_ppm, taker_fee_ppm, liquidation_fee_ppm, max_funding_rate_ppm,
                price_band_ppm, impact_notional_micros)
};

struct ExchangeLimits {
  std::uint32_t max_accounts = 8'000'000;
  std::uint32_t max_orders = 25'000'000;
  std::uint32_t max_orders_per_account = 1'000'000;
  std::uint32_t max_positions = 25'000'000;
  std::uint32_t max_trade_keys_per_account = 16;
  std::uint32_t max_actions_per_second = 500'000;
  std::uint32_t max_matches_per_order = 1'000;
  std::uint32_t max_bulk_cancels_per_second = 200'000;
  std::uint32_t max_liquidation_steps_per_second = 32'768;
  std::uint32_t max_deposit_ids = 8'000'000;
  FURROW_RECORD(ExchangeLimits, max_accounts, max_orders, max_orders_per_account, max_positions,
                max_trade_keys_per_account, max_actions_per_second, max_matches_per_order, max_bulk_cancels_per_second,
                max_liquidation_steps_per_second, max_deposit_ids)
};

struct ResourcePrices {
  std::uint64_t entry_fee_micros = 1'000'000;
  std::uint64_t equity_per_order_micros = 1'000'000;
  std::uint64_t min_position_margin_micros = 1'000'000;
  std::uint64_t collateral_per_action_rate_micros = 100'000'000;
  std::uint64_t dust_notional_micros = 10'000'000;
  FURROW_RECORD(ResourcePrices, entry_fee_micros, equity_per_order_micros, min_position_margin_micros,
                collateral_per_action_rate_micros, dust_notional_micros)
};

struct ExchangeConfig {
  std::uint8_t collateral_decimals = 6;
  std::vector<MarketConfig> markets;
  PublicKey bridge_key;
  std::vector<PublicKey> oracle_keys;
  std::uint32_t max_oracle_age_ms = 60'000;
  std::uint32_t funding_interval_ms = 3'600'000;
  std::int64_t initial_insurance_fund = 0;
  ExchangeLimits limits;
  ResourcePrices resource_prices;
  bool is_initial_price_tradable = false;
  FURROW_RECORD(ExchangeConfig, collateral_decimals, markets, bridge_key, oracle_keys, max_oracle_age_ms,
                funding_interval_ms, initial_insurance_fund, limits, resource_prices, is_initial_price_tradable)
};

struct Genesis {
  std::uint32_t format_version = kVersion;
  std::string chain_name;
  std::vector<v1::Validator> validators;
  CommitRule commit_rule = CommitRule::three_chain;
  std::uint32_t block_interval_ms = 250;
  std::uint32_t min_block_interval_ms = 10;
  std::uint32_t term_length = 4;
  std::uint32_t max_clock_skew_ms = 2'000;
  std::uint32_t max_request_lifetime_ms = 60'000;
  std::uint32_t max_block_bytes = 24 * kMebibyte;
  std::uint32_t max_uncommitted_bytes = 96 * kMebibyte;
  std::uint32_t max_block_actions = 600'000;
  ExchangeConfig exchange;
  FURROW_RECORD(Genesis, format_version, chain_name, validators, commit_rule, block_interval_ms, min_block_interval_ms,
                term_length, max_clock_skew_ms, max_request_lifetime_ms, max_block_bytes, max_uncommitted_bytes,
                max_block_actions, exchange)
};

}  // namespace furrow::frozen::rules::v2
