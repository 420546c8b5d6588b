#include "v2/v2_exchange.h"

namespace furrow::frozen::rules::v2 {

Rejection BlockExecution::execute_action(const PlaceOrder& action) {
  if (const Rejection rejection = check_new_order(action)) return rejection;
  const bool may_rest = can_rest(action);
  if (may_rest && state_.compute_risk(account_.id).equity < Int128{account_->order_count + 1} * state_.equity_per_order)
    return RejectReason::insufficient_margin;
  Order order = make_order(account_.id, action);
  if (const Rejection rejection = admit_order(order, may_rest, kNoSlot)) return rejection;
  if (action.time_in_force == TimeInForce::fill_or_kill) {
    if (const Rejection rejection = check_fill_or_kill(make_taker(order, state_.clamp_to_band(order))))
      return rejection;
  }
  submit_order(order, may_rest);
  emit_placement(order);
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const ReplaceOrder& action) {
  return replace_order(action, [&](Order& order, Slot old_slot) -> Rejection {
    if (const Rejection rejection = admit_order(order, true, old_slot)) return rejection;
    state_.orders.remove_order(account_, old_slot);
    submit_order(order, true);
    return std::nullopt;
  });
}

Rejection BlockExecution::limit_to_position(Order& order, bool may_rest, Slot replaced_slot) const {
  Int128 available_lots =
      count_reducible_lots(state_.get_position(account_.id, order.get_market()).size, order.get_side());
  std::vector<Slot> slots;
  if (may_rest) slots = state_.orders.list_reduce_only_orders(account_.id, order.get_market());
  std::erase(slots, replaced_slot);
  for (const Slot slot : slots) available_lots -= get_order(slot).resting_lots;
  if (available_lots <= 0) return RejectReason::reduce_only_would_increase;
  if (slots.size() >= kMaxReduceOnlyOrdersPerPosition) return RejectReason::account_order_limit;
  order.resting_lots = std::min(order.get_resting_quantity().value, static_cast<std::uint64_t>(available_lots));
  return std::nullopt;
}

// Limits a reduce-only order to the position, and sets margin_per_lot. `replaced_slot` is kNoSlot for a new order.
Rejection BlockExecution::admit_order(Order& order, bool may_rest, Slot replaced_slot) {
  const bool is_reduce_only = order.is_reduce_only != 0;
  const bool is_post_only = order.is_post_only != 0;
  const LotValues& values = state_.get_lot_values(order.get_market());
  const Price limit_price = state_.clamp_to_band(order);
  if (!is_reduce_only && values.is_stale != 0) return RejectReason::market_stale;
  if (const Rejection rejection =
          is_reduce_only ? limit_to_position(order, may_rest, replaced_slot) : check_exposure_limits(order)) {
    return rejection;
  }
  if (may_rest && limit_price != order.price && (is_post_only || !is_crossing(order, limit_price)))
    return RejectReason::price_outside_band;
  if (!is_reduce_only) {
    order.margin_per_lot =
        state_.compute_margin_per_lot(order, may_rest ? limit_price : clamp_price(values.mark_price));
    const Int128 order_margin = account_->order_margin - get_order(replaced_slot).get_margin() + order.get_margin();
    const Risk risk = state_.compute_risk(account_.id);
    if (order_margin > std::min<Int128>(INT64_MAX, risk.equity - risk.initial_margin))
      return RejectReason::insufficient_margin;
  }
  if (is_post_only && is_crossing(order, order.price)) {
    cancel_unfillable_orders(make_taker(order, limit_price));
    if (is_crossing(order, order.price)) return RejectReason::post_only_would_cross;
  }
  return std::nullopt;
}

Rejection BlockExecution::check_fill_or_kill(Taker taker) {
  constexpr std::uint32_t kFreeStepCount = 16;
  const std::uint32_t max_step_count = kFreeStepCount + (std::max(account_->allowance_points, 0) / kPointsPerAction);
  const std::uint32_t step_count = predict_match(taker, max_step_count + 1);
  if (taker.get_remaining_lots() == 0 && step_count <= max_step_count) return std::nullopt;
  Allowances::charge_actions(*account_.record, step_count - std::min(step_count, kFreeStepCount));
  return step_count > max_step_count ? RejectReason::rate_limited : RejectReason::fill_or_kill_unfilled;
}

// Assigns the order id, matches, and adds the remainder to the book if allowed. Updates the quantities of `order`.
void BlockExecution::submit_order(Order& order, bool may_rest) {
  order.id = OrderId{++globals_.last_order_id.value};
  const std::size_t first_event_index = events_.size();
  Taker taker = make_taker(order, state_.clamp_to_band(order));
  std::optional<CancelReason> reason = match_taker(taker);
  order.filled_lots += order.resting_lots - taker.get_remaining_lots();
  order.resting_lots = taker.get_remaining_lots();
  if (!reason && find_crossing_order(taker) != kNoSlot) reason = CancelReason::match_limit;
  if (!reason && taker.limit_price != order.price && (may_rest || is_crossing(order, order.price)))
    reason = CancelReason::price_outside_band;
  if (order.resting_lots != 0) place_remainder(order, may_rest, reason);
  review_parties(taker, first_event_index);
}

// A reduce-only order rests only if it could fill at its price.
void BlockExecution::place_remainder(Order& order, bool may_rest, std::optional<CancelReason> reason) {
  if (may_rest && !reason && order.is_reduce_only != 0) {
    Taker taker = make_taker(order, order.price);
    const LotValues& values = state_.get_lot_values(taker.market);
    const Int128 loss = (Int128{order.resting_lots} * get_sign(taker.side) * (order.price.value - values.mark_price)) +
                        compute_trade_fees(taker, order.price, order.resting_lots).maker_fee;
    reason = get_party(start_match(taker), account_.id).check_fill({taker.side, order.resting_lots, loss}, values);
  }
  if (may_rest && !reason) {
    state_.orders.add_order(account_, order);
    return;
  }
  if (reason) {
    events_.emplace_back(RemainderCancelled{account_.allocate_stamp(), order.id, order.client_order_id,
                                            order.get_market(), order.get_resting_quantity(), *reason});
  }
  order.resting_lots = 0;
}

}  // namespace furrow::frozen::rules::v2
