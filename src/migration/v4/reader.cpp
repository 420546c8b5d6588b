#include "v4/order_reader.h"
#include "v4/rules.h"

namespace furrow::frozen::exchange {
namespace {

class ViewReader final : public OrderReader {
 public:
  ViewReader(std::shared_ptr<const State> state, state::View view)
      : OrderReader{state->accounts, state->orders, state->config.markets.size(), std::move(view)},
        state_{std::move(state)},
        globals_{view_.get(state_->globals, 0)} {}

  [[nodiscard]] std::optional<AccountInfo> find_account(AccountId id) const override {
    if (!has_account(id)) return std::nullopt;
    const Account& account = state_->accounts.get_account(view_, id);
    const AccountRisk risk = compute_risk(id, account);
    const Allowance allowance{state_->amounts, account, risk.equity, globals_.time_ms};
    AccountInfo info = describe_account(id);
    state_->positions.visit_positions(
        view_, id, [&](const Position& position) { info.positions.push_back(describe_position(position, risk)); });
    info.equity = saturate_amount(risk.equity);
    info.initial_margin = saturate_amount(risk.initial_margin);
    info.maintenance_margin = saturate_amount(risk.maintenance_margin);
    info.last_fill_height = state_->portfolios.get_portfolio(view_, account.portfolio).last_fill_height;
    info.remaining_allowance = allowance.count_available_actions();
    info.allowance_capacity = allowance.count_capacity_actions();
    info.allowance_per_minute = allowance.count_actions_per_minute();
    return info;
  }

  [[nodiscard]] std::vector<MarketInfo> list_markets() const override {
    std::vector<MarketInfo> markets;
    for (MarketId id{0}; id < state_->config.get_end_market(); ++id.value)
      markets.push_back(state_->markets.describe_market(view_, id));
    return markets;
  }

  [[nodiscard]] ExchangeTotals get_totals() const override {
    const Int128 fund = state_->get_insurance_fund(globals_);
    return {.account_count = state_->accounts.get_count(view_),
            .resting_order_count = state_->orders.get_count(view_),
            .last_order_id = globals_.last_order_id,
            .last_trade_id = globals_.last_trade_id,
            .net_deposits = saturate_amount(globals_.net_deposits),
            .insurance_fund = saturate_amount(std::max<Int128>(fund, 0)),
            .funding_balance = saturate_amount(globals_.funding_balance),
            .uncovered_deficit = saturate_amount(std::max<Int128>(-fund, 0))};
  }

 private:
  [[nodiscard]] AccountRisk compute_risk(AccountId id, const Account& account) const {
    AccountRisk risk{account.collateral};
    state_->positions.visit_positions(view_, id, [&](const Position& position) {
      risk.add_position(position, state_->markets.get_lot_values(view_, position.get_market()));
    });
    return risk;
  }

  [[nodiscard]] PositionInfo describe_position(const Position& position, const AccountRisk& risk) const {
    const LotValues values = state_->markets.get_lot_values(view_, position.get_market());
    PositionInfo info{position.get_market(), position.size, saturate_amount(position.get_signed_cost()),
                      saturate_amount(position.compute_unrealized_profit(values)),
                      saturate_amount(position.compute_unsettled_funding(values))};
    info.liquidation_price =
        find_liquidation_price(state_->config.markets[position.market_index], risk, position.size, values);
    return info;
  }

  std::shared_ptr<const State> state_;
  Globals globals_;
};

}  // namespace

std::shared_ptr<const ExchangeReader> make_reader(std::shared_ptr<const State> state, state::View view) {
  return std::make_shared<ViewReader>(std::move(state), std::move(view));
}

}  // namespace furrow::frozen::exchange
