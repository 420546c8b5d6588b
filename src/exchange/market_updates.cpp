#include "exchange/markets.h"

namespace furrow::exchange {

bool Markets::apply_update(const ExchangeConfig& old_config, const UpdateExchange& update, const Globals& globals) {
  bool has_raised_margin = false;
  for (const MarketUpdate& market_update : update.update_markets) {
    const auto index = static_cast<std::uint16_t>(
        std::ranges::find(config_->markets, market_update.symbol, &MarketConfig::symbol) - config_->markets.begin());
    const MarketId id{index};
    Market market = get_market(kNewestLayer, id);
    if (id < old_config.get_end_market()) {
      const MarketConfig& old_market_config = old_config.markets[index];
      drift_.record_change(id, make_lot_values(old_market_config, market, min_position_margin_),
                           compute_lot_values(id, market));
      has_raised_margin |= config_->markets[index].maintenance_margin_ppm > old_market_config.maintenance_margin_ppm;
      // The mean premium stays within the new limit, which the new maintenance margin covers.
      MarketDetails& details = details_.mutate(index);
      const std::int64_t max_sum_ppm = details.sample_count * clamp_funding_rate(id, kPartsPerMillion);
      details.premium_sum_ppm = std::clamp(details.premium_sum_ppm, -max_sum_ppm, max_sum_ppm);
    }
    if (market_update.is_halted) market.is_halted = *market_update.is_halted ? 1 : 0;
    if (market_update.delisting_time_ms) {
      market.delisting_time_ms = *market_update.delisting_time_ms;
      market.is_delisted = 0;
      markets_to_clear_.erase_id(id);
    }
    markets_.mutate(index) = market;
    changed_markets_.insert_id(id);
    reported_markets_.insert_id(id);
  }
  if (config_->oracle_keys != old_config.oracle_keys) {
    for (MarketId id{0}; id < config_->get_end_market(); ++id.value) {
      reports_.move_reports(id, old_config.oracle_keys);
      reported_markets_.insert_id(id);
      // The price stays valid only if the remaining keys' reports support it.
      if (globals.has_rules(6) && !update.remove_oracle_keys.empty() && details_.get(id.value).valid_until_ms != 0)
        details_.mutate(id.value).valid_until_ms = 1;
    }
  }
  return has_raised_margin;
}

// Its positions are closed at the mark price, so that must be the oracles' undisputed price, or their last one.
void Markets::delist_if_due(MarketId id, UnixTimeMs time_ms) {
  const Market market = get_market(kNewestLayer, id);
  if (market.delisting_time_ms == 0 || time_ms < market.delisting_time_ms || market.is_delisted != 0 ||
      market.mark_price != market.oracle_price || (market.is_disputed != 0 && market.is_stale == 0))
    return;
  markets_.mutate(id.value).is_delisted = 1;
  changed_markets_.insert_id(id);
  expired_markets_.insert_id(id);
  markets_to_clear_.insert_id(id);
}

}  // namespace furrow::exchange
