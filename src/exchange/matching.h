#pragma once

// Price-time matching.

#include "exchange/settlement.h"

namespace furrow::exchange {

// What an incoming order would meet first.
enum class Crossing : std::uint8_t {
  none,
  maker,    // An order that is neither cancelled nor expired.
  blocked,  // One that is, and that DetachBudget leaves in the book. Nothing fills behind it in this block.
};

// For an order on `side` at `price`. What it meets is then the book's first order, because this detaches those before.
[[nodiscard]] inline Crossing find_crossing(const BlockContext& block, MarketId market, Side side, Price price) {
  Orders& orders = block.state.orders;
  while (orders.get_books().is_crossed_by(market, side, price)) {
    const Slot slot = orders.get_books().get_best_level(market, get_opposite_side(side)).first_order;
    if (!block.find_pending_cancel(slot)) return Crossing::maker;
    if (!block.state.detach_budget.try_charge_order(market)) return Crossing::blocked;
    orders.detach_order(slot);
  }
  return Crossing::none;
}

// Fills or cancels up to `max_step_count` crossing orders. Returns the reason if a check of the taker stopped it.
// A taker whose remainder can rest then removes the detached orders that it crosses, up to its limit of work.
std::optional<CancelReason> match_taker(BlockContext& block, Taker& taker, std::uint32_t max_step_count = UINT32_MAX);

struct MatchPrediction {
  bool is_complete = false;
  std::uint32_t step_count = 0;
};
// Returns exactly what match_taker() would do in its first `max_step_count` steps. It emits no event.
[[nodiscard]] MatchPrediction predict_match(BlockContext& block, Taker taker, std::uint32_t max_step_count);

}  // namespace furrow::exchange
