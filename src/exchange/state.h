#pragma once

#include "exchange/allowance.h"
#include "exchange/block_options.h"
#include "exchange/bridge_records.h"
#include "exchange/bulk_cancels.h"
#include "exchange/deposit_approvals.h"
#include "exchange/deposit_ids.h"
#include "exchange/detach_budget.h"
#include "exchange/exempt_quantities.h"
#include "exchange/fired_orders.h"
#include "exchange/market_streams.h"
#include "exchange/orders.h"
#include "exchange/portfolios.h"
#include "exchange/provable_tables.h"
#include "exchange/sessions.h"
#include "exchange/stored_config.h"
#include "exchange/system_allowances.h"
#include "exchange/trigger_orders.h"
#include "exchange/waiting_accounts.h"
#include "exchange/work_budget.h"

namespace furrow::exchange {

// The configuration and the handles of all tables. Readers on other threads share the members that never change.
// Their order defines the positions of the hashed tables that are not provable.
struct State {
  State(ExchangeConfig exchange_config, state::Store& store, const SeededHasher& hasher, bool verifies_caches)
      : config{std::move(exchange_config)},
        amounts{config},
        verifies_caches{verifies_caches},
        globals{store, 1, kGlobalsTable.first_page},
        markets{store, config, amounts, work},
        accounts{store, config.limits, hasher},
        orders{store, config, hasher},
        positions{store, config, hasher},
        portfolios{store, config.limits, markets, positions, leverage_limits, work, verifies_caches},
        deposit_ids{store, config.limits.max_deposit_ids},
        book_headers{store, kBookHeaderTable.capacity, kBookHeaderTable.first_page},
        book_levels{store, kBookLevelTable.capacity, kBookLevelTable.first_page},
        waiting_accounts{store},
        bulk_cancels{store, config.limits, orders},
        sessions{store, config.limits, hasher},
        trigger_orders{store, config.limits},
        deposit_approvals{store},
        stored_config{store, config},
        leverage_limits{store, config.limits},
        system_allowances{store},
        exempt_quantities{store, config.limits},
        fired_orders{store, config.limits} {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  // Negative only if imported debt exceeded all the equity that could be written down.
  [[nodiscard]] Int128 get_insurance_fund(const Globals& current_globals) const {
    return config.initial_insurance_fund + current_globals.insurance_fund_change;
  }

  [[nodiscard]] Leverage get_max_leverage(AccountId id, MarketId market) const {
    return leverage_limits.get_max_leverage(accounts.get_account(kNewestLayer, id), id, market);
  }
  // Returns the market's values with the account's own initial margin.
  [[nodiscard]] LotValues get_lot_values(AccountId id, MarketId market) const {
    return markets.get_lot_values(kNewestLayer, market).limit_leverage(get_max_leverage(id, market));
  }

  // Only the store's thread uses the members before `amounts`.
  BlockOptions block_options;
  WorkBudget work_budget;
  DetachBudget detach_budget;
  WorkCounts work;
  MarketStreamCounter stream_counter;
  BridgeRecords bridge_records;
  ExchangeConfig config;  // Of the open block. Only the markets and the keys change.
  std::shared_ptr<const StoredConfig::Contents> config_source;
  const ResourceAmounts amounts;
  const bool verifies_caches;  // See DerivedStateOptions.
  state::HashedTable<Globals> globals;
  Markets markets;
  Accounts accounts;
  Orders orders;
  Positions positions;
  Portfolios portfolios;
  DepositIds deposit_ids;
  state::HashedTable<BookHeader> book_headers;
  state::HashedTable<BookLevelRecord> book_levels;
  WaitingAccounts waiting_accounts;
  BulkCancels bulk_cancels;
  Sessions sessions;
  TriggerOrders trigger_orders;
  DepositApprovals deposit_approvals;
  StoredConfig stored_config;
  LeverageLimits leverage_limits;
  SystemAllowances system_allowances;
  ExemptQuantities exempt_quantities;
  FiredOrders fired_orders;
};

// What the rules work on while a block executes.
struct BlockContext {
  BlockContext(State& exchange_state, std::vector<Event>& output_events)
      : state{exchange_state}, limits{state.config.limits}, globals{state.globals.mutate(0)}, events{output_events} {}

  // Returns this block's share of a rate of background work.
  [[nodiscard]] std::uint32_t compute_budget(std::uint64_t count_per_second) const {
    constexpr UnixTimeMs kMaxBudgetMs = 250;
    const UnixTimeMs elapsed_ms = std::min(globals.time_ms - globals.previous_time_ms, kMaxBudgetMs);
    return static_cast<std::uint32_t>(divide_rounding_up(count_per_second * elapsed_ms, kSecondMs));
  }
  [[nodiscard]] Allowance compute_allowance(const Account& account) const {
    return {state.amounts, account, state.portfolios.compute_risk(account).equity, globals};
  }
  // Cancels all of the account's orders, and leaves their removal for later.
  void mark_orders_cancelled(AccountHandle account) const {
    state.bulk_cancels.mark_account_orders(account, globals.last_order_id);
  }
  // Returns whether a bulk cancel's watermark covers `order`. Any other resting order is live.
  [[nodiscard]] bool is_order_cancelled(const Order& order) const {
    return state.accounts.get_account(kNewestLayer, order.account).cancelled_order_count != 0 &&
           order.id <= state.bulk_cancels.get_watermark(order.account, order.get_market());
  }
  // Returns the live ones, by order id.
  [[nodiscard]] std::vector<Slot> list_closing_orders(AccountId account, MarketId market) const {
    return state.orders.list_closing_orders(account, market, state.bulk_cancels.get_watermark(account, market) + 1);
  }
  // Returns a reason if the order in `slot` only awaits its removal by the timed cancels.
  [[nodiscard]] std::optional<CancelReason> find_pending_cancel(Slot slot) const {
    const Order& order = state.orders.get_order(kNewestLayer, slot);
    if (state.accounts.get_account(kNewestLayer, order.account).is_cancel_all_due(globals.time_ms) ||
        is_order_cancelled(order)) {
      return CancelReason::cancel_all;
    }
    return order.is_expired(globals.time_ms) ? std::optional{CancelReason::expired} : std::nullopt;
  }
  [[nodiscard]] std::uint32_t compute_work_limit(WorkKind kind, AccountHandle account) const {
    return state.work_budget.compute_limit(
        kind, account.id, [&] { return compute_allowance(*account.record).count_available_actions(); });
  }

  State& state;
  const ExchangeLimits& limits;
  Globals& globals;
  std::vector<Event>& events;
};

using Rejection = std::optional<RejectReason>;

// One action of an authorized request. A handler either emits the action's outcome and returns nothing, or returns
// the reason for its rejection.
struct ActionContext {
  AccountHandle account;
  ActionIndex index = 0;
  Rejection schedule_rejection;          // Of the request's latest ScheduleCancelAll.
  const PublicKey* trade_key = nullptr;  // The signer, unless that is the owner key or the parent's.
  const PublicKey* signer = nullptr;     // Null for a trigger order that fires.
  // Those of an owner's request, until its first CancelAll has searched them for revocations.
  std::span<const Action> owner_actions;
};

}  // namespace furrow::exchange
