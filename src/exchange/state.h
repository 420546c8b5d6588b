#pragma once

#include "exchange/allowances.h"
#include "exchange/deposit_ids.h"
#include "exchange/orders.h"
#include "exchange/portfolios.h"
#include "exchange/recorded_cancels.h"

namespace furrow::exchange {

// The last of the exchange's own steps that the current block has run.
enum class BlockStep : std::uint32_t { timed_cancels, mark_prices, liquidations };

struct Globals {
  Int128 net_deposits;
  Int128 insurance_fund_change;  // Since genesis.
  Int128 funding_balance;
  Int128 pending_deficit;  // Of the accounts that the last liquidation pass did not reach.
  OrderId last_order_id;
  OrderId previous_block_order_id;  // last_order_id before this block.
  TradeId last_trade_id;
  std::uint64_t recorded_cancel_number;
  Height height;
  Height covered_height;  // Of the latest block that ended without an uncovered deficit, or 0.
  std::uint64_t is_request_log_congested;
  UnixTimeMs time_ms;
  UnixTimeMs elapsed_ms;      // Since the previous block.
  std::uint64_t next_period;  // The first one that renews the three budgets.
  std::uint32_t bulk_cancel_budget;
  std::uint32_t record_removal_budget;
  std::int64_t liquidation_budget;
  BlockStep block_step;
  AccountId cancel_all_cursor;  // Where the next turn of the unfinished cancel-alls starts.
  std::uint32_t needs_liquidation_pass;
  std::uint32_t has_liquidation_backlog;
};

// The configuration and the handles of all tables. The members never change after construction, so readers on other
// threads share this object. Their order defines the layout of the hashed state.
struct State {
  State(ExchangeConfig exchange_config, state::Store& store, const SeededHasher& hasher)
      : config{std::move(exchange_config)},
        amounts{config},
        allowances{config.limits, amounts},
        globals{store, 1},
        markets{store, config, amounts},
        accounts{store, config.limits, hasher},
        orders{store, config, hasher},
        recorded_cancels{store, config.limits},
        positions{store, config},
        portfolios{store, config.limits, markets, positions},
        deposit_ids{store, config.limits.max_deposit_ids} {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  // Negative after losses that neither the fund nor deleveraging covered.
  [[nodiscard]] Int128 get_insurance_fund(const Globals& current_globals) const {
    return config.initial_insurance_fund + current_globals.insurance_fund_change;
  }
  [[nodiscard]] Int128 get_uncovered_deficit(const Globals& current_globals) const {
    return std::max<Int128>(current_globals.pending_deficit - get_insurance_fund(current_globals), 0);
  }

  const ExchangeConfig config;
  const ResourceAmounts amounts;
  const Allowances allowances;
  state::HashedTable<Globals> globals;
  Markets markets;
  Accounts accounts;
  Orders orders;
  RecordedCancels recorded_cancels;
  Positions positions;
  Portfolios portfolios;
  DepositIds deposit_ids;
};

// What the rules work on while a block executes.
struct BlockContext {
  BlockContext(State& exchange_state, std::vector<Event>& output_events)
      : state{exchange_state}, limits{state.config.limits}, globals{state.globals.mutate(0)}, events{output_events} {}

  State& state;
  const ExchangeLimits& limits;
  Globals& globals;
  std::vector<Event>& events;
};

// One action of an authorized request. A handler either emits the action's outcome and returns nothing, or returns
// the reason for its rejection.
struct ActionContext {
  AccountHandle account;
  ActionIndex index = 0;
  UnixTimeMs request_expiry_ms = 0;
};
using Rejection = std::optional<RejectReason>;

}  // namespace furrow::exchange
