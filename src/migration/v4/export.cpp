#include "v4/chain_state.h"
#include "v4/record_conversion.h"
#include "v4/state.h"

namespace furrow::frozen {

using namespace rules;

std::vector<migration::OracleReportRecord> exchange::OracleReports::export_reports(MarketId market) const {
  std::vector<migration::OracleReportRecord> records;
  for (std::size_t index = market.value * oracle_count_; index < (market.value + 1) * oracle_count_; ++index)
    records.push_back({reports_.get(index).publish_time_ms, {static_cast<std::uint32_t>(reports_.get(index).price)}});
  return records;
}

MarketRecord exchange::Markets::export_market(MarketId id) const {
  const Market market = get_market(kNewestLayer, id);
  const Details& details = details_.get(id.value);
  const bool has_oracle_price = details.valid_until_ms != 0;
  return {.oracle_price = has_oracle_price ? market.oracle_price : Price{},
          .is_fresh = has_oracle_price && market.is_stale == 0,
          .funding_index = market.funding_index,
          .funding_rate_ppm = details.funding_rate_ppm,
          .mean_premium_ppm = details.compute_funding_rate({}),
          .reports = reports_.export_reports(id),
          .mark_price = has_oracle_price ? market.mark_price : Price{},
          .stale_seconds = market.stale_seconds};
}

// The fund's debt from earlier versions is written down already, so every account is idle.
StateRecords v4::ChainState::export_records() {
  const State& state = exchange.get_state();
  const Globals& globals = state.globals.get(0);
  StateRecords records{.height = globals.height,
                       .time_ms = globals.time_ms,
                       .net_deposits = globals.net_deposits,
                       .insurance_fund = state.get_insurance_fund(globals),
                       .funding_balance = globals.funding_balance,
                       .last_order_id = globals.last_order_id,
                       .last_trade_id = globals.last_trade_id,
                       .deposit_ids = state.deposit_ids.list_ids()};
  for (MarketId id; id < state.config.get_end_market(); ++id.value)
    records.markets.push_back(state.markets.export_market(id));
  for (AccountId id; id.value < state.accounts.get_count(kNewestLayer); ++id.value) {
    const Account& account = state.accounts.get_account(kNewestLayer, id);
    AccountRecord& record = records.accounts.emplace_back(
        export_account(state.accounts, id, state.portfolios.get_portfolio(kNewestLayer, account.portfolio)));
    record.is_idle = true;
    record.allowance_period = account.allowance_period;
    record.allowance_points = account.allowance_points;
    state.positions.visit_positions(kNewestLayer, id, [&](const Position& position) {
      records.positions.push_back({id, position.get_market(), position.size, position.cost, position.funding_index,
                                   Quantity{get_magnitude(position.size) - position.base_lots},
                                   position.renewal_trade_id, position.increase_time_ms});
    });
  }
  records.orders.reserve(state.orders.get_count(kNewestLayer));
  state.orders.visit_orders([&](Slot slot, const Order& order) {
    OrderRecord& record = records.orders.emplace_back(export_order(order));
    // A cancelled order that awaits its removal expires, so it cannot fill and still gets its event.
    if (state.market_cancels.is_covered(order) || state.cancel_scans.is_covered(slot))
      record.good_till_ms = globals.time_ms;
  });
  std::ranges::sort(records.orders, {}, &OrderRecord::order_id);
  return records;
}

}  // namespace furrow::frozen
