#pragma once

#include "v4/books.h"
#include "v4/deferred_indexes.h"

namespace furrow::frozen::exchange {

// Bounds the work of limiting them to the position after each fill. An imported account can have more, so
// list_reduce_only_orders() stops at this count too.
inline constexpr std::size_t kMaxReduceOnlyOrdersPerPosition = 32;

// The resting orders, the recorded cancels and their indexes. It keeps each account's counts and order_margin current.
class Orders {
 public:
  Orders(state::Store& store, const ExchangeConfig& config, const SeededHasher& hasher);

  // `order` has the highest id so far.
  Slot add_order(AccountHandle account, const Order& order);
  // Leaves at least one lot resting. The order keeps its priority.
  void reduce_order(AccountHandle account, Slot slot, Quantity reduction, bool is_fill);
  void remove_order(AccountHandle account, Slot slot);

  // The account has no order with `id`. Replaces its record for `id`, if it has one, and returns the later of the two
  // expiry times. `number` is the highest so far.
  UnixTimeMs record_cancel(AccountHandle account, ClientOrderId id, UnixTimeMs expiry_ms, std::uint64_t number);
  // Removes records that expired before `time_ms`, earliest first, for one unit of `budget` each. No lookup is
  // prepared.
  void remove_expired_cancels(Accounts& accounts, UnixTimeMs time_ms, std::uint32_t& budget);
  [[nodiscard]] std::uint32_t get_recorded_cancel_count() const { return recorded_cancel_count_.get(0); }
  [[nodiscard]] bool has_recorded_cancel(AccountId account, ClientOrderId id) const {
    return indexes_->find_by_client_id({account, id}) == kRecordedCancelSlot;
  }

  [[nodiscard]] const Books& get_books() const { return books_; }
  [[nodiscard]] DeferredIndexes& get_indexes() const { return *indexes_; }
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
    return indexes_->get_order_ids(source).find_slot(source, id,
                                                     [&](Slot slot) { return source.get(orders_, slot).id == id; });
  }
  [[nodiscard]] Slot find_by_client_id(NewestLayer /*source*/, AccountId account, ClientOrderId id) const {
    const Slot slot = indexes_->find_by_client_id({account, id});
    return slot == kRecordedCancelSlot ? kNoSlot : slot;
  }
  [[nodiscard]] Slot find_by_client_id(const state::View& view, AccountId account, ClientOrderId id) const {
    return indexes_->get_client_ids(view).find_slot(view, {account, id});
  }
  template <typename Source>
  [[nodiscard]] Slot find_own_order(const Source& source, AccountId account, OrderId id) const {
    const Slot slot = find_by_id(source, id);
    return source.get(orders_, slot).account == account ? slot : kNoSlot;
  }
  // By order id.
  [[nodiscard]] std::vector<Slot> list_reduce_only_orders(AccountId account, MarketId market) const;
  // The oldest `max_count`, by client order id.
  [[nodiscard]] std::vector<Slot> list_market_orders(AccountId account, MarketId market,
                                                     std::size_t max_count = SIZE_MAX) const;
  // Visits each order from `first_id` on.
  [[nodiscard]] std::uint32_t count_market_orders(AccountId account, MarketId market, OrderId first_id) const;
  template <typename Source>
  [[nodiscard]] Slot find_oldest_market_order(const Source& source, AccountId account, MarketId market) const {
    const std::vector<Slot> slots = indexes_->get_market_index(source).list_slots(source, account, market, 1);
    return slots.empty() ? kNoSlot : slots.front();
  }
  // By good-till time and then by id.
  [[nodiscard]] std::vector<Slot> list_expired_orders(UnixTimeMs time_ms, std::size_t max_count) {
    return indexes_->get_order_ids(kNewestLayer).list_expired_slots(time_ms + 1, max_count);
  }

  // Calls visit(slot, order) for every order.
  template <typename Visitor>
  void visit_orders(const Visitor& visit) const {
    orders_.visit_records(visit);
  }
  // Calls visit(slot) by client order id, from `first_id` until it returns false.
  template <typename Source, typename Visitor>
  void visit_account_orders(const Source& source, AccountId account, ClientOrderId first_id, Visitor&& visit) const {
    indexes_->get_client_ids(source).visit_slots(source, {account, first_id}, visit);
  }

  // The same for all orders, or for those in `market` by order id. `first_key` is the first id of that kind.
  template <typename Source, typename Visitor>
  void visit_cancel_scope(const Source& source, AccountId account, std::optional<MarketId> market,
                          std::uint64_t first_key, Visitor&& visit) const {
    if (!market) return visit_account_orders(source, account, ClientOrderId{first_key}, visit);
    indexes_->get_market_index(source).visit_slots(source, account, *market, OrderId{first_key}, visit);
  }

  // For get_order() and Books::visit_orders().
  void prefetch_queue_entries(const PrefetchBatch<Slot>& slots) const {
    prefetch_reads(orders_, slots);
    books_.prefetch_links(slots);
  }
  // The slots that the next `count` orders get if none is removed meanwhile.
  void prefetch_free_slots(std::size_t count) const;
  void prefetch_removals(const PrefetchBatch<Slot>& slots) const;

  // Like add_order(), but the order is in no book or index until the tasks of list_rebuild_tasks() have run.
  Slot add_unindexed_order(AccountHandle account, const Order& order);
  // Each task fills other tables, so they can run concurrently.
  [[nodiscard]] std::vector<std::function<void()>> list_rebuild_tasks();

 private:
  HashedPool<Order> orders_;

  // The top of the free list of orders_ as an array, which unlike the list can be prefetched in parallel.
  state::DerivedTable<Slot> free_slot_hints_;
  state::DerivedTable<std::uint32_t> recorded_cancel_count_;  // Unlike their table, it never lags.
  Books books_;
  MarketIndex reduce_only_index_;
  std::unique_ptr<DeferredIndexes> indexes_;  // A read can apply deferred changes, so const methods mutate it.
};

}  // namespace furrow::frozen::exchange
