#include "exchange/markets.h"

namespace furrow::exchange {
namespace {

// Keeps the book of the first block after an outage from setting the rate for the whole outage.
constexpr UnixTimeMs kMaxSampleWeightMs = 1'000;
// Bounds the work of a sample, which each block takes in each market.
constexpr int kMaxImpactLevelCount = 128;
static_assert(kMaxImpactLevelCount <= kMaxPrefetchBatchSize);

// Returns the quantity of the level's orders up to `last_order_id`.
std::uint64_t count_earlier_lots(const Orders& orders, const Books::Level& level, OrderId last_order_id) {
  std::uint64_t lots = level.quantity.value;
  for (Slot slot = level.last_order; slot != kNoSlot; slot = orders.get_books().get_previous_order(slot)) {
    const Order& order = orders.get_order(kNewestLayer, slot);
    if (order.id <= last_order_id) break;
    lots -= order.resting_lots;
  }
  return lots;
}

// Returns the price at which the levels from `first_level` on add up to `notional`, or `mark_price` if that comes
// first. Each level counts with get_lots(level).
template <typename Counter>
Price find_impact_price(const Books& books, const LevelKey& first_level, Price mark_price, Amount notional,
                        const Counter& get_lots) {
  Price impact_price = mark_price;
  Int128 total_notional = 0;
  int level_count = 0;
  books.visit_levels(first_level, [&](const Books::Level& level) {
    if (!is_more_aggressive(first_level.side, level.price, mark_price)) return false;
    total_notional += Int128{get_lots(level)} * level.price.value;
    if (total_notional < notional) return ++level_count < kMaxImpactLevelCount;
    impact_price = level.price;
    return false;
  });
  return impact_price;
}

// For the samples of the next kPrefetchActionCount markets from `first_id`.
void prefetch_samples(const Markets& markets, const Books& books, MarketId first_id, MarketId end_id) {
  PrefetchBatch<MarketId> ids;
  for (MarketId id = first_id; id < end_id && ids.size() < kPrefetchActionCount; ++id.value) ids.push_back(id);
  markets.prefetch_markets(ids);
  books.prefetch_best_levels(ids);
  PrefetchBatch<LevelKey> first_levels;
  for (const MarketId id : ids) {
    for (const Side side : {Side::buy, Side::sell}) {
      const Price price = books.get_best_level(id, side).price;
      if (price.value != 0 && is_more_aggressive(side, price, markets.get_mark_price(kNewestLayer, id))) {
        first_levels.push_back({id, side, price});
      }
    }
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

std::int64_t Markets::compute_premium_ppm(const Orders& orders, OrderId last_order_id, MarketId id) const {
  const Books& books = orders.get_books();
  const Price mark_price = get_mark_price(kNewestLayer, id);
  for (const Side side : {Side::buy, Side::sell}) {
    const Price best_price = books.get_best_level(id, side).price;
    if (best_price.value == 0 || !is_more_aggressive(side, best_price, mark_price)) continue;
    // A withdrawal can leave a reduce-only order unable to fill, but not if it loses at most half of its initial
    // margin.
    const std::int64_t max_distance = get_lot_values(kNewestLayer, id).initial_margin / 2;
    const Price first_price = clamp_price(mark_price.value + (get_sign(side) * max_distance));
    const auto find_price = [&](const auto& get_lots) {
      return find_impact_price(books, {id, side, first_price}, mark_price, impact_notionals_[id.value], get_lots);
    };
    // This first search reads no order, and usually decides.
    PrefetchBatch<Slot> last_orders;
    const auto get_all_lots = [&](const Books::Level& level) {
      last_orders.push_back(level.last_order);
      return level.quantity.value;
    };
    if (find_price(get_all_lots) == mark_price) return 0;
    orders.prefetch_queue_entries(last_orders);
    // An order of this block may be cancelled before any taker can reach it.
    const std::int64_t price =
        find_price([&](const Books::Level& level) { return count_earlier_lots(orders, level, last_order_id); }).value;
    return clamp_funding_rate(id, (price - mark_price.value) * kPartsPerMillion / mark_price.value);
  }
  return 0;
}

void Markets::sample_premiums(const Orders& orders, OrderId last_order_id, UnixTimeMs elapsed_ms) {
  const auto weight_ms = static_cast<std::int64_t>(std::min(elapsed_ms, kMaxSampleWeightMs));
  funding_clock_.mutate(0).total_weight_ms += weight_ms;
  for (MarketId id{0}; id < config_->get_end_market(); ++id.value) {
    if (id.value % kPrefetchActionCount == 0)
      prefetch_samples(*this, orders.get_books(), id, config_->get_end_market());
    if (is_stale(markets_.get(id.value))) continue;
    const std::int64_t premium_ppm = compute_premium_ppm(orders, last_order_id, id);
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
