#pragma once

#include "v4/order_origins.h"
#include "v4/orders.h"

namespace furrow::frozen::exchange {

// The late cancel-alls that have not visited their whole scope. The orders that one covers cannot fill, and the timed
// cancels scan the scope to remove them.
class CancelScans {
 public:
  // The bounds of LateCancel. A range never widens, so a covered order stays covered.
  struct ExemptRange {
    std::uint32_t request_number;
    std::uint32_t ordered_number;

    void intersect_range(ExemptRange other) {
      request_number = std::max(request_number, other.request_number);
      ordered_number = std::min(ordered_number, other.ordered_number);
    }
  };

  struct Record {
    AccountId account;
    std::uint32_t scope;  // 0 for all orders, or 1 + the market.
    OrderId last_id;      // It covers no newer order.
    // Up to these ids, it covers exempt orders too: those of any key, and those of trade keys.
    OrderId last_unconditional_id;
    OrderId last_owner_cancel_id;
    OrderId last_initial_id;    // The last order id at the first cancel of `session_id`.
    std::uint64_t next_key;     // For Orders::visit_cancel_scope().
    ExemptRange initial_range;  // For the orders up to last_initial_id.
    ExemptRange newer_range;
    std::uint32_t session_id;
    // The highest ordered numbers of the session's orders after last_initial_id, by their signer.
    std::uint32_t max_owner_number;
    std::uint32_t max_trade_key_number;  // Only of those after last_owner_cancel_id.
    std::uint32_t remaining_pass_count;  // 0 in a released slot.

    [[nodiscard]] bool is_used() const { return remaining_pass_count != 0; }
    [[nodiscard]] TreeEntry make_entry(Slot slot = kNoSlot) const { return {account.value, scope, slot}; }
    [[nodiscard]] bool covers_order(OrderId id, OrderOrigin origin) const;
  };

  CancelScans(state::Store& store, const ExchangeLimits& limits, const Orders& orders, const OrderOrigins& origins);

  [[nodiscard]] bool is_covered(Slot order_slot) const { return !is_empty() && has_covering_record(order_slot); }
  [[nodiscard]] bool is_empty() const { return records_.get_used_count() == 0; }
  [[nodiscard]] bool is_full() const { return records_.get_used_count() == capacity_; }

  // Covers the orders up to `last_order_id` that `cancel` does not exempt. The table is not full.
  void add_cancel(AccountId account, std::optional<MarketId> market, LateCancel cancel, OrderId last_order_id);

  // Call it for each order that starts to rest.
  void record_placement(const Order& order, OrderOrigin origin);

  // Visits up to `max_count` orders of the next account's next scan, both in cyclic order, and appends the covered ones
  // to `covered_slots` for the caller to remove. Returns the number of visits. `max_count` is not 0.
  std::uint32_t advance_next_scan(std::uint32_t max_count, std::vector<Slot>& covered_slots);

  void rebuild_index();

 private:
  [[nodiscard]] Slot find_slot(AccountId account, std::optional<MarketId> market) const;
  [[nodiscard]] bool has_covering_record(Slot order_slot) const;

  const Orders& orders_;
  const OrderOrigins& origins_;
  std::uint32_t capacity_;
  HashedPool<Record> records_;
  state::HashedTable<AccountId> cursor_;
  state::HashedTable<std::uint32_t> scope_cursors_;  // By account id.
  Forest index_;
};

}  // namespace furrow::frozen::exchange
