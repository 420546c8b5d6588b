#include "exchange/markets.h"

#include <boost/container/static_vector.hpp>

namespace furrow::exchange {

Markets::Markets(state::Store& store, const ExchangeConfig& config)
    : config_{&config},
      markets_{store, config.markets.size()},
      reports_{store, config.markets.size() * kMaxOracleCount},
      funding_clock_{store, 1},
      drift_{store, 1} {}

void Markets::record_oracle_price(std::size_t oracle_index, const OraclePrice& price, UnixTimeMs publish_time_ms) {
  const std::size_t index = get_report_index(price.market, oracle_index);
  if (publish_time_ms > reports_.get(index).publish_time_ms) {
    reports_.mutate(index) = {publish_time_ms, price.price.value};
  }
}

void Markets::prefetch_markets(const PrefetchBatch<MarketId>& ids) const {
  for (const MarketId id : ids) state::prefetch_bytes<1>(&config_->markets[id.value].initial_margin_ppm);
  prefetch_reads(markets_, ids, &MarketId::value);
}

// Returns nothing unless a majority of the oracles have a fresh price.
std::optional<Price> Markets::compute_median_price(MarketId id, UnixTimeMs time_ms) const {
  boost::container::static_vector<std::uint64_t, kMaxOracleCount> prices;
  for (std::size_t oracle_index = 0; oracle_index < config_->oracle_keys.size(); ++oracle_index) {
    const OracleReport& report = reports_.get(get_report_index(id, oracle_index));
    if (report.price != 0 && report.publish_time_ms + config_->max_oracle_age_ms >= time_ms) {
      prices.push_back(report.price);
    }
  }
  if (2 * prices.size() <= config_->oracle_keys.size()) return std::nullopt;
  std::sort(prices.begin(), prices.end());
  return Price{static_cast<std::uint32_t>((prices[(prices.size() - 1) / 2] + prices[prices.size() / 2]) / 2)};
}

Drift Markets::compute_drift(MarketId id, const LotValues& old_values) const {
  const LotValues values = get_lot_values(kNewestLayer, id);
  const std::uint64_t change_per_lot =
      get_magnitude(values.mark_price - old_values.mark_price) +
      std::max(get_magnitude(values.initial_margin - old_values.initial_margin),
               get_magnitude(values.maintenance_margin - old_values.maintenance_margin)) +
      divide_rounding_up(get_magnitude(values.funding_index - old_values.funding_index), kPartsPerMillion);
  // A drift of kUnitDrift already invalidates every cached valuation.
  return std::min(divide_rounding_up(change_per_lot * kUnitDrift, old_values.mark_price), kUnitDrift);
}

void Markets::update_mark_prices(UnixTimeMs time_ms, std::vector<Event>& events) {
  Drift drift = 0;
  for (MarketId id{0}; id < config_->get_end_market(); ++id.value) {
    const std::optional<Price> median = compute_median_price(id, time_ms);
    const Price old_price = get_mark_price(kNewestLayer, id);
    const Price price = median.value_or(old_price);
    if (price == old_price && median.has_value() == (markets_.get(id.value).is_fresh != 0)) continue;
    const LotValues old_values = get_lot_values(kNewestLayer, id);
    Market& market = markets_.mutate(id.value);
    market.oracle_price = price;
    market.is_fresh = median ? 1 : 0;
    drift = std::max(drift, compute_drift(id, old_values));
    events.emplace_back(MarkPriceUpdated{id, price, !median});
  }
  if (drift != 0) drift_.mutate(0) += drift;
}

std::int64_t Markets::compute_premium_ppm(const Books& books, MarketId id) const {
  const std::int64_t mark_price = get_mark_price(kNewestLayer, id).value;
  const std::int64_t bid = books.get_best_level(id, Side::buy).price.value;
  const std::int64_t ask = books.get_best_level(id, Side::sell).price.value;
  const std::int64_t book_price = std::clamp(mark_price, bid, ask != 0 ? ask : INT64_MAX);
  const std::int64_t max_rate_ppm = config_->markets[id.value].max_funding_rate_ppm;
  return std::clamp((book_price - mark_price) * kPartsPerMillion / mark_price, -max_rate_ppm, max_rate_ppm);
}

void Markets::update_funding(const Books& books, UnixTimeMs time_ms, std::vector<Event>& events) {
  for (MarketId id{0}; id < config_->get_end_market(); ++id.value) {
    if (markets_.get(id.value).is_fresh == 0) continue;
    const std::int64_t premium_ppm = compute_premium_ppm(books, id);
    if (premium_ppm != 0) markets_.mutate(id.value).premium_sum_ppm += premium_ppm;
  }
  FundingClock& clock = funding_clock_.mutate(0);
  const std::uint64_t interval_number = time_ms / config_->funding_interval_ms;
  const bool is_first_block = clock.sample_count == 0 && clock.interval_number == 0;
  ++clock.sample_count;
  if (std::exchange(clock.interval_number, interval_number) < interval_number && !is_first_block) {
    apply_funding(std::exchange(clock.sample_count, 0), events);
  }
}

void Markets::apply_funding(std::int64_t sample_count, std::vector<Event>& events) {
  Drift drift = 0;
  for (MarketId id{0}; id < config_->get_end_market(); ++id.value) {
    const LotValues old_values = get_lot_values(kNewestLayer, id);
    Market& market = markets_.mutate(id.value);
    const auto rate_ppm = static_cast<std::int32_t>(std::exchange(market.premium_sum_ppm, 0) / sample_count);
    market.funding_rate_ppm = market.is_fresh != 0 ? rate_ppm : 0;
    if (market.is_fresh == 0) continue;
    market.funding_index =
        std::clamp(market.funding_index + (rate_ppm * old_values.mark_price), -kMaxFundingIndex, kMaxFundingIndex);
    drift = std::max(drift, compute_drift(id, old_values));
    events.emplace_back(FundingApplied{id, rate_ppm, market.funding_index});
  }
  drift_.mutate(0) += drift;
}

}  // namespace furrow::exchange
