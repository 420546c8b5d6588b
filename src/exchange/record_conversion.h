#pragma once

// Converts between logical records and the tables that all rules versions share.

#include "exchange/accounts.h"
#include "exchange/order.h"
#include "exchange/state_records.h"

namespace furrow::exchange {

// Leaves the allowance and the portfolio unset.
inline AccountHandle add_account(Accounts& accounts, const AccountRecord& record) {
  const AccountHandle account = accounts.mutate_account(accounts.add_account(record.owner));
  account->collateral = record.collateral;
  account->last_sequence = record.last_sequence.value;
  accounts.set_cancel_all_deadline(account, record.cancel_all_deadline_ms);
  accounts.set_unfinished_cancel_all(account, record.has_unfinished_cancel_all);
  for (const PublicKey& key : record.trade_keys) accounts.add_trade_key(account, key);
  return account;
}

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

// Leaves margin_per_lot at 0.
[[nodiscard]] inline Order make_order(const OrderInfo& record) {
  const TimeInForce time_in_force = record.is_post_only ? TimeInForce::post_only : TimeInForce::good_till_cancel;
  Order order =
      make_order(record.account, {record.market, record.side, record.price, record.resting_quantity,
                                  record.client_order_id, time_in_force, record.is_reduce_only, record.good_till_ms});
  order.id = record.order_id;
  order.filled_lots = record.filled_quantity.value;
  return order;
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
