#pragma once

// Cancellation: by request, in bulk and by time.

#include "exchange/state.h"

namespace furrow::exchange {

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelOrder& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const CancelOrderById& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelAll& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const ScheduleCancelAll& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context,
                                       const CancelAllInMarket& action);

// Cancels up to `max_count` of the account's orders and returns their number. Any others can no longer fill, and later
// blocks cancel them.
std::uint32_t cancel_all_orders(BlockContext& block, AccountHandle account, CancelReason reason,
                                std::uint32_t max_count);

// Runs at the start of each block: due cancel-alls, unfinished cancel-alls, expired orders, expired recorded cancels.
void run_timed_cancels(BlockContext& block);

}  // namespace furrow::exchange
