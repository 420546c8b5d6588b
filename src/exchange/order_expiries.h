#pragma once

#include "exchange/forest.h"
#include "exchange/order.h"

namespace furrow::exchange {

// Orders by a time up to kMaxTimeMs, then by the low 48 bits of a sequence number.
[[nodiscard]] constexpr TreeEntry make_expiry_entry(UnixTimeMs time_ms, std::uint64_t number, Slot slot) {
  return {static_cast<std::uint32_t>(time_ms >> 16U), (time_ms << 48U) | (number & ((1ULL << 48U) - 1)), slot};
}

// The derived index of the orders that have a good-till time.
//
// Most such orders are cancelled long before it, so a new one waits in a ring, at its id modulo the ring's size. It
// moves to the sorted queue only when a later order needs its element, or when an order in the ring may have expired.
class OrderExpiries {
 public:
  OrderExpiries(state::Store& store, const HashedPool<Order>& orders, std::uint32_t max_order_count);

  // Both ignore an order without a good-till time. An added order has the highest id so far.
  void add_order(Slot slot, const Order& order);
  void remove_order(Slot slot, const Order& order);
  // Returns the first `max_count` expired orders, at most kMaxPrefetchBatchSize, by good-till time and then by id.
  [[nodiscard]] PrefetchBatch<Slot> list_expired_orders(UnixTimeMs time_ms, std::size_t max_count);

  void prefetch_removals(const PrefetchBatch<Slot>& slots) const;
  void rebuild_index();

 private:
  // Covers the orders added since the ring was last emptied. All zero if there are none.
  struct RingBounds {
    OrderId first_id;
    OrderId last_id;
    UnixTimeMs min_good_till_ms;
  };

  void enqueue_order(Slot slot);
  void empty_ring();

  HashedPool<Order> orders_;
  state::DerivedTable<RingBounds> ring_bounds_;
  state::DerivedTable<Slot> ring_;
  Forest queue_;
};

}  // namespace furrow::exchange
