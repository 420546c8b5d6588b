#pragma once

#include "exchange/positions.h"

namespace furrow::exchange {

// Sums over an account's positions at the mark prices.
struct Valuation {
  Int128 profit = 0;  // Unrealized profit minus unsettled funding.
  Int128 initial_margin = 0;
  Int128 maintenance_margin = 0;

  void add_position(const Position& position, const LotValues& values, int sign = 1) {
    profit += sign * (position.compute_unrealized_profit(values) - position.compute_unsettled_funding(values));
    initial_margin += sign * values.compute_initial_margin(position.size);
    maintenance_margin += sign * values.compute_maintenance_margin(position.size);
  }
};

struct AccountRisk {
  Int128 equity = 0;
  Int128 initial_margin = 0;
  Int128 maintenance_margin = 0;
};

// An account whose equity is below its maintenance margin.
struct Shortfall {
  Int128 amount_per_position = 0;
  Int128 equity = 0;
  AccountId account;
};

// The part of an account that exists from its first fill.
struct Portfolio {
  Height last_fill_height;
  Height previous_fill_height;  // The latest block with a fill before last_fill_height.
  AccountId account;
  std::uint32_t position_count;
};

// Which margin of its positions an account's equity has to cover.
enum class MarginLevel { none, initial, maintenance };

// Answers margin questions exactly, in amortized constant time.
//
// Each portfolio caches a derived valuation, which fills update and price changes do not. The drift since it was
// computed bounds its error, and the positions are visited again only if that bound cannot decide a question. The cache
// affects speed only, never a result.
class Portfolios {
 public:
  // `markets` and `positions` outlive this object.
  Portfolios(state::Store& store, const ExchangeLimits& limits, const Markets& markets, const Positions& positions);

  template <typename Source>
  [[nodiscard]] decltype(auto) get_portfolio(const Source& source, Slot slot) const {
    return source.get(portfolios_, slot);
  }

  void import_portfolio(AccountHandle account, Height last_fill_height, Height previous_fill_height);
  void record_change(AccountHandle account, const PositionChange& change, const LotValues& values);
  // Records the change, and returns the account's previous_fill_height.
  Height record_fill(AccountHandle account, const PositionChange& change, const LotValues& values, Height height);
  // Call this whenever an account's collateral decreases without a fill.
  void request_margin_check(const Account& account) {
    if (safe_drift_limits_.get(account.portfolio) == 0) return;
    safe_drift_limits_.mutate(account.portfolio) = 0;
    group_drift_limits_.mutate(account.portfolio / kGroupSize) = 0;
  }

  [[nodiscard]] AccountRisk compute_risk(const Account& account);
  // Returns whether the account's equity minus its positions' margin at `level` is at least `required`.
  [[nodiscard]] bool has_free_equity(const Account& account, MarginLevel level, Int128 required) {
    if (account.portfolio == kNoSlot) return account.collateral >= required;
    return compute_surplus(account.portfolio, level, account.collateral - required) >= 0;
  }

  // Returns every account whose equity is below its maintenance margin.
  [[nodiscard]] std::vector<Shortfall> list_shortfalls(const Accounts& accounts);

  // Before a margin question, and before a fill.
  void prefetch_valuations(const Accounts& accounts, const PrefetchBatch<AccountId>& ids) const;
  void prefetch_portfolios(const Accounts& accounts, const PrefetchBatch<AccountId>& ids) const;

 private:
  static constexpr Slot kGroupSize = 32;

  struct CachedValuation {
    Valuation valuation;
    // At least the sum of |size| * mark price at `drift`, plus that of each lot opened since. Saturates.
    std::uint64_t exposure;
    Drift drift : 62;
    std::uint64_t is_valid : 1;
    std::uint64_t has_fills : 1;  // Since `drift`. A fill is valued at the mark price of its own block.

    void add_exposure(Int128 notional) {
      exposure = static_cast<std::uint64_t>(std::min<Int128>(exposure + notional, UINT64_MAX));
    }
  };

  void add_portfolio(AccountHandle account);
  // Revalues only the markets of the latest drift step. Returns false, without a change, if that would be inexact or
  // slower than visiting all positions.
  [[nodiscard]] bool try_apply_drift_step(const Portfolio& portfolio, CachedValuation& cached) const;
  [[nodiscard]] const CachedValuation& refresh_valuation(Slot slot);
  [[nodiscard]] Int128 compute_surplus(Slot slot, MarginLevel level, Int128 collateral);
  void check_margin(const Accounts& accounts, Slot slot, std::vector<Shortfall>& shortfalls);
  void check_groups(const Accounts& accounts, const PrefetchBatch<Slot>& groups, std::vector<Shortfall>& shortfalls);
  [[nodiscard]] Drift compute_safe_drift_limit(Slot slot, Int128 surplus) const;

  const Markets* markets_;
  const Positions* positions_;
  HashedPool<Portfolio> portfolios_;
  state::DerivedTable<CachedValuation> valuations_;
  // Derived. While the drift is below this limit, the account is known to have its maintenance margin.
  state::DerivedTable<Drift> safe_drift_limits_;
  // Derived. At most the limit of each slot in a group of kGroupSize, so that a scan can skip the group.
  state::DerivedTable<Drift> group_drift_limits_;
};

}  // namespace furrow::exchange
