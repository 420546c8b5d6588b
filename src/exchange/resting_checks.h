#pragma once

// What the position and the equity of its account allow a resting order.

#include "exchange/state.h"

namespace furrow::exchange {

// Returns whether the account can reserve the margin of `order` instead of that of the order in `replaced_slot`, which
// may be kNoSlot. An order on the side that closes a position may also use the margin of that position.
[[nodiscard]] bool can_reserve_margin(const BlockContext& block, const Order& order, Slot replaced_slot);

// Sets order.closing_lots, lowers a reduce-only order to the lots that earlier ones in the book leave, and returns a
// reason if the order then may not rest. The order in `replaced_slot` does not count.
[[nodiscard]] Rejection fit_resting_order(const BlockContext& block, Order& order, Slot replaced_slot);
// The same for an order that needs lots of the position, if the account had the closing orders in `slots` and a
// position of `reducible_lots`.
[[nodiscard]] Rejection fit_closing_order(const BlockContext& block, Order& order, Slot replaced_slot,
                                          std::vector<Slot> slots, std::uint64_t reducible_lots);

// Returns the closing lots of the order in `slot` at a lower `quantity`, or nothing if it would be below the minimum
// notional without closing the whole position.
[[nodiscard]] std::optional<std::uint64_t> fit_reduced_order(const BlockContext& block, Slot slot, Quantity quantity);

// Limits the account's closing orders in `market` to its position. Those that would fill first keep their lots.
void review_closing_orders(BlockContext& block, AccountHandle account, MarketId market);

}  // namespace furrow::exchange
