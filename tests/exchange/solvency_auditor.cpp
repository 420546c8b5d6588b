#include "solvency_auditor.h"

namespace furrow::exchange {

SolvencyAuditor::SolvencyAuditor(const ExchangeConfig& config) : config_{&config}, ledger_{config} {
  for (const MarketConfig& market : config.markets) oracle_prices_.push_back(market.initial_price.value);
  true_prices_ = oracle_prices_;
}

void SolvencyAuditor::audit_block(const TestBlock& block, const std::vector<Event>& events) {
  std::map<MarketId, std::vector<std::int64_t>> reports;
  for (const RequestBody& request : block.system_requests) {
    for (const auto& [market, price] : std::get<UpdateOraclePrices>(request.actions.at(0)).prices)
      reports[market].push_back(price.value);
  }
  for (auto& [market, prices] : reports) {
    true_prices_[market.value] = prices.front();
    std::ranges::sort(prices);
    oracle_prices_[market.value] = prices.at(1);
  }
  bool are_all_solvent = are_all_accounts_solvent();
  for (const Event& event : events) {
    Amount max_gain = ledger_.get_total_equity() - ledger_.get_net_deposits();
    if (const auto* liquidation = std::get_if<AccountLiquidated>(&event)) {
      max_gain += liquidation->insurance_payment;
      check_property(!are_all_solvent || liquidation->insurance_payment <= 0,
                     "solvency: the fund paid {} although all accounts were solvent", liquidation->insurance_payment);
    }
    // A new index can return the unit that rounding took from each position at the previous one.
    if (std::holds_alternative<FundingApplied>(event)) max_gain += ledger_.get_account_count();
    audit_event(event);
    if (const auto* fill = std::get_if<Fill>(&event);
        fill != nullptr ? fill->kind != FillKind::deleverage : std::holds_alternative<FundingApplied>(event))
      are_all_solvent = fill == nullptr && are_all_accounts_solvent();
    const Amount excess = ledger_.get_total_equity() - ledger_.get_net_deposits() - max_gain;
    check_property(excess <= 0, "riskless profit: the accounts gained {}", excess);
    // A step moves all its mark prices at once, and reports them in market order.
    const auto* mark = std::get_if<MarkPriceUpdated>(&event);
    const auto* next_mark = &event == &events.back() ? nullptr : std::get_if<MarkPriceUpdated>(&event + 1);
    const bool is_within_step = mark != nullptr && next_mark != nullptr && mark->market < next_mark->market;
    if (!liquidated_account_ && !is_within_step) audit_equities();
  }
  const bool has_default_budget = config_->limits == ExchangeLimits{};
  check_property(!has_default_budget || !has_backlog(), "solvency: liquidations remain although the budget suffices");
}

void SolvencyAuditor::audit_state(const ExchangeReader& reader) {
  for (AccountId id; id.value < ledger_.get_account_count(); ++id.value) {
    const Amount equity = reader.find_account(id).value().equity;
    check_property(equity == ledger_.get_equity(id), "isolation: account {} has equity {}, and its events give {}", id,
                   equity, ledger_.get_equity(id));
  }
}

bool SolvencyAuditor::has_backlog() const {
  for (AccountId id; id.value < ledger_.get_account_count(); ++id.value) {
    if (has_shortfall(id)) return true;
  }
  for (MarketId market; market < config_->get_end_market(); ++market.value) {
    if (ledger_.get_mark(market) != oracle_prices_[market.value]) return true;
  }
  return false;
}

Amount SolvencyAuditor::get_pending_gain(AccountId id, const std::vector<std::int64_t>& prices) const {
  Amount gain = 0;
  for (MarketId market; market < config_->get_end_market(); ++market.value)
    gain += ledger_.get_position(id, market) * (prices[market.value] - ledger_.get_mark(market));
  return gain;
}

bool SolvencyAuditor::are_all_accounts_solvent() const {
  for (AccountId id; id.value < ledger_.get_account_count(); ++id.value) {
    Amount equity = ledger_.get_equity(id) + get_pending_gain(id, oracle_prices_);
    for (MarketId market; market < config_->get_end_market(); ++market.value)
      equity -= std::abs(ledger_.get_position(id, market));
    if (equity < 0) return false;
  }
  return true;
}

void SolvencyAuditor::audit_equities() {
  for (AccountId id; id.value < ledger_.get_account_count(); ++id.value)
    check_property(ledger_.get_equity(id) >= 0, "solvency: account {} has equity {}", id, ledger_.get_equity(id));
  const Amount assets = ledger_.get_net_deposits() + config_->initial_insurance_fund;
  const Amount equity = ledger_.get_total_equity();
  check_property(equity <= assets, "solvency: assets of {} back equity of {}", assets, equity);
}

void SolvencyAuditor::audit_event(const Event& event) {
  if (const auto* fill = std::get_if<Fill>(&event)) {
    if (fill->kind != FillKind::trade) return audit_forced_fill(*fill);
    audit_order_price(fill->market, fill->taker_side, fill->price);
    return audit_action(event, true_prices_);
  }
  if (std::holds_alternative<Withdrawn>(event) || std::holds_alternative<Transferred>(event))
    return audit_action(event, oracle_prices_);
  if (const auto* order = std::get_if<OrderPlaced>(&event); order != nullptr && order->resting_quantity.value > 0)
    audit_order_price(order->market, order->side, order->price);
  if (std::holds_alternative<AccountLiquidated>(event)) liquidated_account_.reset();
  ledger_.apply_event(event);
}

void SolvencyAuditor::audit_action(const Event& event, const std::vector<std::int64_t>& prices) {
  std::vector<std::tuple<AccountId, bool, Amount>> parties;
  for_each_account(event, [&](AccountId id, AccountSequence) {
    const bool is_new = id.value == ledger_.get_account_count();
    parties.emplace_back(id, !is_new && has_shortfall(id), is_new ? 0 : get_deficit(id, prices));
  });
  ledger_.apply_event(event);
  for (const auto& [id, had_shortfall, old_deficit] : parties) {
    check_property(had_shortfall || !has_shortfall(id), "isolation: an action took account {} below its margin", id);
    check_property(get_deficit(id, prices) <= old_deficit,
                   "isolation: an action raised the deficit of account {} from {} to {}", id, old_deficit,
                   get_deficit(id, prices));
  }
}

void SolvencyAuditor::audit_order_price(MarketId market, Side side, Price price) {
  const std::int64_t oracle_price = oracle_prices_[market.value];
  const std::int64_t band = multiply_by_rate(oracle_price, config_->markets[market.value].price_band_ppm);
  check_property(side == Side::buy ? price.value <= oracle_price + band : price.value >= oracle_price - band,
                 "isolation: an incoming order filled or rested at {} with the oracle price at {}", price,
                 oracle_price);
}

void SolvencyAuditor::audit_forced_fill(const Fill& fill) {
  const AccountId taker = fill.taker.account.id;
  const int sign = fill.taker_side == Side::buy ? 1 : -1;
  const std::int64_t mark = ledger_.get_mark(fill.market);
  const std::int64_t lot_loss = sign * (fill.price.value - mark);
  if (has_shortfall(taker) && !(ledger_.is_stale(fill.market) && fill.kind == FillKind::deleverage && lot_loss == 0))
    liquidated_account_ = taker;
  check_property(liquidated_account_ == taker || (ledger_.is_stale(fill.market) && lot_loss == 0),
                 "isolation: account {} was liquidated with equity {} above its margin", taker,
                 ledger_.get_equity(taker));
  const std::int64_t lag = sign * (oracle_prices_[fill.market.value] - mark);
  const std::int64_t tolerance = multiply_by_rate(mark, config_->markets[fill.market.value].maintenance_margin_ppm) / 4;
  check_property(fill.kind == FillKind::deleverage ? lot_loss * (lag - lot_loss) >= 0 : lot_loss <= lag + tolerance,
                 "isolation: account {} was closed at {} with the mark at {} and a lag of {}", taker, fill.price, mark,
                 lag);
  // Rounding the mark prices of a step to ticks can cost each lot one unit.
  Amount max_rounding = 0;
  for (MarketId market; market < config_->get_end_market(); ++market.value)
    max_rounding += std::abs(ledger_.get_position(taker, market));
  const bool is_solvent_hedge = max_rounding > std::abs(ledger_.get_position(taker, fill.market)) &&
                                ledger_.get_equity(taker) + get_pending_gain(taker, oracle_prices_) > max_rounding &&
                                ledger_.get_equity(taker) > max_rounding;
  check_property(!is_solvent_hedge || fill.kind != FillKind::deleverage || lot_loss == lag || -lag <= tolerance,
                 "isolation: account {} is solvent at the oracle prices, but lost a gain", taker);
  const Amount old_surplus = get_surplus(fill.maker.account.id);
  ledger_.apply_event(fill);
  if (fill.kind == FillKind::deleverage) audit_counterparty(fill, old_surplus);
}

void SolvencyAuditor::audit_counterparty(const Fill& fill, Amount old_surplus) {
  const AccountId id = fill.maker.account.id;
  const int sign = fill.taker_side == Side::buy ? 1 : -1;
  check_property(sign * ledger_.get_position(id, fill.market) >= 0,
                 "isolation: deleveraging opened a position of account {}", id);
  const Amount surplus = get_surplus(id);
  check_property(surplus >= 0 || sign * (fill.price.value - ledger_.get_mark(fill.market)) >= 0,
                 "isolation: deleveraging took account {} below its margin", id);
  const auto lots = static_cast<std::int64_t>(fill.quantity.value);
  const std::int64_t oracle_price = oracle_prices_[fill.market.value];
  const Amount unpaid_gain = lots * sign * (fill.price.value - oracle_price);
  check_property(surplus < lots || unpaid_gain <= 0,
                 "isolation: account {} has a surplus of {}, but paid less than the oracle price", id, surplus);
  // The price is rounded to a tick, and the remaining position needs at least min_position_margin.
  check_property(std::cmp_less_equal(unpaid_gain - lots, config_->resource_prices.min_position_margin_micros) ||
                     old_surplus < std::abs(oracle_price - ledger_.get_mark(fill.market)),
                 "isolation: account {} left {} unpaid, but could pay the oracle price for fewer lots", id,
                 unpaid_gain);
}

}  // namespace furrow::exchange
