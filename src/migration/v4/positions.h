#pragma once

#include "v4/accounts.h"
#include "v4/markets.h"

namespace furrow::frozen::exchange {

struct Position {
  Int128 cost;          // Of the open lots; never negative.
  SignedQuantity size;  // 0 in a released slot.
  std::int64_t funding_index;
  AccountId account;
  std::uint32_t market_index;
  std::uint64_t base_lots;  // The least |size| since the last renewal, which is a fill that opens or doubles it.
  TradeId renewal_trade_id;
  UnixTimeMs increase_time_ms;  // Of the last fill that opened any lots.

  [[nodiscard]] bool is_used() const { return size != 0; }
  [[nodiscard]] MarketId get_market() const { return MarketId{static_cast<std::uint16_t>(market_index)}; }
  // The side of the trades that increase the position.
  [[nodiscard]] Side get_side() const { return size > 0 ? Side::buy : Side::sell; }
  [[nodiscard]] Int128 get_signed_cost() const { return size > 0 ? cost : -cost; }
  [[nodiscard]] Int128 compute_unrealized_profit(const LotValues& values) const {
    return (Int128{size} * values.mark_price) - get_signed_cost();
  }
  [[nodiscard]] Int128 compute_unsettled_funding(const LotValues& values) const {
    return apply_rate(size, values.funding_index - funding_index);
  }
};

// Returns how many lots a position of `size` can trade on `side` before it is 0.
[[nodiscard]] constexpr Quantity compute_reducible_quantity(SignedQuantity size, Side side) {
  return Quantity{static_cast<std::uint64_t>(std::max<SignedQuantity>(-get_sign(side) * size, 0))};
}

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
  Positions(state::Store& store, const ExchangeConfig& config);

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
    account_index_.visit_group(source, get_account_tree(account), account.value,
                               [&](Slot slot) { visit(source.get(positions_, slot)); });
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

  // A collision only costs a search, so this needs no secret.
  [[nodiscard]] static std::uint32_t hash_key(AccountId account, MarketId market) {
    return (account.value * 0x9E37'79B1U) + market.value;
  }
  [[nodiscard]] Slot find_slot(AccountId account, MarketId market) const;
  void append_to_list(TreeIndex side_index, Slot slot);
  void remove_from_list(TreeIndex side_index, Slot slot);

  HashedPool<Position> positions_;
  Forest account_index_;
  state::DerivedTable<Links> links_;      // By slot.
  state::DerivedTable<Slot> last_slots_;  // By side index.
  mutable SlotHints hints_;               // Only the store's thread uses them.
};

}  // namespace furrow::frozen::exchange
