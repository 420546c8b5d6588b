#pragma once

#include "exchange/provable_tables.h"
#include "exchange/records.h"
#include "exchange_api/config.h"
#include "exchange_api/queries.h"

namespace furrow::exchange {

[[nodiscard]] inline std::uint32_t get_order_capacity(const ExchangeLimits& limits) {
  return limits.max_orders + (limits.max_orders / kOrdersPerReservedSlot);
}

// Leaves the id and margin_per_lot at 0.
[[nodiscard]] inline Order make_order(AccountId account, const PlaceOrder& action) {
  return {.client_order_id = action.client_order_id,
          .price = action.price,
          .account = account,
          .market_index = action.market.value,
          .resting_lots = action.quantity.value,
          .good_till_ms = action.good_till_ms,
          .is_sell = static_cast<std::uint8_t>(action.side == Side::sell),
          .is_post_only = static_cast<std::uint8_t>(action.time_in_force == TimeInForce::post_only),
          .is_reduce_only = static_cast<std::uint8_t>(action.is_reduce_only)};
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

}  // namespace furrow::exchange
