#include "exchange/cancel_actions.h"

#include "exchange/matching.h"
#include "exchange/prefetcher.h"

namespace furrow::exchange {
namespace {

Rejection record_cancel(BlockContext& block, const ActionContext& context, ClientOrderId id) {
  const AccountHandle account = context.account;
  RecordedCancels& records = block.state.recorded_cancels;
  if (account->recorded_cancel_count >= block.limits.max_orders_per_account) return RejectReason::account_order_limit;
  if (records.get_count() >= block.limits.max_orders) return RejectReason::exchange_order_limit;
  const UnixTimeMs expiry_ms = records.add_record(account, id, std::min(context.request_expiry_ms, kMaxTimeMs),
                                                  ++block.globals.recorded_cancel_number);
  block.events.emplace_back(CancelRecorded{context.index, account.allocate_stamp(), id, expiry_ms});
  return std::nullopt;
}

// Cancels orders for one unit of the block's budget each. list_orders(max_count) returns the next ones.
template <typename Lister>
void cancel_in_bulk(BlockContext& block, CancelReason reason, const Lister& list_orders) {
  State& state = block.state;
  for (std::uint64_t& budget = block.globals.bulk_cancel_budget; budget != 0;) {
    const std::size_t max_count = std::min(budget, kPrefetchActionCount);
    const PrefetchBatch<Slot> slots = list_orders(max_count);
    budget -= slots.size();
    if (slots.size() > 1) prefetch_cancels(state, slots);
    for (const Slot slot : slots) {
      const AccountId id = state.orders.get_order(kNewestLayer, slot).account;
      cancel_order(block, state.accounts.mutate_account(id), slot, reason);
    }
    if (slots.size() < max_count) return;
  }
}

}  // namespace

Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelOrder& action) {
  const Slot slot = block.state.orders.find_by_client_id(kNewestLayer, context.account.id, action.client_order_id);
  if (slot == kNoSlot) return record_cancel(block, context, action.client_order_id);
  cancel_order(block, context.account, slot, CancelReason::requested, context.index);
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelOrderById& action) {
  const Orders& orders = block.state.orders;
  const Slot slot = orders.find_by_id(kNewestLayer, action.order_id);
  if (slot == kNoSlot || orders.get_order(kNewestLayer, slot).account != context.account.id) {
    return RejectReason::unknown_order;
  }
  cancel_order(block, context.account, slot, CancelReason::requested, context.index);
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelAll& /*action*/) {
  const AccountHandle account = context.account;
  cancel_all_orders(block, account, CancelReason::cancel_all);
  block.events.emplace_back(CancelAllAccepted{context.index, account.allocate_stamp(), account->order_count});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const ScheduleCancelAll& action) {
  const AccountHandle account = context.account;
  const UnixTimeMs time_ms = block.globals.time_ms;
  if (!is_valid_deadline(action.deadline_ms, time_ms)) return RejectReason::invalid_time;
  // Moving a deadline that has passed would let its orders fill again.
  if (account->is_cancelling_all(time_ms)) return RejectReason::cancel_all_in_progress;
  block.state.accounts.set_cancel_all_deadline(account, action.deadline_ms);
  block.events.emplace_back(CancelAllScheduled{context.index, account.allocate_stamp(), action.deadline_ms});
  return std::nullopt;
}

void cancel_all_orders(BlockContext& block, AccountHandle account, CancelReason reason) {
  cancel_in_bulk(block, reason, [&](std::size_t max_count) {
    PrefetchBatch<Slot> slots;
    if (account->order_count == 0) return slots;
    block.state.orders.visit_account_orders(kNewestLayer, account.id, {}, [&](Slot slot) {
      slots.push_back(slot);
      return slots.size() < max_count;
    });
    return slots;
  });
  block.state.accounts.set_unfinished_cancel_all(account, account->order_count != 0);
}

void run_timed_cancels(BlockContext& block) {
  State& state = block.state;
  const UnixTimeMs time_ms = block.globals.time_ms;
  std::uint64_t& budget = block.globals.bulk_cancel_budget;
  budget = block.limits.max_bulk_cancels_per_block;
  while (budget != 0) {
    const std::optional<AccountId> unfinished = state.accounts.find_unfinished_cancel_all();
    const std::optional<AccountId> id = unfinished ? unfinished : state.accounts.find_due_cancel_all(time_ms);
    if (!id) break;
    const AccountHandle account = state.accounts.mutate_account(*id);
    if (!unfinished) state.accounts.set_cancel_all_deadline(account, 0);
    if (account->order_count == 0) --budget;
    cancel_all_orders(block, account, CancelReason::cancel_all);
  }
  cancel_in_bulk(block, CancelReason::expired,
                 [&](std::size_t max_count) { return state.orders.list_expired_orders(time_ms, max_count); });
  state.recorded_cancels.remove_expired_records(state.accounts, time_ms, block.limits.max_bulk_cancels_per_block);
}

}  // namespace furrow::exchange
