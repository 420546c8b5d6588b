#pragma once

// The effects of fills and cancellations on accounts, and their events.

#include "v4/state.h"

namespace furrow::frozen::exchange {

// The aggressive side of a match. Each fill decreases remaining_quantity.
struct Taker {
  AccountHandle account;
  OrderId order_id;
  ClientOrderId client_order_id;
  MarketId market;
  Side side{};
  Price limit_price;
  Quantity remaining_quantity;
  bool is_post_only = false;  // It only cancels other accounts' orders that cannot fill.
  FillKind kind = FillKind::trade;
  // No step starts once the work has reached this. Each takes one unit, and a maker's first fill one more for each
  // reduce-only order that its review visits.
  std::uint32_t work_limit = UINT32_MAX;
};

struct FillFees {
  Int128 maker_fee = 0;
  Int128 taker_fee = 0;
};
[[nodiscard]] FillFees compute_fees(const State& state, const Taker& taker, Price price, Quantity quantity);

// Trades `quantity` lots between `taker` and the account that `maker` names, and emits the Fill. `maker` holds the
// maker's order ids and remaining quantity. The book is not changed.
void settle_fill(BlockContext& block, Taker& taker, const FillParty& maker, Price price, Quantity quantity);

// Limits the orders of the parties to what their positions and equity still back. The Fill events from
// `first_event_index` on are those of `taker`.
void review_parties(BlockContext& block, const Taker& taker, std::size_t first_event_index);

// Removes a resting order and emits OrderCancelled.
void cancel_order(BlockContext& block, Slot slot, CancelReason reason,
                  std::optional<ActionIndex> action_index = std::nullopt);

}  // namespace furrow::frozen::exchange
