#pragma once

// The rules of trigger orders, by the file that defines them.

#include "exchange/state.h"

namespace furrow::exchange {

// trigger_actions.cpp

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const PlaceTriggerOrder& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const PlaceBracketOrder& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const CancelTriggerOrder& action);

// Repeats the check of its exits' prices for `entry`, which has the price of its replacement.
[[nodiscard]] Rejection check_replaced_entry(const BlockContext& block, const Order& entry);

// Assigns the trigger ids of an admitted entry's `exits`, and stores them.
void add_exits(BlockContext& block, AccountHandle account, std::span<const TriggerOrder> exits);

// Assigns the trigger id of `order`, which has passed its checks, and stores it. Returns its slot.
Slot add_trigger_order(BlockContext& block, AccountHandle account, TriggerOrder order,
                       std::optional<ActionIndex> action_index = std::nullopt);

// trigger_updates.cpp

// Precedes a bulk cancel of one market or of all, and leaves only the trigger orders that protect a position. Returns
// the number of those that it visited.
std::uint32_t cancel_opening_trigger_orders(BlockContext& block, AccountHandle account,
                                            std::optional<MarketId> market = std::nullopt,
                                            CancelReason reason = CancelReason::cancel_all);

// Cancels those of each key that a RevokeTradeKey among `actions` names, even if an earlier request has revoked it. One
// that a trade key placed under version 5 may be of any key.
void cancel_revoked_trigger_orders(BlockContext& block, AccountHandle account, std::span<const Action> actions);

void cancel_trigger_order(BlockContext& block, Slot slot, CancelReason reason,
                          std::optional<ActionIndex> action_index = std::nullopt);
void resize_exit(BlockContext& block, AccountHandle account, Slot slot, std::uint64_t lots);

// Follows the fills of `quantity` of `order`, and updates the exits and the exempt quantities.
void enlarge_trigger_orders(BlockContext& block, AccountHandle account, const Order& order, Quantity quantity);
// Follows a fill of `quantity` from the exempt lots of `filled_order_id`, which the account's resting fired orders
// share. An order without a limit on its exemption takes nothing from them.
void subtract_resting_exempt_lots(BlockContext& block, AccountId account, MarketId market, Side side,
                                  OrderId filled_order_id, Quantity quantity);
// Follows an exempt fill of a fired order, which has `remaining_lots` of its exemption left. So the owner's trigger
// orders together close no more outside the loss budget than the largest of their exemptions.
void limit_waiting_exempt_lots(State& state, AccountId account, MarketId market, Side side,
                               std::uint64_t remaining_lots);
// For an order with `has_exits`.
void end_entry(BlockContext& block, const Order& entry);

// Follows the account's fills in `market`, so that no reduce-only trigger order outlasts the position that it protects.
void review_trigger_orders(BlockContext& block, AccountHandle account, MarketId market);

// trigger_firing.cpp

// Follows the cancel of `order` for exceeding the loss budget, and places its lots as a trigger order again.
void rearm_fired_order(BlockContext& block, const Order& order, const FiredOrder& record);

// Fires the due trigger orders of the active markets while the block's budget lasts.
void fire_trigger_orders(BlockContext& block);

}  // namespace furrow::exchange
