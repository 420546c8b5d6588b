#include "exchange/account_info.h"

#include "exchange/allowance.h"
#include "exchange/loss_budget.h"
#include "exchange/portfolios.h"
#include "exchange/trigger_order.h"
#include "exchange_api/subaccounts.h"

namespace furrow::exchange {
namespace {

// Returns the most adverse mark price at which an account with `risk` keeps its maintenance margin, or nothing if it
// keeps it at all valid prices or at none. `size` and `values` are those of one of its positions.
//
// The margin is rounded for each lot and has a minimum, so no linear formula is exact. The surplus is monotonic.
std::optional<Price> find_liquidation_price(const MarketConfig& market, const AccountRisk& risk, SignedQuantity size,
                                            const LotValues& values) {
  const Int128 available = risk.equity - risk.maintenance_margin + values.compute_maintenance_margin(size);
  const auto has_margin_at = [&](std::int64_t price) {
    LotValues new_values = values;
    new_values.maintenance_margin = static_cast<std::int64_t>(apply_rate(price, market.maintenance_margin_ppm));
    return available + (Int128{size} * (price - values.mark_price)) >= new_values.compute_maintenance_margin(size);
  };
  std::int64_t safe_price = size > 0 ? kMaxPrice.value : 1;
  std::int64_t unsafe_price = size > 0 ? 1 : kMaxPrice.value;
  if (!has_margin_at(safe_price) || has_margin_at(unsafe_price)) return std::nullopt;
  while (std::abs(safe_price - unsafe_price) > 1) {
    const std::int64_t price = (safe_price + unsafe_price) / 2;
    (has_margin_at(price) ? safe_price : unsafe_price) = price;
  }
  return clamp_price(safe_price);
}

Leverage find_max_leverage(std::span<const LeverageLimit> limits, const Position& position) {
  const auto limit = std::ranges::lower_bound(limits, position.get_market().value, {}, &LeverageLimit::market_index);
  return limit != limits.end() && limit->market_index == position.market_index ? limit->max_leverage : kNoLeverageLimit;
}

PositionInfo make_position_info(const ExchangeConfig& config, const ValuedPosition& valued, const AccountRisk& risk) {
  const auto& [position, values] = valued;
  return {position.get_market(),
          position.size,
          saturate_amount(position.get_signed_cost()),
          saturate_amount(position.compute_unrealized_profit(values)),
          saturate_amount(position.compute_unsettled_funding(values)),
          find_liquidation_price(config.markets[position.market_index], risk, position.size, values)};
}

}  // namespace

AccountInfo make_account_info(const ExchangeConfig& config, AccountRecords records, const Globals& globals) {
  const ResourceAmounts amounts{config};
  const Account& account = records.account;
  AccountRisk risk{account.collateral};
  for (const auto& [position, values] : records.positions)
    risk.add_position(position, values.limit_leverage(find_max_leverage(records.leverage_limits, position)));
  const Allowance allowance{amounts, account, risk.equity, globals};
  const Int128 reserved_equity = std::max(risk.initial_margin + account.order_margin,
                                          Int128{account.count_funded_orders()} * amounts.equity_per_order);
  AccountInfo info{.id = records.id,
                   .owner = records.owner,
                   .collateral = saturate_amount(account.collateral),
                   .equity = saturate_amount(risk.equity),
                   .initial_margin = saturate_amount(risk.initial_margin),
                   .maintenance_margin = saturate_amount(risk.maintenance_margin),
                   .order_margin = account.order_margin,
                   .open_order_count = account.order_count,
                   .cancel_all_deadline_ms = account.cancel_all_deadline_ms,
                   .last_sequence = AccountSequence{account.last_sequence},
                   .last_fill_height = records.portfolio.last_fill_height,
                   .trade_keys = std::move(records.trade_keys),
                   .remaining_allowance = allowance.count_available_actions(),
                   .allowance_capacity = allowance.count_capacity_actions(),
                   .allowance_per_minute = allowance.count_actions_per_minute(),
                   .withdrawable_amount = saturate_amount(std::max<Int128>(risk.equity - reserved_equity, 0)),
                   .trade_key_loss_limit_ppm = account.trade_key_loss_limit_ppm,
                   .trade_key_loss_budget = LossBudget{account, risk.equity, globals}.get_remaining_amount()};
  for (const ValuedPosition& valued : records.positions)
    info.positions.push_back(make_position_info(config, valued, risk));
  std::ranges::transform(records.trigger_orders, std::back_inserter(info.trigger_orders), describe_trigger_order);
  std::ranges::transform(records.subaccount_keys, std::back_inserter(info.subaccounts), get_subaccount_index);
  std::ranges::sort(info.subaccounts);
  for (const LeverageLimit& limit : records.leverage_limits)
    info.leverage_limits.push_back({MarketId{limit.market_index}, limit.max_leverage});
  return info;
}

ExchangeTotals make_totals(const ExchangeConfig& config, const Globals& globals, std::uint32_t account_count,
                           std::uint32_t order_count) {
  const Int128 fund = config.initial_insurance_fund + globals.insurance_fund_change;
  return {.account_count = account_count,
          .resting_order_count = order_count,
          .last_order_id = globals.last_order_id,
          .last_trade_id = globals.last_trade_id,
          .net_deposits = saturate_amount(globals.net_deposits),
          .insurance_fund = saturate_amount(std::max<Int128>(fund, 0)),
          .funding_balance = saturate_amount(globals.funding_balance),
          .uncovered_deficit = saturate_amount(std::max<Int128>(-fund, 0)),
          .last_withdrawal_id = globals.last_withdrawal_id};
}

}  // namespace furrow::exchange
