#pragma once

#include "v2/block_operations.h"
#include "v2/v2_genesis.h"
#include "v4/request_log.h"

// The trading rules of version 1, with their faults. Certified headers fix every result and the bytes and order of the
// hashed tables, so none of that may change.
namespace furrow::frozen::rules::v1 {

struct RequestBucket {
  std::uint64_t number;
  std::uint32_t newest_page;
  std::uint32_t oldest_page;
};

struct Globals {
  Int128 net_deposits;
  Int128 insurance_fund_change;
  Int128 funding_balance;
  OrderId last_order_id;
  TradeId last_trade_id;
  std::uint64_t recorded_cancel_number;
  Height height;
  UnixTimeMs time_ms;
  std::uint64_t match_step_count;
  std::uint64_t bulk_cancel_budget;
  std::uint64_t margin_check_cursor;
};

struct Market {
  std::int64_t funding_index;
  std::int64_t premium_sum_ppm;
  std::uint64_t open_interest;
  Price oracle_price;  // 0 until the oracles publish one.
  std::int32_t funding_rate_ppm : 31;
  std::uint32_t is_fresh : 1;
};

struct FundingClock {
  std::uint64_t interval_number;
  std::int64_t sample_count;
};

// The hashed tables that precede the ledger's.
struct LeadingTables {
  LeadingTables(const Genesis& genesis, state::Store& store, const SeededHasher& hasher);

  const ExchangeConfig config;
  RequestLog<RequestBucket> request_log;
  state::HashedTable<Globals> globals;
  state::HashedTable<Market> markets;
  state::HashedTable<OracleReport> reports;  // By market, then by oracle.
  state::HashedTable<FundingClock> funding_clock;
};

// Account::allowance_period is the second of the last counted action, allowance_points is the number of actions in it,
// and has_position is 0.
struct State : LeadingTables, Ledger {
  // `later_config` has the same parameters in the form of version 3.
  State(const Genesis& genesis, const exchange::ExchangeConfig& later_config, state::Store& store,
        const SeededHasher& hasher);

  void rebuild_indexes();
  void update_lot_values();
  // Adds what only this version's tables hold.
  void complete_records(StateRecords& records) const;
  [[nodiscard]] TreeEntry make_trade_key_entry(const PublicKey& key) const;

  SeededHasher key_hasher;
  Forest used_trade_keys;  // A key serves one account only.
};

class BlockExecution : BlockOperations<State> {
 public:
  using BlockOperations::BlockOperations;

  // The first alternatives of Action.
  static constexpr std::size_t kActionCount = 12;

  void execute_block(const DecodedBlock& block);

 private:
  using BlockOperations::execute_action;

  // v1_requests.cpp: authorization, funds and keys.
  void execute_request(const RequestBody& request);
  template <typename T>
  void dispatch_action(const T& action, Rejection signer_rejection);
  [[nodiscard]] bool consume_rate_limit();
  [[nodiscard]] std::optional<AccountHandle> credit_account(const PublicKey& key, Amount amount);
  [[nodiscard]] Rejection check_debit(Amount amount);
  Rejection execute_action(const Deposit& action);
  Rejection execute_action(const Withdraw& action);
  Rejection execute_action(const Transfer& action);
  Rejection execute_action(const AddTradeKey& action);
  Rejection execute_action(const RevokeTradeKey& action);
  Rejection execute_action(const UpdateOraclePrices& action);

  // v1_orders.cpp: placing, matching and cancelling.
  Rejection execute_action(const PlaceOrder& action);
  Rejection execute_action(const ReplaceOrder& action);
  Rejection execute_action(const CancelOrder& action);
  Rejection execute_action(const CancelAll& action);
  [[nodiscard]] Rejection admit_order(Order& order, Int128 released_margin);
  void submit_order(Order& order, bool may_rest);
  [[nodiscard]] std::uint32_t get_match_limit(const Taker& taker) const;
  [[nodiscard]] std::optional<CancelReason> find_cancel_reason(const Order& order, const Taker& taker) const;
  [[nodiscard]] std::uint64_t count_tradable_lots(const Order& order) const;
  [[nodiscard]] bool check_complete_fill(const Taker& taker);
  void match_taker(Taker& taker);
  void cancel_all_orders(AccountHandle account, CancelReason reason);
  void run_timed_cancels();

  // v1_end_block.cpp: mark prices, funding and liquidation.
  void end_block();
  void update_market(MarketId id);
  void apply_due_funding();
  [[nodiscard]] Int128 get_exposure(const Position& position) const;
  void liquidate_account(AccountHandle account, std::int64_t& step_budget);
  void close_position(const Position& position, Int128 later_exposure);
};

}  // namespace furrow::frozen::rules::v1
