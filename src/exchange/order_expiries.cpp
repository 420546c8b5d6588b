#include "exchange/order_expiries.h"

namespace furrow::exchange {
namespace {

// Half a second of orders at 1,000,000 actions per second. It also bounds the work of emptying the ring.
constexpr std::uint64_t kRingSize = 1U << 18U;

std::uint64_t get_ring_index(OrderId id) { return id.value % kRingSize; }

TreeEntry make_queue_entry(const Order& order, Slot slot) {
  return make_expiry_entry(order.get_good_till_ms(), order.id.value, slot);
}

}  // namespace

OrderExpiries::OrderExpiries(state::Store& store, const HashedPool<Order>& orders, std::uint32_t max_order_count)
    : orders_{orders}, ring_bounds_{store, 1}, ring_{store, kRingSize}, queue_{store, 1, max_order_count} {}

void OrderExpiries::add_order(Slot slot, const Order& order) {
  const UnixTimeMs good_till_ms = order.get_good_till_ms();
  if (good_till_ms == 0) return;
  RingBounds& bounds = ring_bounds_.mutate(0);
  if (bounds.min_good_till_ms == 0) bounds = {order.id, order.id, good_till_ms};
  bounds.last_id = order.id;
  bounds.min_good_till_ms = std::min(bounds.min_good_till_ms, good_till_ms);
  const Slot old_slot = std::exchange(ring_.mutate(get_ring_index(order.id)), slot);
  if (old_slot != kNoSlot) enqueue_order(old_slot);
  constexpr std::uint64_t kPrefetchDistance = 32;
  ring_.prefetch_for_write(get_ring_index(order.id + kPrefetchDistance));
}

void OrderExpiries::remove_order(Slot slot, const Order& order) {
  if (order.get_good_till_ms() == 0) return;
  if (ring_.get(get_ring_index(order.id)) == slot) {
    ring_.mutate(get_ring_index(order.id)) = kNoSlot;
  } else {
    queue_.erase_entry(0, make_queue_entry(order, slot));
  }
}

void OrderExpiries::enqueue_order(Slot slot) { queue_.insert_entry(0, make_queue_entry(orders_.get(slot), slot)); }

void OrderExpiries::empty_ring() {
  const RingBounds bounds = std::exchange(ring_bounds_.mutate(0), {});
  const OrderId end_id = std::min(bounds.last_id + 1, bounds.first_id + kRingSize);
  for (OrderId id = bounds.first_id; id < end_id;) {
    PrefetchBatch<Slot> slots;
    for (; id < end_id && slots.size() < kPrefetchActionCount; ++id.value) {
      if (ring_.get(get_ring_index(id)) != kNoSlot)
        slots.push_back(std::exchange(ring_.mutate(get_ring_index(id)), kNoSlot));
    }
    prefetch_reads(orders_, slots);
    for (const Slot slot : slots) enqueue_order(slot);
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

void OrderExpiries::prefetch_removals(const PrefetchBatch<Slot>& slots) const {
  PrefetchBatch<Slot> expiring_slots;
  for (const Slot slot : slots) {
    if (const Order& order = orders_.get(slot); order.get_good_till_ms() != 0) {
      ring_.prefetch_for_write(get_ring_index(order.id));
      expiring_slots.push_back(slot);
    }
  }
  PrefetchBatch<Forest::Search> searches;
  for (const Slot slot : expiring_slots) {
    const Order& order = orders_.get(slot);
    if (ring_.get(get_ring_index(order.id)) != slot) searches.push_back({make_queue_entry(order, slot)});
  }
  queue_.prefetch_searches(searches);
}

void OrderExpiries::rebuild_index() {
  queue_.load_entries([&](const auto& add) {
    orders_.visit_records([&](Slot slot, const Order& order) {
      if (order.get_good_till_ms() != 0) add(0, make_queue_entry(order, slot));
    });
  });
}

}  // namespace furrow::exchange
