#pragma once

#include "exchange/accounts.h"
#include "exchange/books.h"
#include "exchange/order_expiries.h"

namespace furrow::exchange {

// The resting orders and their indexes. It keeps each account's order_count and order_margin current.
class Orders {
 public:
  Orders(state::Store& store, const ExchangeConfig& config, const SeededHasher& hasher);

  // `order` has the highest id so far.
  void add_order(AccountHandle account, const Order& order);
  // Leaves at least one lot resting. The order keeps its priority.
  void reduce_order(AccountHandle account, Slot slot, Quantity reduction, bool is_fill);
  void remove_order(AccountHandle account, Slot slot);

  [[nodiscard]] const Books& get_books() const { return books_; }
  template <typename Source>
  [[nodiscard]] std::uint32_t get_count(const Source& source) const {
    return orders_.get_used_count(source);
  }
  template <typename Source>
  [[nodiscard]] decltype(auto) get_order(const Source& source, Slot slot) const {
    return source.get(orders_, slot);
  }

  // Each find method returns kNoSlot if there is no such order.
  template <typename Source>
  [[nodiscard]] Slot find_by_id(const Source& source, OrderId id) const {
    return id_index_.find_slot(source, hasher_.hash_sequence_number(id.value),
                               [&](Slot slot) { return source.get(orders_, slot).id == id; });
  }
  template <typename Source>
  [[nodiscard]] Slot find_by_client_id(const Source& source, AccountId account, ClientOrderId id) const {
    return client_id_index_.find_slot(source, get_account_tree(account), {account.value, id.value});
  }
  template <typename Source>
  [[nodiscard]] Slot find_own_order(const Source& source, AccountId account, OrderId id) const {
    const Slot slot = find_by_id(source, id);
    return source.get(orders_, slot).account == account ? slot : kNoSlot;
  }
  // By order id.
  [[nodiscard]] std::vector<Slot> list_reduce_only_orders(AccountId account, MarketId market) const;
  // By client order id. Visits all of the account's orders.
  [[nodiscard]] std::vector<Slot> list_market_orders(AccountId account, MarketId market) const;
  [[nodiscard]] PrefetchBatch<Slot> list_expired_orders(UnixTimeMs time_ms, std::size_t max_count) {
    return expiries_.list_expired_orders(time_ms, max_count);
  }

  // Calls visit(slot) by client order id, from `first_id` until it returns false.
  template <typename Source, typename Visitor>
  void visit_account_orders(const Source& source, AccountId account, ClientOrderId first_id, Visitor&& visit) const {
    client_id_index_.visit_entries(
        source, get_account_tree(account), {account.value, first_id.value},
        [&](TreeEntry entry) { return entry.get_group() == account.value && visit(entry.get_slot()); });
  }

  // Returns the slots of the orders that exist.
  PrefetchBatch<Slot> prefetch_lookups(const PrefetchBatch<ClientOrderKey>& keys) const;
  // For get_order() and Books::get_next_order().
  void prefetch_queue_entries(const PrefetchBatch<Slot>& slots) const {
    prefetch_reads(orders_, slots);
    prefetch_reads(id_index_.get_links(), slots);
  }
  // The slots that the next `count` orders get if none is removed meanwhile.
  void prefetch_free_slots(std::size_t count) const;
  void prefetch_removals(const PrefetchBatch<Slot>& slots) const;

  void rebuild_indexes();

 private:
  [[nodiscard]] std::uint32_t hash_order(Slot slot) const {
    return hasher_.hash_sequence_number(orders_.get(slot).id.value);
  }
  void rebuild_books();

  SeededHasher hasher_;
  HashedPool<Order> orders_;

  // The top of the free list of orders_ as an array, which unlike the list can be prefetched in parallel.
  state::DerivedTable<Slot> free_slot_hints_;
  HashIndex<OrderLinks> id_index_;
  Books books_;
  Forest client_id_index_;
  Forest reduce_only_index_;
  OrderExpiries expiries_;
};

}  // namespace furrow::exchange
