#pragma once

#include <boost/container/static_vector.hpp>

#include "migration/v1_genesis.h"
#include "migration/v1_records.h"

namespace furrow::migration::v1 {

// Records in the slots from 1. A released record is zero except for its first four bytes, which link the free list.
template <typename T>
struct Pool {
  struct Header {
    Slot last_slot;
    Slot first_free_slot;
    std::uint32_t used_count;
  };

  Pool(state::Store& store, std::uint64_t capacity) : records{store, capacity + 1}, header{store, 1} {}
  [[nodiscard]] const T& operator[](Slot slot) const { return records.get(slot); }
  [[nodiscard]] std::uint32_t get_count() const { return header.get(0).used_count; }

  state::HashedTable<T> records;
  state::HashedTable<Header> header;
};

// The trees of the index. Accounts are indexed by the slots of their owner keys, which are their ids plus 1.
namespace tree {
enum : std::uint8_t {
  owner_keys,
  cancel_all_deadlines,
  unfinished_cancel_alls,
  trade_keys,
  trade_keys_by_account,
  orders_by_id,
  orders_by_account,
  orders_by_expiry,
  cancels_by_account,
  cancels_by_expiry,
  positions_by_account,
  first_market_tree,
};
}  // namespace tree

// A book's orders in price-time priority.
[[nodiscard]] exchange::TreeIndex get_book_tree(MarketId market, Side side);
// A market's positions on `side`, with the most profitable entry price first.
[[nodiscard]] exchange::TreeIndex get_ranking_tree(MarketId market, Side side);

// The value and the margin of positions at the mark prices.
struct Valuation {
  Int128 unrealized_profit = 0;
  Int128 unsettled_funding = 0;
  Int128 initial_margin = 0;
  Int128 maintenance_margin = 0;

  [[nodiscard]] Int128 get_equity(const Account& account) const {
    return account.collateral + unrealized_profit - unsettled_funding;
  }
};

// The exchange's state in version 1. The order of the hashed tables is part of that version's state hash. The members
// are handles that never change, so readers on other threads share this object and pass a view as `source`.
class Tables {
 public:
  Tables(ExchangeConfig exchange_config, state::Store& store, std::uint64_t hash_seed);

  [[nodiscard]] MarketId get_end_market() const { return {static_cast<std::uint16_t>(config.markets.size())}; }

  // These keep the index current.
  template <typename T>
  Slot add_record(Pool<T>& pool, const T& record) {
    auto& header = pool.header.mutate(0);
    ++header.used_count;
    const Slot slot = header.first_free_slot != kNoSlot ? header.first_free_slot : ++header.last_slot;
    std::memcpy(&header.first_free_slot, &pool[slot], sizeof(Slot));
    pool.records.mutate(slot) = record;
    replace_keys({}, list_keys(record, slot), slot);
    return slot;
  }
  template <typename T>
  void replace_record(Pool<T>& pool, Slot slot, const T& record) {
    replace_keys(list_keys(pool[slot], slot), list_keys(record, slot), slot);
    pool.records.mutate(slot) = record;
  }
  template <typename T>
  void remove_record(Pool<T>& pool, Slot slot) {
    auto& header = pool.header.mutate(0);
    --header.used_count;
    replace_record(pool, slot, std::bit_cast<T>(std::array<Slot, sizeof(T) / sizeof(Slot)>{header.first_free_slot}));
    header.first_free_slot = slot;
  }
  void set_cancel_all(AccountId id, UnixTimeMs deadline_ms, bool is_unfinished);
  void rebuild_index();

  template <typename Source>
  [[nodiscard]] std::optional<AccountId> find_owner(const Source& source, const PublicKey& key) const {
    const Slot slot = index.find_slot(source, index.make_hashed_key(tree::owner_keys, key));
    return slot == kNoSlot ? std::nullopt : std::optional{AccountId{slot - 1}};
  }
  template <typename Source>
  [[nodiscard]] Slot find_trade_key(const Source& source, const PublicKey& key) const {
    return index.find_slot(source, index.make_hashed_key(tree::trade_keys, key));
  }
  template <typename Source>
  [[nodiscard]] std::optional<AccountId> find_trade_key_account(const Source& source, const PublicKey& key) const {
    const Slot slot = find_trade_key(source, key);
    return slot == kNoSlot ? std::nullopt : std::optional{source.get(trade_keys.records, slot).account};
  }

  // Returns at most `limit` records of the account `lower_bound.group`, from a tree by account.
  template <typename Source, typename T>
  [[nodiscard]] std::vector<T> list_account_records(const Source& source, const Pool<T>& pool,
                                                    const IndexKey& lower_bound, std::size_t limit = SIZE_MAX) const {
    std::vector<T> records;
    index.visit_slots(source, lower_bound, [&](Slot slot) {
      const T& record = source.get(pool.records, slot);
      if (record.account.value != lower_bound.group) return false;
      records.push_back(record);
      return records.size() < limit;
    });
    return records;
  }

  template <typename Source>
  [[nodiscard]] Price get_mark_price(const Source& source, MarketId market) const {
    const Price price = source.get(markets, market.value).oracle_price;
    return price != Price{} ? price : config.markets[market.value].initial_price;
  }

  template <typename Source>
  void add_valuation(const Source& source, const Position& position, Valuation& sum) const {
    const MarketConfig& market = config.markets[position.market_index];
    const Int128 mark_price = get_mark_price(source, get_market_id(position)).value;
    sum.unrealized_profit += (position.size * mark_price) - (get_sign(position.get_side()) * position.cost);
    sum.unsettled_funding +=
        apply_rate(position.size, source.get(markets, position.market_index).funding_index - position.funding_index);
    sum.initial_margin += get_magnitude(position.size) * apply_rate(mark_price, market.initial_margin_ppm);
    sum.maintenance_margin += get_magnitude(position.size) * apply_rate(mark_price, market.maintenance_margin_ppm);
  }
  template <typename Source>
  [[nodiscard]] std::vector<Position> list_positions(const Source& source, AccountId id) const {
    return list_account_records(source, positions, {tree::positions_by_account, id.value});
  }
  template <typename Source>
  [[nodiscard]] Valuation compute_valuation(const Source& source, AccountId id) const {
    Valuation valuation;
    for (const Position& position : list_positions(source, id)) add_valuation(source, position, valuation);
    return valuation;
  }

  // Equals compute_valuation() of the newest layer, through a cache that the next two methods keep current.
  [[nodiscard]] Valuation get_valuation(AccountId id);
  void replace_cached_position(const Position& old_position, const Position& position);
  // Call this when a mark price or a funding index changes.
  void invalidate_valuations() { ++price_change_count_.mutate(0); }

  const ExchangeConfig config;
  state::HashedTable<Globals> globals;
  state::HashedTable<Market> markets;
  state::HashedTable<OracleReport> reports;  // By market, then by oracle.
  state::HashedTable<FundingClock> funding_clock;
  state::HashedTable<Account> accounts;
  Pool<PublicKey> owner_keys;
  Pool<TradeKey> trade_keys;
  Pool<Order> orders;
  Pool<RecordedCancel> cancels;
  Pool<Position> positions;
  Pool<Portfolio> portfolios;
  Index index;

 private:
  struct CachedValuation {
    Valuation valuation;
    Int128 price_epoch;  // The entry is current if this is the price change count plus 1.
  };

  // A released record has no keys.
  using Keys = boost::container::static_vector<IndexKey, 4>;
  [[nodiscard]] Keys list_keys(const PublicKey& owner_key, Slot slot) const;
  [[nodiscard]] Keys list_keys(const TradeKey& trade_key, Slot slot) const;
  [[nodiscard]] static Keys list_keys(const Account& account, Slot slot);
  [[nodiscard]] static Keys list_keys(const Order& order, Slot slot);
  [[nodiscard]] static Keys list_keys(const RecordedCancel& cancel, Slot slot);
  [[nodiscard]] static Keys list_keys(const Position& position, Slot slot);
  [[nodiscard]] static Keys list_keys(const Portfolio& /*portfolio*/, Slot /*slot*/) { return {}; }
  void replace_keys(const Keys& old_keys, const Keys& keys, Slot slot);

  state::DerivedTable<std::uint64_t> price_change_count_;
  state::DerivedTable<CachedValuation> valuations_;  // By account.
};

}  // namespace furrow::migration::v1
