#pragma once

#include "v4/orders.h"

namespace furrow::frozen::exchange {

// The unfinished CancelAllInMarket actions. The orders that one covers cannot fill, and the timed cancels remove them.
// Each covers at least one resting order, so their table is never full.
class MarketCancels {
 public:
  struct Record {
    AccountId account;
    std::uint32_t market_index;
    OrderId last_covered_id;
    std::uint64_t order_count;  // 0 in a released slot.

    [[nodiscard]] bool is_used() const { return order_count != 0; }
    [[nodiscard]] TreeEntry make_entry(Slot slot = kNoSlot) const { return {account.value, market_index, slot}; }
  };

  MarketCancels(state::Store& store, const ExchangeLimits& limits)
      : records_{store, limits.max_orders}, cursor_{store, 1}, index_{store, 1, limits.max_orders} {}

  [[nodiscard]] bool is_covered(const Order& order) const { return find_covering_slot(order) != kNoSlot; }

  // Covers the account's orders in `market`, and returns their number. Visits only those that are newly covered.
  std::uint32_t cover_orders(const Orders& orders, AccountId account, MarketId market, OrderId last_order_id) {
    Slot slot = index_.find_slot(kNewestLayer, 0, {account.value, market.value});
    const Record old_record = records_.get(slot);
    const std::uint64_t order_count =
        old_record.order_count + orders.count_market_orders(account, market, old_record.last_covered_id + 1);
    if (order_count == 0) return 0;
    const Record record{account, market.value, last_order_id, order_count};
    if (slot == kNoSlot) {
      slot = records_.allocate_slot();
      index_.insert_entry(0, record.make_entry(slot));
    }
    records_.mutate(slot) = record;
    return static_cast<std::uint32_t>(order_count);
  }

  // Call it for each cancelled order. A covered order leaves the book in no other way.
  void record_removal(const Order& order) {
    const Slot slot = find_covering_slot(order);
    if (slot == kNoSlot || --records_.mutate(slot).order_count != 0) return;
    index_.erase_entry(0, records_.get(slot).make_entry());
    records_.release_slot(slot);
  }

  // Returns the first market's record of the next account, in cyclic order.
  [[nodiscard]] std::optional<Record> take_turn() {
    auto entry = index_.find_first_entry(0, {cursor_.get(0).value, 0});
    if (!entry) entry = index_.find_first_entry(0);
    if (!entry) return std::nullopt;
    cursor_.mutate(0) = AccountId{entry->get_group() + 1};
    return records_.get(entry->get_slot());
  }

  void rebuild_index() {
    index_.load_entries([&](const auto& add) {
      records_.visit_records([&](Slot slot, const Record& record) { add(0, record.make_entry(slot)); });
    });
  }

 private:
  [[nodiscard]] Slot find_covering_slot(const Order& order) const {
    if (records_.get_used_count() == 0) return kNoSlot;
    const Slot slot = index_.find_slot(kNewestLayer, 0, {order.account.value, order.market_index});
    return order.id <= records_.get(slot).last_covered_id ? slot : kNoSlot;
  }

  HashedPool<Record> records_;
  state::HashedTable<AccountId> cursor_;
  Forest index_;
};

}  // namespace furrow::frozen::exchange
