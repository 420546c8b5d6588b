#pragma once

#include "exchange/accounts.h"
#include "exchange/hash_index.h"
#include "exchange/markets.h"

namespace furrow::exchange {

// Returns how many lots a position of `size` can trade on `side` before it is 0.
[[nodiscard]] constexpr Quantity compute_reducible_quantity(SignedQuantity size, Side side) {
  return Quantity{static_cast<std::uint64_t>(std::max<SignedQuantity>(-get_sign(side) * size, 0))};
}

// Returns max_positions, or less if kPositionTable would otherwise lack a slot for the position of each resting order.
[[nodiscard]] std::uint32_t get_position_limit(const ExchangeLimits& limits);

// One party's side of a fill.
struct Trade {
  AccountId account;
  MarketId market;
  SignedQuantity size_change = 0;
  Price price;
  UnixTimeMs time_ms = 0;
  TradeId id;
};

// The effect of one fill on one position.
struct PositionChange {
  Position old_position;
  Position new_position;
  Int128 realized_profit;
  Int128 funding_payment;
};

// The open positions, indexed by account, and in each market by their last renewal.
class Positions {
 public:
  Positions(state::Store& store, const ExchangeConfig& config, const SeededHasher& hasher);

  [[nodiscard]] std::uint32_t get_count() const { return positions_.get_used_count(); }
  // The result has size 0 if there is no such position.
  [[nodiscard]] const Position& get_position(AccountId account, MarketId market) const {
    return positions_.get(find_slot(account, market));
  }
  [[nodiscard]] SignedQuantity get_size(AccountId account, MarketId market) const {
    return get_position(account, market).size;
  }
  [[nodiscard]] Quantity get_reducible_quantity(AccountId account, MarketId market, Side side) const {
    return compute_reducible_quantity(get_size(account, market), side);
  }

  // Calls visit(position) by market.
  template <typename Source, typename Visitor>
  void visit_positions(const Source& source, AccountId account, Visitor&& visit) const {
    visit_position_slots(source, account, [&](Slot /*slot*/, const Position& position) { visit(position); });
  }
  // Likewise with visit(slot, position).
  template <typename Source, typename Visitor>
  void visit_position_slots(const Source& source, AccountId account, const Visitor& visit) const {
    account_index_.visit_group(source, get_account_tree(account), account.value,
                               [&](Slot slot) { visit(slot, source.get(positions_, slot)); });
  }
  // Returns the position on `side` with the latest renewal. The market has open interest.
  [[nodiscard]] const Position& get_newest_position(MarketId market, Side side) const {
    return positions_.get(last_slots_.get(get_side_index(market, side)));
  }

  // Also settles the position's funding.
  [[nodiscard]] PositionChange apply_trade(const Trade& trade, const LotValues& values);
  // `slot` holds change.old_position, or is kNoSlot for a new position.
  void store_position(Slot slot, const PositionChange& change);

  void prefetch_trades(const PrefetchBatch<Trade>& trades) const;
  // For visit_positions().
  void prefetch_positions(const PrefetchBatch<AccountId>& accounts) const;

  void rebuild_indexes();

 private:
  // The positions of one side of a market form a list, in the order of their last renewal.
  struct Links {
    Slot previous;
    Slot next;
  };

  [[nodiscard]] std::uint32_t hash_key(AccountId account, MarketId market) const {
    return hasher_.hash_pair(account.value, market.value);
  }
  [[nodiscard]] Slot find_slot(AccountId account, MarketId market) const;
  void append_to_list(TreeIndex side_index, Slot slot);
  void remove_from_list(TreeIndex side_index, Slot slot);

  SeededHasher hasher_;
  HashedPool<Position> positions_;
  HashIndex index_;  // By account and market.
  Forest account_index_;
  state::DerivedTable<Links> links_;      // By slot.
  state::DerivedTable<Slot> last_slots_;  // By side index.
};

}  // namespace furrow::exchange
