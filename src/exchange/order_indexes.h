#pragma once

// Derived indexes of the resting orders.

#include "exchange/forest.h"
#include "exchange/hash_index.h"
#include "exchange/order.h"

namespace furrow::exchange {

// Resting orders by account, market and the low bits of the order id.
class MarketIndex {
 public:
  MarketIndex(state::Store& store, const ExchangeLimits& limits)
      : forest_{store, count_account_trees(limits.max_accounts), get_order_capacity(limits)} {}

  void insert_order(const Order& order, Slot slot) {
    forest_.insert_entry(get_account_tree(order.account), make_entry(order, slot));
  }
  void erase_order(const Order& order) { forest_.erase_entry(get_account_tree(order.account), make_entry(order)); }

  // Returns the account's first `max_count` orders in `market` from `first_id` on, by order id.
  template <typename Source>
  [[nodiscard]] std::vector<Slot> list_slots(const Source& source, AccountId account, MarketId market, OrderId first_id,
                                             std::size_t max_count) const {
    if (forest_.is_empty(source)) return {};
    const TreeEntry first_key = make_entry({.id = first_id, .account = account, .market_index = market.value});
    std::vector<Slot> slots;
    forest_.visit_entries(source, get_account_tree(account), first_key, [&](TreeEntry entry) {
      const bool is_listed = slots.size() < max_count && entry.get_group() == account.value &&
                             entry.get_rank() >> kOrderIdBitCount == market.value;
      if (is_listed) slots.push_back(entry.get_slot());
      return is_listed;
    });
    return slots;
  }

  void prefetch_entries(const HashedPool<Order>& orders, const PrefetchBatch<Slot>& slots) const;
  void load_closing_orders(const HashedPool<Order>& orders);

 private:
  static constexpr unsigned kOrderIdBitCount = 52;
  static constexpr std::uint64_t kOrderIdMask = (1ULL << kOrderIdBitCount) - 1;
  static_assert(kMaxMarketCount <= 1ULL << (64 - kOrderIdBitCount));

  [[nodiscard]] static TreeEntry make_entry(const Order& order, Slot slot = kNoSlot) {
    const std::uint64_t id_bits = order.id.value & kOrderIdMask;
    return {order.account.value, (std::uint64_t{order.market_index} << kOrderIdBitCount) | id_bits, slot};
  }

  Forest forest_;
};

// The resting orders by order id. Ids count up, so a new order's slot goes into a ring at its id modulo the ring's
// size, and sets a bit there. Only an order that still rests when its part of the ring is reused enters a hash index.
class OrderIdIndex {
 public:
  OrderIdIndex(state::Store& store, const HashedPool<Order>& orders, const ExchangeLimits& limits,
               const SeededHasher& hasher);

  // `id` is the highest so far.
  void insert_order(OrderId id, Slot slot) {
    if (id.value >= first_ring_id_.get(0) + ring_size_) advance_ring(id);
    ring_.prefetch_for_write(get_ring_index(id + kIdsPerWord));
    ring_.mutate(get_ring_index(id)) = slot;
    resting_bits_.mutate(get_word_index(id)) |= get_bit(id);
  }
  void erase_order(OrderId id, Slot slot) {
    if (!is_in_ring(kNewestLayer, id)) return index_.erase_slot(hash_id(id), slot);
    resting_bits_.mutate(get_word_index(id)) &= ~get_bit(id);
  }

  // Returns kNoSlot if there is no such order.
  template <typename Source>
  [[nodiscard]] Slot find_slot(const Source& source, OrderId id) const {
    const auto is_match = [&](Slot slot) {
      const Order& order = source.get(orders_, slot);
      return order.is_used() && order.id == id;
    };
    if (!is_in_ring(source, id)) return index_.find_slot(source, hash_id(id), is_match);
    const Slot slot = source.get(ring_, get_ring_index(id));
    return is_match(slot) ? slot : kNoSlot;
  }

  void prefetch_erasure(OrderId id) const {
    is_in_ring(kNewestLayer, id) ? resting_bits_.prefetch_for_write(get_word_index(id))
                                 : index_.prefetch_bucket(hash_id(id));
  }
  void prefetch_lookup(OrderId id) const {
    is_in_ring(kNewestLayer, id) ? ring_.prefetch_for_read(get_ring_index(id)) : index_.prefetch_bucket(hash_id(id));
  }
  // Returns the probable result of find_slot(), without reading an order.
  [[nodiscard]] Slot predict_slot(OrderId id) const {
    return is_in_ring(kNewestLayer, id) ? ring_.get(get_ring_index(id)) : index_.predict_slot(hash_id(id));
  }
  void rebuild_index();

 private:
  static constexpr std::uint64_t kIdsPerWord = 64;

  template <typename Source>
  [[nodiscard]] bool is_in_ring(const Source& source, OrderId id) const {
    return id.value >= source.get(first_ring_id_, 0);
  }
  [[nodiscard]] std::uint32_t hash_id(OrderId id) const { return hasher_.hash_sequence_number(id.value); }
  [[nodiscard]] std::uint64_t get_ring_index(OrderId id) const { return id.value & (ring_size_ - 1); }
  [[nodiscard]] std::uint64_t get_word_index(OrderId id) const { return get_ring_index(id) / kIdsPerWord; }
  [[nodiscard]] static std::uint64_t get_bit(OrderId id) { return std::uint64_t{1} << (id.value % kIdsPerWord); }
  // Moves the ring's oldest orders into index_, until `id` fits.
  void advance_ring(OrderId id);

  SeededHasher hasher_;
  HashedPool<Order> orders_;
  std::uint64_t ring_size_;  // A power of two, at least kIdsPerWord.
  state::DerivedTable<Slot> ring_;
  state::DerivedTable<std::uint64_t> resting_bits_;   // One for each element of ring_.
  state::DerivedTable<std::uint64_t> first_ring_id_;  // The orders with lower ids are in index_.
  HashIndex index_;
};

}  // namespace furrow::exchange
