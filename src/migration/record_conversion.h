#pragma once

// Converts between logical records and the tables that all rules versions share.

#include "exchange/accounts.h"
#include "exchange/order.h"
#include "migration/state_records.h"

namespace furrow::migration {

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
[[nodiscard]] inline Order convert_order(const OrderInfo& record) {
  const TimeInForce time_in_force = record.is_post_only ? TimeInForce::post_only : TimeInForce::good_till_cancel;
  Order order =
      make_order(record.account, {record.market, record.side, record.price, record.resting_quantity,
                                  record.client_order_id, time_in_force, record.is_reduce_only, record.good_till_ms});
  order.id = record.order_id;
  order.filled_lots = record.filled_quantity.value;
  return order;
}

}  // namespace furrow::migration
