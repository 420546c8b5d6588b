#pragma once

#include "v4/accounts.h"
#include "v4/order.h"

namespace furrow::frozen::exchange {

// The addition or removal of a resting order or a recorded cancel, with all that its index entries depend on. An index
// can therefore be updated later and on another thread, when the slot holds another order.
struct OrderChange {
  std::uint64_t number;  // The order id, or the recorded cancel's number.
  ClientOrderId client_order_id;
  UnixTimeMs expiry_ms : 49;  // 0 for an order that never expires.
  std::uint64_t market_index : 13;
  bool is_recorded_cancel : 1;
  bool is_removal : 1;
  AccountId account;
  Slot slot;

  [[nodiscard]] ClientOrderKey get_key() const { return {account, client_order_id}; }
  [[nodiscard]] bool has_expiry() const { return is_recorded_cancel || expiry_ms != 0; }
  [[nodiscard]] TreeEntry make_queue_entry() const { return make_expiry_entry(expiry_ms, number, slot); }
};
static_assert(sizeof(OrderChange) == 32);

struct alignas(state::kCacheLineSize) ChangeLog {
  std::vector<OrderChange> orders;
  std::vector<OrderChange> cancels;
  // How many of them each index has applied.
  std::size_t client_id_count = 0;
  std::size_t order_id_count = 0;
  std::size_t market_count = 0;
  std::size_t cancel_count = 0;

  void clear_changes() {
    orders.clear();
    cancels.clear();
    client_id_count = order_id_count = market_count = cancel_count = 0;
  }
};

[[nodiscard]] inline OrderChange make_change(const Order& order, Slot slot, bool is_removal = false) {
  return {order.id.value,
          order.client_order_id,
          order.get_good_till_ms(),
          order.market_index,
          false,
          is_removal,
          order.account,
          slot};
}

}  // namespace furrow::frozen::exchange
