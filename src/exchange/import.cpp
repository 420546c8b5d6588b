#include "exchange/exchange.h"
#include "exchange/state.h"

namespace furrow::exchange {
namespace {

void import_order(State& state, const OrderInfo& info) {
  const LotValues values = state.markets.get_lot_values(kNewestLayer, info.market);
  const Order order{info.order_id,
                    info.client_order_id,
                    info.resting_quantity.value,
                    info.market.value,
                    info.side == Side::sell,
                    info.is_post_only,
                    info.is_reduce_only,
                    info.filled_quantity.value,
                    info.good_till_ms >> 32U,
                    static_cast<std::uint32_t>(info.good_till_ms),
                    info.price,
                    info.account,
                    info.is_reduce_only ? 0 : static_cast<std::uint32_t>(values.initial_margin)};
  state.orders.add_order(state.accounts.mutate_account(info.account), order);
}

}  // namespace

void Exchange::import_records(const StateRecords& records) {
  State& state = *state_;
  Globals& globals = state.globals.mutate(0);
  globals = {records.net_deposits, records.insurance_fund - state.config.initial_insurance_fund,
             records.funding_balance, records.last_order_id, records.last_trade_id};
  for (MarketId id; const MarketRecord& market : records.markets) {
    state.markets.import_market(
        id, {market.funding_index, 0, 0, market.oracle_price, market.funding_rate_ppm, market.is_fresh});
    for (std::size_t index = 0; index < market.reports.size(); ++index) {
      state.markets.record_oracle_price(index, {id, market.reports[index].price},
                                        market.reports[index].publish_time_ms);
    }
    ++id.value;
  }
  for (const AccountRecord& record : records.accounts) {
    const AccountHandle account = state.accounts.mutate_account(state.accounts.add_account(record.owner));
    account->collateral = record.collateral;
    account->last_sequence = record.last_sequence.value;
    state.accounts.set_cancel_all_deadline(account, record.cancel_all_deadline_ms);
    state.accounts.set_unfinished_cancel_all(account, record.has_unfinished_cancel_all);
    for (const PublicKey& key : record.trade_keys) state.accounts.add_trade_key(account, key);
    for (const Height height : {record.previous_fill_height, record.last_fill_height}) {
      if (height != Height{}) state.portfolios.record_fill(account, {}, {}, height);
    }
  }
  for (const auto& [account, market, size, cost, funding_index] : records.positions) {
    const Position position{cost,    size,         funding_index,
                            account, market.value, static_cast<std::uint64_t>(cost / get_magnitude(size))};
    state.positions.import_position(position);
    state.markets.add_open_interest(market, std::max<SignedQuantity>(size, 0));
    state.portfolios.record_fill(state.accounts.mutate_account(account), {.new_position = position},
                                 state.markets.get_lot_values(kNewestLayer, market),
                                 records.accounts[account.value].last_fill_height);
  }
  for (const OrderInfo& order : records.orders) import_order(state, order);
  for (const auto& [account, client_order_id, expiry_ms] : records.cancels) {
    state.recorded_cancels.add_record(state.accounts.mutate_account(account), client_order_id, expiry_ms,
                                      ++globals.recorded_cancel_number);
  }
}

}  // namespace furrow::exchange
