#pragma once

// Converts between logical records and the tables that versions 1 to 4 share.

#include "v4/accounts.h"
#include "v4/logical_records.h"
#include "v4/order.h"

namespace furrow::frozen::rules {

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

// Leaves margin_per_lot at 0.
[[nodiscard]] inline Order convert_order(const OrderRecord& record) {
  const TimeInForce time_in_force = record.is_post_only ? TimeInForce::post_only : TimeInForce::good_till_cancel;
  Order order =
      make_order(record.account, {record.market, record.side, record.price, record.resting_quantity,
                                  record.client_order_id, time_in_force, record.is_reduce_only, record.good_till_ms});
  order.id = record.order_id;
  order.filled_lots = record.filled_quantity.value;
  return order;
}

[[nodiscard]] inline OrderRecord export_order(const Order& order) {
  return {order.account,
          order.id,
          order.client_order_id,
          order.get_market(),
          order.get_side(),
          order.price,
          Quantity{order.filled_lots},
          order.get_resting_quantity(),
          order.is_post_only != 0,
          order.is_reduce_only != 0,
          order.get_good_till_ms()};
}

// Leaves the allowance unset.
[[nodiscard]] AccountRecord export_account(const Accounts& accounts, AccountId id, const auto& portfolio) {
  const Account& account = accounts.get_account(kNewestLayer, id);
  return {.owner = accounts.get_owner_key(kNewestLayer, id),
          .collateral = account.collateral,
          .last_sequence = {account.last_sequence},
          .cancel_all_deadline_ms = account.cancel_all_deadline_ms,
          .has_unfinished_cancel_all = account.has_unfinished_cancel_all != 0,
          .last_fill_height = portfolio.last_fill_height,
          .previous_fill_height = portfolio.previous_fill_height,
          .trade_keys = accounts.list_trade_keys(kNewestLayer, id)};
}

}  // namespace furrow::frozen::rules
