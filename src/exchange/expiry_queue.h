#pragma once

#include "exchange/forest.h"
#include "exchange/order_links.h"

namespace furrow::exchange {

// The orders with a good-till time, by that time and then by id.
//
// Most are removed before they expire. An order therefore waits in a timer wheel, in the unsorted list of its second,
// and moves into a tree only shortly before it is due. One that is beyond the wheel starts in the tree.
class ExpiryQueue {
 public:
  static constexpr std::uint32_t kWheelSeconds = 4'096;

  ExpiryQueue(state::Store& store, const HashedPool<Order>& orders, const state::DerivedTable<OrderLinks>& links,
              std::uint32_t order_capacity);

  void insert_order(const Order& order, Slot slot);
  void erase_order(const Order& order, Slot slot);
  // Returns up to `max_count` orders. It also moves about as many that will soon expire into the tree.
  [[nodiscard]] std::vector<Slot> list_expired_orders(UnixTimeMs time_ms, std::size_t max_count);

  // It reads the orders and their links.
  void prefetch_erasures(const PrefetchBatch<Slot>& slots) const;
  void rebuild_index();

 private:
  // Moves the orders up to `last_second` into the tree, and stops after the batch that reaches `max_count`.
  void sort_orders(std::uint64_t last_second, std::size_t max_count);

  HashedPool<Order> orders_;
  state::DerivedTable<OrderLinks> links_;
  SlotLists wheel_;                                  // By second, modulo kWheelSeconds.
  state::DerivedTable<std::uint64_t> first_second_;  // Of the wheel.
  Forest tree_;
};

}  // namespace furrow::exchange
