#include "exchange/order_indexes.h"

namespace furrow::exchange {
namespace {

TreeEntry make_queue_entry(const OrderChange& change) {
  return make_expiry_entry(change.good_till_ms, change.id.value, change.slot);
}

}  // namespace

void ClientIdIndex::apply_change(const OrderChange& change) {
  const ClientOrderKey key{change.account, change.client_order_id};
  if (change.is_removal) return erase_key(key);
  insert_slot(key, change.slot);
}

PrefetchBatch<Slot> ClientIdIndex::prefetch_lookups(const PrefetchBatch<ClientOrderKey>& keys) const {
  PrefetchBatch<Forest::Search> searches;
  for (const ClientOrderKey& key : keys) searches.push_back({make_entry(key), get_account_tree(key.account)});
  forest_.prefetch_searches(searches);
  PrefetchBatch<Slot> slots;
  for (const Forest::Search& search : searches) slots.push_back(search.slot);
  return slots;
}

void ClientIdIndex::prefetch_changes(std::span<const OrderChange> changes) const {
  PrefetchBatch<ClientOrderKey> keys;
  for (const OrderChange& change : changes) keys.push_back({change.account, change.client_order_id});
  prefetch_lookups(keys);
}

void OrderIdIndex::apply_change(const OrderChange& change) {
  if (change.is_removal) {
    index_.erase_slot(hash_id(change.id), change.slot);
    if (change.good_till_ms != 0) expiry_queue_.erase_entry(0, make_queue_entry(change));
  } else {
    if (change.good_till_ms != 0) expiry_queue_.insert_entry(0, make_queue_entry(change));
    links_.mutate(change.slot).hash = hash_id(change.id);
    index_.insert_slot(change.slot, [&](Slot slot) { return links_.get(slot).hash; });
  }
}

// Consecutive ids have adjacent buckets, and an addition usually reuses the slot of a recent removal.
void OrderIdIndex::prefetch_changes(std::span<const OrderChange> changes) const {
  PrefetchBatch<Slot> slots;
  PrefetchBatch<std::uint32_t> hashes;
  PrefetchBatch<Forest::Search> searches;
  for (const OrderChange& change : changes) {
    if (change.is_removal) {
      slots.push_back(change.slot);
      hashes.push_back(hash_id(change.id));
      if (change.good_till_ms != 0) searches.push_back({make_queue_entry(change)});
    } else {
      links_.prefetch_for_write(change.slot);
    }
  }
  index_.prefetch_lookups(
      hashes, [](const PrefetchBatch<Slot>&) {}, [&](std::size_t index, Slot slot) { return slot == slots[index]; });
  expiry_queue_.prefetch_searches(searches);
}

void OrderIdIndex::rebuild_index(const HashedPool<Order>& orders) {
  index_.load_slots(orders.get_used_count(), [&](const auto& add) {
    orders.visit_records([&](Slot slot, const Order& order) {
      links_.mutate(slot).hash = hash_id(order.id);
      add(hash_id(order.id), slot);
    });
  });
  expiry_queue_.load_entries([&](const auto& add) {
    orders.visit_records([&](Slot slot, const Order& order) {
      if (order.get_good_till_ms() != 0) add(0, make_queue_entry({OrderChange::Kind::addition, slot, order}));
    });
  });
}

}  // namespace furrow::exchange
