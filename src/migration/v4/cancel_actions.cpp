#include "v4/matching.h"
#include "v4/prefetcher.h"
#include "v4/rules.h"

namespace furrow::frozen::exchange {
namespace {

// The orders that an unfinished cancel-all removes before the next account's turn.
constexpr std::uint32_t kCancelsPerTurn = 128;

// Returns the capital that an account with `own_count` of a table's `total_count` records needs for one more.
Int128 compute_record_capital(const BlockContext& block, std::uint32_t own_count, std::uint32_t total_count) {
  return (Int128{own_count} + 1 - block.get_free_record_count(total_count)) * block.state.amounts.equity_per_order;
}

bool try_set_barrier(BlockContext& block, const ActionContext& context, SessionNonce nonce, CancelScope scope,
                     UnixTimeMs expiry_ms) {
  CancelBarriers& barriers = block.state.cancel_barriers;
  const AccountHandle account = context.account;
  const UnixTimeMs time_ms = block.globals.time_ms;
  // The key may have been added again after a revocation.
  if (context.trade_key != nullptr) {
    std::ignore = barriers.try_raise_barrier(account.id, nonce, get_revocation_scope(*context.trade_key), time_ms,
                                             expiry_ms, nullptr);
  }
  if (barriers.try_raise_barrier(account.id, nonce, scope, time_ms, expiry_ms, context.trade_key)) return true;
  const auto [own_count, shared_count, has_reserved_record] = barriers.get_usage(account.id, scope);
  const Int128 capital = compute_record_capital(block, own_count, shared_count);
  const bool is_backed = block.get_free_record_count(shared_count) != 0 ||
                         block.state.portfolios.has_free_equity(*account.record, MarginLevel::none, capital);
  if (!has_reserved_record && (shared_count >= block.limits.max_orders || !is_backed)) return false;
  barriers.add_barrier(account.id, nonce, scope, expiry_ms, context.trade_key);
  return true;
}

UnixTimeMs compute_barrier_expiry(const BlockContext& block) {
  return (((block.globals.time_ms + block.state.block_options.barrier_lifetime_ms) / kSecondMs) + 1) * kSecondMs;
}

// Makes a successful cancel final for the earlier orders of its session.
void add_cancel_barrier(BlockContext& block, const ActionContext& context, CancelScope scope) {
  if (!context.session_nonce) return;
  const SessionNonce nonce = *context.session_nonce;
  const UnixTimeMs time_ms = block.globals.time_ms;
  const UnixTimeMs expiry_ms = compute_barrier_expiry(block);
  if (!try_set_barrier(block, context, nonce, scope, expiry_ms) &&
      !try_set_barrier(block, context, nonce, kAllOrdersScope, expiry_ms)) {
    block.state.cancel_barriers.block_session(context.account.id, nonce.session_id, time_ms, expiry_ms);
  }
}

void cancel_requested_order(BlockContext& block, const ActionContext& context, Slot slot) {
  add_cancel_barrier(block, context,
                     get_cancel_scope(block.state.orders.get_order(kNewestLayer, slot).client_order_id));
  cancel_order(block, slot, CancelReason::requested, context.index);
}

// `covered_slot` is that of a covered order with this id, which the record replaces, or kNoSlot.
Rejection record_cancel(BlockContext& block, const ActionContext& context, ClientOrderId id, Slot covered_slot) {
  const AccountHandle account = context.account;
  Orders& orders = block.state.orders;
  const std::uint32_t total_count = orders.get_recorded_cancel_count();
  const Int128 capital = compute_record_capital(block, account->recorded_cancel_count, total_count);
  if (account->recorded_cancel_count >= block.limits.max_orders_per_account ||
      capital > std::max<Int128>(account->collateral, 0) ||
      (block.get_free_record_count(total_count) == 0 &&
       !block.state.portfolios.has_free_equity(*account.record, MarginLevel::none, capital))) {
    return RejectReason::account_order_limit;
  }
  if (total_count >= block.limits.max_orders) return RejectReason::exchange_order_limit;
  if (covered_slot != kNoSlot) cancel_order(block, covered_slot, CancelReason::cancel_all);
  const UnixTimeMs expiry_ms = orders.record_cancel(account, id, std::min(context.request_expiry_ms, kMaxTimeMs),
                                                    ++block.globals.recorded_cancel_number);
  add_cancel_barrier(block, context, get_cancel_scope(id));
  block.events.emplace_back(CancelRecorded{context.index, account.allocate_stamp(), id, expiry_ms});
  return std::nullopt;
}

// Returns the number of `slots`.
std::uint32_t cancel_in_bulk(BlockContext& block, CancelReason reason, std::span<const Slot> slots) {
  for_each_batch(slots, [&](std::span<const Slot> batch) {
    if (batch.size() > 1) prefetch_cancels(block.state, {batch.begin(), batch.end()});
    for (const Slot slot : batch) cancel_order(block, slot, reason);
  });
  return static_cast<std::uint32_t>(slots.size());
}

// The first `max_count` by client order id.
std::vector<Slot> list_account_orders(const State& state, AccountHandle account, std::uint32_t max_count) {
  const std::uint32_t count = std::min(max_count, account->order_count);
  std::vector<Slot> slots;
  if (count == 0) return slots;
  state.orders.visit_account_orders(kNewestLayer, account.id, {}, [&](Slot slot) {
    slots.push_back(slot);
    return slots.size() < count;
  });
  return slots;
}

// An open order makes a cancel free, so one that only visits `exempt_slots` must use up something else. Returns false
// if nothing is left.
bool try_pay_for_late_cancel(BlockContext& block, AccountHandle account, std::span<const Slot> exempt_slots) {
  for (const Slot slot : exempt_slots) {
    OrderOrigin origin = block.state.order_origins.get_origin(slot);
    if (origin.has_paid_cancel != 0) continue;
    origin.has_paid_cancel = 1;
    block.state.order_origins.set_origin(slot, origin);
    return true;
  }
  // A redundant cancel has not made its request free.
  if (exempt_slots.size() < kVisitsPerAction) return true;
  const Allowance allowance = block.compute_allowance(*account.record);
  if (allowance.count_available_actions() == 0) return false;
  allowance.charge_actions(*account.record, 1);
  return true;
}

// Cancels the orders that the client did not send after the late cancel of `context`, and removes up to `max_count` of
// them. Returns an upper bound on those that await their removal, or nothing, with no effect, if the cancel must cover
// its whole scope.
std::optional<std::uint32_t> try_cancel_earlier_orders(BlockContext& block, const ActionContext& context,
                                                       std::optional<MarketId> market, std::uint32_t max_count) {
  State& state = block.state;
  const AccountHandle account = context.account;
  const std::optional<LateCancel> cancel = context.find_late_cancel();
  if (!cancel || account->is_cancelling_all(block.globals.time_ms)) return std::nullopt;
  std::vector<Slot> exempt_slots;
  std::vector<Slot> earlier_slots;
  bool needs_scan = false;
  state.orders.visit_cancel_scope(kNewestLayer, account.id, market, 0, [&](Slot slot) {
    needs_scan = exempt_slots.size() == kVisitsPerAction || earlier_slots.size() == max_count;
    if (needs_scan) return false;
    const bool is_exempt =
        cancel->exempts_order(state.order_origins.get_origin(slot)) && !block.find_pending_cancel(slot);
    (is_exempt ? exempt_slots : earlier_slots).push_back(slot);
    return true;
  });
  state.work.order_count += exempt_slots.size();
  if (needs_scan && state.cancel_scans.is_full()) return std::nullopt;
  if (earlier_slots.empty() && !try_pay_for_late_cancel(block, account, exempt_slots)) return std::nullopt;
  std::ranges::sort(earlier_slots, {},
                    [&](Slot slot) { return state.orders.get_order(kNewestLayer, slot).client_order_id; });
  state.work_budget.charge_work(WorkKind::bulk_cancel, account.id,
                                cancel_in_bulk(block, CancelReason::cancel_all, earlier_slots));
  if (!needs_scan) return 0;
  state.cancel_scans.add_cancel(account.id, market, *cancel, block.globals.last_order_id);
  return account->order_count - static_cast<std::uint32_t>(exempt_slots.size());
}

// Visits up to `visit_budget` orders, and returns the number of those that it removes.
std::uint32_t run_cancel_scans(BlockContext& block, std::uint32_t visit_budget) {
  CancelScans& scans = block.state.cancel_scans;
  std::uint32_t cancelled_count = 0;
  while (visit_budget != 0 && !scans.is_empty()) {
    std::vector<Slot> slots;
    const std::uint32_t visit_count = scans.advance_next_scan(std::min(visit_budget, kCancelsPerTurn), slots);
    block.state.work.order_count += visit_count - slots.size();
    visit_budget -= std::max(visit_count, 1U);
    cancelled_count += cancel_in_bulk(block, CancelReason::cancel_all, slots);
  }
  return cancelled_count;
}

Rejection cancel_in_market_by_version3(BlockContext& block, const ActionContext& context, MarketId market) {
  constexpr std::uint32_t kOrdersPerAction = 16;
  const AccountHandle account = context.account;
  if (const std::uint32_t cost = account->order_count / kOrdersPerAction; cost != 0) {
    const Allowance allowance = block.compute_allowance(*account.record);
    if (cost > allowance.count_available_actions()) return RejectReason::rate_limited;
    allowance.charge_actions(*account.record, cost);
  }
  const std::vector<Slot> slots = block.state.orders.list_market_orders(account.id, market);
  const std::size_t count = std::min<std::size_t>(slots.size(), get_max_step_count(block.limits));
  cancel_in_bulk(block, CancelReason::cancel_all, std::span{slots}.first(count));
  block.events.emplace_back(CancelAllInMarketAccepted{context.index, account.allocate_stamp(), market,
                                                      static_cast<std::uint32_t>(slots.size() - count)});
  return std::nullopt;
}

}  // namespace

OrderedNumbers update_session(BlockContext& block, const ActionContext& context, const RequestBody& request) {
  if (!context.session_nonce) return {};
  const auto [session_id, number, is_ordered] = *context.session_nonce;
  CancelBarriers& barriers = block.state.cancel_barriers;
  // A barrier with request number 0 covers no order.
  const std::uint32_t ordered_number = is_cancel_only(request) ? 0 : number;
  if (is_ordered &&
      try_set_barrier(block, context, {session_id, ordered_number}, kAllOrdersScope, compute_barrier_expiry(block))) {
    const bool has_schedule = std::ranges::any_of(
        request.actions, [](const Action& action) { return std::holds_alternative<ScheduleCancelAll>(action); });
    barriers.raise_ordered_numbers(context.account.id, session_id, context.trade_key,
                                   {ordered_number, has_schedule ? number : 0});
  }
  return barriers.get_ordered_numbers(kNewestLayer, context.account.id, session_id, context.trade_key);
}

void record_revocation(BlockContext& block, const ActionContext& context, const PublicKey& trade_key) {
  if (context.session_nonce)
    try_set_barrier(block, context, *context.session_nonce, get_revocation_scope(trade_key),
                    compute_barrier_expiry(block));
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelOrder& action) {
  const Slot slot = block.state.orders.find_by_client_id(kNewestLayer, context.account.id, action.client_order_id);
  if (slot == kNoSlot) return record_cancel(block, context, action.client_order_id, kNoSlot);
  // A covered order is already cancelled, so this cancel may precede another order with its id.
  if (block.is_order_covered(slot) && !record_cancel(block, context, action.client_order_id, slot)) return std::nullopt;
  cancel_requested_order(block, context, slot);
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelOrderById& action) {
  const Slot slot = block.state.orders.find_own_order(kNewestLayer, context.account.id, action.order_id);
  if (slot == kNoSlot) return RejectReason::unknown_order;
  cancel_requested_order(block, context, slot);
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelAll& /*action*/) {
  const AccountHandle account = context.account;
  const std::uint32_t free_count = block.limits.max_matches_per_order;
  const std::uint32_t work_limit = block.compute_work_limit(WorkKind::bulk_cancel, account);
  std::optional<std::uint32_t> remaining_count = try_cancel_earlier_orders(block, context, {}, work_limit);
  if (!remaining_count) {
    if (account->cancel_all_deadline_ms <= block.globals.time_ms)
      block.state.accounts.set_cancel_all_deadline(account, 0);
    std::uint32_t& budget = block.globals.bulk_cancel_budget;
    const std::uint32_t max_count = std::min(free_count + budget, work_limit);
    const std::uint32_t cancelled_count = cancel_all_orders(block, account, CancelReason::cancel_all, max_count);
    budget -= std::min(budget, std::max(cancelled_count, free_count) - free_count);
    block.state.work_budget.charge_work(WorkKind::bulk_cancel, account.id, cancelled_count);
    remaining_count = account->order_count;
  }
  add_cancel_barrier(block, context, kAllOrdersScope);
  block.events.emplace_back(CancelAllAccepted{context.index, account.allocate_stamp(), *remaining_count});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const ScheduleCancelAll& action) {
  const AccountHandle account = context.account;
  const UnixTimeMs time_ms = block.globals.time_ms;
  if (!is_valid_deadline(action.deadline_ms, time_ms)) return RejectReason::invalid_time;
  if (context.session_nonce && context.session_nonce->request_number < context.ordered_numbers.schedule_number)
    return RejectReason::already_cancelled;
  // Moving a deadline that has passed would let its orders fill again.
  if (account->is_cancelling_all(time_ms)) return RejectReason::cancel_all_in_progress;
  block.state.accounts.set_cancel_all_deadline(account, action.deadline_ms);
  block.events.emplace_back(CancelAllScheduled{context.index, account.allocate_stamp(), action.deadline_ms});
  return std::nullopt;
}

Rejection execute_action(BlockContext& block, const ActionContext& context, const CancelAllInMarket& action) {
  const AccountHandle account = context.account;
  if (action.market >= block.state.config.get_end_market()) return RejectReason::unknown_market;
  if (block.is_version3()) return cancel_in_market_by_version3(block, context, action.market);
  State& state = block.state;
  const std::uint32_t max_count =
      std::min(get_max_step_count(block.limits), block.compute_work_limit(WorkKind::bulk_cancel, account));
  std::optional<std::uint32_t> remaining_count = try_cancel_earlier_orders(block, context, action.market, max_count);
  if (!remaining_count) {
    const std::uint32_t cancelled_count = cancel_in_bulk(
        block, CancelReason::cancel_all, state.orders.list_market_orders(account.id, action.market, max_count));
    state.work_budget.charge_work(WorkKind::bulk_cancel, account.id, cancelled_count);
    remaining_count =
        state.market_cancels.cover_orders(state.orders, account.id, action.market, block.globals.last_order_id);
  }
  add_cancel_barrier(block, context, get_cancel_scope(action.market));
  block.events.emplace_back(
      CancelAllInMarketAccepted{context.index, account.allocate_stamp(), action.market, *remaining_count});
  return std::nullopt;
}

std::uint32_t cancel_all_orders(BlockContext& block, AccountHandle account, CancelReason reason,
                                std::uint32_t max_count) {
  const std::uint32_t cancelled_count =
      cancel_in_bulk(block, reason, list_account_orders(block.state, account, max_count));
  block.state.accounts.set_unfinished_cancel_all(account, account->order_count != 0);
  return cancelled_count;
}

void run_timed_cancels(BlockContext& block) {
  State& state = block.state;
  const UnixTimeMs time_ms = block.globals.time_ms;
  std::uint32_t& budget = block.globals.bulk_cancel_budget;
  budget = block.compute_budget(block.limits.max_bulk_cancels_per_second);
  std::uint32_t record_budget = budget;
  state.cancel_barriers.remove_expired_barriers(time_ms, budget);
  for (; budget != 0; --budget) {
    const std::optional<AccountId> id = state.accounts.find_due_cancel_all(time_ms);
    if (!id) break;
    const AccountHandle account = state.accounts.mutate_account(*id);
    state.accounts.set_cancel_all_deadline(account, 0);
    state.accounts.set_unfinished_cancel_all(account, true);
  }
  while (budget != 0) {
    const std::optional<AccountId> id = state.accounts.find_unfinished_cancel_all(block.globals.cancel_all_cursor);
    if (!id) break;
    block.globals.cancel_all_cursor = *id + 1;
    const std::uint32_t cancelled_count = cancel_all_orders(
        block, state.accounts.mutate_account(*id), CancelReason::cancel_all, std::min(budget, kCancelsPerTurn));
    budget -= std::max(cancelled_count, 1U);
  }
  while (budget != 0) {
    const std::optional<MarketCancels::Record> record = state.market_cancels.take_turn();
    if (!record) break;
    const MarketId market{static_cast<std::uint16_t>(record->market_index)};
    const auto count = std::min<std::uint64_t>({record->order_count, budget, kCancelsPerTurn});
    budget -= cancel_in_bulk(block, CancelReason::cancel_all,
                             state.orders.list_market_orders(record->account, market, count));
  }
  budget -= run_cancel_scans(block, budget);
  budget -= cancel_in_bulk(block, CancelReason::expired, state.orders.list_expired_orders(time_ms, budget));
  state.orders.remove_expired_cancels(state.accounts, time_ms, record_budget);
}

}  // namespace furrow::frozen::exchange
