#include "exchange/rules.h"
#include "exchange/settlement.h"

namespace furrow::exchange {
namespace {

// `terms` is a PlaceTriggerOrder or an ExitOrder. The result is reduce-only, for the whole position, and has no id.
TriggerOrder make_trigger_order(const BlockContext& block, const ActionContext& context, MarketId market, Side side,
                                const auto& terms) {
  const bool has_tag = context.trade_key != nullptr && block.globals.has_rules(6);
  return {.client_order_id = terms.client_order_id,
          .trigger_price = terms.trigger_price,
          .limit_price = terms.limit_price.value_or(Price{}),
          .max_slippage_ppm = terms.max_slippage_ppm,
          .account = context.account.id,
          .market_index = market.value,
          .is_sell = static_cast<std::uint8_t>(side == Side::sell),
          .is_take_profit = static_cast<std::uint8_t>(terms.kind == TriggerKind::take_profit),
          .is_reduce_only = 1,
          .is_from_trade_key = static_cast<std::uint8_t>(context.trade_key != nullptr),
          .trade_key_tag = has_tag ? compute_trade_key_tag(*context.trade_key) : std::uint16_t{0}};
}

Rejection check_terms(const BlockContext& block, AccountId account, const auto& terms) {
  const State& state = block.state;
  if (!is_valid_price(terms.trigger_price) || (terms.limit_price && !is_valid_price(*terms.limit_price)))
    return RejectReason::invalid_price;
  if (terms.max_slippage_ppm >= kPartsPerMillion) return RejectReason::invalid_slippage;
  const Slot slot = state.orders.find_by_client_id(kNewestLayer, account, terms.client_order_id);
  if ((slot != kNoSlot && !block.is_order_cancelled(state.orders.get_order(kNewestLayer, slot))) ||
      state.trigger_orders.find_by_client_id(kNewestLayer, account, terms.client_order_id) != kNoSlot) {
    return RejectReason::duplicate_client_order_id;
  }
  return std::nullopt;
}

// Returns a reason if `account` may not have `new_count` more trigger orders in `market`.
Rejection check_trigger_limits(BlockContext& block, AccountHandle account, MarketId market, std::size_t new_count,
                               bool are_opening) {
  State& state = block.state;
  const std::size_t count = account->trigger_order_count + new_count;
  if (count > kMaxTriggerOrdersPerAccount ||
      (are_opening &&
       state.trigger_orders.list_opening_orders(account.id).size() + new_count > kMaxOpeningTriggerOrdersPerAccount) ||
      state.trigger_orders.list_market_orders(account.id, market).size() + new_count > kMaxTriggerOrdersPerMarket) {
    return RejectReason::trigger_order_limit;
  }
  if (state.trigger_orders.get_count() + new_count > block.limits.max_orders) return RejectReason::exchange_order_limit;
  const Int128 min_equity = Int128{account->count_funded_orders() + new_count} * state.amounts.equity_per_order;
  if (!state.portfolios.has_free_equity(*account.record, MarginLevel::none, min_equity))
    return RejectReason::insufficient_margin;
  return std::nullopt;
}

// An entry fills near the mark price, or else waits until that has come to its own `entry_price`.
Rejection check_exit_price(const State& state, const TriggerOrder& exit, Price entry_price) {
  const Price mark_price = state.markets.get_market(kNewestLayer, exit.get_market()).mark_price;
  const bool fills_near_mark = is_more_aggressive(get_opposite_side(exit.get_side()), entry_price, mark_price);
  if (exit.compute_overshoot(fills_near_mark ? mark_price : entry_price) >= 0)
    return RejectReason::trigger_price_reached;
  return std::nullopt;
}

}  // namespace

Rejection execute_action(BlockContext& block, const ActionContext& context, const PlaceTriggerOrder& action) {
  const State& state = block.state;
  const AccountHandle account = context.account;
  if (action.market >= state.config.get_end_market()) return RejectReason::unknown_market;
  const Market market = state.markets.get_market(kNewestLayer, action.market);
  if (const Rejection rejection = check_market_restrictions(market, action.is_reduce_only)) return rejection;
  if (action.quantity ? action.quantity->value == 0 || *action.quantity > kMaxOrderQuantity : !action.is_reduce_only)
    return RejectReason::invalid_quantity;
  // A due schedule removes it like a resting order, so it may not wait without one either.
  if (context.schedule_rejection && !action.is_reduce_only && block.globals.has_rules(6))
    return context.schedule_rejection;
  if (const Rejection rejection = check_terms(block, account.id, action)) return rejection;
  TriggerOrder order = make_trigger_order(block, context, action.market, action.side, action);
  order.lots = action.quantity.value_or(Quantity{}).value;
  order.is_reduce_only = static_cast<std::uint8_t>(action.is_reduce_only);
  // It would otherwise run ahead of the next block's takers.
  if (order.compute_overshoot(market.mark_price) >= 0) return RejectReason::trigger_price_reached;
  if (action.is_reduce_only &&
      state.positions.get_reducible_quantity(account.id, action.market, action.side).value == 0)
    return RejectReason::reduce_only_would_increase;
  if (const Rejection rejection = check_trigger_limits(block, account, action.market, 1, is_opening(order)))
    return rejection;
  add_trigger_order(block, account, order, context.index);
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const PlaceBracketOrder& action) {
  const State& state = block.state;
  const std::vector<ExitOrder>& terms = action.exits;
  if (action.market >= state.config.get_end_market()) return RejectReason::unknown_market;
  if (terms.empty() || terms.size() > kMaxExitCount || (terms.size() == 2 && terms[0].kind == terms[1].kind))
    return RejectReason::invalid_exits;
  if (!is_valid_price(action.price)) return RejectReason::invalid_price;
  boost::container::static_vector<TriggerOrder, kMaxExitCount> exits;
  for (const ExitOrder& exit : terms) {
    if (const Rejection rejection = check_terms(block, context.account.id, exit)) return rejection;
    if (exit.client_order_id == action.client_order_id ||
        (!exits.empty() && exit.client_order_id == exits.front().client_order_id)) {
      return RejectReason::duplicate_client_order_id;
    }
    TriggerOrder& order =
        exits.emplace_back(make_trigger_order(block, context, action.market, get_opposite_side(action.side), exit));
    if (const Rejection rejection = check_exit_price(state, order, action.price)) return rejection;
    order.entry_client_order_id = action.client_order_id;
    order.first_exit_id = block.globals.last_trigger_id + 1;
    order.is_exit = order.has_open_entry = 1;
  }
  if (const Rejection rejection = check_trigger_limits(block, context.account, action.market, exits.size(), true))
    return rejection;
  return place_order(block, context, action.get_entry(), {exits.data(), exits.size()});
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelTriggerOrder& action) {
  const Slot slot =
      block.state.trigger_orders.find_by_client_id(kNewestLayer, context.account.id, action.client_order_id);
  if (slot == kNoSlot) return execute_action(block, context, CancelOrder{action.client_order_id});
  cancel_trigger_order(block, slot, CancelReason::requested, context.index);
  return std::nullopt;
}

Rejection check_replaced_entry(const BlockContext& block, const Order& entry) {
  if (!block.globals.has_rules(6)) return std::nullopt;
  const TriggerOrders& orders = block.state.trigger_orders;
  for (const Slot slot : orders.list_market_orders(entry.account, entry.get_market())) {
    const TriggerOrder& order = orders.get_order(kNewestLayer, slot);
    if (!is_exit_of(order, entry)) continue;
    if (const Rejection rejection = check_exit_price(block.state, order, entry.price)) return rejection;
  }
  return std::nullopt;
}

Slot add_trigger_order(BlockContext& block, AccountHandle account, TriggerOrder order,
                       std::optional<ActionIndex> action_index) {
  if (const Slot slot = block.state.orders.find_by_client_id(kNewestLayer, account.id, order.client_order_id);
      slot != kNoSlot)
    cancel_order(block, slot, CancelReason::cancel_all);
  order.id = TriggerId{++block.globals.last_trigger_id.value};
  block.events.emplace_back(TriggerOrderPlaced{account.allocate_stamp(), action_index, describe_trigger_order(order)});
  return block.state.trigger_orders.add_order(account, order);
}

void add_exits(BlockContext& block, AccountHandle account, std::span<const TriggerOrder> exits) {
  for (const TriggerOrder& exit : exits) add_trigger_order(block, account, exit);
}

}  // namespace furrow::exchange
