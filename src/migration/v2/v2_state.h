#pragma once

#include "v2/ledger.h"
#include "v2/v2_genesis.h"
#include "v4/deposit_ids.h"
#include "v4/request_log.h"

// The state of version 2. The bytes and the order of the hashed tables define that version's state hash.
namespace furrow::frozen::rules::v2 {

// Budgets and allowances are renewed once per period of block time.
inline constexpr std::int64_t kPeriodMs = 250;
inline constexpr std::int64_t kPeriodsPerSecond = 1'000 / kPeriodMs;
inline constexpr std::int64_t kPointsPerAction = 40;

struct Globals {
  Int128 net_deposits;
  Int128 insurance_fund_change;
  Int128 funding_balance;
  Int128 pending_deficit;  // Of the accounts that the last liquidation pass did not reach.
  OrderId last_order_id;
  OrderId previous_block_order_id;
  TradeId last_trade_id;
  std::uint64_t recorded_cancel_number;
  Height height;
  Height covered_height;  // Of the latest block that ended without an uncovered deficit, or 0.
  std::uint64_t is_request_log_congested;
  UnixTimeMs time_ms;
  UnixTimeMs elapsed_ms;
  std::uint64_t next_period;
  std::uint32_t bulk_cancel_budget;
  std::uint32_t record_removal_budget;
  std::int64_t liquidation_budget;
  std::uint32_t block_step;  // 2 after every block.
  AccountId cancel_all_cursor;
  std::uint32_t needs_liquidation_pass;
  std::uint32_t has_liquidation_backlog;
};

struct Market {
  std::int64_t funding_index;
  std::uint64_t open_interest;
  Price oracle_price;     // 0 until the oracles publish one.
  Price reference_price;  // oracle_price as of the last liquidation pass that left no backlog.
  std::int32_t funding_rate_ppm;
  std::uint32_t is_fresh;
};

struct PriceStatus {
  UnixTimeMs valid_until_ms;
  std::uint64_t has_new_report;
};

struct PriceSchedule {
  UnixTimeMs next_update_ms;
  std::uint64_t has_outdated_reference_price;
};

struct FundingClock {
  std::uint64_t next_interval_number;  // 0 before the first block.
  std::int64_t total_weight_ms;
};

// The hashed tables that precede the ledger's.
struct LeadingTables {
  LeadingTables(const Genesis& genesis, state::Store& store, const SeededHasher& hasher);

  const ExchangeConfig config;
  const std::uint32_t max_block_actions;
  state::HashedTable<StateVersion> version;
  RequestLog<RequestBucket> request_log;
  state::HashedTable<Globals> globals;
  state::HashedTable<Market> markets;
  state::HashedTable<OracleReport> reports;  // By market, then by oracle.
  state::HashedTable<PriceStatus> price_statuses;
  state::HashedTable<PriceSchedule> price_schedule;
  state::HashedTable<std::int64_t> premium_sums;  // In ppm times ms.
  state::HashedTable<FundingClock> funding_clock;
};

// A token bucket in Account::allowance_points, whose rate follows the collateral.
struct Allowances {
  void initialize_account(Account& account, UnixTimeMs time_ms) const;
  void refill_account(Account& account, UnixTimeMs time_ms) const;
  // Adds what `amount`, which the collateral already includes, would have saved up.
  void credit_deposit(Account& account, Amount amount) const;
  static void charge_actions(Account& account, std::size_t action_count);
  // Returns whether the negative points that serve for reducing risk are spent too.
  [[nodiscard]] bool is_reserve_spent(const Account& account) const {
    return account.allowance_points <= -compute_capacity(compute_refill(account));
  }

  // These two return points per period.
  [[nodiscard]] std::int64_t compute_earnings(Int128 collateral) const;
  [[nodiscard]] std::int64_t compute_refill(const Account& account) const;
  [[nodiscard]] std::int64_t compute_capacity(std::int64_t refill) const;

  std::int64_t max_capacity;
  Amount collateral_per_action_rate;
  Amount entry_fee;
};

struct State : LeadingTables, Ledger {
  // `later_config` has the same parameters in the form of version 3.
  State(const Genesis& genesis, const exchange::ExchangeConfig& later_config, state::Store& store,
        const SeededHasher& hasher);

  void rebuild_indexes();
  void update_lot_values();
  // Also maintains Account::has_position.
  void store_position(AccountHandle account, const Position& position);
  // Fills an empty state from version 1's records.
  void import_records(const StateRecords& records);
  // Adds what only this version's tables hold.
  void complete_records(StateRecords& records) const;

  [[nodiscard]] Price get_price_or_initial(MarketId id, Price price) const {
    return price != Price{} ? price : config.markets[id.value].initial_price;
  }
  // Returns the most aggressive price up to the order's at which it may fill or rest.
  [[nodiscard]] Price clamp_to_band(const Order& order) const;
  [[nodiscard]] std::uint32_t compute_margin_per_lot(const Order& order, Price price) const;
  [[nodiscard]] std::int64_t clamp_funding_rate(MarketId id, std::int64_t rate_ppm) const;
  // Returns the last time at which a majority of all oracles still has one of `current_reports`, or 0.
  [[nodiscard]] UnixTimeMs compute_majority_end_ms(std::vector<OracleReport> current_reports) const;
  // Returns whether the account has had no position since the exchange could last pay every account.
  [[nodiscard]] bool is_idle(const Account& account) const;

  // ResourcePrices in units of collateral.
  const Amount equity_per_order;
  const Amount min_position_margin;
  const Amount dust_notional;
  const Allowances allowances;
  std::vector<Amount> impact_notionals;  // By market.

  DepositIds deposit_ids;
  // The last samples, by market. They are reused while no input changes.
  state::DerivedTable<std::int64_t> premiums_ppm;
  state::DerivedTable<std::uint64_t> are_premiums_current;
};

}  // namespace furrow::frozen::rules::v2
