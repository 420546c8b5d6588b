#include "exchange/order_indexes.h"

namespace furrow::exchange {

namespace {

constexpr std::uint32_t kMaxRingSize = 1U << 21U;

}  // namespace

void MarketIndex::prefetch_entries(const HashedPool<Order>& orders, const PrefetchBatch<Slot>& slots) const {
  PrefetchBatch<Forest::Search> searches;
  for (const Slot slot : slots)
    searches.push_back({make_entry(orders.get(slot)), get_account_tree(orders.get(slot).account)});
  forest_.prefetch_searches(searches);
}

void MarketIndex::load_closing_orders(const HashedPool<Order>& orders) {
  forest_.load_entries([&](const auto& add) {
    orders.visit_records([&](Slot slot, const Order& order) {
      if (order.is_closing()) add(get_account_tree(order.account), make_entry(order, slot));
    });
  });
}

OrderIdIndex::OrderIdIndex(state::Store& store, const HashedPool<Order>& orders, const ExchangeLimits& limits,
                           const SeededHasher& hasher)
    : hasher_{hasher},
      orders_{orders},
      ring_size_{std::clamp<std::uint64_t>(std::bit_ceil(limits.max_orders), kIdsPerWord, kMaxRingSize)},
      ring_{store, ring_size_},
      resting_bits_{store, ring_size_ / kIdsPerWord},
      first_ring_id_{store, 1},
      index_{store, get_order_capacity(limits), hasher} {}

void OrderIdIndex::advance_ring(OrderId id) {
  const std::uint64_t new_first_id = ((id.value - ring_size_) | (kIdsPerWord - 1)) + 1;
  const std::uint64_t old_first_id = std::exchange(first_ring_id_.mutate(0), new_first_id);
  const std::uint64_t end_id = std::min(new_first_id, old_first_id + ring_size_);
  // An unaligned start, which a restore leaves, makes the last word wrap around to the first.
  for (OrderId first_id{old_first_id}; first_id.value < end_id;) {
    const std::uint64_t count = std::min(kIdsPerWord - (first_id.value % kIdsPerWord), end_id - first_id.value);
    const std::uint64_t mask = (UINT64_MAX >> (kIdsPerWord - count)) << (first_id.value % kIdsPerWord);
    std::uint64_t& word = resting_bits_.mutate(get_word_index(first_id));
    PrefetchBatch<OrderId> ids;
    for (std::uint64_t bits = std::exchange(word, word & ~mask) & mask; bits != 0; bits &= bits - 1)
      ids.push_back({first_id.value - (first_id.value % kIdsPerWord) + std::countr_zero(bits)});
    for (const OrderId old_id : ids) index_.prefetch_bucket(hash_id(old_id));
    for (const OrderId old_id : ids) index_.insert_slot(hash_id(old_id), ring_.get(get_ring_index(old_id)));
    first_id.value += count;
  }
}

void OrderIdIndex::rebuild_index() {
  OrderId max_id;
  index_.load_slots(orders_.get_used_count(), [&](const auto& add) {
    orders_.visit_records([&](Slot slot, const Order& order) {
      add(hash_id(order.id), slot);
      max_id = std::max(max_id, order.id);
    });
  });
  first_ring_id_.mutate(0) = max_id.value + 1;
}

}  // namespace furrow::exchange
