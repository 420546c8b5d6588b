#pragma once

#include "v4/positions.h"

namespace furrow::frozen::exchange {

// An account's collateral and positions, valued at the mark prices.
struct AccountRisk {
  Int128 equity = 0;
  Int128 initial_margin = 0;
  Int128 maintenance_margin = 0;
  Int128 lag = 0;

  // `sign` is 1 to add a position and -1 to remove it.
  void add_margins(SignedQuantity size, const LotValues& values, int sign) {
    initial_margin += sign * values.compute_initial_margin(size);
    maintenance_margin += sign * values.compute_maintenance_margin(size);
    lag += sign * Int128{get_magnitude(size)} * values.get_lag(size);
  }
  void add_position(const Position& position, const LotValues& values, int sign = 1) {
    equity += sign * (position.compute_unrealized_profit(values) - position.compute_unsettled_funding(values));
    add_margins(position.size, values, sign);
  }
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

// One block's part of a pass over all portfolios.
struct MarginScan {
  Slot& cursor;             // The next portfolio.
  std::int64_t budget = 0;  // One unit revalues one position.
  Slot prefetch_end = kNoSlot;
  PrefetchBatch<AccountId> undecided_ids;  // The accounts before prefetch_end that may lack their margin.
};

// Answers margin questions exactly, in amortized constant time.
//
// Each portfolio caches a derived valuation, which fills update and price changes do not. The drift since it was
// computed bounds its error, and the positions are visited again only if that bound cannot decide a question. The cache
// affects speed only, never a result.
class Portfolios {
 public:
  static constexpr Slot kFirstSlot = 1;

  // `markets`, `positions` and `work` outlive this object.
  Portfolios(state::Store& store, const ExchangeLimits& limits, Markets& markets, const Positions& positions,
             WorkCounts& work);

  [[nodiscard]] Slot get_end_slot() const { return kFirstSlot + portfolios_.get_used_count(); }
  template <typename Source>
  [[nodiscard]] decltype(auto) get_portfolio(const Source& source, Slot slot) const {
    return source.get(portfolios_, slot);
  }
  // Returns what a visit takes from MarginScan::budget. It is that of a revaluation, whatever the cache holds.
  [[nodiscard]] std::uint32_t get_visit_cost(Slot slot) const {
    constexpr std::uint32_t kAccountCost = 4;
    const std::uint32_t position_count = portfolios_.get(slot).position_count;
    return position_count == 0 ? 1 : kAccountCost + position_count;
  }

  void add_portfolio(AccountHandle account, Height last_fill_height, Height previous_fill_height);
  void record_change(AccountHandle account, const PositionChange& change, const LotValues& values);
  // Records the change, and returns the account's previous_fill_height.
  Height record_fill(AccountHandle account, const PositionChange& change, const LotValues& values, Height height);
  // Call this whenever an account's collateral decreases without a fill.
  void request_margin_check(const Account& account) {
    if (safety_bounds_.get(account.portfolio).coarse_drift_limit != 0) safety_bounds_.mutate(account.portfolio) = {};
  }

  [[nodiscard]] AccountRisk compute_risk(const Account& account);
  // Returns a lower bound of the account's equity minus its positions' margin at `level`, or -1 if there is none. It
  // depends on the cache, so no result may depend on its value.
  template <typename Source>
  [[nodiscard]] Int128 estimate_surplus(const Source& source, const Account& account, MarginLevel level) const {
    if (account.has_position == 0) return account.collateral;
    return source.get(valuations_, account.portfolio)
        .estimate_surplus(account.collateral, level, markets_->get_drift(source));
  }
  // Returns whether the account's equity minus its positions' margin at `level` is at least `required`, which is not
  // negative.
  [[nodiscard]] bool has_free_equity(const Account& account, MarginLevel level, Int128 required) {
    if (estimate_surplus(kNewestLayer, account, level) >= required) return true;
    refresh_valuation(account);
    const Int128 deficit = required - estimate_surplus(kNewestLayer, account, level);
    return deficit <= 0 || (accept_margin_error_ && level == MarginLevel::initial &&
                            deficit <= compute_max_margin_error(account) && accept_margin_error_(account.portfolio));
  }
  // While it is set, accept_margin_error(portfolio) decides each failed check that the cache of a release up to 0.5.0
  // could have passed.
  void replay_margin_errors(std::function<bool(std::uint32_t)> accept_margin_error) {
    accept_margin_error_ = std::move(accept_margin_error);
  }

  // Advances `scan` while its budget is positive, and stops at an account that is below its maintenance margin.
  [[nodiscard]] std::optional<AccountId> find_shortfall(const Accounts& accounts, MarginScan& scan);

  // Before a margin question, and before a fill.
  void prefetch_valuations(const Accounts& accounts, const PrefetchBatch<AccountId>& ids) const;
  void prefetch_portfolios(const Accounts& accounts, const PrefetchBatch<AccountId>& ids) const;

 private:
  struct Valuation {
    // The sum of |size| * mark price at `drift`, plus that of the position after each fill since. Saturates.
    std::uint64_t exposure;
    Drift drift;
    AccountRisk risk;  // Without the collateral.

    void add_position(const Position& position, const LotValues& values);
    [[nodiscard]] Int128 estimate_surplus(Int128 collateral, MarginLevel level, Drift current_drift) const;
  };
  // While the drift is below the limit, the account has its maintenance margin and a pass reads nothing else of it.
  struct SafetyBound {
    static constexpr unsigned kDriftShift = 16;

    std::uint64_t coarse_drift_limit : 64 - kDriftShift;
    std::uint64_t visit_cost : kDriftShift;
  };
  static_assert(kMaxMarketCount < 1U << SafetyBound::kDriftShift);

  void refresh_valuation(const Account& account);
  // That cache could miss one second's increase of each stale market's initial margin.
  [[nodiscard]] Int128 compute_max_margin_error(const Account& account) const;
  // `account` has its maintenance margin by estimate_surplus().
  [[nodiscard]] Drift compute_safe_drift_limit(const Account& account) const;
  void prefetch_margin_checks(const Accounts& accounts, Slot slot, Drift coarse_drift, MarginScan& scan) const;
  // Returns those of `ids` whose cached valuations do not show their margin at `level`.
  PrefetchBatch<AccountId> prefetch_revaluations(const Accounts& accounts, PrefetchBatch<AccountId> ids,
                                                 MarginLevel level) const;

  Markets* markets_;
  const Positions* positions_;
  WorkCounts* work_;
  std::function<bool(std::uint32_t)> accept_margin_error_;
  HashedPool<Portfolio> portfolios_;
  state::DerivedTable<Valuation> valuations_;
  state::DerivedTable<SafetyBound> safety_bounds_;
};

}  // namespace furrow::frozen::exchange
