#pragma once

#include "v4/config.h"
#include "v4/forest.h"
#include "v4/order.h"
#include "v4/queries.h"

namespace furrow::frozen::exchange {

// Numbers the sides of all books.
[[nodiscard]] constexpr TreeIndex get_side_index(MarketId market, Side side) {
  return (2U * market.value) + static_cast<std::uint32_t>(side);
}

struct LevelKey {
  MarketId market;
  Side side{};
  Price price;
};

// The price levels and queues of all markets. It is derived from the orders: a queue is in order of order id.
class Books {
 public:
  struct Level {
    Quantity quantity;
    Price price;
    std::uint32_t order_count;
    Slot first_order;
    Slot last_order;
  };

  Books(state::Store& store, const ExchangeConfig& config);

  // Adds `order` to the end of its level's queue.
  void append_order(Slot order, MarketId market, Side side, Price price, Quantity quantity);
  void reduce_order(Slot order, Quantity reduction) {
    levels_.mutate(links_.get(order).level).quantity.value -= reduction.value;
  }
  void remove_order(Slot order, MarketId market, Side side, Quantity quantity);

  // Returns a level with no orders and price 0 if the side is empty.
  [[nodiscard]] const Level& get_best_level(MarketId market, Side side) const {
    return levels_.get(best_levels_.get(get_side_index(market, side)));
  }

  // Each returns a neighbor of `order` in its level, or kNoSlot.
  [[nodiscard]] Slot get_previous_order(Slot order) const { return links_.get(order).previous_order; }
  [[nodiscard]] Slot get_next_order(Slot order) const { return links_.get(order).next_order; }

  // Calls visit(order slot) in price-time priority until it returns false.
  template <typename Visitor>
  void visit_orders(MarketId market, Side side, Visitor&& visit) const {
    levels_by_price_.visit_entries(kNewestLayer, get_side_index(market, side), {0, 0}, [&](TreeEntry entry) {
      Slot order = levels_.get(entry.get_slot()).first_order;
      while (order != kNoSlot && visit(order)) order = links_.get(order).next_order;
      return order == kNoSlot;
    });
  }

  // Calls visit(level) from `first_level` towards worse prices until it returns false.
  template <typename Visitor>
  void visit_levels(const LevelKey& first_level, Visitor&& visit) const {
    const Forest::Search search = make_search(first_level);
    levels_by_price_.visit_entries(kNewestLayer, search.tree, search.key,
                                   [&](TreeEntry entry) { return visit(levels_.get(entry.get_slot())); });
  }

  [[nodiscard]] std::vector<BookLevel> list_levels(const state::View& view, MarketId market, Side side,
                                                   std::size_t depth) const;

  // For get_best_level() of both sides.
  void prefetch_best_levels(const PrefetchBatch<MarketId>& markets) const;
  void prefetch_appends(const PrefetchBatch<LevelKey>& keys) const;
  // keys[index] is the level of orders[index].
  void prefetch_removals(const PrefetchBatch<Slot>& orders, const PrefetchBatch<LevelKey>& keys) const;
  void prefetch_links(const PrefetchBatch<Slot>& orders) const { prefetch_writes(links_, orders); }

  // The tasks fill empty books, and can run concurrently. `orders` outlives them.
  [[nodiscard]] std::vector<std::function<void()>> list_rebuild_tasks(const HashedPool<Order>& orders);

 private:
  struct OrderLinks {
    Slot previous_order;
    Slot next_order;
    Slot level;
  };

  // The best price of either side has the lowest key.
  [[nodiscard]] static TreeEntry make_level_entry(Side side, Price price, Slot level = kNoSlot) {
    return {0, side == Side::buy ? kMaxPrice.value - price.value : price.value, level};
  }
  [[nodiscard]] static Forest::Search make_search(const LevelKey& key) {
    return {make_level_entry(key.side, key.price), get_side_index(key.market, key.side)};
  }
  void update_best_level(TreeIndex side_index);
  void load_side(TreeIndex side_index, const std::vector<Level>& levels, std::span<const TreeEntry> entries);

  DerivedPool<Level> levels_;
  state::DerivedTable<OrderLinks> links_;  // By order slot.
  state::DerivedTable<Slot> best_levels_;  // By side index.
  Forest levels_by_price_;                 // One tree per side index.
};

}  // namespace furrow::frozen::exchange
