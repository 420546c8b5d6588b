#include "exchange/account_order_index.h"

namespace furrow::exchange {
namespace {

constexpr auto kIsLater = [](TreeEntry left, TreeEntry right) { return right < left; };

}  // namespace

AccountOrderIndex::AccountOrderIndex(state::Store& store, const HashedPool<Order>& orders,
                                     const state::DerivedTable<OrderLinks>& links, const ExchangeLimits& limits)
    : orders_{orders},
      links_{links},
      recent_lists_{store, limits.max_accounts, get_order_capacity(limits)},
      sorted_lists_{store, limits.max_accounts, get_order_capacity(limits)},
      client_ids_{store, count_account_trees(limits.max_accounts), get_order_capacity(limits)},
      markets_{store, limits} {}

void AccountOrderIndex::insert_order(AccountId account, Slot slot) {
  links_.mutate(slot).account_position = recent_lists_.append_slot(account.value, slot);
  if (recent_lists_.get_chunk_count(account.value) > kMaxRecentChunkCount) sort_oldest_orders(account);
}

void AccountOrderIndex::erase_order(const Order& order, Slot slot) {
  const std::uint32_t position = links_.get(slot).account_position;
  if (position < kSortedFlag) return recent_lists_.erase_slot(order.account.value, position);
  sorted_lists_.erase_slot(order.account.value, position - kSortedFlag);
  client_ids_.erase_entry(get_account_tree(order.account), make_client_id_entry(order, slot));
  markets_.erase_order(order);
}

std::vector<Slot> AccountOrderIndex::list_oldest_orders(AccountId account, std::size_t max_count) const {
  std::vector<Slot> slots;
  const auto add_slot = [&](Slot slot) {
    if (slots.size() < max_count) slots.push_back(slot);
    return slots.size() < max_count;
  };
  if (sorted_lists_.visit_slots(kNewestLayer, account.value, add_slot))
    recent_lists_.visit_slots(kNewestLayer, account.value, add_slot);
  return slots;
}

const MarketIndex& AccountOrderIndex::sort_by_market(AccountId account) {
  while (recent_lists_.get_chunk_count(account.value) != 0) sort_oldest_orders(account);
  return markets_;
}

std::vector<TreeEntry> AccountOrderIndex::make_recent_heap(const state::View& view, AccountId account,
                                                           ClientOrderId first_id) const {
  std::vector<Slot> slots;
  recent_lists_.visit_slots(view, account.value, [&](Slot slot) {
    slots.push_back(slot);
    return true;
  });
  std::vector<TreeEntry> heap;
  for (const Slot slot : slots) {
    const Order order = view.get(orders_, slot);
    if (order.client_order_id >= first_id) heap.push_back(make_client_id_entry(order, slot));
  }
  std::ranges::make_heap(heap, kIsLater);
  return heap;
}

Slot AccountOrderIndex::pop_slot(std::vector<TreeEntry>& heap) {
  const Slot slot = heap.front().get_slot();
  std::ranges::pop_heap(heap, kIsLater);
  heap.pop_back();
  return slot;
}

void AccountOrderIndex::sort_oldest_orders(AccountId account) {
  const PrefetchBatch<Slot> slots = recent_lists_.list_oldest_slots(account.value);
  sorted_order_count_ += slots.size();
  prefetch_reads(orders_, slots);
  prefetch_writes(links_, slots);
  prefetch_tree_entries(slots);
  for (const Slot slot : slots) {
    std::uint32_t& position = links_.mutate(slot).account_position;
    recent_lists_.erase_slot(account.value, position);
    position = kSortedFlag + sorted_lists_.append_slot(account.value, slot);
    const Order& order = orders_.get(slot);
    client_ids_.insert_entry(get_account_tree(account), make_client_id_entry(order, slot));
    markets_.insert_order(order, slot);
  }
}

void AccountOrderIndex::prefetch_tree_entries(const PrefetchBatch<Slot>& slots) const {
  PrefetchBatch<Forest::Search> searches;
  for (const Slot slot : slots)
    searches.push_back({make_client_id_entry(orders_.get(slot), kNoSlot), get_account_tree(orders_.get(slot).account)});
  client_ids_.prefetch_searches(searches);
  markets_.prefetch_entries(orders_, slots);
}

void AccountOrderIndex::prefetch_erasures(const PrefetchBatch<Slot>& slots) const {
  PrefetchBatch<Slot> sorted_slots;
  for (const Slot slot : slots) {
    if (const std::uint32_t position = links_.get(slot).account_position; position < kSortedFlag) {
      recent_lists_.prefetch_erasure(position);
      prefetch_list(orders_.get(slot).account);
    } else {
      sorted_lists_.prefetch_erasure(position - kSortedFlag);
      sorted_slots.push_back(slot);
    }
  }
  if (!sorted_slots.empty()) prefetch_tree_entries(sorted_slots);
}

void AccountOrderIndex::rebuild_index(const std::function<void()>& prepare_links) {
  const auto enumerate = [&](const auto& add) {
    orders_.visit_records([&](Slot slot, const Order& order) {
      add(get_account_tree(order.account), TreeEntry{order.account.value, order.id.value, slot});
    });
  };
  visit_sorted_entries(enumerate, [&](TreeIndex /*tree*/, std::span<const TreeEntry> entries) {
    prepare_links();
    for_each_batch(entries, [&](std::span<const TreeEntry> batch) {
      prefetch_writes(links_, batch, &TreeEntry::get_slot);
      for (const TreeEntry entry : batch) insert_order(AccountId{entry.get_group()}, entry.get_slot());
    });
  });
}

}  // namespace furrow::exchange
