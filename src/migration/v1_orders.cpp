#include "migration/v1_exchange.h"

namespace furrow::migration::v1 {
namespace {

using namespace exchange;

constexpr std::uint64_t kOpenInterestLimit = 1ULL << 60U;

std::optional<RejectReason> check_price_and_quantity(Price price, Quantity quantity) {
  if (!is_valid_price(price)) return RejectReason::invalid_price;
  if (quantity == Quantity{} || quantity > kMaxOrderQuantity) return RejectReason::invalid_quantity;
  return std::nullopt;
}

}  // namespace

// Limits a reduce-only order to the position, and sets margin_per_lot.
auto BlockExecution::admit_order(Order& order, Int128 released_margin) -> Rejection {
  const MarketId market = get_market_id(order);
  const bool is_reduce_only = order.is_reduce_only != 0;
  if (is_reduce_only) {
    order.resting_lots = get_reducible_lots(order);
    if (order.resting_lots == 0) return RejectReason::reduce_only_would_increase;
  } else if (tables_.markets.get(market.value).open_interest + order.resting_lots > kOpenInterestLimit) {
    return RejectReason::open_interest_limit;
  } else if (tables_.positions.get_count() >= limits_.max_positions && find_position(account_id_, market) == kNoSlot) {
    return RejectReason::position_limit;
  }
  if (order.is_post_only != 0 && find_crossing_order(make_taker(order)) != kNoSlot)
    return RejectReason::post_only_would_cross;

  const MarketConfig& config = config_.markets[market.value];
  const std::int64_t price = order.price.value;
  const std::int64_t loss = std::max<std::int64_t>(get_sign(order.get_side()) * (price - get_mark_price(market)), 0);
  const std::int64_t rate_ppm = is_reduce_only ? 0 : config.initial_margin_ppm + config.taker_fee_ppm;
  order.margin_per_lot =
      static_cast<std::uint32_t>(loss + apply_rate(std::max(price, get_mark_price(market)), rate_ppm));
  if (order.margin_per_lot == 0) return std::nullopt;
  const Int128 order_margin = get_account(account_id_).order_margin - released_margin + order.get_margin();
  const Int128 position_margin = is_reduce_only ? 0 : tables_.get_valuation(account_id_).initial_margin;
  if (order_margin > INT64_MAX || get_equity(account_id_) < position_margin + order_margin)
    return RejectReason::insufficient_margin;
  return std::nullopt;
}

// Assigns the order id, matches, and adds the remainder to the book if allowed. Updates the quantities of `order`.
void BlockExecution::submit_order(Order& order, bool may_rest) {
  order.id = OrderId{++globals_.last_order_id.value};
  Taker taker = make_taker(order);
  match_taker(taker);
  const std::uint64_t remaining_lots = taker.party.remaining_quantity.value;
  order.filled_lots += order.resting_lots - remaining_lots;
  order.resting_lots = may_rest && find_crossing_order(taker) == kNoSlot ? remaining_lots : 0;
  if (order.resting_lots == 0) return;
  tables_.add_record(tables_.orders, order);
  Account& account = mutate_account(account_id_);
  ++account.order_count;
  account.order_margin += static_cast<Amount>(order.get_margin());
}

auto BlockExecution::execute_action(const PlaceOrder& action) -> Rejection {
  const bool is_post_only = action.time_in_force == TimeInForce::post_only;
  const bool may_rest = is_post_only || action.time_in_force == TimeInForce::good_till_cancel;
  if (action.market.value >= config_.markets.size()) return RejectReason::unknown_market;
  if (const Rejection rejection = check_price_and_quantity(action.price, action.quantity)) return rejection;
  if (!is_valid_deadline(action.good_till_ms)) return RejectReason::invalid_time;
  if (is_cancelling_all(account_id_)) return RejectReason::cancel_all_in_progress;
  if (find_own_slot(tree::orders_by_account, action.client_order_id) != kNoSlot)
    return RejectReason::duplicate_client_order_id;
  if (find_own_slot(tree::cancels_by_account, action.client_order_id) != kNoSlot)
    return RejectReason::already_cancelled;
  if (may_rest && get_account(account_id_).order_count >= limits_.max_orders_per_account)
    return RejectReason::account_order_limit;
  if (may_rest && tables_.orders.get_count() >= limits_.max_orders) return RejectReason::exchange_order_limit;

  Order order{{},
              action.client_order_id,
              action.quantity.value,
              action.market.value,
              action.side == Side::sell,
              is_post_only,
              action.is_reduce_only,
              0,
              action.good_till_ms >> 32U,
              static_cast<std::uint32_t>(action.good_till_ms),
              action.price,
              account_id_};
  if (const Rejection rejection = admit_order(order, 0)) return rejection;
  if (action.time_in_force == TimeInForce::fill_or_kill && !check_complete_fill(make_taker(order))) {
    return RejectReason::fill_or_kill_unfilled;
  }
  submit_order(order, may_rest);
  events_.emplace_back(OrderPlaced{action_index_,
                                   allocate_stamp(account_id_),
                                   order.id,
                                   order.client_order_id,
                                   action.market,
                                   action.side,
                                   order.price,
                                   {order.filled_lots},
                                   {order.resting_lots}});
  return std::nullopt;
}

auto BlockExecution::execute_action(const ReplaceOrder& action) -> Rejection {
  if (const Rejection rejection = check_price_and_quantity(action.price, action.quantity)) return rejection;
  if (is_cancelling_all(account_id_)) return RejectReason::cancel_all_in_progress;
  const Slot slot = find_own_slot(tree::orders_by_account, action.client_order_id);
  const Order old_order = tables_.orders[slot];
  if (slot == kNoSlot || !is_valid_deadline(old_order.get_good_till_ms())) return RejectReason::unknown_order;
  if (action.quantity.value <= old_order.filled_lots) {
    cancel_order(slot, CancelReason::replaced, action_index_);
    return std::nullopt;
  }
  Order order = old_order;
  order.resting_lots = action.quantity.value - old_order.filled_lots;
  order.price = action.price;
  if (order.price != old_order.price || order.resting_lots > old_order.resting_lots) {
    if (const Rejection rejection = admit_order(order, old_order.get_margin())) return rejection;
    remove_order(slot);
    submit_order(order, true);
  } else {
    reduce_order(slot, old_order.resting_lots - order.resting_lots);
  }
  events_.emplace_back(OrderReplaced{action_index_, allocate_stamp(account_id_), order.id, order.client_order_id,
                                     get_market_id(order), order.get_side(), order.price, Quantity{order.filled_lots},
                                     Quantity{order.resting_lots}, old_order.id, old_order.price,
                                     Quantity{old_order.resting_lots}});
  return std::nullopt;
}

auto BlockExecution::execute_action(const CancelOrder& action) -> Rejection {
  if (const Slot slot = find_own_slot(tree::orders_by_account, action.client_order_id); slot != kNoSlot) {
    cancel_order(slot, CancelReason::requested, action_index_);
    return std::nullopt;
  }
  Account& account = mutate_account(account_id_);
  if (account.recorded_cancel_count >= limits_.max_orders_per_account) return RejectReason::account_order_limit;
  if (tables_.cancels.get_count() >= limits_.max_orders) return RejectReason::exchange_order_limit;
  const Slot old_slot = find_own_slot(tree::cancels_by_account, action.client_order_id);
  const UnixTimeMs expiry_ms = std::max(std::min(request_->expiry_ms, kMaxTimeMs), tables_.cancels[old_slot].expiry_ms);
  if (old_slot != kNoSlot) remove_recorded_cancel(old_slot);
  tables_.add_record(tables_.cancels,
                     {action.client_order_id, expiry_ms, ++globals_.recorded_cancel_number, account_id_, 1});
  ++account.recorded_cancel_count;
  events_.emplace_back(CancelRecorded{action_index_, allocate_stamp(account_id_), action.client_order_id, expiry_ms});
  return std::nullopt;
}

auto BlockExecution::execute_action(const CancelOrderById& action) -> Rejection {
  const Slot slot = tables_.index.find_slot(kNewestLayer, {tree::orders_by_id, 0, action.order_id.value});
  if (slot == kNoSlot || tables_.orders[slot].account != account_id_) return RejectReason::unknown_order;
  cancel_order(slot, CancelReason::requested, action_index_);
  return std::nullopt;
}

auto BlockExecution::execute_action(const CancelAll& /*action*/) -> Rejection {
  cancel_all_orders(account_id_, CancelReason::cancel_all);
  events_.emplace_back(
      CancelAllAccepted{action_index_, allocate_stamp(account_id_), get_account(account_id_).order_count});
  return std::nullopt;
}

auto BlockExecution::execute_action(const ScheduleCancelAll& action) -> Rejection {
  if (!is_valid_deadline(action.deadline_ms)) return RejectReason::invalid_time;
  if (is_cancelling_all(account_id_)) return RejectReason::cancel_all_in_progress;
  tables_.set_cancel_all(account_id_, action.deadline_ms, false);
  events_.emplace_back(CancelAllScheduled{action_index_, allocate_stamp(account_id_), action.deadline_ms});
  return std::nullopt;
}

void BlockExecution::reduce_order(Slot slot, std::uint64_t lots) {
  Order& order = tables_.orders.records.mutate(slot);
  order.resting_lots -= lots;
  mutate_account(order.account).order_margin -= static_cast<Amount>(lots * order.margin_per_lot);
}

void BlockExecution::remove_order(Slot slot) {
  reduce_order(slot, tables_.orders[slot].resting_lots);
  --mutate_account(tables_.orders[slot].account).order_count;
  tables_.remove_record(tables_.orders, slot);
}

void BlockExecution::cancel_order(Slot slot, CancelReason reason, std::optional<ActionIndex> action_index) {
  const Order& order = tables_.orders[slot];
  events_.emplace_back(OrderCancelled{action_index, allocate_stamp(order.account), order.id, order.client_order_id,
                                      get_market_id(order), order.get_side(), order.price, Quantity{order.resting_lots},
                                      reason});
  remove_order(slot);
}

void BlockExecution::cancel_all_orders(AccountId id, CancelReason reason) {
  const Account& account = mutate_account(id);
  for (; globals_.bulk_cancel_budget != 0 && account.order_count != 0; --globals_.bulk_cancel_budget) {
    cancel_order(tables_.index.find_first_slot({tree::orders_by_account, id.value}), reason);
  }
  tables_.set_cancel_all(id, account.cancel_all_deadline_ms, account.order_count != 0);
}

bool BlockExecution::is_cancelling_all(AccountId id) const {
  return get_account(id).has_unfinished_cancel_all != 0 || !is_valid_deadline(get_account(id).cancel_all_deadline_ms);
}

void BlockExecution::remove_recorded_cancel(Slot slot) {
  --mutate_account(tables_.cancels[slot].account).recorded_cancel_count;
  tables_.remove_record(tables_.cancels, slot);
}

// Runs the cancels that are due.
std::span<const Event> BlockExecution::begin_block(Height height, UnixTimeMs time_ms) {
  globals_.height = height;
  globals_.time_ms = time_ms;
  globals_.match_step_count = 0;
  std::uint64_t& budget = globals_.bulk_cancel_budget;
  for (budget = limits_.max_bulk_cancels_per_block; budget != 0;) {
    Slot slot = tables_.index.find_first_slot({tree::unfinished_cancel_alls});
    if (slot == kNoSlot) {
      slot = tables_.index.find_first_slot({tree::cancel_all_deadlines});
      if (slot == kNoSlot || !is_cancelling_all({slot - 1})) break;
      tables_.set_cancel_all({slot - 1}, 0, false);
    }
    if (get_account({slot - 1}).order_count == 0) --budget;
    cancel_all_orders({slot - 1}, CancelReason::cancel_all);
  }
  for (; budget != 0; --budget) {
    const Slot slot = tables_.index.find_first_slot({tree::orders_by_expiry});
    if (slot == kNoSlot || tables_.orders[slot].get_good_till_ms() > time_ms) break;
    cancel_order(slot, CancelReason::expired);
  }
  for (std::uint32_t count = 0; count < limits_.max_bulk_cancels_per_block; ++count) {
    const Slot slot = tables_.index.find_first_slot({tree::cancels_by_expiry});
    if (slot == kNoSlot || tables_.cancels[slot].expiry_ms >= time_ms) break;
    remove_recorded_cancel(slot);
  }
  return events_;
}

}  // namespace furrow::migration::v1
