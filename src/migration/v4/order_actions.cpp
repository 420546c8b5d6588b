#include "v4/matching.h"
#include "v4/rules.h"

namespace furrow::frozen::exchange {
namespace {

Rejection check_price_and_quantity(Price price, Quantity quantity) {
  if (!is_valid_price(price)) return RejectReason::invalid_price;
  if (quantity.value == 0 || quantity > kMaxOrderQuantity) return RejectReason::invalid_quantity;
  return std::nullopt;
}

bool can_rest(TimeInForce time_in_force) {
  return time_in_force == TimeInForce::good_till_cancel || time_in_force == TimeInForce::post_only;
}

// A new order or a replacement, from its admission until it rests or ends.
class IncomingOrder {
 public:
  // Updates the id, the quantities and margin_per_lot of `order`.
  IncomingOrder(BlockContext& block, AccountHandle account, Order& order, OrderOrigin origin, bool can_rest)
      : block_{block},
        state_{block.state},
        account_{account},
        order_{order},
        origin_{origin},
        market_{order.get_market()},
        side_{order.get_side()},
        effective_price_{state_.markets.clamp_to_band(market_, side_, order.price)},
        can_rest_{can_rest} {}

  // `replaced_slot` is kNoSlot for a new order, and `released_margin` is that of the replaced order.
  [[nodiscard]] Rejection admit_order(Slot replaced_slot, Int128 released_margin) {
    const bool is_reduce_only = order_.is_reduce_only != 0;
    const bool is_post_only = order_.is_post_only != 0;
    if (const Rejection rejection = is_reduce_only ? limit_to_position(replaced_slot) : check_position_limit())
      return rejection;
    if (is_below_min_notional()) return RejectReason::below_min_notional;
    if (needs_active_market() && state_.markets.get_status(kNewestLayer, market_) != MarketStatus::active)
      return RejectReason::market_stale;
    if (can_rest_ && is_beyond_band() && (is_post_only || !is_crossing_at(effective_price_)))
      return RejectReason::price_outside_band;
    if (!is_reduce_only) {
      // The price of an order that cannot rest is only a bound. Each of its fills is checked at its own price.
      const Price price = can_rest_ ? effective_price_ : state_.markets.get_market(kNewestLayer, market_).mark_price;
      order_.margin_per_lot = compute_margin_per_lot(state_, order_, price);
      const Int128 order_margin = account_->order_margin - released_margin + order_.get_margin();
      if (order_margin > INT64_MAX ||
          !state_.portfolios.has_free_equity(*account_.record, MarginLevel::initial, order_margin)) {
        return RejectReason::insufficient_margin;
      }
    }
    if (is_post_only && is_crossing_at(order_.price)) {
      Taker taker = make_taker();
      match_taker(block_, taker);
      if (is_crossing_at(order_.price)) return RejectReason::post_only_would_cross;
    }
    return std::nullopt;
  }

  [[nodiscard]] Taker make_taker() const {
    return {account_,
            order_.id,
            order_.client_order_id,
            market_,
            side_,
            effective_price_,
            order_.get_resting_quantity(),
            order_.is_post_only != 0,
            FillKind::trade,
            block_.compute_work_limit(WorkKind::matching, account_)};
  }

  // Assigns the order id, matches, and adds the remainder to the book if it may rest.
  void submit_order() {
    order_.id = OrderId{++block_.globals.last_order_id.value};
    if (!is_crossing_at(effective_price_)) return place_remainder(check_band());
    const std::size_t first_event_index = block_.events.size();
    Taker taker = make_taker();
    std::optional<CancelReason> reason = match_taker(block_, taker);
    order_.filled_lots += order_.resting_lots - taker.remaining_quantity.value;
    order_.resting_lots = taker.remaining_quantity.value;
    if (order_.resting_lots != 0) {
      if (!reason) reason = is_crossing_at(effective_price_) ? CancelReason::match_limit : check_band();
      place_remainder(reason);
    }
    review_parties(block_, taker, first_event_index);
  }

 private:
  [[nodiscard]] bool is_crossing_at(Price price) const {
    return is_crossing(state_.orders.get_books(), market_, side_, price);
  }
  [[nodiscard]] bool is_beyond_band() const { return effective_price_ != order_.price; }
  // Nobody can take an order in a paused market, so one beyond the oracle price would block the opposite side.
  [[nodiscard]] bool needs_active_market() const {
    return !can_rest_ || is_crossing_at(effective_price_) ||
           is_more_aggressive(side_, order_.price, state_.markets.get_market(kNewestLayer, market_).oracle_price);
  }
  [[nodiscard]] bool is_below_min_notional() const {
    return can_rest_ && state_.amounts.is_below_min_notional(order_.price, order_.get_resting_quantity());
  }

  [[nodiscard]] Rejection limit_to_position(Slot replaced_slot) {
    Int128 available_lots = state_.positions.get_reducible_quantity(account_.id, market_, side_).value;
    std::vector<Slot> slots;
    if (can_rest_) slots = state_.orders.list_reduce_only_orders(account_.id, market_);
    std::erase(slots, replaced_slot);
    for (const Slot slot : slots) available_lots -= state_.orders.get_order(kNewestLayer, slot).resting_lots;
    if (available_lots <= 0) return RejectReason::reduce_only_would_increase;
    if (slots.size() >= kMaxReduceOnlyOrdersPerPosition) return RejectReason::account_order_limit;
    order_.resting_lots = std::min(order_.get_resting_quantity().value, static_cast<std::uint64_t>(available_lots));
    return std::nullopt;
  }

  [[nodiscard]] Rejection check_position_limit() const {
    if (state_.positions.get_count() >= block_.limits.max_positions &&
        state_.positions.get_size(account_.id, market_) == 0) {
      return RejectReason::position_limit;
    }
    return std::nullopt;
  }

  // Returns a reason if the band keeps the remainder from filling or resting.
  [[nodiscard]] std::optional<CancelReason> check_band() const {
    if (is_beyond_band() && (can_rest_ || is_crossing_at(order_.price))) return CancelReason::price_outside_band;
    return std::nullopt;
  }

  void place_remainder(std::optional<CancelReason> cancel_reason) {
    if (!cancel_reason && is_below_min_notional()) cancel_reason = CancelReason::below_min_notional;
    if (can_rest_ && !cancel_reason) {
      state_.cancel_scans.record_placement(order_, origin_);
      return state_.order_origins.set_origin(state_.orders.add_order(account_, order_), origin_);
    }
    if (cancel_reason) {
      block_.events.emplace_back(RemainderCancelled{account_.allocate_stamp(), order_.id, order_.client_order_id,
                                                    market_, order_.get_resting_quantity(), *cancel_reason});
    }
    order_.resting_lots = 0;
  }

  BlockContext& block_;
  State& state_;
  AccountHandle account_;
  Order& order_;
  OrderOrigin origin_;
  MarketId market_;
  Side side_;
  Price effective_price_;
  bool can_rest_;
};

// An order may not rest while a cancel-all would remove it, or without the cancel-all that its request asked for.
Rejection check_cancel_all(const BlockContext& block, const ActionContext& context) {
  if (context.account->is_cancelling_all(block.globals.time_ms)) return RejectReason::cancel_all_in_progress;
  return context.schedule_rejection;
}

// Returns whether a later cancel of the request's session has executed first.
bool is_overtaken(const BlockContext& block, const ActionContext& context, MarketId market, ClientOrderId id) {
  return context.session_nonce && block.state.cancel_barriers.is_cancelled(context.account.id, *context.session_nonce,
                                                                           market, id, block.globals.time_ms);
}

// `old_slot` is that of the open order with the action's client order id, or kNoSlot.
Rejection check_new_order(BlockContext& block, const ActionContext& context, const PlaceOrder& action, Slot old_slot) {
  const AccountHandle account = context.account;
  State& state = block.state;
  const UnixTimeMs time_ms = block.globals.time_ms;
  if (action.market.value >= state.config.markets.size()) return RejectReason::unknown_market;
  if (const Rejection rejection = check_price_and_quantity(action.price, action.quantity)) return rejection;
  if (!is_valid_deadline(action.good_till_ms, time_ms)) return RejectReason::invalid_time;
  if (is_overtaken(block, context, action.market, action.client_order_id)) return RejectReason::already_cancelled;
  if (const Rejection rejection = check_cancel_all(block, context); rejection && can_rest(action.time_in_force))
    return rejection;
  if (old_slot != kNoSlot && !block.is_order_covered(old_slot)) return RejectReason::duplicate_client_order_id;
  if (state.orders.has_recorded_cancel(account.id, action.client_order_id)) return RejectReason::already_cancelled;
  if (!can_rest(action.time_in_force)) return std::nullopt;
  const std::uint64_t added_count = old_slot == kNoSlot ? 1 : 0;
  const std::uint64_t order_count = account->order_count + added_count;
  if (order_count > block.limits.max_orders_per_account) return RejectReason::account_order_limit;
  if (state.orders.get_count(kNewestLayer) + added_count > block.limits.max_orders)
    return RejectReason::exchange_order_limit;
  const Int128 min_equity = Int128{order_count} * state.amounts.equity_per_order;
  if (!state.portfolios.has_free_equity(*account.record, MarginLevel::none, min_equity))
    return RejectReason::insufficient_margin;
  return std::nullopt;
}

// A rejected order emits one event, so its steps are charged to both the allowance and the work budget.
Rejection check_fill_or_kill(BlockContext& block, const Taker& taker) {
  constexpr std::uint32_t kFreeStepCount = 16;
  const Allowance allowance = block.compute_allowance(*taker.account.record);
  const std::uint32_t max_step_count = kFreeStepCount + allowance.count_available_actions();
  const auto [is_complete, step_count] = predict_match(block, taker, max_step_count + 1);
  if (is_complete && step_count <= max_step_count) return std::nullopt;
  const std::uint32_t cost = step_count - std::min(step_count, block.is_version3() ? kFreeStepCount : 1);
  allowance.charge_actions(*taker.account.record, std::min(cost, allowance.count_available_actions()));
  block.state.work_budget.charge_work(WorkKind::matching, taker.account.id, std::min(step_count, max_step_count));
  return step_count > max_step_count ? RejectReason::rate_limited : RejectReason::fill_or_kill_unfilled;
}

}  // namespace

std::uint32_t compute_margin_per_lot(const State& state, const Order& order, Price price) {
  if (order.is_reduce_only != 0) return 0;
  const MarketConfig& market = state.config.markets[order.market_index];
  const std::int64_t mark_price = state.markets.get_market(kNewestLayer, order.get_market()).mark_price.value;
  const std::int64_t loss = std::max<std::int64_t>(get_sign(order.get_side()) * (price.value - mark_price), 0);
  const std::int64_t rate_ppm = market.initial_margin_ppm + market.taker_fee_ppm;
  return static_cast<std::uint32_t>(
      loss + divide_rounding_up(std::max<std::int64_t>(price.value, mark_price) * rate_ppm, kPartsPerMillion));
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const PlaceOrder& action) {
  const AccountHandle account = context.account;
  const Orders& orders = block.state.orders;
  const auto find_old_slot = [&] { return orders.find_by_client_id(kNewestLayer, account.id, action.client_order_id); };
  const Slot old_slot = find_old_slot();
  if (const Rejection rejection = check_new_order(block, context, action, old_slot)) return rejection;
  Order order = make_order(account.id, action);
  IncomingOrder incoming{block, account, order, context.make_order_origin(), can_rest(action.time_in_force)};
  const Int128 released_margin = old_slot == kNoSlot ? 0 : orders.get_order(kNewestLayer, old_slot).get_margin();
  if (const Rejection rejection = incoming.admit_order(old_slot, released_margin)) return rejection;
  if (action.time_in_force == TimeInForce::fill_or_kill) {
    if (const Rejection rejection = check_fill_or_kill(block, incoming.make_taker())) return rejection;
  }
  // The admission of a post-only order may have removed the covered order.
  if (old_slot != kNoSlot && find_old_slot() != kNoSlot) cancel_order(block, old_slot, CancelReason::cancel_all);
  incoming.submit_order();
  block.events.emplace_back(OrderPlaced{context.index, account.allocate_stamp(), order.id, action.client_order_id,
                                        action.market, action.side, action.price, Quantity{order.filled_lots},
                                        order.get_resting_quantity()});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const ReplaceOrder& action) {
  const AccountHandle account = context.account;
  Orders& orders = block.state.orders;
  if (const Rejection rejection = check_price_and_quantity(action.price, action.quantity)) return rejection;
  if (const Rejection rejection = check_cancel_all(block, context)) return rejection;
  const Slot slot = orders.find_by_client_id(kNewestLayer, account.id, action.client_order_id);
  const Order old_order = orders.get_order(kNewestLayer, slot);
  if (slot == kNoSlot || block.find_pending_cancel(slot)) return RejectReason::unknown_order;
  if (is_overtaken(block, context, old_order.get_market(), action.client_order_id))
    return RejectReason::already_cancelled;
  if (action.quantity.value <= old_order.filled_lots) {
    cancel_order(block, slot, CancelReason::replaced, context.index);
    return std::nullopt;
  }

  Order order = old_order;
  order.price = action.price;
  order.resting_lots = action.quantity.value - old_order.filled_lots;
  if (order.price == old_order.price && order.resting_lots <= old_order.resting_lots) {
    if (block.state.amounts.is_below_min_notional(order.price, order.get_resting_quantity()))
      return RejectReason::below_min_notional;
    orders.reduce_order(account, slot, old_order.get_resting_quantity() - order.resting_lots, false);
  } else {
    IncomingOrder incoming{block, account, order, block.state.order_origins.get_origin(slot), true};
    if (const Rejection rejection = incoming.admit_order(slot, old_order.get_margin())) return rejection;
    orders.remove_order(account, slot);
    incoming.submit_order();
  }
  block.events.emplace_back(OrderReplaced{context.index, account.allocate_stamp(), order.id, order.client_order_id,
                                          order.get_market(), order.get_side(), order.price,
                                          Quantity{order.filled_lots}, order.get_resting_quantity(), old_order.id,
                                          old_order.price, old_order.get_resting_quantity()});
  return std::nullopt;
}

}  // namespace furrow::frozen::exchange
