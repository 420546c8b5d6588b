#include "v2/v1_exchange.h"

namespace furrow::frozen::rules::v1 {

// Limits a reduce-only order to the position, and sets margin_per_lot.
Rejection BlockExecution::admit_order(Order& order, Int128 released_margin) {
  const MarketId market = order.get_market();
  const bool is_reduce_only = order.is_reduce_only != 0;
  if (is_reduce_only) {
    order.resting_lots = count_tradable_lots(order);
    if (order.resting_lots == 0) return RejectReason::reduce_only_would_increase;
  } else if (const Rejection rejection = check_exposure_limits(order)) {
    return rejection;
  }
  if (order.is_post_only != 0 && find_crossing_order(make_taker(order, order.price)) != kNoSlot)
    return RejectReason::post_only_would_cross;

  const MarketConfig& config = config_.markets[market.value];
  const std::int64_t rate_ppm = is_reduce_only ? 0 : config.initial_margin_ppm + config.taker_fee_ppm;
  order.margin_per_lot = state_.get_lot_values(market).compute_order_margin(order.get_side(), order.price, rate_ppm);
  if (order.margin_per_lot == 0) return std::nullopt;
  const Int128 order_margin = account_->order_margin - released_margin + order.get_margin();
  const Risk risk = state_.compute_risk(account_.id);
  if (order_margin > INT64_MAX || risk.equity < order_margin + (is_reduce_only ? 0 : risk.initial_margin))
    return RejectReason::insufficient_margin;
  return std::nullopt;
}

// Assigns the order id, matches, and adds the remainder to the book if allowed. Updates the quantities of `order`.
void BlockExecution::submit_order(Order& order, bool may_rest) {
  order.id = OrderId{++globals_.last_order_id.value};
  Taker taker = make_taker(order, order.price);
  match_taker(taker);
  order.filled_lots += order.resting_lots - taker.get_remaining_lots();
  order.resting_lots = may_rest && find_crossing_order(taker) == kNoSlot ? taker.get_remaining_lots() : 0;
  if (order.resting_lots != 0) state_.orders.add_order(account_, order);
}

Rejection BlockExecution::execute_action(const PlaceOrder& action) {
  if (const Rejection rejection = check_new_order(action)) return rejection;
  Order order = make_order(account_.id, action);
  if (const Rejection rejection = admit_order(order, 0)) return rejection;
  if (action.time_in_force == TimeInForce::fill_or_kill && !check_complete_fill(make_taker(order, order.price)))
    return RejectReason::fill_or_kill_unfilled;
  submit_order(order, can_rest(action));
  emit_placement(order);
  return std::nullopt;
}

Rejection BlockExecution::execute_action(const ReplaceOrder& action) {
  return replace_order(action, [&](Order& order, Slot old_slot) -> Rejection {
    if (const Rejection rejection = admit_order(order, get_order(old_slot).get_margin())) return rejection;
    state_.orders.remove_order(account_, old_slot);
    submit_order(order, true);
    return std::nullopt;
  });
}

// After 256 times max_matches_per_order steps in a block, each further order gets one step.
std::uint32_t BlockExecution::get_match_limit(const Taker& taker) const {
  constexpr std::uint64_t kFullMatchesPerBlock = 256;
  const bool is_budget_used = globals_.match_step_count >= kFullMatchesPerBlock * limits_.max_matches_per_order;
  return taker.kind == FillKind::trade && is_budget_used ? 1 : limits_.max_matches_per_order;
}

std::optional<CancelReason> BlockExecution::find_cancel_reason(const Order& order, const Taker& taker) const {
  if (const auto reason = find_due_cancel(order)) return reason;
  if (order.account == taker.party.account.id) return CancelReason::self_trade;
  if (count_tradable_lots(order) == 0) return CancelReason::reduce_only;
  return std::nullopt;
}

std::uint64_t BlockExecution::count_tradable_lots(const Order& order) const {
  if (order.is_reduce_only == 0) return order.resting_lots;
  const SignedQuantity size = state_.get_position(order.account, order.get_market()).size;
  return std::min(count_reducible_lots(size, order.get_side()), order.get_resting_quantity().value);
}

// Returns whether a fill-or-kill order can fill. Otherwise it charges the search to the block and the account.
bool BlockExecution::check_complete_fill(const Taker& taker) {
  std::uint64_t available_lots = 0;
  std::uint32_t step_count = 0;
  state_.orders.get_books().visit_orders(taker.market, get_opposite_side(taker.side), [&](Slot slot) {
    const Order& order = get_order(slot);
    if (is_more_aggressive(taker.side, order.price, taker.limit_price)) return false;
    if (order.is_reduce_only == 0 && !find_cancel_reason(order, taker)) available_lots += order.resting_lots;
    return ++step_count < get_match_limit(taker) && available_lots < taker.get_remaining_lots();
  });
  if (available_lots >= taker.get_remaining_lots()) return true;
  globals_.match_step_count += step_count;
  account_->allowance_points += step_count;
  return false;
}

void BlockExecution::match_taker(Taker& taker) {
  for (std::uint32_t budget = get_match_limit(taker); budget != 0 && taker.get_remaining_lots() != 0; --budget) {
    const Slot slot = find_crossing_order(taker);
    if (slot == kNoSlot) return;
    ++globals_.match_step_count;
    const Order order = get_order(slot);
    if (const auto reason = find_cancel_reason(order, taker)) {
      cancel_order(slot, *reason);
    } else {
      const std::uint64_t lots = std::min(count_tradable_lots(order), taker.get_remaining_lots());
      fill_order(taker, slot, lots, compute_trade_fees(taker, order.price, lots));
    }
  }
}

Rejection BlockExecution::execute_action(const CancelOrder& action) {
  const Slot slot = find_own_order(action.client_order_id);
  return slot != kNoSlot ? cancel_own_order(slot) : record_cancel(action.client_order_id);
}

Rejection BlockExecution::execute_action(const CancelAll& /*action*/) {
  cancel_all_orders(account_, CancelReason::cancel_all);
  events_.emplace_back(CancelAllAccepted{action_index_, account_.allocate_stamp(), account_->order_count});
  return std::nullopt;
}

void BlockExecution::cancel_all_orders(AccountHandle account, CancelReason reason) {
  globals_.bulk_cancel_budget -= cancel_account_orders(account, reason, globals_.bulk_cancel_budget);
}

void BlockExecution::run_timed_cancels() {
  std::uint64_t& budget = globals_.bulk_cancel_budget;
  for (budget = limits_.max_bulk_cancels_per_block; budget != 0;) {
    std::optional<AccountId> id = state_.accounts.find_unfinished_cancel_all({});
    if (!id) {
      id = state_.accounts.find_due_cancel_all(globals_.time_ms);
      if (!id) break;
      state_.accounts.set_cancel_all_deadline(mutate_account(*id), 0);
    }
    if (get_account(*id).order_count == 0) --budget;
    cancel_all_orders(mutate_account(*id), CancelReason::cancel_all);
  }
  budget -= cancel_expired_orders(budget);
  std::uint32_t removal_budget = limits_.max_bulk_cancels_per_block;
  state_.orders.remove_expired_cancels(state_.accounts, globals_.time_ms, removal_budget);
}

}  // namespace furrow::frozen::rules::v1
