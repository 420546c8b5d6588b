#include "exchange/expiry_queue.h"

namespace furrow::exchange {
namespace {

// By default the blocks of this time sort 600,000 orders, so that the block of their expiry has none left to sort.
constexpr std::uint64_t kLookAheadSeconds = 3;

std::uint64_t get_second(const Order& order) { return order.get_good_till_ms() / kSecondMs; }

TreeEntry make_entry(const Order& order, Slot slot) {
  return make_expiry_entry(order.get_good_till_ms(), order.id.value, slot);
}

}  // namespace

ExpiryQueue::ExpiryQueue(state::Store& store, const HashedPool<Order>& orders,
                         const state::DerivedTable<OrderLinks>& links, std::uint32_t order_capacity)
    : orders_{orders},
      links_{links},
      wheel_{store, kWheelSeconds, order_capacity},
      first_second_{store, 1},
      tree_{store, 1, order_capacity} {}

void ExpiryQueue::insert_order(const Order& order, Slot slot) {
  const std::uint64_t second = get_second(order);
  if (second - first_second_.get(0) >= kWheelSeconds) return tree_.insert_entry(0, make_entry(order, slot));
  links_.mutate(slot).expiry_position = wheel_.append_slot(second % kWheelSeconds, slot);
}

void ExpiryQueue::erase_order(const Order& order, Slot slot) {
  if (links_.get(slot).expiry_position == 0) return tree_.erase_entry(0, make_entry(order, slot));
  wheel_.erase_slot(get_second(order) % kWheelSeconds, std::exchange(links_.mutate(slot).expiry_position, 0));
}

void ExpiryQueue::sort_orders(std::uint64_t last_second, std::size_t max_count) {
  std::uint64_t second = first_second_.get(0);
  if (second > last_second) return;
  const std::uint64_t end_second = std::min(last_second + 1, second + kWheelSeconds);
  for (std::size_t count = 0; second < end_second && count < max_count;) {
    const PrefetchBatch<Slot> slots = wheel_.list_oldest_slots(second % kWheelSeconds);
    if (slots.empty()) ++second;
    prefetch_reads(orders_, slots);
    prefetch_writes(links_, slots);
    for (const Slot slot : slots) {
      erase_order(orders_.get(slot), slot);
      tree_.insert_entry(0, make_entry(orders_.get(slot), slot));
    }
    count += slots.size();
  }
  first_second_.mutate(0) = second == end_second ? last_second + 1 : second;
}

std::vector<Slot> ExpiryQueue::list_expired_orders(UnixTimeMs time_ms, std::size_t max_count) {
  sort_orders(time_ms / kSecondMs, SIZE_MAX);
  sort_orders((time_ms / kSecondMs) + kLookAheadSeconds, max_count);
  const TreeEntry end_entry = make_expiry_entry(std::min(time_ms + 1, kMaxTimeMs + 1), 0, kNoSlot);
  std::vector<Slot> slots;
  tree_.visit_entries(kNewestLayer, 0, {0, 0}, [&](TreeEntry entry) {
    const bool is_listed = entry < end_entry && slots.size() < max_count;
    if (is_listed) slots.push_back(entry.get_slot());
    return is_listed;
  });
  return slots;
}

void ExpiryQueue::prefetch_erasures(const PrefetchBatch<Slot>& slots) const {
  PrefetchBatch<Forest::Search> searches;
  for (const Slot slot : slots) {
    const SlotLists::Position position = links_.get(slot).expiry_position;
    wheel_.prefetch_erasure(position);
    if (position == 0 && orders_.get(slot).good_till_ms != 0) searches.push_back({make_entry(orders_.get(slot), slot)});
  }
  if (!searches.empty()) tree_.prefetch_searches(searches);
}

void ExpiryQueue::rebuild_index() {
  tree_.load_entries([&](const auto& add) {
    orders_.visit_records([&](Slot slot, const Order& order) {
      if (order.good_till_ms != 0) add(0, make_entry(order, slot));
    });
  });
}

}  // namespace furrow::exchange
