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

// Cancels max_matches_per_order of the account's orders, and more while the bulk cancel budget lasts. Any others can no
// longer fill, and later blocks cancel them.
void cancel_all_orders(BlockContext& block, AccountHandle account, CancelReason reason);

// Runs at the start of each block: due cancel-alls, unfinished cancel-alls, expired orders, expired recorded cancels.
void run_timed_cancels(BlockContext& block);

}  // namespace furrow::exchange
