#pragma once

#include "exchange/order.h"
#include "exchange/order_links.h"
#include "exchange/rank_sets.h"
#include "exchange_api/config.h"
#include "exchange_api/queries.h"

namespace furrow::exchange {

// Numbers the sides of all books.
[[nodiscard]] constexpr TreeIndex get_side_index(MarketId market, Side side) {
  return (2U * market.value) + static_cast<std::uint32_t>(side);
}

// The best price of either side has the lowest rank. The function is its own inverse.
[[nodiscard]] constexpr std::uint32_t get_price_rank(Side side, Price price) {
  return side == Side::buy ? kMaxPrice.value - price.value : price.value;
}

struct BookSide {
  MarketId market;
  Side side{};
};

struct LevelKey {
  MarketId market;
  Side side{};
  Price price;
};

// The price levels and queues of all markets. It is derived from the orders: a queue is in order of order id.
class Books {
 public:
  struct Level {
    std::array<std::uint32_t, 2> quantity_words;  // The alignment of a Quantity would pad the record.
    TreeIndex side_index;
    Price price;
    std::uint32_t order_count;
    Slot first_order;
    Slot last_order;

    [[nodiscard]] Quantity get_quantity() const { return Quantity{std::bit_cast<std::uint64_t>(quantity_words)}; }
    void add_quantity(Quantity quantity) { set_lots(get_quantity().value + quantity.value); }
    void subtract_quantity(Quantity quantity) { set_lots(get_quantity().value - quantity.value); }
    void set_lots(std::uint64_t lots) { quantity_words = std::bit_cast<decltype(quantity_words)>(lots); }
  };
  static_assert(state::DerivedTable<Level>::kUnitSize == state::kCacheLineSize);

  Books(state::Store& store, const ExchangeConfig& config, const state::DerivedTable<OrderLinks>& links,
        const SeededHasher& hasher);

  // Adds `order` to the end of its level's queue.
  void append_order(Slot order, MarketId market, Side side, Price price, Quantity quantity);
  void reduce_order(Slot order, Quantity reduction) {
    Level& level = levels_.mutate(links_.get(order).level);
    level.subtract_quantity(reduction);
    record_change({level.side_index, get_price_rank(static_cast<Side>(level.side_index % 2), level.price)});
  }
  void remove_order(Slot order, MarketId market, Side side, Quantity quantity);

  [[nodiscard]] bool is_empty() const { return levels_.get_used_count() == 0; }
  // Returns a level with no orders and price 0 if the side is empty.
  [[nodiscard]] const Level& get_best_level(MarketId market, Side side) const {
    return levels_.get(best_levels_.get(get_side_index(market, side)));
  }

  // Returns whether an order on `side` at `price` would meet an order of this book.
  [[nodiscard]] bool is_crossed_by(MarketId market, Side side, Price price) const {
    const Price best_price = get_best_level(market, get_opposite_side(side)).price;
    return best_price.value != 0 && !is_more_aggressive(side, best_price, price);
  }

  // Until a level at `last_price` or a better one changes, is_watched() is true. Price 0 stands for the whole side.
  void watch_levels(BookSide book_side, Price last_price);
  void end_watch(BookSide book_side) { record_change({get_side_index(book_side.market, book_side.side), 0}); }
  [[nodiscard]] bool is_watched(BookSide book_side) const {
    return watched_end_ranks_.get(get_side_index(book_side.market, book_side.side)) != 0;
  }
  // Returns kNoSlot for the last order of a level.
  [[nodiscard]] Slot get_next_order(Slot order) const { return links_.get(order).next_order; }

  // Calls visit(order slot) in price-time priority until it returns false.
  template <typename Visitor>
  void visit_orders(MarketId market, Side side, Visitor&& visit) const {
    visit_levels({market, side, get_best_level(market, side).price}, [&](const Level& level) {
      Slot order = level.first_order;
      while (order != kNoSlot && visit(order)) order = links_.get(order).next_order;
      return order == kNoSlot;
    });
  }

  // Calls visit(level) from `first_level` towards worse prices until it returns false.
  template <typename Visitor>
  void visit_levels(const LevelKey& first_level, Visitor&& visit) const {
    visit_level_slots(kNewestLayer, make_key(first_level), [&](Slot slot) { return visit(levels_.get(slot)); });
  }

  [[nodiscard]] std::vector<BookLevel> list_levels(const state::View& view, MarketId market, Side side,
                                                   std::size_t depth) const;

  // For get_best_level() of both sides.
  void prefetch_best_levels(const PrefetchBatch<MarketId>& markets) const;
  // For visit_levels() of `count` levels from the best one.
  void prefetch_first_levels(std::span<const BookSide> sides, std::size_t count) const;
  void prefetch_appends(const PrefetchBatch<LevelKey>& keys) const;
  // keys[index] is the level of orders[index].
  void prefetch_removals(const PrefetchBatch<Slot>& orders, const PrefetchBatch<LevelKey>& keys) const;
  void prefetch_links(const PrefetchBatch<Slot>& orders) const { prefetch_writes(links_, orders); }

  // The task fills empty books with the orders that are not detached. Concurrent runs share the work, and each calls
  // `prepare_links` before it writes a link. `orders` outlives it.
  [[nodiscard]] std::function<void()> make_rebuild_task(const HashedPool<Order>& orders,
                                                        std::function<void()> prepare_links);

 private:
  using Key = RankSets::Key;

  [[nodiscard]] static Key make_key(const LevelKey& key) {
    return {get_side_index(key.market, key.side), get_price_rank(key.side, key.price)};
  }
  [[nodiscard]] std::uint32_t hash_key(Key key) const { return hasher_.hash_pair(key.set_index, key.rank); }
  template <typename Source>
  [[nodiscard]] Slot find_level(const Source& source, Key key) const {
    const std::uint32_t price = get_price_rank(static_cast<Side>(key.set_index % 2), Price{key.rank});
    return level_index_.find_slot(source, hash_key(key), [&](Slot slot) {
      const Level& level = source.get(levels_, slot);
      return level.side_index == key.set_index && level.price.value == price;
    });
  }
  template <typename Source, typename Visitor>
  void visit_level_slots(const Source& source, Key first_key, const Visitor& visit) const {
    ranks_.visit_ranks(source, first_key,
                       [&](std::uint32_t rank) { return visit(find_level(source, {first_key.set_index, rank})); });
  }
  void record_change(Key key) {
    if (key.rank < watched_end_ranks_.get(key.set_index)) watched_end_ranks_.mutate(key.set_index) = 0;
  }
  Slot add_level(Key key, Level level);
  // No level precedes `first_key`.
  void update_best_level(Key first_key);
  // Returns the slots of the levels.
  [[nodiscard]] std::vector<Slot> load_levels(TreeIndex side_index, const std::vector<Level>& levels);
  void load_queues(const std::vector<Level>& levels, std::span<const Slot> level_slots,
                   std::span<const TreeEntry> entries);

  SeededHasher hasher_;
  DerivedPool<Level> levels_;
  state::DerivedTable<OrderLinks> links_;                 // By order slot.
  state::DerivedTable<Slot> best_levels_;                 // By side index.
  state::DerivedTable<std::uint32_t> watched_end_ranks_;  // Likewise.
  HashIndex level_index_;
  RankSets ranks_;  // Of the levels, by side index.
};

}  // namespace furrow::exchange
