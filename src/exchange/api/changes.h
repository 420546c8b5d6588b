#pragma once

// How operators change the exchange's configuration. docs/exchange-rules.md states the effects.

#include "exchange_api/config.h"

namespace furrow::exchange {

inline constexpr std::size_t kMaxChangedMarketCount = 256;

// Sets the members that are present. From initial_margin_ppm on, they are those of MarketConfig.
struct MarketUpdate {
  std::string symbol;
  std::optional<bool> is_halted;
  // Until then only reduce-only orders are accepted, and then all positions are closed. 0 revokes a delisting.
  std::optional<UnixTimeMs> delisting_time_ms;
  std::optional<std::int32_t> initial_margin_ppm;
  std::optional<std::int32_t> maintenance_margin_ppm;
  std::optional<std::int32_t> maker_fee_ppm;
  std::optional<std::int32_t> taker_fee_ppm;
  std::optional<std::int32_t> liquidation_fee_ppm;
  std::optional<std::int32_t> max_funding_rate_ppm;
  std::optional<std::int32_t> price_band_ppm;
  std::optional<Micros> impact_notional_micros;
  std::optional<Quantity> max_open_interest;
  std::optional<std::int32_t> oracle_tolerance_ppm;
  FURROW_RECORD(MarketUpdate, symbol, is_halted, delisting_time_ms, initial_margin_ppm, maintenance_margin_ppm,
                maker_fee_ppm, taker_fee_ppm, liquidation_fee_ppm, max_funding_rate_ppm, price_band_ppm,
                impact_notional_micros, max_open_interest, oracle_tolerance_ppm)
};

// The added markets and keys are appended before the other members apply.
struct UpdateExchange {
  static constexpr std::string_view kName = "update_exchange";
  std::vector<MarketConfig> add_markets;
  std::vector<MarketUpdate> update_markets;
  std::vector<PublicKey> add_oracle_keys;
  std::vector<PublicKey> remove_oracle_keys;
  std::vector<PublicKey> add_bridge_keys;
  std::vector<PublicKey> remove_bridge_keys;
  std::optional<std::uint8_t> bridge_threshold;
  // Replaces the id up to which every deposit counts as a duplicate. The ids that are stored individually stay.
  std::optional<std::uint64_t> deposit_id_floor;
  FURROW_RECORD(UpdateExchange, add_markets, update_markets, add_oracle_keys, remove_oracle_keys, add_bridge_keys,
                remove_bridge_keys, bridge_threshold, deposit_id_floor)
};

// Returns the valid configuration that follows the valid `config`, or why the untrusted `update` is invalid.
[[nodiscard]] Result<ExchangeConfig> apply_update(const ExchangeConfig& config, const UpdateExchange& update);

}  // namespace furrow::exchange
