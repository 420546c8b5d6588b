#pragma once

#include <bitset>

#include "exchange/order_indexes.h"
#include "exchange/order_links.h"

namespace furrow::exchange {

// Each account's orders: by age for a cancel-all, by market for a cancel-all in one market, and by client order id for
// queries.
//
// Most orders are removed before anything needs them sorted. A new order therefore only joins its account's recent
// list. It moves to the sorted list and into the two trees when the recent list is full, or when a market is cancelled.
class AccountOrderIndex {
 public:
  // Bounds what a query visits besides its results, and what one action sorts.
  static constexpr std::uint32_t kMaxRecentChunkCount = 4'096;
  static constexpr std::uint32_t kMaxRecentCount = kMaxRecentChunkCount * SlotLists::kChunkSize;

  AccountOrderIndex(state::Store& store, const HashedPool<Order>& orders, const state::DerivedTable<OrderLinks>& links,
                    const ExchangeLimits& limits);

  // The order in `slot` has the account's highest id so far.
  void insert_order(AccountId account, Slot slot);
  void erase_order(const Order& order, Slot slot);

  // Returns the account's first `max_count` orders, by order id.
  [[nodiscard]] std::vector<Slot> list_oldest_orders(AccountId account, std::size_t max_count) const;
  // Returns an index that has all orders of `account`.
  [[nodiscard]] const MarketIndex& sort_by_market(AccountId account);
  // The orders that have moved into the trees so far. Only the executing thread may call it.
  [[nodiscard]] std::uint64_t get_sorted_order_count() const { return sorted_order_count_; }

  // Calls visit(slot) by client order id, from `first_id` until it returns false.
  template <typename Visitor>
  void visit_by_client_id(const state::View& view, AccountId account, ClientOrderId first_id,
                          const Visitor& visit) const {
    std::vector<TreeEntry> recent_heap = make_recent_heap(view, account, first_id);
    bool needs_more = true;
    client_ids_.visit_entries(view, get_account_tree(account), {account.value, first_id.value}, [&](TreeEntry entry) {
      if (entry.get_group() != account.value) return false;
      while (needs_more && !recent_heap.empty() && recent_heap.front() < entry)
        needs_more = visit(pop_slot(recent_heap));
      needs_more = needs_more && visit(entry.get_slot());
      return needs_more;
    });
    while (needs_more && !recent_heap.empty()) needs_more = visit(pop_slot(recent_heap));
  }

  // Calls visit(slot) for the account's oldest order in each of `markets` that has one. Returns the number of markets
  // that it leaves undecided to bound its work, which is 0 after sort_by_market().
  template <typename Source, typename Visitor>
  std::size_t visit_oldest_orders(const Source& source, AccountId account, std::span<const MarketId> markets,
                                  const Visitor& visit) const {
    std::bitset<kMaxMarketCount> missing_markets;
    for (const MarketId market : markets) {
      const std::vector<Slot> slots = markets_.list_slots(source, account, market, {}, 1);
      missing_markets[market.value] = slots.empty();
      if (!slots.empty()) visit(slots.front());
    }
    if (missing_markets.none()) return 0;
    std::uint32_t visit_budget = 1'024;
    const bool is_complete = recent_lists_.visit_slots(source, account.value, [&](Slot slot) {
      const std::uint16_t market_index = source.get(orders_, slot).market_index;
      if (missing_markets[market_index]) visit(slot);
      missing_markets[market_index] = false;
      return --visit_budget != 0;
    });
    return is_complete ? 0 : missing_markets.count();
  }

  // prefetch_insertion() follows prefetch_list(). prefetch_erasures() reads the orders and their links.
  void prefetch_list(AccountId account) const { recent_lists_.prefetch_header(account.value); }
  void prefetch_insertion(AccountId account) const { recent_lists_.prefetch_append(account.value); }
  void prefetch_erasures(const PrefetchBatch<Slot>& slots) const;

  // It calls `prepare_links` before it writes a link.
  void rebuild_index(const std::function<void()>& prepare_links);

 private:
  // Marks an OrderLinks::account_position in sorted_lists_.
  static constexpr std::uint32_t kSortedFlag = 1U << 31U;

  [[nodiscard]] static TreeEntry make_client_id_entry(const Order& order, Slot slot) {
    return {order.account.value, order.client_order_id.value, slot};
  }
  // The heap's first entry has the lowest client order id.
  [[nodiscard]] std::vector<TreeEntry> make_recent_heap(const state::View& view, AccountId account,
                                                        ClientOrderId first_id) const;
  [[nodiscard]] static Slot pop_slot(std::vector<TreeEntry>& heap);
  // Moves one batch of the account's oldest recent orders into the trees.
  void sort_oldest_orders(AccountId account);
  void prefetch_tree_entries(const PrefetchBatch<Slot>& slots) const;

  HashedPool<Order> orders_;
  state::DerivedTable<OrderLinks> links_;
  // Both are by account id. Each sorted order is older than its account's recent ones.
  SlotLists recent_lists_;
  SlotLists sorted_lists_;
  Forest client_ids_;
  MarketIndex markets_;
  std::uint64_t sorted_order_count_ = 0;
};

}  // namespace furrow::exchange
