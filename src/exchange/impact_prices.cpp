#include "exchange/impact_prices.h"

namespace furrow::exchange {

std::optional<Price> ImpactPriceFinder::find_impact_price(MarketId market, Side side) {
  const LotValues values = state_.markets.get_lot_values(kNewestLayer, market);
  const Price mark_price = clamp_price(values.mark_price);
  // A withdrawal can leave a reduce-only order unable to fill, but not if it loses at most half of its initial margin.
  const LevelKey first_level{market, side,
                             clamp_price(values.mark_price + (get_sign(side) * (values.initial_margin / 2)))};
  if (!needs_order_scan(first_level, mark_price)) return std::nullopt;

  const Books& books = state_.orders.get_books();
  Int128 missing_notional = state_.markets.get_impact_notional(market);
  std::uint32_t remaining_order_count = kOrdersPerMarket + order_budget_;
  std::optional<Price> impact_price;
  books.visit_levels(first_level, [&](const Books::Level& level) {
    if (!is_more_aggressive(side, level.price, mark_price)) return false;
    for (Slot slot = level.first_order; slot != kNoSlot; slot = books.get_next_order(slot)) {
      if (remaining_order_count == 0) return false;
      --remaining_order_count;
      const Order& order = state_.orders.get_order(kNewestLayer, slot);
      if (is_counted(order, values)) missing_notional -= Int128{order.resting_lots} * level.price.value;
      if (missing_notional <= 0) {
        impact_price = level.price;
        return false;
      }
    }
    return true;
  });
  order_budget_ = std::min(order_budget_, remaining_order_count);
  return impact_price;
}

bool ImpactPriceFinder::needs_order_scan(const LevelKey& first_level, Price mark_price) const {
  Int128 missing_notional = state_.markets.get_impact_notional(first_level.market);
  std::uint32_t order_count = 0;
  bool needs_scan = false;
  state_.orders.get_books().visit_levels(first_level, [&](const Books::Level& level) {
    if (!is_more_aggressive(first_level.side, level.price, mark_price)) return false;
    missing_notional -= Int128{level.quantity.value} * level.price.value;
    order_count += level.order_count;
    needs_scan = missing_notional <= 0 || order_count > kOrdersPerMarket;
    return !needs_scan;
  });
  return needs_scan;
}

bool ImpactPriceFinder::is_counted(const Order& order, const LotValues& values) {
  const Globals& globals = state_.globals.get(0);
  // An order of this block may be cancelled before any taker can reach it.
  if (order.id > globals.previous_block_order_id || order.is_expired(globals.time_ms)) return false;
  const Account& account = state_.accounts.get_account(kNewestLayer, order.account);
  if (account.is_cancelling_all(globals.time_ms)) return false;
  if (order.is_reduce_only != 0)
    return state_.positions.get_reducible_quantity(order.account, order.get_market(), order.get_side()).value != 0;
  // The account's orders share its free equity in proportion to their reserved margin, so splitting one gains nothing.
  const std::int64_t lot_cost = std::abs(order.price.value - values.mark_price) + values.initial_margin;
  const std::int64_t margin_per_lot = std::max<std::int64_t>(order.margin_per_lot, 1);
  const Int128 required = ((Int128{account.order_margin} * lot_cost) + margin_per_lot - 1) / margin_per_lot;
  return state_.portfolios.has_free_equity(account, MarginLevel::initial, required);
}

}  // namespace furrow::exchange
