#pragma once

#include "v4/order_change.h"

// Indexes that follow OrderChange records. Each reads and writes only its own tables.
namespace furrow::frozen::exchange {

// The resting orders by account and client order id.
class ClientIdIndex {
 public:
  ClientIdIndex(state::Store& store, const ExchangeLimits& limits)
      : forest_{store, count_account_trees(limits.max_accounts), limits.max_orders, kHintCount} {}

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

  // The slot of each result is find_slot() of its key.
  PrefetchBatch<Forest::Search> prefetch_lookups(const PrefetchBatch<ClientOrderKey>& keys) const;
  void prefetch_changes(std::span<const OrderChange> changes) const;
  void rebuild_index(const HashedPool<Order>& orders);

 private:
  // On several threads, a key's update follows its lookup by thousands of actions.
  static constexpr std::size_t kHintCount = 1U << 14U;

  [[nodiscard]] static TreeEntry make_entry(ClientOrderKey key, Slot slot = kNoSlot) {
    return {key.account.value, key.id.value, slot};
  }

  Forest forest_;
};

// Resting orders by account, market and the low bits of the order id.
class MarketIndex {
 public:
  MarketIndex(state::Store& store, const ExchangeLimits& limits)
      : forest_{store, count_account_trees(limits.max_accounts), limits.max_orders} {}

  void apply_change(const OrderChange& change);

  // Calls visit(slot) for the account's orders in `market` by order id, from `first_id` until it returns false.
  template <typename Source, typename Visitor>
  void visit_slots(const Source& source, AccountId account, MarketId market, OrderId first_id, Visitor&& visit) const {
    const TreeEntry first_key =
        make_entry({.number = first_id.value, .market_index = market.value, .account = account});
    forest_.visit_entries(source, get_account_tree(account), first_key, [&](TreeEntry entry) {
      return entry.get_group() == account.value && entry.get_rank() >> kOrderIdBitCount == market.value &&
             visit(entry.get_slot());
    });
  }
  // Returns the first `max_count` of them, which is not 0.
  template <typename Source>
  [[nodiscard]] std::vector<Slot> list_slots(const Source& source, AccountId account, MarketId market,
                                             std::size_t max_count) const {
    std::vector<Slot> slots;
    visit_slots(source, account, market, {}, [&](Slot slot) {
      slots.push_back(slot);
      return slots.size() < max_count;
    });
    return slots;
  }

  void prefetch_changes(std::span<const OrderChange> changes) const;
  void rebuild_index(const HashedPool<Order>& orders, bool is_for_reduce_only_orders);

 private:
  static constexpr unsigned kOrderIdBitCount = 52;
  static_assert(kMaxMarketCount <= 1ULL << (64 - kOrderIdBitCount));

  [[nodiscard]] static TreeEntry make_entry(const OrderChange& change) {
    const std::uint64_t id_bits = change.number & ((1ULL << kOrderIdBitCount) - 1);
    return {change.account.value, (std::uint64_t{change.market_index} << kOrderIdBitCount) | id_bits, change.slot};
  }

  Forest forest_;
};

// The resting orders by order id, or the recorded cancels by key, and either by expiry time and number.
class ExpiryIndex {
 public:
  ExpiryIndex(state::Store& store, const ExchangeLimits& limits, const SeededHasher& hasher,
              std::uint32_t buckets_per_slot)
      : hasher_{hasher},
        index_{store, limits.max_orders, buckets_per_slot},
        links_{index_.get_links()},
        expiry_queue_{store, 1, limits.max_orders} {}

  void apply_change(const OrderChange& change);

  // Returns the slot of `key` that satisfies is_match(slot), or kNoSlot.
  template <typename Source, typename Key, typename Predicate>
  [[nodiscard]] Slot find_slot(const Source& source, Key key, const Predicate& is_match) const {
    const std::uint32_t hash = hash_key(key);
    return index_.find_slot(source, hash,
                            [&](Slot slot) { return source.get(links_, slot).hash == hash && is_match(slot); });
  }
  // Returns the first `max_count` slots that expire before `end_ms`.
  [[nodiscard]] std::vector<Slot> list_expired_slots(UnixTimeMs end_ms, std::size_t max_count) const;

  // Returns kNoSlot for each key that is certainly absent.
  [[nodiscard]] PrefetchBatch<Slot> prefetch_lookups(const PrefetchBatch<ClientOrderKey>& keys) const;
  void prefetch_changes(std::span<const OrderChange> changes) const;

  template <typename Record>
  void rebuild_index(const HashedPool<Record>& records) {
    index_.load_slots(records.get_used_count(), [&](const auto& add) {
      records.visit_records([&](Slot slot, const Record& record) {
        add(links_.mutate(slot).hash = hash_change(make_change(record, slot)), slot);
      });
    });
    expiry_queue_.load_entries([&](const auto& add) {
      records.visit_records([&](Slot slot, const Record& record) {
        if (const OrderChange change = make_change(record, slot); change.has_expiry())
          add(0, change.make_queue_entry());
      });
    });
  }

 private:
  struct Link {
    Slot next_in_bucket;
    std::uint32_t hash;
  };

  [[nodiscard]] std::uint32_t hash_key(OrderId id) const { return hasher_.hash_sequence_number(id.value); }
  [[nodiscard]] std::uint32_t hash_key(ClientOrderKey key) const {
    return hasher_.hash_pair(key.account.value, key.id.value);
  }
  [[nodiscard]] std::uint32_t hash_change(const OrderChange& change) const {
    return change.is_recorded_cancel ? hash_key(change.get_key()) : hash_key(OrderId{change.number});
  }

  SeededHasher hasher_;
  HashIndex<Link> index_;
  state::DerivedTable<Link> links_;
  Forest expiry_queue_;
};

}  // namespace furrow::frozen::exchange
