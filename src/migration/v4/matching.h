#pragma once

// Price-time matching.

#include "v4/settlement.h"

namespace furrow::frozen::exchange {

// Returns whether an order on `side` at `price` would meet a resting order.
[[nodiscard]] inline bool is_crossing(const Books& books, MarketId market, Side side, Price price) {
  const Price best_price = books.get_best_level(market, get_opposite_side(side)).price;
  return best_price.value != 0 && !is_more_aggressive(side, best_price, price);
}

// Fills or cancels up to `max_step_count` crossing orders. Returns the reason if a check of the taker stopped it.
std::optional<CancelReason> match_taker(BlockContext& block, Taker& taker, std::uint32_t max_step_count = UINT32_MAX);

struct MatchPrediction {
  bool is_complete = false;
  std::uint32_t step_count = 0;
};
// Returns exactly what match_taker() would do in its first `max_step_count` steps, and changes only cached valuations.
[[nodiscard]] MatchPrediction predict_match(BlockContext& block, Taker taker, std::uint32_t max_step_count);

}  // namespace furrow::frozen::exchange
