#pragma once

#include "v2/block_operations.h"
#include "v4/order_reader.h"

// Describes the State of version 1 or 2 in the terms of version 4. Members of a result that the old version lacks
// keep their defaults.
namespace furrow::frozen::rules {

template <typename State>
class LegacyReader final : public OrderReader {
 public:
  LegacyReader(std::shared_ptr<const State> state, state::View view)
      : OrderReader{state->accounts, state->orders, state->config.markets.size(), std::move(view)},
        state_{std::move(state)} {}

  [[nodiscard]] std::optional<AccountInfo> find_account(AccountId id) const override {
    if (!has_account(id)) return std::nullopt;
    const Account account = state_->accounts.get_account(view_, id);
    AccountInfo info = describe_account(id);
    Risk risk{account.collateral};
    for (const Position& position : state_->list_positions(id, view_)) {
      const LotValues values = state_->get_lot_values(position.get_market(), view_);
      risk.add_position(position, values);
      info.positions.push_back(
          {position.get_market(), position.size, saturate_amount(get_sign(position.get_side()) * position.cost),
           saturate_amount(position.compute_profit(values)), saturate_amount(position.compute_funding(values))});
    }
    info.equity = saturate_amount(risk.equity);
    info.initial_margin = saturate_amount(risk.initial_margin);
    info.maintenance_margin = saturate_amount(risk.maintenance_margin);
    info.last_fill_height = view_.get(state_->portfolios, account.portfolio).last_fill_height;
    return info;
  }

  [[nodiscard]] std::vector<MarketInfo> list_markets() const override {
    std::vector<MarketInfo> markets;
    for (MarketId id; id < state_->end_market; ++id.value) {
      const auto market = view_.get(state_->markets, id.value);
      const LotValues values = state_->get_lot_values(id, view_);
      markets.push_back({.market = id,
                         .mark_price = clamp_price(values.mark_price),
                         .is_stale = values.is_stale != 0,
                         .funding_rate_ppm = market.funding_rate_ppm,
                         .funding_index = market.funding_index,
                         .open_interest = {market.open_interest},
                         .status = values.is_stale != 0 ? MarketStatus::stale : MarketStatus::active,
                         .oracle_price = clamp_price(values.mark_price)});
    }
    return markets;
  }

  [[nodiscard]] ExchangeTotals get_totals() const override {
    const auto globals = view_.get(state_->globals, 0);
    const Int128 fund = state_->config.initial_insurance_fund + globals.insurance_fund_change;
    Int128 deficit = -fund;
    if constexpr (requires { globals.pending_deficit; }) deficit += globals.pending_deficit;
    return {.account_count = state_->accounts.get_count(view_),
            .resting_order_count = state_->orders.get_count(view_),
            .last_order_id = globals.last_order_id,
            .last_trade_id = globals.last_trade_id,
            .net_deposits = saturate_amount(globals.net_deposits),
            .insurance_fund = saturate_amount(std::max<Int128>(fund, 0)),
            .funding_balance = saturate_amount(globals.funding_balance),
            .uncovered_deficit = saturate_amount(std::max<Int128>(deficit, 0))};
  }

 private:
  std::shared_ptr<const State> state_;
};

// Describes the newest layer.
template <typename State>
[[nodiscard]] StateRecords export_records(const State& state) {
  const auto& globals = state.globals.get(0);
  StateRecords records{.height = globals.height,
                       .time_ms = globals.time_ms,
                       .net_deposits = globals.net_deposits,
                       .insurance_fund = state.config.initial_insurance_fund + globals.insurance_fund_change,
                       .funding_balance = globals.funding_balance,
                       .last_order_id = globals.last_order_id,
                       .last_trade_id = globals.last_trade_id};
  for (std::size_t report_index = 0; records.markets.size() < state.config.markets.size();) {
    const auto& market = state.markets.get(records.markets.size());
    records.markets.push_back(
        {market.oracle_price, market.is_fresh != 0, market.funding_index, market.funding_rate_ppm});
    while (records.markets.back().reports.size() < state.config.oracle_keys.size()) {
      const OracleReport& report = state.reports.get(report_index++);
      records.markets.back().reports.push_back({report.publish_time_ms, {static_cast<std::uint32_t>(report.price)}});
    }
  }
  state.export_ledger(records);
  state.complete_records(records);
  return records;
}

}  // namespace furrow::frozen::rules
