#pragma once

#include "exchange/books.h"

namespace furrow::exchange {

// The cancelled or expired orders that a taker has skipped, and that await their removal.
//
// Detaching emits no event, happens once for each order, and is bounded by DetachBudget. Readers derive the books
// from events, so a detached order stays in their levels until its OrderCancelled.
class DetachedOrders {
 public:
  DetachedOrders(state::Store& store, const ExchangeConfig& config, const state::DerivedTable<OrderLinks>& links,
                 const SeededHasher& hasher)
      : levels_{store, config, links, hasher},
        priorities_{store, 2 * kMaxMarketCount, get_order_capacity(config.limits)} {}

  // `order` is in no other book.
  void insert_order(const Order& order, Slot slot) {
    levels_.append_order(slot, order.get_market(), order.get_side(), order.price, order.get_resting_quantity());
    priorities_.insert_entry(get_side_index(order.get_market(), order.get_side()), make_entry(order, slot));
  }
  void reduce_order(Slot slot, Quantity reduction) { levels_.reduce_order(slot, reduction); }
  void erase_order(const Order& order, Slot slot) {
    levels_.remove_order(slot, order.get_market(), order.get_side(), order.get_resting_quantity());
    priorities_.erase_entry(get_side_index(order.get_market(), order.get_side()), make_entry(order, slot));
  }

  // Its queues are in no defined order.
  [[nodiscard]] const Books& get_levels() const { return levels_; }
  // By price-time priority. The side has an order.
  [[nodiscard]] Slot get_first_order(MarketId market, Side side) const {
    return priorities_.find_first_entry(get_side_index(market, side)).value().get_slot();
  }

 private:
  [[nodiscard]] static TreeEntry make_entry(const Order& order, Slot slot) {
    return {get_price_rank(order.get_side(), order.price), order.id.value, slot};
  }

  Books levels_;
  Forest priorities_;  // One tree per side index.
};

}  // namespace furrow::exchange
