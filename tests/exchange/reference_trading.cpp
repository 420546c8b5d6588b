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
  if (markets_[market.value].info.is_stale) return MarketStatus::stale;
  if (std::abs(get_oracle(market) - get_mark(market)) > get_tolerance(market)) return MarketStatus::mark_lagging;
  return markets_[market.value].is_disputed ? MarketStatus::disputed : MarketStatus::active;
}

bool ReferenceModel::is_too_small(Price price, Quantity quantity) const {
  return Integer{price.value} * quantity.value < convert_to_units(config_.resource_prices.min_notional_micros);
}

ReferenceModel::Integer ReferenceModel::sum_initial_margin(const ModelPositions& positions) const {
  Integer margin;
  for (const auto& [market, position] : positions) {
    const Integer lot_initial = apply_rate(get_mark(market), config_.markets[market.value].initial_margin_ppm) +
                                get_lot_lag(market, position.size) +
                                (get_mark(market) * std::min(markets_[market.value].stale_seconds, 3'600U) / 3'600);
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
    if (order.account == id && order_id != excluded_id) margin += order.margin_per_lot * order.resting_quantity.value;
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

bool ReferenceModel::is_cancelling(AccountId id) const {
  const ModelAccount& account = accounts_[id.value];
  return account.has_unfinished_cancel_all || (0 < account.deadline_ms && account.deadline_ms <= now_ms_);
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

std::vector<ReferenceModel::ModelOrder> ReferenceModel::list_reduce_only_orders(AccountId id, MarketId market) const {
  std::vector<ModelOrder> orders;
  for (const auto& [order_id, order] : orders_) {
    if (order.account == id && order.market == market && order.is_reduce_only) orders.push_back(order);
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
  covered_order_ids_.erase(id);
  events_.emplace_back(OrderCancelled{index, stamp_account(order.account), id, order.client_order_id, order.market,
                                      order.side, order.price, order.resting_quantity, reason});
}

std::uint32_t ReferenceModel::cancel_covered_orders(AccountId id, MarketId market, std::size_t max_count) {
  std::map<ClientOrderId, OrderId> order_ids;
  for (const OrderId order_id : covered_order_ids_) {
    const ModelOrder& order = orders_.at(order_id);
    if (order.account == id && order.market == market && order_ids.size() < max_count)
      order_ids[order.client_order_id] = order_id;
  }
  for (const auto& [client_order_id, order_id] : order_ids) cancel_order(order_id, CancelReason::cancel_all);
  return static_cast<std::uint32_t>(order_ids.size());
}

std::map<std::uint64_t, OrderId> ReferenceModel::list_cancel_scope(AccountId id, std::optional<MarketId> market) const {
  std::map<std::uint64_t, OrderId> order_ids;
  for (const auto& [order_id, order] : orders_) {
    if (order.account == id && order.market == market.value_or(order.market))
      order_ids[market ? order_id.value : order.client_order_id.value] = order_id;
  }
  return order_ids;
}

bool ReferenceModel::follows_cancel(const ModelOrder& order, const ModelLateCancel& cancel) {
  return cancel.nonce < order.ordered_nonce && order.ordered_nonce <= cancel.ordered_nonce &&
         (order.is_signed_by_owner || !cancel.is_signed_by_owner);
}

bool ReferenceModel::is_later_order(const ModelOrder& order) const {
  return request_->nonce >> 56U == 0xC6 &&
         follows_cancel(order, {get_session_nonce(), ordered_nonce_, is_signed_by_owner()});
}

bool ReferenceModel::is_covered_by_scan(OrderId order_id, std::optional<MarketId> market) const {
  const ModelOrder& order = orders_.at(order_id);
  const auto scan = scans_.find({order.account, market});
  return scan != scans_.end() && std::ranges::any_of(scan->second.cancels, [&](const ModelLateCancel& cancel) {
           return order_id <= cancel.last_order_id && !follows_cancel(order, cancel);
         });
}

bool ReferenceModel::is_covered(OrderId order_id) const {
  return covered_order_ids_.contains(order_id) || is_covered_by_scan(order_id, std::nullopt) ||
         is_covered_by_scan(order_id, orders_.at(order_id).market);
}

bool ReferenceModel::is_redundant_cancel(AccountId id, std::optional<MarketId> market) const {
  const auto order_ids = list_cancel_scope(id, market);
  const auto is_redundant = [&](OrderId order_id) {
    return orders_.at(order_id).has_paid_cancel && is_later_order(orders_.at(order_id));
  };
  return order_ids.size() < 32 && std::ranges::all_of(order_ids | std::views::values, is_redundant);
}

std::optional<std::uint32_t> ReferenceModel::try_cancel_earlier_orders(AccountId id, std::optional<MarketId> market,
                                                                       std::size_t max_count) {
  if (request_->nonce >> 56U != 0xC6 || !is_late() || is_cancelling(id)) return std::nullopt;
  const auto order_ids = list_cancel_scope(id, market);
  std::vector<ModelOrder*> exempt_orders;
  std::map<ClientOrderId, OrderId> removed_ids;
  for (const auto& [key, order_id] : order_ids) {
    if (exempt_orders.size() == 32 || removed_ids.size() == max_count) break;
    ModelOrder& order = orders_.at(order_id);
    if (is_later_order(order) && !is_expired(order) && !is_covered(order_id)) {
      exempt_orders.push_back(&order);
    } else {
      removed_ids[order.client_order_id] = order_id;
    }
  }
  const bool is_complete = exempt_orders.size() + removed_ids.size() == order_ids.size();
  if (!is_complete && scans_.size() == config_.limits.max_orders) return std::nullopt;
  const auto payer = std::ranges::find(exempt_orders, false, &ModelOrder::has_paid_cancel);
  if (removed_ids.empty() && payer != exempt_orders.end()) {
    (*payer)->has_paid_cancel = true;
  } else if (removed_ids.empty() && exempt_orders.size() == 32) {
    if (get_available_actions(id) == 0) return std::nullopt;
    charge_actions(id, 1);
  }
  for (const auto& [client_order_id, order_id] : removed_ids) cancel_order(order_id, CancelReason::cancel_all);
  charge_work(cancel_pool_, id, removed_ids.size());
  if (is_complete) return 0;
  ModelScan& scan = scans_[{id, market}];
  scan.is_repeated = scan.next_key != 0;
  const ModelLateCancel cancel{get_session_nonce(), ordered_nonce_, is_signed_by_owner(), last_order_id_};
  if (scan.cancels.empty() || scan.cancels.back().nonce >> 32U != cancel.nonce >> 32U) {
    std::erase_if(scan.cancels, [](const ModelLateCancel& other) { return other.is_extended; });
    scan.newer_orders.clear();
  } else {
    const std::uint64_t max_nonce = cancel.nonce | UINT32_MAX;
    if (cancel.is_signed_by_owner)
      std::erase_if(scan.newer_orders, [](const ModelOrder& order) { return !order.is_signed_by_owner; });
    const bool is_bound_exceeded = std::ranges::any_of(scan.newer_orders, [&](const ModelOrder& order) {
      return ordered_nonce_ < order.ordered_nonce && order.ordered_nonce <= max_nonce;
    });
    scan.cancels.push_back({cancel.nonce, is_bound_exceeded ? ordered_nonce_ : max_nonce, false, {}, true});
    for (ModelLateCancel& other : scan.cancels) {
      if (other.is_extended) other.last_order_id = last_order_id_;
    }
  }
  scan.cancels.push_back(cancel);
  return list_account_orders(id).size() - exempt_orders.size();
}

void ReferenceModel::cancel_in_bulk(AccountId id, CancelReason reason) {
  const std::size_t order_count = orders_.size();
  cancel_within_budget(id, reason, config_.limits.max_matches_per_order, get_work_limit(cancel_pool_, id));
  charge_work(cancel_pool_, id, order_count - orders_.size());
}

void ReferenceModel::cancel_within_budget(AccountId id, CancelReason reason, std::size_t free_count,
                                          std::size_t max_count) {
  std::size_t count = 0;
  for (const auto& [client_order_id, order_id] : list_account_orders(id)) {
    ++count;
    if (count > max_count || (count > free_count && cancel_budget_ == 0)) break;
    if (count > free_count && cancel_budget_ > 0) --cancel_budget_;
    cancel_order(order_id, reason);
  }
  accounts_[id.value].has_unfinished_cancel_all = !list_account_orders(id).empty();
}

}  // namespace furrow::exchange
