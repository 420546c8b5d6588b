#include "exchange/impact_prices.h"
#include "exchange/markets.h"

namespace furrow::exchange {
namespace {

// Keeps the book of the first block after an outage from setting the rate for the whole outage.
constexpr UnixTimeMs kMaxSampleWeightMs = 1'000;

// No book is crossed, so at most one side has a best price that is more aggressive than `mark_price`.
std::optional<Side> find_side_beyond_mark(const Books& books, MarketId id, Price mark_price) {
  for (const Side side : {Side::buy, Side::sell}) {
    const Price price = books.get_best_level(id, side).price;
    if (price.value != 0 && is_more_aggressive(side, price, mark_price)) return side;
  }
  return std::nullopt;
}

// For the samples of the next kPrefetchActionCount markets from `first_id`.
void prefetch_samples(const Markets& markets, const Books& books, MarketId first_id, MarketId end_id) {
  PrefetchBatch<MarketId> ids;
  for (MarketId id = first_id; id < end_id && ids.size() < kPrefetchActionCount; ++id.value) ids.push_back(id);
  markets.prefetch_markets(ids);
  books.prefetch_best_levels(ids);
  PrefetchBatch<LevelKey> first_levels;
  for (const MarketId id : ids) {
    if (const auto side = find_side_beyond_mark(books, id, markets.get_mark_price(kNewestLayer, id)))
      first_levels.push_back({id, *side, books.get_best_level(id, *side).price});
  }
  books.prefetch_appends(first_levels);
}

}  // namespace

// A liquidation pass leaves each account its maintenance margin, so no payment makes one bankrupt.
std::int64_t Markets::clamp_funding_rate(MarketId id, std::int64_t rate_ppm) const {
  const MarketConfig& config = config_->markets[id.value];
  const std::int64_t max_rate_ppm = std::min(config.max_funding_rate_ppm, config.maintenance_margin_ppm / 2);
  return std::clamp(rate_ppm, -max_rate_ppm, max_rate_ppm);
}

void Markets::update_premiums(const Books& books, ImpactPriceFinder& finder) {
  for (MarketId id{0}; id < config_->get_end_market(); ++id.value) {
    if (id.value % kPrefetchActionCount == 0) prefetch_samples(*this, books, id, config_->get_end_market());
    const Price mark_price = get_mark_price(kNewestLayer, id);
    const std::optional<Side> side = find_side_beyond_mark(books, id, mark_price);
    std::int64_t premium_ppm = 0;
    if (side && !is_stale(markets_.get(id.value))) {
      const std::int64_t price = finder.find_impact_price(id, *side).value_or(mark_price).value;
      premium_ppm = clamp_funding_rate(id, (price - mark_price.value) * kPartsPerMillion / mark_price.value);
    }
    if (premiums_ppm_.get(id.value) != premium_ppm) premiums_ppm_.mutate(id.value) = premium_ppm;
  }
  are_premiums_current_.mutate(0) = 1;
}

void Markets::sample_premiums(const Books& books, ImpactPriceFinder& finder, UnixTimeMs elapsed_ms) {
  if (are_premiums_current_.get(0) == 0) update_premiums(books, finder);
  const auto weight_ms = static_cast<std::int64_t>(std::min(elapsed_ms, kMaxSampleWeightMs));
  funding_clock_.mutate(0).total_weight_ms += weight_ms;
  for (MarketId id{0}; id < config_->get_end_market(); ++id.value) {
    const std::int64_t premium_ppm = premiums_ppm_.get(id.value);
    if (premium_ppm != 0) premium_sums_.mutate(id.value) += weight_ms * premium_ppm;
  }
}

bool Markets::apply_due_funding(UnixTimeMs time_ms, std::vector<Event>& events) {
  const FundingClock clock = funding_clock_.get(0);
  const std::uint64_t interval_number = time_ms / config_->funding_interval_ms;
  if (interval_number < clock.next_interval_number) return false;
  funding_clock_.mutate(0) = {interval_number + 1, 0};
  if (clock.next_interval_number == 0) return false;

  std::vector<MarketChange> changes;
  for (MarketId id{0}; id < config_->get_end_market(); ++id.value) {
    const LotValues old_values = get_lot_values(kNewestLayer, id);
    const std::int64_t premium_sum = std::exchange(premium_sums_.mutate(id.value), 0);
    const auto rate_ppm = static_cast<std::int32_t>(premium_sum / std::max<std::int64_t>(clock.total_weight_ms, 1));
    Market& market = markets_.mutate(id.value);
    market.funding_rate_ppm = old_values.is_stale ? 0 : rate_ppm;
    if (old_values.is_stale) continue;
    if (rate_ppm != 0) changes.push_back({market, id.value});
    market.funding_index =
        std::clamp(market.funding_index + (rate_ppm * old_values.mark_price), -kMaxFundingIndex, kMaxFundingIndex);
    events.emplace_back(FundingApplied{id, rate_ppm, market.funding_index});
  }
  add_drift_step(changes);
  return true;
}

}  // namespace furrow::exchange
