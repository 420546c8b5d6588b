#include "exchange/resting_checks.h"

#include "exchange/settlement.h"

namespace furrow::exchange {
namespace {

bool is_below_min_notional(const State& state, const Order& order) {
  return state.amounts.is_below_min_notional(order.price, order.get_resting_quantity());
}

std::uint64_t get_reducible_lots(const State& state, const Order& order) {
  return state.positions.get_reducible_quantity(order.account, order.get_market(), order.get_side()).value;
}

// Returns the account's order_margin with `order`.
Int128 compute_order_margin(const State& state, const Order& order, Slot replaced_slot) {
  return state.accounts.get_account(kNewestLayer, order.account).order_margin + order.get_margin() -
         state.orders.get_order(kNewestLayer, replaced_slot).get_margin();
}

bool has_free_margin(State& state, const Order& order, Slot replaced_slot) {
  const Int128 order_margin = compute_order_margin(state, order, replaced_slot);
  const Account& account = state.accounts.get_account(kNewestLayer, order.account);
  return order_margin <= INT64_MAX && state.portfolios.has_free_equity(account, MarginLevel::initial, order_margin);
}

// Returns the lots of the position that `other` takes from `order`. Reduce-only orders compete only with each other.
std::uint64_t get_competing_lots(const Order& other, const Order& order) {
  if (other.get_side() != order.get_side() || other.is_reduce_only != order.is_reduce_only) return 0;
  if (order.is_reduce_only == 0) return other.closing_lots;
  return is_more_aggressive(order.get_side(), order.price, other.price) ? 0 : other.get_resting_quantity().value;
}

// These two give the order in `slot` at most `max_lots` of the position, and return the lots that it keeps.
std::uint64_t limit_reduce_only_order(BlockContext& block, AccountHandle account, Slot slot, std::uint64_t max_lots) {
  const Order order = block.state.orders.get_order(kNewestLayer, slot);
  if (order.resting_lots <= max_lots) return order.resting_lots;
  const Quantity kept{max_lots};
  if (max_lots == 0 || (block.state.amounts.is_below_min_notional(order.price, kept) &&
                        max_lots != get_reducible_lots(block.state, order))) {
    cancel_order(block, slot, CancelReason::reduce_only);
    return 0;
  }
  const Quantity excess = order.get_resting_quantity() - max_lots;
  block.state.orders.reduce_order(account, slot, excess, false);
  block.events.emplace_back(OrderReduced{account.allocate_stamp(), order.id, order.client_order_id, order.get_market(),
                                         order.get_side(), order.price, excess, kept});
  return max_lots;
}

std::uint64_t limit_closing_lots(BlockContext& block, AccountHandle account, Slot slot, std::uint64_t max_lots) {
  Order order = block.state.orders.get_order(kNewestLayer, slot);
  if (order.closing_lots <= max_lots) return order.closing_lots;
  order.closing_lots = max_lots;
  const bool is_too_small = is_below_min_notional(block.state, order);
  if (is_too_small || !can_reserve_margin(block, order, slot)) {
    cancel_order(block, slot, is_too_small ? CancelReason::below_min_notional : CancelReason::insufficient_margin);
    return 0;
  }
  block.state.orders.set_closing_lots(account, slot, max_lots);
  return max_lots;
}

}  // namespace

bool can_reserve_margin(const BlockContext& block, const Order& order, Slot replaced_slot) {
  State& state = block.state;
  if (order.get_margin() == 0 || has_free_margin(state, order, replaced_slot)) return true;
  const Int128 order_margin = compute_order_margin(state, order, replaced_slot);
  const SignedQuantity size = state.positions.get_size(order.account, order.get_market());
  if (order_margin > INT64_MAX || compute_reducible_quantity(size, order.get_side()).value == 0) return false;
  AccountRisk risk = state.portfolios.compute_risk(state.accounts.get_account(kNewestLayer, order.account));
  risk.add_margins(size, state.get_lot_values(order.account, order.get_market()), -1);
  return order_margin <= risk.equity - risk.initial_margin;
}

Rejection fit_resting_order(const BlockContext& block, Order& order, Slot replaced_slot) {
  State& state = block.state;
  order.closing_lots = 0;
  // Most orders thus need no position lookup now, and no review after each fill.
  if (order.is_reduce_only == 0 && !is_below_min_notional(state, order) && has_free_margin(state, order, replaced_slot))
    return std::nullopt;

  return fit_closing_order(block, order, replaced_slot, block.list_closing_orders(order.account, order.get_market()),
                           get_reducible_lots(state, order));
}

Rejection fit_closing_order(const BlockContext& block, Order& order, Slot replaced_slot, std::vector<Slot> slots,
                            std::uint64_t reducible_lots) {
  const State& state = block.state;
  std::erase(slots, replaced_slot);
  std::uint64_t lots = reducible_lots;
  for (const Slot slot : slots)
    lots -= std::min(lots, get_competing_lots(state.orders.get_order(kNewestLayer, slot), order));
  lots = std::min(lots, order.get_resting_quantity().value);
  const bool is_list_full = slots.size() >= kMaxClosingOrdersPerPosition;
  if (order.is_reduce_only != 0) {
    if (lots == 0) return RejectReason::reduce_only_would_increase;
    if (is_list_full) return RejectReason::account_order_limit;
    order.resting_lots = lots;
  } else {
    if (is_list_full) lots = 0;
    order.closing_lots = lots;
  }
  const bool closes_exactly = lots == reducible_lots && lots == order.resting_lots;
  if (is_below_min_notional(state, order) && !closes_exactly) return RejectReason::below_min_notional;
  if (!can_reserve_margin(block, order, replaced_slot)) return RejectReason::insufficient_margin;
  return std::nullopt;
}

std::optional<std::uint64_t> fit_reduced_order(const BlockContext& block, Slot slot, Quantity quantity) {
  Order order = block.state.orders.get_order(kNewestLayer, slot);
  order.resting_lots = quantity.value;
  if (is_below_min_notional(block.state, order) && fit_resting_order(block, order, slot)) return std::nullopt;
  return std::min<std::uint64_t>(order.closing_lots, quantity.value);
}

void review_closing_orders(BlockContext& block, AccountHandle account, MarketId market) {
  const Orders& orders = block.state.orders;
  std::vector<Slot> slots = block.list_closing_orders(account.id, market);
  if (slots.empty()) return;
  std::ranges::stable_sort(slots, std::greater{}, [&](Slot slot) {
    const Order& order = orders.get_order(kNewestLayer, slot);
    return get_sign(order.get_side()) * order.price.value;
  });
  std::uint64_t reduce_only_lots = 0;
  std::uint64_t closing_lots = 0;
  for (const Slot slot : slots) {
    const Order& order = orders.get_order(kNewestLayer, slot);
    const bool is_reduce_only = order.is_reduce_only != 0;
    std::uint64_t& kept_lots = is_reduce_only ? reduce_only_lots : closing_lots;
    const std::uint64_t max_lots = std::max(get_reducible_lots(block.state, order), kept_lots) - kept_lots;
    kept_lots += (is_reduce_only ? limit_reduce_only_order : limit_closing_lots)(block, account, slot, max_lots);
  }
}

}  // namespace furrow::exchange
