#pragma once

#include "v4/allowance.h"
#include "v4/block_options.h"
#include "v4/cancel_barriers.h"
#include "v4/cancel_scans.h"
#include "v4/deposit_ids.h"
#include "v4/market_cancels.h"
#include "v4/order_origins.h"
#include "v4/orders.h"
#include "v4/portfolios.h"
#include "v4/waiting_accounts.h"
#include "v4/work_budget.h"

namespace furrow::frozen::exchange {

// The last of the exchange's own steps that the current block has run.
enum class BlockStep : std::uint32_t { timed_cancels, oracle_prices, liquidations };

struct Globals {
  Int128 net_deposits;
  Int128 insurance_fund_change;  // Since genesis.
  Int128 funding_balance;
  OrderId last_order_id;
  OrderId previous_block_order_id;  // last_order_id before this block.
  TradeId last_trade_id;
  std::uint64_t recorded_cancel_number;
  Height height;
  std::uint64_t is_request_log_congested;
  UnixTimeMs time_ms;
  UnixTimeMs previous_time_ms;  // Of the previous block, or time_ms in the first one.
  std::uint32_t bulk_cancel_budget;
  BlockStep block_step;
  AccountId cancel_all_cursor;  // Where the next turn of the unfinished cancel-alls starts.
  Slot pass_cursor;             // The next portfolio of the liquidation pass; kNoSlot between passes.
};

// The configuration and the handles of all tables. The members never change after construction, so readers on other
// threads share this object. Their order defines the layout of the hashed state.
struct State {
  State(ExchangeConfig exchange_config, state::Store& store, const SeededHasher& hasher)
      : config{std::move(exchange_config)},
        amounts{config},
        globals{store, 1},
        markets{store, config, amounts, work, block_options, market_extensions},
        accounts{store, config.limits, hasher},
        orders{store, config, hasher},
        positions{store, config},
        portfolios{store, config.limits, markets, positions, work},
        deposit_ids{store, config.limits.max_deposit_ids},
        cancel_barriers{store, config.limits},
        market_extensions{store, config},
        waiting_accounts{store},
        market_cancels{store, config.limits},
        order_origins{store, config.limits},
        cancel_scans{store, config.limits, orders, order_origins} {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  // Negative only if imported debt exceeded all the equity that could be written down.
  [[nodiscard]] Int128 get_insurance_fund(const Globals& current_globals) const {
    return config.initial_insurance_fund + current_globals.insurance_fund_change;
  }

  // Only the store's thread uses the members before `config`.
  BlockOptions block_options;
  WorkBudget work_budget;
  WorkCounts work;
  const ExchangeConfig config;
  const ResourceAmounts amounts;
  state::HashedTable<Globals> globals;
  Markets markets;
  Accounts accounts;
  Orders orders;
  Positions positions;
  Portfolios portfolios;
  DepositIds deposit_ids;
  // Rules version 3 leaves the tables from here on empty.
  CancelBarriers cancel_barriers;
  MarketExtensions market_extensions;
  WaitingAccounts waiting_accounts;
  MarketCancels market_cancels;
  OrderOrigins order_origins;
  CancelScans cancel_scans;
};

// What the rules work on while a block executes.
struct BlockContext {
  BlockContext(State& exchange_state, std::vector<Event>& output_events)
      : state{exchange_state}, limits{state.config.limits}, globals{state.globals.mutate(0)}, events{output_events} {}

  [[nodiscard]] bool is_version3() const { return state.block_options.is_version3; }
  // Returns this block's share of a rate of background work.
  [[nodiscard]] std::uint32_t compute_budget(std::uint64_t count_per_second) const {
    constexpr UnixTimeMs kMaxBudgetMs = 250;
    const UnixTimeMs elapsed_ms = std::min(globals.time_ms - globals.previous_time_ms, kMaxBudgetMs);
    return static_cast<std::uint32_t>(divide_rounding_up(count_per_second * elapsed_ms, kSecondMs));
  }
  [[nodiscard]] Allowance compute_allowance(const Account& account) const {
    return {state.amounts, account, state.portfolios.compute_risk(account).equity, globals.time_ms};
  }
  // Returns whether a market's unfinished cancel-all or a scan covers the order in `slot`.
  [[nodiscard]] bool is_order_covered(Slot slot) const {
    return state.market_cancels.is_covered(state.orders.get_order(kNewestLayer, slot)) ||
           state.cancel_scans.is_covered(slot);
  }
  // Returns a reason if the order in `slot` only awaits its removal by the timed cancels.
  [[nodiscard]] std::optional<CancelReason> find_pending_cancel(Slot slot) const {
    const Order& order = state.orders.get_order(kNewestLayer, slot);
    if (state.accounts.get_account(kNewestLayer, order.account).is_cancelling_all(globals.time_ms) ||
        is_order_covered(slot)) {
      return CancelReason::cancel_all;
    }
    return order.is_expired(globals.time_ms) ? std::optional{CancelReason::expired} : std::nullopt;
  }
  [[nodiscard]] std::uint32_t compute_work_limit(WorkKind kind, AccountHandle account) const {
    return state.work_budget.compute_limit(
        kind, account.id, [&] { return compute_allowance(*account.record).count_available_actions(); });
  }
  // Returns how many records an account can have without capital, in a table of max_orders that has `record_count`.
  // Accounts can be free, so free records fill at most a quarter of it.
  [[nodiscard]] std::int64_t get_free_record_count(std::uint64_t record_count) const {
    return is_version3() || 4 * record_count < limits.max_orders ? kFreeRecordedCancelCount : 0;
  }
  // Returns the capital behind the account's recorded cancels or barriers, in a table that has no free records left.
  [[nodiscard]] Int128 compute_cancel_capital(AccountId id) const {
    std::int64_t count = 0;
    if (get_free_record_count(state.orders.get_recorded_cancel_count()) == 0)
      count = state.accounts.get_account(kNewestLayer, id).recorded_cancel_count;
    if (get_free_record_count(state.cancel_barriers.get_shared_count(kAllOrdersScope)) == 0) {
      const std::int64_t barrier_count = state.cancel_barriers.get_usage(id, kAllOrdersScope).own_count;
      count = std::max(count, barrier_count - CancelBarriers::kReservedRecordCount);
    }
    return Int128{count} * state.amounts.equity_per_order;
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
  UnixTimeMs request_expiry_ms = 0;
  std::optional<SessionNonce> session_nonce;
  Rejection schedule_rejection;          // Of the request's latest ScheduleCancelAll.
  const PublicKey* trade_key = nullptr;  // The signer, unless that is the owner key.
  OrderedNumbers ordered_numbers;        // Of the request's session, this request included.

  // Returns whether a request that the client sent later has executed first.
  [[nodiscard]] bool is_late() const {
    return session_nonce && session_nonce->request_number < ordered_numbers.request_number;
  }
  [[nodiscard]] std::optional<LateCancel> find_late_cancel() const {
    return make_late_cancel(session_nonce.value_or(SessionNonce{}), ordered_numbers.request_number,
                            trade_key == nullptr);
  }
  [[nodiscard]] OrderOrigin make_order_origin() const {
    return {ordered_numbers.request_number, session_nonce.value_or(SessionNonce{}).session_id, trade_key == nullptr};
  }
};

}  // namespace furrow::frozen::exchange
