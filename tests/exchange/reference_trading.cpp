#include <ranges>

#include "reference_model.h"

namespace furrow::exchange {

ReferenceModel::Integer ReferenceModel::divide_up(const Integer& dividend, const Integer& divisor) {
  return dividend > 0 ? (dividend + divisor - 1) / divisor : dividend / divisor;
}

ReferenceModel::Integer ReferenceModel::apply_rate(const Integer& value, std::int64_t ppm) {
  return divide_up(value * ppm, kPartsPerMillion);
}

Amount ReferenceModel::saturate_amount(const Integer& value) {
  return static_cast<Amount>(std::clamp<Integer>(value, INT64_MIN, INT64_MAX));
}

ReferenceModel::Integer ReferenceModel::get_funding(MarketId market, const ModelPosition& position) const {
  return apply_rate(position.size, markets_[market.value].info.funding_index - position.funding_index);
}

ReferenceModel::Integer ReferenceModel::get_profit(MarketId market, const ModelPosition& position) const {
  return (Integer{position.size} * get_mark(market)) - (position.size > 0 ? position.cost : -position.cost);
}

ReferenceModel::Integer ReferenceModel::get_equity(AccountId id) const {
  Integer equity = accounts_[id.value].collateral;
  for (const auto& [market, position] : accounts_[id.value].positions) {
    equity += get_profit(market, position) - get_funding(market, position);
  }
  return equity;
}

ReferenceModel::Integer ReferenceModel::convert_to_units(Micros micros) const {
  return std::min<Integer>(apply_rate(pow(Integer{10}, config_.collateral_decimals), static_cast<std::int64_t>(micros)),
                           kMaxNetDeposits);
}

ReferenceModel::Integer ReferenceModel::get_lot_maintenance(MarketId market) const {
  return apply_rate(get_mark(market), config_.markets[market.value].maintenance_margin_ppm);
}

ReferenceModel::Integer ReferenceModel::get_lot_gain(MarketId market, std::int64_t size) const {
  return (size > 0 ? 1 : -1) * (get_oracle(market) - get_mark(market));
}

ReferenceModel::Integer ReferenceModel::get_lot_lag(MarketId market, std::int64_t size) const {
  return std::max<Integer>(0, -get_lot_gain(market, size));
}

MarketStatus ReferenceModel::get_status(MarketId market) const {
  if (markets_[market.value].is_delisted) return MarketStatus::delisted;
  if (markets_[market.value].is_halted) return MarketStatus::halted;
  if (markets_[market.value].info.is_stale) return MarketStatus::stale;
  if (std::abs(get_oracle(market) - get_mark(market)) > get_tolerance(market)) return MarketStatus::mark_lagging;
  return markets_[market.value].is_disputed ? MarketStatus::disputed : MarketStatus::active;
}

bool ReferenceModel::is_too_small(Price price, Quantity quantity) const {
  return Integer{price.value} * quantity.value < convert_to_units(config_.resource_prices.min_notional_micros);
}

ReferenceModel::Integer ReferenceModel::get_leverage_margin(AccountId id, MarketId market, std::int64_t price) const {
  const auto& limits = accounts_[id.value].leverage_limits;
  return limits.contains(market) ? divide_up(price, limits.at(market)) : Integer{0};
}

ReferenceModel::Integer ReferenceModel::sum_initial_margin(AccountId id, const ModelPositions& positions) const {
  Integer margin;
  for (const auto& [market, position] : positions) {
    const Integer market_margin = apply_rate(get_mark(market), config_.markets[market.value].initial_margin_ppm) +
                                  (get_mark(market) * std::min(markets_[market.value].stale_seconds, 3'600U) / 3'600);
    const Integer lot_initial =
        std::max(market_margin, get_leverage_margin(id, market, get_mark(market))) + get_lot_lag(market, position.size);
    margin += std::max(std::abs(position.size) * lot_initial,
                       2 * convert_to_units(config_.resource_prices.min_position_margin_micros));
  }
  return margin;
}

ReferenceModel::Integer ReferenceModel::sum_maintenance_margin(const ModelPositions& positions) const {
  Integer margin;
  for (const auto& [market, position] : positions) {
    margin += std::max(std::abs(position.size) * get_lot_maintenance(market),
                       convert_to_units(config_.resource_prices.min_position_margin_micros));
  }
  return margin;
}

ReferenceModel::Integer ReferenceModel::get_order_margin(AccountId id, OrderId excluded_id) const {
  Integer margin;
  for (const auto& [order_id, order] : orders_) {
    if (order.account == id && order_id != excluded_id && order.is_live()) margin += order.get_margin();
  }
  return margin;
}

Price ReferenceModel::offset_mark(MarketId market, const Integer& ticks) const {
  return {static_cast<std::uint32_t>(std::clamp<Integer>(get_mark(market) + ticks, 1, kMaxPrice.value))};
}

OrderInfo ReferenceModel::clamp_to_band(OrderInfo order) const {
  const Integer band = apply_rate(get_oracle(order.market), config_.markets[order.market.value].price_band_ppm);
  const Price limit =
      offset_mark(order.market, get_oracle(order.market) - get_mark(order.market) + (get_sign(order.side) * band));
  order.price = order.side == Side::buy ? std::min(order.price, limit) : std::max(order.price, limit);
  return order;
}

std::uint64_t ReferenceModel::get_reducible_lots(AccountId id, MarketId market, Side side) const {
  const auto& positions = accounts_[id.value].positions;
  return positions.contains(market) ? std::max<std::int64_t>(0, -get_sign(side) * positions.at(market).size) : 0;
}

std::uint64_t ReferenceModel::get_open_interest(MarketId market) const {
  std::uint64_t lots = 0;
  for (AccountId id; id.value < accounts_.size(); ++id.value) lots += get_reducible_lots(id, market, Side::sell);
  return lots;
}

bool ReferenceModel::is_schedule_due(AccountId id) const {
  const ModelAccount& account = accounts_[id.value];
  return 0 < account.deadline_ms && account.deadline_ms <= now_ms_;
}

bool ReferenceModel::is_expired(const OrderInfo& order) const {
  return 0 < order.good_till_ms && order.good_till_ms <= now_ms_;
}

std::map<ClientOrderId, OrderId> ReferenceModel::list_account_orders(AccountId id) const {
  std::map<ClientOrderId, OrderId> orders;
  for (const auto& [order_id, order] : orders_) {
    if (order.account == id) orders[order.client_order_id] = order_id;
  }
  return orders;
}

std::vector<ReferenceModel::ModelOrder> ReferenceModel::list_crossing_orders(const OrderInfo& taker) const {
  const auto get_signed_price = [&](const OrderInfo& order) {
    return get_sign(taker.side) * std::int64_t{order.price.value};
  };
  std::vector<ModelOrder> orders;
  for (const auto& [order_id, order] : orders_) {
    if (order.market == taker.market && order.side != taker.side &&
        get_signed_price(order) <= get_signed_price(taker)) {
      orders.push_back(order);
    }
  }
  std::ranges::stable_sort(orders, {}, get_signed_price);
  return orders;
}

std::optional<ReferenceModel::ModelOrder> ReferenceModel::find_first_order(const OrderInfo& taker) {
  for (const ModelOrder& order : list_crossing_orders(taker)) {
    // No result of version 5 depends on is_detached, which it only maintains for the first blocks of version 6.
    if (rules_version_ < 6) {
      if (!is_skipped(order)) return order;
      orders_[order.order_id].is_detached = true;
      continue;
    }
    if (order.is_detached) continue;
    std::int64_t& share = detach_shares_[taker.market.value];
    std::int64_t& budget = share > 0 ? share : detach_pool_count_;
    if (!is_skipped(order) || budget == 0) return order;
    --budget;
    orders_[order.order_id].is_detached = true;
  }
  return std::nullopt;
}

std::optional<ReferenceModel::ModelOrder> ReferenceModel::find_maker(const OrderInfo& taker) {
  const std::optional<ModelOrder> order = find_first_order(taker);
  return order && is_skipped(*order) ? std::nullopt : order;
}

bool ReferenceModel::is_blocked(const OrderInfo& taker) {
  const std::optional<ModelOrder> order = find_first_order(taker);
  return order && is_skipped(*order);
}

std::vector<ReferenceModel::ModelOrder> ReferenceModel::list_closing_orders(AccountId id, MarketId market) const {
  std::vector<ModelOrder> orders;
  for (const auto& [order_id, order] : orders_) {
    if (order.account == id && order.market == market && (order.is_reduce_only || order.closing_lots > 0) &&
        order.is_live())
      orders.push_back(order);
    if (orders.size() == 32) break;
  }
  return orders;
}

void ReferenceModel::apply_fill(OrderInfo& maker, OrderInfo& taker, std::uint64_t lots, const FillTerms& terms) {
  const Integer notional = Integer{lots} * maker.price.value;
  const Integer maker_fee = apply_rate(notional, terms.maker_fee_ppm);
  const Integer taker_fee = apply_rate(notional, terms.taker_fee_ppm);
  const Integer maker_gain = get_sign(maker.side) * ((Integer{lots} * get_mark(maker.market)) - notional);
  const AccountId winner = maker_gain > 0 ? maker.account : taker.account;
  const std::int64_t points = get_points(winner);
  last_trade_id_ = last_trade_id_ + 1;
  events_.emplace_back(Fill{last_trade_id_, terms.kind, taker.market, taker.side, maker.price, Quantity{lots},
                            settle_party(maker, maker.price, lots, maker_fee),
                            settle_party(taker, maker.price, lots, taker_fee)});
  if (terms.kind == FillKind::trade && abs(maker_gain) > 5 * (maker_fee + taker_fee)) set_points(winner, points);
}

FillParty ReferenceModel::settle_party(OrderInfo& order, Price price, std::uint64_t lots, const Integer& fee) {
  ModelAccount& account = accounts_[order.account.value];
  const std::uint64_t closed = std::min(lots, get_reducible_lots(order.account, order.market, order.side));
  ModelPosition position = account.positions[order.market];
  const Integer funding = get_funding(order.market, position);
  const Integer closed_cost = closed == 0 ? 0 : position.cost * closed / std::abs(position.size);
  const Integer profit = -get_sign(order.side) * ((Integer{closed} * price.value) - closed_cost);
  position.cost += (Integer{lots - closed} * price.value) - closed_cost;
  position.size += get_sign(order.side) * static_cast<std::int64_t>(lots);
  position.funding_index = markets_[order.market.value].info.funding_index;
  if (lots > closed) position.increase_time_ms = now_ms_;
  const bool is_renewal =
      std::cmp_equal(lots - closed, std::abs(position.size)) || std::abs(position.size) >= 2 * position.base_lots;
  if (is_renewal) position.renewal_trade_id = last_trade_id_;
  if (is_renewal || std::abs(position.size) < position.base_lots) position.base_lots = std::abs(position.size);
  if (account.fill_heights.empty()) traders_.push_back(order.account);
  account.positions[order.market] = position;
  if (position.size == 0) account.positions.erase(order.market);
  account.collateral += profit - fee - funding;
  insurance_fund_ += fee;
  funding_balance_ += funding;
  order.resting_quantity.value -= lots;
  order.filled_quantity.value += lots;

  const auto current = account.fill_heights.insert(height_).first;
  const Height previous_height = current == account.fill_heights.begin() ? Height{} : *std::prev(current);
  return {stamp_account(order.account),
          order.order_id,
          order.client_order_id,
          order.resting_quantity,
          position.size,
          saturate_amount(fee),
          saturate_amount(profit),
          saturate_amount(funding),
          previous_height};
}

void ReferenceModel::cancel_order(OrderId id, CancelReason reason, std::optional<ActionIndex> index) {
  const ModelOrder order = orders_.extract(id).mapped();
  cancel_inactive_exits(order);
  events_.emplace_back(OrderCancelled{index, stamp_account(order.account), id, order.client_order_id, order.market,
                                      order.side, order.price, order.resting_quantity, reason});
}

std::size_t ReferenceModel::count_live_orders(AccountId id) const {
  return std::ranges::count_if(orders_ | std::views::values,
                               [&](const ModelOrder& order) { return order.account == id && order.is_live(); });
}

bool ReferenceModel::has_marked_orders() const {
  return !std::ranges::all_of(orders_ | std::views::values, &ModelOrder::is_live);
}

void ReferenceModel::mark_all_orders(AccountId id) {
  for (auto& [order_id, order] : orders_) {
    if (order.account == id) order.mark = Mark::all_markets;
  }
}

std::uint32_t ReferenceModel::apply_due_schedule(AccountId id) {
  if (!is_schedule_due(id)) return 0;
  accounts_[id.value].deadline_ms = 0;
  mark_all_orders(id);
  const std::uint32_t count = count_opening_triggers(id);
  cancel_opening_triggers(id);
  return count;
}

AccountId ReferenceModel::select_marked_account() {
  std::set<AccountId> ids;
  for (const auto& [order_id, order] : orders_) {
    if (!order.is_live()) ids.insert(order.account);
  }
  const auto next = ids.lower_bound(cancel_cursor_);
  const AccountId id = next == ids.end() ? *ids.begin() : *next;
  cancel_cursor_ = id + 1;
  return id;
}

std::uint32_t ReferenceModel::remove_marked_orders(AccountId id, CancelReason reason, std::size_t max_count) {
  // The orders by id, for each bulk cancel.
  std::map<std::pair<Mark, MarketId>, std::set<OrderId>> groups;
  for (const auto& [order_id, order] : orders_) {
    if (order.account == id && !order.is_live())
      groups[{order.mark, order.mark == Mark::one_market ? order.market : MarketId{}}].insert(order_id);
  }
  if (groups.empty()) return 0;
  std::uint32_t count = 0;
  for (const OrderId order_id : groups.begin()->second) {
    if (count == max_count) break;
    cancel_order(order_id, reason);
    ++count;
  }
  return count;
}

}  // namespace furrow::exchange
