#pragma once

#include "exchange/records.h"
#include "exchange_api/events.h"

namespace furrow::exchange {

// These bound the work after each fill, the size of an account's proof, and the work of a bulk cancel.
inline constexpr std::size_t kMaxTriggerOrdersPerMarket = 32;
inline constexpr std::size_t kMaxTriggerOrdersPerAccount = 1'024;
inline constexpr std::size_t kMaxOpeningTriggerOrdersPerAccount = 128;

inline constexpr std::size_t kMaxExitCount = 2;  // Of one entry.

// Returns whether `order` can open a position, or belongs to an entry that can. A bulk cancel visits only these.
[[nodiscard]] inline bool is_opening(const TriggerOrder& order) {
  return order.is_reduce_only == 0 || order.has_open_entry != 0;
}

// The record has no room for a key. Only the owner chooses the keys, so a thief cannot make two tags equal.
[[nodiscard]] inline std::uint16_t compute_trade_key_tag(const PublicKey& key) {
  return static_cast<std::uint16_t>(1 + ((key.bytes[0] + (256U * key.bytes[1])) % UINT16_MAX));
}

// Both belong to one account.
[[nodiscard]] inline bool is_exit_of(const TriggerOrder& order, const Order& entry) {
  return order.has_open_entry != 0 && order.entry_client_order_id == entry.client_order_id;
}

[[nodiscard]] inline TriggerOrderInfo describe_trigger_order(const TriggerOrder& order) {
  TriggerOrderInfo info{.trigger_id = order.id,
                        .client_order_id = order.client_order_id,
                        .market = order.get_market(),
                        .side = order.get_side(),
                        .kind = order.is_take_profit != 0 ? TriggerKind::take_profit : TriggerKind::stop_loss,
                        .trigger_price = order.trigger_price,
                        .max_slippage_ppm = order.max_slippage_ppm,
                        .is_reduce_only = order.is_reduce_only != 0};
  if (order.lots != 0 || order.is_exit != 0) info.quantity = Quantity{order.lots};
  if (order.limit_price.value != 0) info.limit_price = order.limit_price;
  if (order.is_exit != 0) info.entry_client_order_id = order.entry_client_order_id;
  return info;
}

}  // namespace furrow::exchange
