#pragma once

#include "exchange/accounts.h"
#include "exchange/order_change.h"

// The indexes of resting orders that matching does not read. Each reads and writes only its own tables.
namespace furrow::exchange {

// By account and client order id. RecordedCancels has one too.
class ClientIdIndex {
 public:
  ClientIdIndex(state::Store& store, const ExchangeLimits& limits)
      : forest_{store, count_account_trees(limits.max_accounts), limits.max_orders} {}

  void insert_slot(ClientOrderKey key, Slot slot) {
    forest_.insert_entry(get_account_tree(key.account), make_entry(key, slot));
  }
  void erase_key(ClientOrderKey key) { forest_.erase_entry(get_account_tree(key.account), make_entry(key)); }
  void apply_change(const OrderChange& change);

  // Returns kNoSlot if there is no such order.
  template <typename Source>
  [[nodiscard]] Slot find_slot(const Source& source, ClientOrderKey key) const {
    return forest_.find_slot(source, get_account_tree(key.account), make_entry(key));
  }
  // Calls visit(slot) for the account's orders by client order id, from `first_key` until it returns false.
  template <typename Source, typename Visitor>
  void visit_slots(const Source& source, ClientOrderKey first_key, Visitor&& visit) const {
    forest_.visit_entries(source, get_account_tree(first_key.account), make_entry(first_key), [&](TreeEntry entry) {
      return entry.get_group() == first_key.account.value && visit(entry.get_slot());
    });
  }

  // Returns find_slot() of each key.
  PrefetchBatch<Slot> prefetch_lookups(const PrefetchBatch<ClientOrderKey>& keys) const;
  void prefetch_changes(std::span<const OrderChange> changes) const;
  template <typename Record>
  void rebuild_index(const HashedPool<Record>& records) {
    forest_.load_account_entries(records, [](const Record& record, Slot slot) {
      return make_entry({record.account, record.client_order_id}, slot);
    });
  }

 private:
  [[nodiscard]] static TreeEntry make_entry(ClientOrderKey key, Slot slot = kNoSlot) {
    return {key.account.value, key.id.value, slot};
  }

  Forest forest_;
};

// By order id, and by good-till time and order id.
class OrderIdIndex {
 public:
  OrderIdIndex(state::Store& store, const ExchangeLimits& limits, const SeededHasher& hasher)
      : hasher_{hasher},
        index_{store, limits.max_orders},
        links_{index_.get_links()},
        expiry_queue_{store, 1, limits.max_orders} {}

  void apply_change(const OrderChange& change);

  // Returns kNoSlot if there is no such order.
  template <typename Source>
  [[nodiscard]] Slot find_slot(const Source& source, const HashedPool<Order>& orders, OrderId id) const {
    return index_.find_slot(source, hash_id(id), [&](Slot slot) { return source.get(orders, slot).id == id; });
  }
  // Returns the first `max_count` expired orders, at most kMaxPrefetchBatchSize, by good-till time and then by id.
  [[nodiscard]] PrefetchBatch<Slot> list_expired_orders(UnixTimeMs time_ms, std::size_t max_count) const {
    return list_expired_slots(expiry_queue_, time_ms + 1, max_count);
  }

  void prefetch_changes(std::span<const OrderChange> changes) const;
  void prefetch_free_slots(const PrefetchBatch<Slot>& slots) const { prefetch_writes(links_, slots); }
  void rebuild_index(const HashedPool<Order>& orders);

 private:
  struct Link {
    Slot next_in_bucket;
    std::uint32_t hash;  // For the split of a bucket, which cannot read the orders.
  };

  [[nodiscard]] std::uint32_t hash_id(OrderId id) const { return hasher_.hash_sequence_number(id.value); }

  SeededHasher hasher_;
  HashIndex<Link> index_;
  state::DerivedTable<Link> links_;
  Forest expiry_queue_;
};

}  // namespace furrow::exchange
