#pragma once

#include "v4/arithmetic.h"
#include "v4/queries.h"

namespace furrow::frozen::exchange {

// A resting order. Queue links and index entries are derived, so placing or cancelling one dirties one hashed page
// here.
struct Order {
  OrderId id;
  ClientOrderId client_order_id;
  std::uint64_t resting_lots : 48;
  std::uint64_t market_index : 13;
  std::uint64_t is_sell : 1;
  std::uint64_t is_post_only : 1;
  std::uint64_t is_reduce_only : 1;
  std::uint64_t filled_lots : 48;
  std::uint64_t good_till_high_bits : 16;
  std::uint32_t good_till_low_bits;
  Price price;  // 0 in a released slot.
  AccountId account;
  std::uint32_t margin_per_lot;

  [[nodiscard]] bool is_used() const { return price.value != 0; }
  [[nodiscard]] MarketId get_market() const { return MarketId{static_cast<std::uint16_t>(market_index)}; }
  [[nodiscard]] Side get_side() const { return is_sell != 0 ? Side::sell : Side::buy; }
  [[nodiscard]] Quantity get_resting_quantity() const { return Quantity{resting_lots}; }
  [[nodiscard]] Int128 get_margin() const { return Int128{resting_lots} * margin_per_lot; }
  [[nodiscard]] UnixTimeMs get_good_till_ms() const {
    return (static_cast<UnixTimeMs>(good_till_high_bits) << 32U) | good_till_low_bits;
  }
  [[nodiscard]] bool is_expired(UnixTimeMs time_ms) const {
    return get_good_till_ms() != 0 && get_good_till_ms() <= time_ms;
  }
};
static_assert(sizeof(Order) == 48);

// Leaves the id and margin_per_lot at 0.
[[nodiscard]] inline Order make_order(AccountId account, const PlaceOrder& action) {
  return {.client_order_id = action.client_order_id,
          .resting_lots = action.quantity.value,
          .market_index = action.market.value,
          .is_sell = action.side == Side::sell,
          .is_post_only = action.time_in_force == TimeInForce::post_only,
          .is_reduce_only = action.is_reduce_only,
          .good_till_high_bits = action.good_till_ms >> 32U,
          .good_till_low_bits = static_cast<std::uint32_t>(action.good_till_ms),
          .price = action.price,
          .account = account};
}

[[nodiscard]] inline OrderInfo describe_order(const Order& order) {
  return {.account = order.account,
          .order_id = order.id,
          .client_order_id = order.client_order_id,
          .market = order.get_market(),
          .side = order.get_side(),
          .price = order.price,
          .filled_quantity = Quantity{order.filled_lots},
          .resting_quantity = order.get_resting_quantity(),
          .is_post_only = order.is_post_only != 0,
          .is_reduce_only = order.is_reduce_only != 0,
          .good_till_ms = order.get_good_till_ms()};
}

}  // namespace furrow::frozen::exchange
