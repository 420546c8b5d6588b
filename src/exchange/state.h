#pragma once

#include "exchange/orders.h"
#include "exchange/portfolios.h"
#include "exchange/recorded_cancels.h"

namespace furrow::exchange {

struct Globals {
  Int128 net_deposits;
  Int128 insurance_fund_change;  // Since genesis.
  Int128 funding_balance;
  OrderId last_order_id;
  TradeId last_trade_id;
  std::uint64_t recorded_cancel_number;
  Height height;
  UnixTimeMs time_ms;
  std::uint64_t match_step_count;     // Resting orders that takers have visited in this block.
  std::uint64_t bulk_cancel_budget;   // What remains of max_bulk_cancels_per_block.
  std::uint64_t margin_check_cursor;  // The next portfolio to check, counted from 0.
};

// The configuration and the handles of all tables. The members never change after construction, so readers on other
// threads share this object. Their order defines the layout of the hashed state.
struct State {
  State(ExchangeConfig exchange_config, state::Store& store, const SeededHasher& hasher)
      : config{std::move(exchange_config)},
        globals{store, 1},
        markets{store, config},
        accounts{store, config.limits, hasher},
        orders{store, config, hasher},
        recorded_cancels{store, config.limits},
        positions{store, config},
        portfolios{store, config.limits, markets, positions} {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  [[nodiscard]] Int128 get_insurance_fund(const Globals& current_globals) const {
    return config.initial_insurance_fund + current_globals.insurance_fund_change;
  }

  const ExchangeConfig config;
  state::HashedTable<Globals> globals;
  Markets markets;
  Accounts accounts;
  Orders orders;
  RecordedCancels recorded_cancels;
  Positions positions;
  Portfolios portfolios;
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

// One action of an authorized request. A handler either emits the action's outcome and returns nothing, or changes
// nothing and returns the reason.
struct ActionContext {
  AccountHandle account;
  ActionIndex index = 0;
  UnixTimeMs request_expiry_ms = 0;
};
using Rejection = std::optional<RejectReason>;

}  // namespace furrow::exchange
