#include "common/assert.h"
#include "exchange/exchange.h"
#include "exchange/order_actions.h"

namespace furrow::exchange {
namespace {

void import_account(State& state, const AccountRecord& record, UnixTimeMs time_ms) {
  const AccountHandle account = state.accounts.mutate_account(state.accounts.add_account(record.owner));
  account->collateral = record.collateral;
  account->last_sequence = record.last_sequence.value;
  state.allowances.initialize_account(*account.record, time_ms);
  state.allowances.credit_deposit(*account.record, saturate_amount(record.collateral));
  state.accounts.set_cancel_all_deadline(account, record.cancel_all_deadline_ms);
  state.accounts.set_unfinished_cancel_all(account, record.has_unfinished_cancel_all);
  for (const PublicKey& key : record.trade_keys) state.accounts.add_trade_key(account, key);
  // A liquidation pass finds bad debt through the portfolio.
  if (record.last_fill_height.value != 0 || record.collateral < 0) {
    state.portfolios.import_portfolio(account, record.last_fill_height, record.previous_fill_height);
  }
}

void import_position(State& state, const PositionRecord& record) {
  state.portfolios.record_change(state.accounts.mutate_account(record.account), state.positions.import_position(record),
                                 state.markets.get_lot_values(kNewestLayer, record.market));
  state.markets.add_open_interest(record.market, std::max<SignedQuantity>(record.size, 0));
}

void import_order(State& state, const OrderInfo& record) {
  const AccountHandle account = state.accounts.mutate_account(record.account);
  const TimeInForce time_in_force = record.is_post_only ? TimeInForce::post_only : TimeInForce::good_till_cancel;
  Order order =
      make_order(record.account, {record.market, record.side, record.price, record.resting_quantity,
                                  record.client_order_id, time_in_force, record.is_reduce_only, record.good_till_ms});
  order.id = record.order_id;
  order.filled_lots = record.filled_quantity.value;
  // The mark price may have risen since the order was admitted, and Account::order_margin has 63 bits.
  const Price price = state.markets.clamp_to_band(record.market, record.side, record.price);
  order.margin_per_lot = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(compute_margin_per_lot(state, order, price),
                              (INT64_MAX - account->order_margin) / record.resting_quantity.value));
  state.orders.add_order(account, order);
}

}  // namespace

void Exchange::import_records(const StateRecords& records) {
  State& state = *state_;
  FURROW_ASSERT(state.accounts.get_count(kNewestLayer) == 0, "the exchange already has {} accounts",
                state.accounts.get_count(kNewestLayer));
  FURROW_ASSERT(std::ranges::is_sorted(records.orders, {}, &OrderInfo::order_id),
                "the orders are not sorted by order_id");
  Globals& globals = state.globals.mutate(0);
  globals = {.net_deposits = records.net_deposits,
             .insurance_fund_change = records.insurance_fund - state.config.initial_insurance_fund,
             .funding_balance = records.funding_balance,
             .last_order_id = records.last_order_id,
             .last_trade_id = records.last_trade_id,
             .height = records.height,
             .time_ms = records.time_ms};
  state.markets.import_markets(records);
  for (const AccountRecord& record : records.accounts) import_account(state, record, records.time_ms);
  for (const PositionRecord& record : records.positions) import_position(state, record);
  for (const OrderInfo& record : records.orders) import_order(state, record);
  for (const auto& [account, client_order_id, expiry_ms] : records.cancels) {
    state.recorded_cancels.add_record(state.accounts.mutate_account(account), client_order_id, expiry_ms,
                                      ++globals.recorded_cancel_number);
  }
}

}  // namespace furrow::exchange
