#pragma once

#include "exchange/forest.h"
#include "exchange/order_change.h"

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
  OrderExpiries(state::Store& store, std::uint32_t max_order_count);

  // Ignores an order without a good-till time. An added order has the highest id so far.
  void apply_change(const OrderChange& change);
  // Returns the first `max_count` expired orders, at most kMaxPrefetchBatchSize, by good-till time and then by id.
  [[nodiscard]] PrefetchBatch<Slot> list_expired_orders(UnixTimeMs time_ms, std::size_t max_count);

  void prefetch_changes(std::span<const OrderChange> changes) const;
  void rebuild_index(const HashedPool<Order>& orders);

 private:
  // Covers the orders added since the ring was last emptied. All zero if there are none.
  struct RingBounds {
    OrderId first_id;
    OrderId last_id;
    UnixTimeMs min_good_till_ms;
  };

  void add_order(const OrderChange& change);
  [[nodiscard]] bool is_in_ring(const OrderChange& change) const;
  void empty_ring();

  state::DerivedTable<RingBounds> ring_bounds_;
  state::DerivedTable<TreeEntry> ring_;  // An unused element has kNoSlot.
  Forest queue_;
};

}  // namespace furrow::exchange
