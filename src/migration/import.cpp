#include "migration/import.h"

#include "common/assert.h"
#include "exchange/rules.h"

namespace furrow::migration {
namespace {

using namespace exchange;

void import_market(State& state, MarketId id, const MarketRecord& record, UnixTimeMs time_ms) {
  for (std::size_t index = 0; const auto& [publish_time_ms, price] : record.reports)
    state.markets.record_oracle_price(index++, {id, price}, publish_time_ms, {.time_ms = time_ms});
  state.markets.import_market({.market = id,
                               .mark_price = record.mark_price.value != 0 ? record.mark_price : record.oracle_price,
                               .is_stale = !record.is_fresh,
                               .funding_rate_ppm = record.funding_rate_ppm,
                               .funding_index = record.funding_index,
                               .oracle_price = record.oracle_price,
                               .predicted_funding_rate_ppm = record.mean_premium_ppm},
                              record.stale_seconds, time_ms);
}

void import_account(State& state, const AccountRecord& record) {
  Accounts& accounts = state.accounts;
  const AccountHandle account = accounts.mutate_account(accounts.add_account(record.owner));
  account->collateral = record.collateral;
  account->last_sequence = record.last_sequence.value;
  account->allowance_period = record.allowance_period;
  account->allowance_points = record.allowance_points;
  accounts.set_cancel_all_deadline(account, record.cancel_all_deadline_ms);
  for (const PublicKey& key : record.trade_keys) accounts.add_trade_key(account, key);
  if (record.last_fill_height.value != 0)
    state.portfolios.add_portfolio(account, record.last_fill_height, record.previous_fill_height);
}

void import_position(State& state, const PositionRecord& record) {
  const PositionChange change{.new_position = {record.cost, record.size, record.funding_index, record.account,
                                               record.market.value,
                                               get_magnitude(record.size) - record.added_quantity.value,
                                               record.renewal_trade_id, record.increase_time_ms}};
  state.positions.store_position(kNoSlot, change);
  state.portfolios.record_change(state.accounts.mutate_account(record.account), change,
                                 state.markets.get_lot_values(kNewestLayer, record.market));
  state.markets.add_open_interest(record.market, std::max<SignedQuantity>(record.size, 0));
}

// Leaves margin_per_lot at 0.
Order convert_order(const OrderRecord& record) {
  const TimeInForce time_in_force = record.is_post_only ? TimeInForce::post_only : TimeInForce::good_till_cancel;
  Order order =
      make_order(record.account, {record.market, record.side, record.price, record.resting_quantity,
                                  record.client_order_id, time_in_force, record.is_reduce_only, record.good_till_ms});
  order.id = record.order_id;
  order.filled_lots = record.filled_quantity.value;
  return order;
}

void import_order(State& state, const OrderRecord& record) {
  const AccountHandle account = state.accounts.mutate_account(record.account);
  Order order = convert_order(record);
  // The mark price may have risen since the order was admitted, and Account::order_margin has 63 bits.
  const Price price = state.markets.clamp_to_band(record.market, record.side, record.price);
  order.margin_per_lot = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(compute_margin_per_lot(state, order, price),
                              (INT64_MAX - account->order_margin) / record.resting_quantity.value));
  state.orders.add_unindexed_order(account, order);
}

// The fund raises each negative equity to 0. The accounts that are not idle then share the fund's debt by their equity.
void write_down_debt(State& state, Globals& globals, std::span<const AccountRecord> records) {
  const auto pay_fund = [&](AccountId id, Int128 amount) {
    state.accounts.mutate_account(id)->collateral -= amount;
    globals.insurance_fund_change += amount;
  };
  std::vector<Int128> weights;
  Int128 total_weight = 0;
  for (AccountId id{0}; id.value < records.size(); ++id.value) {
    const Int128 equity = state.portfolios.compute_risk(state.accounts.get_account(kNewestLayer, id)).equity;
    if (equity < 0) pay_fund(id, equity);
    weights.push_back(equity < 0 || records[id.value].is_idle ? 0 : equity);
    total_weight += weights.back();
  }
  const Int128 debt = std::min(-state.get_insurance_fund(globals), total_weight);
  if (debt <= 0) return;
  for (AccountId id{0}; id.value < records.size(); ++id.value)
    pay_fund(id, debt - compute_share(debt, total_weight - weights[id.value], total_weight));
}

}  // namespace

void import_records(Exchange& target, const StateRecords& records, TaskRunner& runner) {
  State& state = target.get_state();
  FURROW_ASSERT(state.accounts.get_count(kNewestLayer) == 0, "the exchange already has {} accounts",
                state.accounts.get_count(kNewestLayer));
  FURROW_ASSERT(std::ranges::is_sorted(records.orders, {}, &OrderRecord::order_id),
                "the orders are not sorted by order_id");
  Globals& globals = state.globals.mutate(0);
  globals = {.net_deposits = records.net_deposits,
             .insurance_fund_change = records.insurance_fund - state.config.initial_insurance_fund,
             .funding_balance = records.funding_balance,
             .last_order_id = records.last_order_id,
             .last_trade_id = records.last_trade_id,
             .height = records.height,
             .time_ms = records.time_ms,
             .last_trade_height = records.height,
             .last_price_height = records.height,
             .upgrade_height = records.height,
             .pass_cursor = Portfolios::kFirstSlot};
  state.markets.start_funding_interval(records.time_ms);
  for (MarketId id{0}; id < state.config.get_end_market(); ++id.value) {
    import_market(state, id, records.markets.at(id.value), records.time_ms);
    for (const MarketStreamKind kind : {MarketStreamKind::trades, MarketStreamKind::prices})
      state.markets.replace_stream_height({kind, id}, records.height);
  }
  for (const AccountRecord& record : records.accounts) import_account(state, record);
  std::vector<PositionRecord> positions = records.positions;
  std::ranges::stable_sort(positions, {}, &PositionRecord::renewal_trade_id);  // The order of deleveraging.
  for (const PositionRecord& record : positions) import_position(state, record);
  for (const OrderRecord& record : records.orders) import_order(state, record);
  const std::vector<std::function<void()>> tasks = state.orders.list_rebuild_tasks();
  runner.run_tasks(tasks.size(), [&](std::size_t index) { tasks[index](); });
  for (AccountId id{0}; id.value < records.accounts.size(); ++id.value) {
    if (records.accounts[id.value].has_unfinished_cancel_all)
      state.bulk_cancels.mark_account_orders(state.accounts.mutate_account(id), records.last_order_id);
  }
  for (const std::uint64_t id : records.deposit_ids) state.deposit_ids.add_id(id);
  write_down_debt(state, globals, records.accounts);
}

}  // namespace furrow::migration
