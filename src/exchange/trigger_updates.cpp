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

// An exempt quantity starts as the position before a trade key's first fill, and then follows only the owner's fills.
// `order` has just filled `lots`.
void update_exempt_quantities(State& state, const Order& order, std::uint64_t lots) {
  for (const Slot slot : state.trigger_orders.list_market_orders(order.account, order.get_market())) {
    const TriggerOrder& trigger = state.trigger_orders.get_order(kNewestLayer, slot);
    if (trigger.is_from_trade_key != 0 || trigger.is_reduce_only == 0) continue;
    ExemptQuantity exempt = state.exempt_quantities.get_quantity(slot);
    if (exempt.is_limited == 0 && order.is_from_trade_key == 0) continue;
    const std::uint64_t position =
        state.positions.get_reducible_quantity(order.account, order.get_market(), trigger.get_side()).value;
    const bool is_increase = order.get_side() != trigger.get_side();
    const bool is_entry = order.has_exits != 0 && is_exit_of(trigger, order);
    if (order.is_from_trade_key != 0) {
      if (exempt.is_limited == 0) {
        const std::uint64_t earlier_position = is_increase ? position - std::min(position, lots) : position + lots;
        exempt.lots = exempt.owner_lots = std::min(earlier_position, kMaxOrderQuantity.value);
      }
      if (is_entry) {
        exempt.lots = std::min<std::uint64_t>(exempt.lots, trigger.lots);
        exempt.owner_lots = std::min<std::uint64_t>(exempt.owner_lots, trigger.lots);
        exempt.has_enlarged_entry = 1;
      }
    } else if (!is_increase) {
      exempt.subtract_owner_lots(lots);
      exempt.limit_lots(position);
    } else if (is_entry || exempt.has_enlarged_entry == 0) {
      exempt.add_owner_lots(lots, position);
    }
    exempt.is_limited = 1;
    state.exempt_quantities.set_quantity(slot, exempt);
  }
}

// Calls update(side, exempt) with what remains of the exemption of each resting fired order of the owner, except
// `filled_order_id`.
void update_resting_exempt_lots(BlockContext& block, AccountId account, MarketId market, OrderId filled_order_id,
                                const auto& update) {
  State& state = block.state;
  for (const Slot slot : block.list_closing_orders(account, market)) {
    const Order& order = state.orders.get_order(kNewestLayer, slot);
    std::optional<FiredOrder> record = state.fired_orders.find_record(slot, order);
    if (!record || record->is_from_trade_key != 0 || order.id == filled_order_id) continue;
    ExemptQuantity exempt{record->count_remaining_exempt_lots(order), record->owner_lots};
    exempt.subtract_owner_lots(order.filled_lots);
    update(order.get_side(), exempt);
    record->exempt_lots = order.filled_lots + exempt.lots;
    record->owner_lots = order.filled_lots + exempt.owner_lots;
    state.fired_orders.set_record(slot, *record);
  }
}

// The owner's `order` has just filled `lots`.
void update_resting_owner_lots(BlockContext& block, const Order& order, std::uint64_t lots) {
  const MarketId market = order.get_market();
  update_resting_exempt_lots(block, order.account, market, order.id, [&](Side side, ExemptQuantity& exempt) {
    if (side == order.get_side()) return exempt.subtract_owner_lots(lots);
    exempt.add_owner_lots(lots, block.state.positions.get_reducible_quantity(order.account, market, side).value);
  });
}

// A trade key's `order` has just filled `lots`. If those increase the position, the owner's fired orders that rest
// without a limit get one. They are on the other side of the book, so no prediction of this matching has read them.
void limit_resting_orders(BlockContext& block, const Order& order, std::uint64_t lots) {
  State& state = block.state;
  const MarketId market = order.get_market();
  for (const Slot slot : block.list_closing_orders(order.account, market)) {
    const Order& resting = state.orders.get_order(kNewestLayer, slot);
    std::optional<FiredOrder> record = state.fired_orders.find_record(slot, resting);
    if (!record || resting.is_from_trade_key != 0 || resting.get_side() == order.get_side()) continue;
    const std::uint64_t position =
        state.positions.get_reducible_quantity(order.account, market, resting.get_side()).value;
    const std::uint64_t earlier_position = std::min(position - std::min(position, lots), kMaxOrderQuantity.value);
    record->exempt_lots = record->owner_lots = std::max(record->owner_lots, resting.filled_lots + earlier_position);
    state.fired_orders.set_record(slot, *record);
    state.orders.set_signer_kind(slot, true);
  }
}

}  // namespace

void subtract_resting_exempt_lots(BlockContext& block, AccountId account, MarketId market, Side side,
                                  OrderId filled_order_id, Quantity quantity) {
  update_resting_exempt_lots(block, account, market, filled_order_id, [&](Side other_side, ExemptQuantity& exempt) {
    if (other_side == side) exempt.lots -= std::min<std::uint64_t>(exempt.lots, quantity.value);
  });
}

void limit_waiting_exempt_lots(State& state, AccountId account, MarketId market, Side side,
                               std::uint64_t remaining_lots) {
  for (const Slot slot : state.trigger_orders.list_market_orders(account, market)) {
    if (state.trigger_orders.get_order(kNewestLayer, slot).get_side() != side) continue;
    ExemptQuantity exempt = state.exempt_quantities.get_quantity(slot);
    exempt.limit_lots(remaining_lots);
    state.exempt_quantities.set_quantity(slot, exempt);
  }
}

void cancel_trigger_order(BlockContext& block, Slot slot, CancelReason reason,
                          std::optional<ActionIndex> action_index) {
  const TriggerOrder& order = block.state.trigger_orders.get_order(kNewestLayer, slot);
  const AccountHandle account = block.state.accounts.mutate_account(order.account);
  block.events.emplace_back(
      TriggerOrderCancelled{account.allocate_stamp(), action_index, describe_trigger_order(order), reason});
  block.state.trigger_orders.remove_order(account, slot);
  block.state.exempt_quantities.set_quantity(slot, {});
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

void cancel_revoked_trigger_orders(BlockContext& block, AccountHandle account, std::span<const Action> actions) {
  const TriggerOrders& orders = block.state.trigger_orders;
  if (!block.globals.has_rules(6) || !orders.has_orders(*account.record)) return;
  std::vector<std::uint16_t> tags;
  for (const Action& action : actions) {
    if (const auto* revocation = std::get_if<RevokeTradeKey>(&action))
      tags.push_back(compute_trade_key_tag(revocation->trade_key));
  }
  if (tags.empty()) return;
  tags.push_back(0);
  std::ranges::sort(tags);
  std::vector<Slot> slots;
  orders.visit_account_orders(kNewestLayer, account.id, [&](Slot slot) {
    const TriggerOrder& order = orders.get_order(kNewestLayer, slot);
    if (order.is_from_trade_key != 0 && std::ranges::binary_search(tags, order.trade_key_tag)) slots.push_back(slot);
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
  if (quantity.value == 0) return;
  if (order.is_from_trade_key == 0 && block.globals.has_rules(6))
    update_resting_owner_lots(block, order, quantity.value);
  if (order.is_from_trade_key != 0 && block.globals.has_rules(6)) limit_resting_orders(block, order, quantity.value);
  if (!block.state.trigger_orders.has_orders(*account.record)) return;
  if (block.globals.has_rules(6)) update_exempt_quantities(block.state, order, quantity.value);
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
