#pragma once

// Price-time matching.

#include "exchange/settlement.h"

namespace furrow::exchange {

// Returns whether an order on `side` at `price` would meet an order that is neither cancelled nor expired. That is then
// the book's first order, because this detaches those before it.
[[nodiscard]] inline bool has_crossing_order(const BlockContext& block, MarketId market, Side side, Price price) {
  Orders& orders = block.state.orders;
  while (orders.get_books().is_crossed_by(market, side, price)) {
    const Slot slot = orders.get_books().get_best_level(market, get_opposite_side(side)).first_order;
    if (!block.find_pending_cancel(slot)) return true;
    orders.detach_order(slot);
  }
  return false;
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
