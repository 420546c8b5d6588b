#pragma once

#include "v4/orders.h"
#include "v4/record_conversion.h"

namespace furrow::frozen::rules {

// What one lot of a market is worth and needs as margin.
struct LotValues {
  std::int64_t mark_price;
  std::int64_t initial_margin;
  std::int64_t maintenance_margin;
  std::int64_t funding_index;
  Amount min_position_margin;
  std::int64_t is_stale;

  bool operator==(const LotValues&) const = default;
  // What one lot of an order reserves: `rate_ppm` of its value, plus its loss against the mark price.
  [[nodiscard]] std::uint32_t compute_order_margin(Side side, Price price, std::int64_t rate_ppm) const {
    const std::int64_t loss = std::max<std::int64_t>(get_sign(side) * (price.value - mark_price), 0);
    return static_cast<std::uint32_t>(loss + apply_rate(std::max<std::int64_t>(price.value, mark_price), rate_ppm));
  }
};

// The bytes of the next three records are part of the state hash of versions 1 and 2.

struct OracleReport {
  UnixTimeMs publish_time_ms;
  std::uint64_t price;  // 0 until the first report.

  [[nodiscard]] bool is_current(UnixTimeMs time_ms, std::uint32_t max_age_ms) const {
    return price != 0 && publish_time_ms + max_age_ms >= time_ms;
  }
};

struct Position {
  Int128 cost;          // Of the open lots; never negative.
  SignedQuantity size;  // 0 in a released slot.
  std::int64_t funding_index;
  AccountId account;
  std::uint32_t market_index;
  std::uint64_t entry_price;  // cost / |size|, rounded down.

  [[nodiscard]] bool is_used() const { return size != 0; }
  [[nodiscard]] MarketId get_market() const { return {static_cast<std::uint16_t>(market_index)}; }
  [[nodiscard]] Side get_side() const { return size > 0 ? Side::buy : Side::sell; }
  [[nodiscard]] Int128 compute_profit(const LotValues& values) const {
    return (Int128{size} * values.mark_price) - (get_sign(get_side()) * cost);
  }
  [[nodiscard]] Int128 compute_funding(const LotValues& values) const {
    return apply_rate(size, values.funding_index - funding_index);
  }
  // Trades `size_change` lots at `price`, and returns the realized profit. Does not update entry_price.
  Int128 apply_trade(SignedQuantity size_change, Price price);
};

// It exists from an account's first fill.
struct Portfolio {
  Height last_fill_height;
  Height previous_fill_height;
  AccountId account;
  std::uint32_t position_count;
};

struct Risk {
  Int128 equity = 0;
  Int128 initial_margin = 0;
  Int128 maintenance_margin = 0;
  Int128 exposure = 0;  // The sum of |size| * mark price.

  // A `sign` of -1 subtracts.
  void add_size(SignedQuantity size, const LotValues& values, int sign = 1);
  void add_position(const Position& position, const LotValues& values, int sign = 1);
};

// The accounts, orders and positions, whose hashed tables are the same in versions 1 and 2. The members are handles
// that never change, so readers on other threads share this object and pass a view as `source`.
class Ledger {
 public:
  // `capacities` gives the number of markets and the sizes of the tables, which no upgrade changes.
  Ledger(state::Store& store, const exchange::ExchangeConfig& capacities, const SeededHasher& hasher);

  void rebuild_ledger_indexes();
  // Adds the accounts, positions, orders and recorded cancels of the newest layer.
  void export_ledger(StateRecords& records) const;

  // Call it after each change of a mark price, a margin or a funding index. `values` is by market.
  void set_lot_values(std::span<const LotValues> values);
  template <typename Source = NewestLayer>
  [[nodiscard]] decltype(auto) get_lot_values(MarketId market, const Source& source = {}) const {
    return source.get(lot_values_, market.value);
  }

  // The size is 0 if the account has no position in `market`.
  [[nodiscard]] const Position& get_position(AccountId id, MarketId market) const {
    return positions.get(find_position(id, market));
  }
  // By market.
  template <typename Source = NewestLayer>
  [[nodiscard]] std::vector<Position> list_positions(AccountId id, const Source& source = {}) const {
    std::vector<Position> result;
    positions_by_account_.visit_group(source, get_account_tree(id), id.value,
                                      [&](Slot slot) { result.push_back(source.get(positions, slot)); });
    return result;
  }
  // Calls visit(position), from the most profitable entry price and then by account, until it returns false.
  template <typename Visitor>
  void visit_market_positions(MarketId market, Side side, const Visitor& visit) const {
    positions_by_entry_price_.visit_entries(kNewestLayer, get_side_index(market, side), {0, 0},
                                            [&](TreeEntry entry) { return visit(positions.get(entry.get_slot())); });
  }
  // Adds, replaces or removes the position, and sets its entry_price.
  void store_position(AccountHandle account, Position position);
  // Creates it if the account has none.
  Portfolio& mutate_portfolio(AccountHandle account);

  // Takes constant time, except for the first call for an account after set_lot_values().
  [[nodiscard]] Risk compute_risk(AccountId id);
  void debit_account(AccountHandle account, Int128 amount);
  // Returns the first portfolio from `slot` to `last_slot` whose account is below its maintenance margin, or kNoSlot.
  [[nodiscard]] Slot find_shortfall(Slot slot, Slot last_slot);

  const MarketId end_market;  // One past the last.
  Accounts accounts;
  Orders orders;
  HashedPool<Position> positions;
  HashedPool<Portfolio> portfolios;

 private:
  // A bound on how far all markets have moved. Each set_lot_values() adds the largest change of a lot's value plus its
  // maintenance margin, as a fraction of its mark price.
  using Drift = std::uint64_t;

  struct CachedRisk {
    Risk risk;  // Without the collateral.
    Int128 drift;
  };

  [[nodiscard]] Slot find_position(AccountId id, MarketId market) const {
    return positions_by_account_.find_slot(kNewestLayer, get_account_tree(id), {id.value, market.value});
  }
  void reset_drift_limit(Slot slot);
  // Returns false if the account is below its maintenance margin.
  [[nodiscard]] bool try_renew_drift_limit(Slot slot);

  Forest positions_by_account_;
  Forest positions_by_entry_price_;  // One tree per side index.
  state::DerivedTable<LotValues> lot_values_;
  state::DerivedTable<Drift> drift_;
  // Both are by portfolio. While the drift is below its limit, an account is known to have its maintenance margin.
  state::DerivedTable<CachedRisk> risks_;
  state::DerivedTable<Drift> drift_limits_;
  state::DerivedTable<Drift> group_drift_limits_;  // At most the limit of each portfolio in a group of slots.
};

// Returns how many lots a position of `size` can trade on `side` before it is 0.
[[nodiscard]] constexpr std::uint64_t count_reducible_lots(SignedQuantity size, Side side) {
  return std::max<SignedQuantity>(-get_sign(side) * size, 0);
}

}  // namespace furrow::frozen::rules
