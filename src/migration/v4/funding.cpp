#include "v4/markets.h"

namespace furrow::frozen::exchange {

// A pass leaves each account its maintenance margin, so no payment makes an equity negative.
std::int64_t Markets::clamp_funding_rate(MarketId id, std::int64_t rate_ppm) const {
  const MarketConfig& config = config_->markets[id.value];
  const std::int64_t max_rate_ppm = std::min(config.max_funding_rate_ppm, config.maintenance_margin_ppm / 2);
  return std::clamp(rate_ppm, -max_rate_ppm, max_rate_ppm);
}

// The markets take turns, evenly spaced over each second.
void Markets::sample_markets(const std::function<std::optional<Price>(MarketId, Side)>& find_impact_price,
                             UnixTimeMs previous_time_ms, UnixTimeMs time_ms) {
  const std::uint64_t market_count = config_->markets.size();
  const std::uint64_t first_turn = previous_time_ms * market_count / kSecondMs;
  const std::uint64_t end_turn = std::min(time_ms * market_count / kSecondMs, first_turn + market_count);
  const auto sample_premium = [&](MarketId id) {
    const MarketStatus status = get_status(kNewestLayer, id);
    if (status == MarketStatus::disputed && !options_->is_version3 && !extensions_->deferred_samples.has_id(id))
      return extensions_->deferred_samples.insert_id(id);
    Details& details = details_.mutate(id.value);
    ++details.sample_count;
    if (status != MarketStatus::active) return;
    const std::int64_t oracle_price = get_market(kNewestLayer, id).oracle_price.value;
    for (const Side side : {Side::buy, Side::sell}) {
      if (const std::optional<Price> price = find_impact_price(id, side))
        details.premium_sum_ppm +=
            clamp_funding_rate(id, (price->value - oracle_price) * kPartsPerMillion / oracle_price);
    }
  };
  for (const MarketId id : extensions_->deferred_samples.list_ids()) {
    extensions_->deferred_samples.erase_id(id);
    sample_premium(id);
  }
  for (std::uint64_t turn = first_turn; turn < end_turn; ++turn, ++work_->market_count) {
    const MarketId id{static_cast<std::uint16_t>(turn % market_count)};
    if (get_status(kNewestLayer, id) == MarketStatus::stale) count_stale_second(id);
    sample_premium(id);
  }
}

void Markets::start_funding_interval(UnixTimeMs time_ms) {
  schedule_.mutate(0).funding_time_ms = ((time_ms / config_->funding_interval_ms) + 1) * config_->funding_interval_ms;
}

void Markets::apply_funding(UnixTimeMs time_ms, std::vector<Event>& events) {
  start_funding_interval(time_ms);
  for (MarketId id{0}; id < config_->get_end_market(); ++id.value, ++work_->market_count) {
    Market market = get_market(kNewestLayer, id);
    Details& details = details_.mutate(id.value);
    const std::int32_t rate_ppm = details.funding_rate_ppm = details.compute_funding_rate(market);
    details.premium_sum_ppm = details.sample_count = 0;
    market.funding_index = std::clamp(market.funding_index + (std::int64_t{rate_ppm} * market.mark_price.value),
                                      -kMaxFundingIndex, kMaxFundingIndex);
    if (rate_ppm != 0) store_market(id, market);
    if (market.is_stale == 0) events.emplace_back(FundingApplied{id, rate_ppm, market.funding_index});
  }
}

}  // namespace furrow::frozen::exchange
