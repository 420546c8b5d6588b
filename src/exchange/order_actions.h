#pragma once

// The actions that create orders.

#include "exchange/state.h"

namespace furrow::exchange {

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const PlaceOrder& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const ReplaceOrder& action);

// The margin and taker fee of the position that `order` can open at `price`, plus its loss against the mark price.
[[nodiscard]] std::uint32_t compute_margin_per_lot(const State& state, const Order& order, Price price);

}  // namespace furrow::exchange
