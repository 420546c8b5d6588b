#pragma once

#include "exchange/slot_lists.h"

namespace furrow::exchange {

// An order's positions in the derived lists, by order slot. They share a record so that they share a cache line.
struct OrderLinks {
  // Books owns these three.
  Slot previous_order;
  Slot next_order;
  Slot level;
  std::uint32_t account_position;       // AccountOrderIndex owns it.
  SlotLists::Position expiry_position;  // 0 unless the order is in the wheel of ExpiryQueue.
};

}  // namespace furrow::exchange
