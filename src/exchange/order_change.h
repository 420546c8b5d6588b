#pragma once

#include "exchange/order.h"
#include "exchange/pool.h"

namespace furrow::exchange {

// The addition or removal of a resting order, with all that its index entries depend on. An index can therefore be
// updated later and on another thread, when the slot holds another order.
struct OrderChange {
  enum class Kind : std::uint8_t { addition, removal };

  OrderChange(Kind kind, Slot order_slot, const Order& order)
      : id{order.id},
        client_order_id{order.client_order_id},
        good_till_ms{order.get_good_till_ms()},
        is_removal{kind == Kind::removal},
        account{order.account},
        slot{order_slot} {}

  OrderId id;
  ClientOrderId client_order_id;
  UnixTimeMs good_till_ms : 56;
  bool is_removal : 8;
  AccountId account;
  Slot slot;
};
static_assert(sizeof(OrderChange) == 32);

}  // namespace furrow::exchange
