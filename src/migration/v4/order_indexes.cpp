#include "v4/order_indexes.h"

namespace furrow::frozen::exchange {

void ClientIdIndex::apply_change(const OrderChange& change) {
  const TreeEntry entry = make_entry(change.get_key(), change.slot);
  if (change.is_removal) return forest_.erase_entry(get_account_tree(change.account), entry);
  forest_.insert_entry(get_account_tree(change.account), entry);
}

PrefetchBatch<Forest::Search> ClientIdIndex::prefetch_lookups(const PrefetchBatch<ClientOrderKey>& keys) const {
  PrefetchBatch<Forest::Search> searches;
  for (const ClientOrderKey& key : keys) searches.push_back({make_entry(key), get_account_tree(key.account)});
  forest_.prefetch_searches(searches);
  return searches;
}

void ClientIdIndex::prefetch_changes(std::span<const OrderChange> changes) const {
  PrefetchBatch<ClientOrderKey> keys;
  for (const OrderChange& change : changes) {
    const bool has_hint = forest_.try_prefetch_leaf(get_account_tree(change.account), make_entry(change.get_key()));
    keys.push_back(change.get_key());
    keys.resize(keys.size() - (has_hint ? 1 : 0));
  }
  prefetch_lookups(keys);
}

void ClientIdIndex::rebuild_index(const HashedPool<Order>& orders) {
  forest_.load_account_entries(
      orders, [](const Order& order, Slot slot) { return make_entry({order.account, order.client_order_id}, slot); });
}

void MarketIndex::apply_change(const OrderChange& change) {
  if (change.is_removal) return forest_.erase_entry(get_account_tree(change.account), make_entry(change));
  forest_.insert_entry(get_account_tree(change.account), make_entry(change));
}

void MarketIndex::prefetch_changes(std::span<const OrderChange> changes) const {
  PrefetchBatch<Forest::Search> searches;
  for (const OrderChange& change : changes) searches.push_back({make_entry(change), get_account_tree(change.account)});
  forest_.prefetch_searches(searches);
}

void MarketIndex::rebuild_index(const HashedPool<Order>& orders, bool is_for_reduce_only_orders) {
  forest_.load_entries([&](const auto& add) {
    orders.visit_records([&](Slot slot, const Order& order) {
      if (!is_for_reduce_only_orders || order.is_reduce_only != 0)
        add(get_account_tree(order.account), make_entry(make_change(order, slot)));
    });
  });
}

void ExpiryIndex::apply_change(const OrderChange& change) {
  if (change.is_removal) {
    index_.erase_slot(hash_change(change), change.slot);
    if (change.has_expiry()) expiry_queue_.erase_entry(0, change.make_queue_entry());
  } else {
    if (change.has_expiry()) expiry_queue_.insert_entry(0, change.make_queue_entry());
    links_.mutate(change.slot).hash = hash_change(change);
    index_.insert_slot(change.slot, [&](Slot slot) { return links_.get(slot).hash; });
  }
}

std::vector<Slot> ExpiryIndex::list_expired_slots(UnixTimeMs end_ms, std::size_t max_count) const {
  const TreeEntry end_entry = make_expiry_entry(std::min(end_ms, kMaxTimeMs + 1), 0, kNoSlot);
  std::vector<Slot> slots;
  expiry_queue_.visit_entries(kNewestLayer, 0, {0, 0}, [&](TreeEntry entry) {
    const bool is_listed = entry < end_entry && slots.size() < max_count;
    if (is_listed) slots.push_back(entry.get_slot());
    return is_listed;
  });
  return slots;
}

PrefetchBatch<Slot> ExpiryIndex::prefetch_lookups(const PrefetchBatch<ClientOrderKey>& keys) const {
  PrefetchBatch<std::uint32_t> hashes;
  for (const ClientOrderKey key : keys) hashes.push_back(hash_key(key));
  return index_.prefetch_lookups(
      hashes, [](const PrefetchBatch<Slot>&) {},
      [&](std::size_t index, Slot slot) { return links_.get(slot).hash == hashes[index]; });
}

// The bucket of a new order is next to that of the previous one.
void ExpiryIndex::prefetch_changes(std::span<const OrderChange> changes) const {
  PrefetchBatch<Slot> slots;
  PrefetchBatch<std::uint32_t> hashes;
  PrefetchBatch<Forest::Search> searches;
  for (const OrderChange& change : changes) {
    links_.prefetch_for_write(change.slot);
    if (!change.is_removal && !change.is_recorded_cancel) continue;
    slots.push_back(change.slot);
    hashes.push_back(hash_change(change));
    if (!change.is_recorded_cancel && change.has_expiry()) searches.push_back({change.make_queue_entry()});
  }
  index_.prefetch_lookups(
      hashes, [](const PrefetchBatch<Slot>&) {}, [&](std::size_t index, Slot slot) { return slot == slots[index]; });
  expiry_queue_.prefetch_searches(searches);
}

}  // namespace furrow::frozen::exchange
