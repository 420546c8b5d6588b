// How fills and cancels change trigger orders.

#include "exchange/trigger_rules.h"

namespace furrow::exchange {
namespace {

// Calls visit(slot, lots) for each exit of `entry`, by trigger id.
template <typename Visitor>
void visit_exits(const TriggerOrders& orders, const Order& entry, const Visitor& visit) {
  for (const Slot slot : orders.list_market_orders(entry.account, entry.get_market())) {
    const TriggerOrder& order = orders.get_order(kNewestLayer, slot);
    if (is_exit_of(order, entry)) visit(slot, order.lots);
  }
}

// The owner's exemption from the loss budget does not cover lots that a trade key adds to the owner's trigger order.
// `order` has just filled `quantity`.
void budget_enlarged_orders(State& state, const Order& order, Quantity quantity) {
  const Side closing_side = get_opposite_side(order.get_side());
  const Quantity position = state.positions.get_reducible_quantity(order.account, order.get_market(), closing_side);
  for (const Slot slot : state.trigger_orders.list_market_orders(order.account, order.get_market())) {
    const TriggerOrder& trigger = state.trigger_orders.get_order(kNewestLayer, slot);
    if (trigger.is_from_trade_key != 0 || trigger.is_reduce_only == 0 || trigger.get_side() != closing_side) continue;
    const bool was_limited_by_position = trigger.lots == 0 || trigger.lots + quantity.value > position.value;
    if ((order.has_exits != 0 && is_exit_of(trigger, order)) || (trigger.is_active() && was_limited_by_position))
      state.trigger_orders.set_budgeted(slot);
  }
}

}  // namespace

void cancel_trigger_order(BlockContext& block, Slot slot, CancelReason reason,
                          std::optional<ActionIndex> action_index) {
  const TriggerOrder& order = block.state.trigger_orders.get_order(kNewestLayer, slot);
  const AccountHandle account = block.state.accounts.mutate_account(order.account);
  block.events.emplace_back(
      TriggerOrderCancelled{account.allocate_stamp(), action_index, describe_trigger_order(order), reason});
  block.state.trigger_orders.remove_order(account, slot);
}

std::uint32_t cancel_opening_trigger_orders(BlockContext& block, AccountHandle account, std::optional<MarketId> market,
                                            CancelReason reason) {
  TriggerOrders& orders = block.state.trigger_orders;
  if (!orders.has_orders(*account.record)) return 0;
  const std::vector<Slot> slots = orders.list_opening_orders(account.id);
  for (const Slot slot : slots) {
    const TriggerOrder& order = orders.get_order(kNewestLayer, slot);
    if (market && order.get_market() != market) continue;
    if (order.is_exit != 0 && order.is_active()) {
      orders.clear_open_entry(slot);
    } else {
      cancel_trigger_order(block, slot, reason);
    }
  }
  return static_cast<std::uint32_t>(slots.size());
}

void cancel_revoked_trigger_orders(BlockContext& block, AccountHandle account) {
  const TriggerOrders& orders = block.state.trigger_orders;
  if (!orders.has_orders(*account.record)) return;
  std::vector<std::uint16_t> valid_tags{0};
  std::ranges::transform(block.state.accounts.list_trade_keys(kNewestLayer, account.id), std::back_inserter(valid_tags),
                         compute_trade_key_tag);
  std::ranges::sort(valid_tags);
  std::vector<Slot> slots;
  orders.visit_account_orders(kNewestLayer, account.id, [&](Slot slot) {
    if (!std::ranges::binary_search(valid_tags, orders.get_order(kNewestLayer, slot).trade_key_tag))
      slots.push_back(slot);
  });
  for (const Slot slot : slots) cancel_trigger_order(block, slot, CancelReason::cancel_all);
}

void resize_exit(BlockContext& block, AccountHandle account, Slot slot, std::uint64_t lots) {
  TriggerOrders& orders = block.state.trigger_orders;
  orders.set_lots(slot, lots);
  block.events.emplace_back(
      TriggerOrderResized{account.allocate_stamp(), describe_trigger_order(orders.get_order(kNewestLayer, slot))});
}

void enlarge_trigger_orders(BlockContext& block, AccountHandle account, const Order& order, Quantity quantity) {
  if (quantity.value == 0 || !block.state.trigger_orders.has_orders(*account.record)) return;
  if (order.is_from_trade_key != 0 && block.globals.has_rules(6)) budget_enlarged_orders(block.state, order, quantity);
  if (order.has_exits == 0) return;
  visit_exits(block.state.trigger_orders, order,
              [&](Slot slot, std::uint64_t lots) { resize_exit(block, account, slot, lots + quantity.value); });
}

void end_entry(BlockContext& block, const Order& entry) {
  visit_exits(block.state.trigger_orders, entry, [&](Slot slot, std::uint64_t lots) {
    if (lots == 0) return cancel_trigger_order(block, slot, CancelReason::entry_ended);
    block.state.trigger_orders.clear_open_entry(slot);
  });
}

void review_trigger_orders(BlockContext& block, AccountHandle account, MarketId market) {
  const State& state = block.state;
  for (const Slot slot : state.trigger_orders.list_market_orders(account.id, market)) {
    const TriggerOrder& order = state.trigger_orders.get_order(kNewestLayer, slot);
    if (order.is_reduce_only == 0 || !order.is_active() ||
        state.positions.get_reducible_quantity(account.id, market, order.get_side()).value != 0) {
      continue;
    }
    if (order.has_open_entry != 0) {
      resize_exit(block, account, slot, 0);
    } else {
      cancel_trigger_order(block, slot, CancelReason::reduce_only);
    }
  }
}

}  // namespace furrow::exchange
