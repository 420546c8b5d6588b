#pragma once

// What follows from a market's records and its parameters.

#include "exchange/records.h"
#include "exchange_api/config.h"
#include "exchange_api/queries.h"

namespace furrow::exchange {

// A stale market's initial margin grows by the whole mark price in this time.
inline constexpr std::uint32_t kStaleRampSeconds = 3'600;

[[nodiscard]] inline MarketStatus get_initial_status(const ExchangeConfig& config) {
  return config.is_initial_price_tradable || config.oracle_keys.empty() ? MarketStatus::active : MarketStatus::stale;
}

// Completes a stored record whose prices have never changed. The functions below take the result.
[[nodiscard]] inline Market apply_initial_price(const ExchangeConfig& config, MarketId id, Market market) {
  if (market.mark_price.value == 0) {
    market.mark_price = market.oracle_price = config.markets[id.value].initial_price;
    market.is_stale = get_initial_status(config) == MarketStatus::stale ? 1 : 0;
  }
  return market;
}

[[nodiscard]] inline LotValues make_lot_values(const MarketConfig& config, const Market& market,
                                               Amount min_position_margin) {
  const std::uint64_t mark_price = market.mark_price.value;
  const auto compute_margin = [&](std::uint64_t rate_ppm) {
    return static_cast<std::int64_t>(((mark_price * rate_ppm) + kPartsPerMillion - 1) / kPartsPerMillion);
  };
  const auto stale_margin =
      static_cast<std::int64_t>(mark_price * std::min(market.stale_seconds, kStaleRampSeconds) / kStaleRampSeconds);
  return {market.mark_price.value,
          market.oracle_price.value,
          compute_margin(config.initial_margin_ppm) + stale_margin,
          compute_margin(config.maintenance_margin_ppm),
          market.funding_index,
          min_position_margin};
}

[[nodiscard]] inline MarketStatus compute_market_status(const MarketConfig& config, const Market& market) {
  if (market.is_delisted != 0) return MarketStatus::delisted;
  if (market.is_halted != 0) return MarketStatus::halted;
  if (market.is_stale != 0) return MarketStatus::stale;
  const LotValues values = make_lot_values(config, market, 0);
  if (std::abs(values.get_distance()) > values.get_tolerance()) return MarketStatus::mark_lagging;
  return market.is_disputed != 0 ? MarketStatus::disputed : MarketStatus::active;
}

// Returns a reason if the operators' changes exclude a new order.
[[nodiscard]] inline std::optional<RejectReason> check_market_restrictions(const Market& market, bool is_reduce_only) {
  if (market.is_delisted != 0 || (market.delisting_time_ms != 0 && !is_reduce_only))
    return RejectReason::market_delisted;
  if (market.is_halted != 0) return RejectReason::market_halted;
  return std::nullopt;
}

[[nodiscard]] inline MarketInfo make_market_info(const ExchangeConfig& config, MarketId id, const Market& market,
                                                 const MarketDetails& details) {
  return {id,
          market.mark_price,
          market.is_stale != 0,
          details.funding_rate_ppm,
          market.funding_index,
          Quantity{market.open_interest},
          compute_market_status(config.markets[id.value], market),
          market.oracle_price,
          details.compute_funding_rate(market),
          market.delisting_time_ms};
}

// Calls visit(id) for each market whose turn is after `previous_time_ms` and not after `time_ms`. Each market has one
// turn in every `period_ms`, and the turns are evenly spaced.
template <typename Visitor>
void visit_due_markets(const ExchangeConfig& config, UnixTimeMs period_ms, UnixTimeMs previous_time_ms,
                       UnixTimeMs time_ms, const Visitor& visit) {
  const std::uint64_t market_count = config.markets.size();
  const std::uint64_t first_turn = previous_time_ms * market_count / period_ms;
  const std::uint64_t end_turn = std::min(time_ms * market_count / period_ms, first_turn + market_count);
  for (std::uint64_t turn = first_turn; turn < end_turn; ++turn)
    visit(MarketId{static_cast<std::uint16_t>(turn % market_count)});
}

}  // namespace furrow::exchange
