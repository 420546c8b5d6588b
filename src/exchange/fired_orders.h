#pragma once

#include "exchange/order.h"
#include "state/table.h"

namespace furrow::exchange {

// What the resting order of a reduce-only trigger order keeps of it.
struct FiredOrder {
  OrderId order_id;
  std::uint64_t exempt_lots;  // The first lots to fill, which are outside the loss budget.
  std::uint64_t owner_lots;   // As in ExemptQuantity, and also counted from the order's first lot.
  std::uint32_t max_slippage_ppm;
  // These three are the trigger order's.
  std::uint16_t trade_key_tag;
  std::uint8_t is_from_trade_key;
  std::uint8_t is_take_profit;

  [[nodiscard]] std::uint64_t count_remaining_exempt_lots(const Order& order) const {
    return exempt_lots - std::min<std::uint64_t>(exempt_lots, order.filled_lots);
  }
};
static_assert(sizeof(FiredOrder) == 32);

// By the slot of the resting order. A record outlasts its order, and is then obsolete. Version 5 leaves the table 0.
class FiredOrders {
 public:
  FiredOrders(state::Store& store, const ExchangeLimits& limits) : records_{store, get_order_capacity(limits) + 1} {}

  // `order` is the one in `slot`. A replacement with a new order id has no record.
  [[nodiscard]] std::optional<FiredOrder> find_record(Slot slot, const Order& order) const {
    if (order.is_fired == 0 || records_.get(slot).order_id != order.id) return std::nullopt;
    return records_.get(slot);
  }
  // Returns how many of the next lots of a budgeted `order` are exempt, if its account's other fired orders first fill
  // `used_lots` outside the loss budget.
  [[nodiscard]] std::uint64_t count_exempt_lots(Slot slot, const Order& order, std::uint64_t used_lots = 0) const {
    const std::optional<FiredOrder> record = order.is_from_trade_key != 0 ? find_record(slot, order) : std::nullopt;
    return record ? std::max(record->count_remaining_exempt_lots(order), used_lots) - used_lots : 0;
  }
  void set_record(Slot slot, const FiredOrder& record) { records_.mutate(slot) = record; }

 private:
  state::HashedTable<FiredOrder> records_;
};

}  // namespace furrow::exchange
