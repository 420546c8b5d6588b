#include "exchange/order_expiries.h"

namespace furrow::exchange {
namespace {

// Half a second of orders at 1,000,000 actions per second. It also bounds the work of emptying the ring.
constexpr std::uint64_t kRingSize = 1U << 18U;

std::uint64_t get_ring_index(OrderId id) { return id.value % kRingSize; }

TreeEntry make_queue_entry(const OrderChange& change) {
  return make_expiry_entry(change.good_till_ms, change.id.value, change.slot);
}

constexpr TreeEntry kUnusedElement{0, 0, kNoSlot};

}  // namespace

OrderExpiries::OrderExpiries(state::Store& store, std::uint32_t max_order_count)
    : ring_bounds_{store, 1}, ring_{store, kRingSize}, queue_{store, 1, max_order_count} {}

void OrderExpiries::apply_change(const OrderChange& change) {
  if (change.good_till_ms == 0) return;
  if (!change.is_removal) {
    add_order(change);
  } else if (is_in_ring(change)) {
    ring_.mutate(get_ring_index(change.id)) = kUnusedElement;
  } else {
    queue_.erase_entry(0, make_queue_entry(change));
  }
}

void OrderExpiries::add_order(const OrderChange& change) {
  const UnixTimeMs good_till_ms = change.good_till_ms;
  RingBounds& bounds = ring_bounds_.mutate(0);
  if (bounds.min_good_till_ms == 0) bounds = {change.id, change.id, good_till_ms};
  bounds.last_id = change.id;
  bounds.min_good_till_ms = std::min(bounds.min_good_till_ms, good_till_ms);
  const TreeEntry old_entry = std::exchange(ring_.mutate(get_ring_index(change.id)), make_queue_entry(change));
  if (old_entry != kUnusedElement) queue_.insert_entry(0, old_entry);
  constexpr std::uint64_t kPrefetchDistance = 32;
  ring_.prefetch_for_write(get_ring_index(change.id + kPrefetchDistance));
}

bool OrderExpiries::is_in_ring(const OrderChange& change) const {
  return ring_.get(get_ring_index(change.id)).get_slot() == change.slot;
}

void OrderExpiries::empty_ring() {
  const RingBounds bounds = std::exchange(ring_bounds_.mutate(0), {});
  const OrderId end_id = std::min(bounds.last_id + 1, bounds.first_id + kRingSize);
  for (OrderId id = bounds.first_id; id < end_id; ++id.value) {
    if (ring_.get(get_ring_index(id)) == kUnusedElement) continue;
    queue_.insert_entry(0, std::exchange(ring_.mutate(get_ring_index(id)), kUnusedElement));
  }
}

PrefetchBatch<Slot> OrderExpiries::list_expired_orders(UnixTimeMs time_ms, std::size_t max_count) {
  const UnixTimeMs min_ring_time_ms = ring_bounds_.get(0).min_good_till_ms;
  if (min_ring_time_ms != 0 && min_ring_time_ms <= time_ms) empty_ring();
  const TreeEntry last_entry = make_expiry_entry(std::min(time_ms, kMaxTimeMs), UINT64_MAX, UINT32_MAX);
  PrefetchBatch<Slot> slots;
  queue_.visit_entries(kNewestLayer, 0, {0, 0}, [&](TreeEntry entry) {
    if (slots.size() == max_count || last_entry < entry) return false;
    slots.push_back(entry.get_slot());
    return true;
  });
  return slots;
}

void OrderExpiries::prefetch_changes(std::span<const OrderChange> changes) const {
  PrefetchBatch<const OrderChange*> removals;
  for (const OrderChange& change : changes) {
    if (change.good_till_ms == 0 || !change.is_removal) continue;
    ring_.prefetch_for_write(get_ring_index(change.id));
    removals.push_back(&change);
  }
  PrefetchBatch<Forest::Search> searches;
  for (const OrderChange* removal : removals) {
    if (!is_in_ring(*removal)) searches.push_back({make_queue_entry(*removal)});
  }
  queue_.prefetch_searches(searches);
}

void OrderExpiries::rebuild_index(const HashedPool<Order>& orders) {
  queue_.load_entries([&](const auto& add) {
    orders.visit_records([&](Slot slot, const Order& order) {
      if (order.get_good_till_ms() != 0) add(0, make_queue_entry({OrderChange::Kind::addition, slot, order}));
    });
  });
}

}  // namespace furrow::exchange
