#include "solvency_auditor.h"

namespace furrow::exchange {

SolvencyAuditor::SolvencyAuditor(const ExchangeConfig& config)
    : config_{&config}, ledger_{config}, open_interests_before_outage_(config.markets.size()) {
  for (const MarketConfig& market : config.markets)
    mark_ranges_.emplace_back(market.initial_price, market.initial_price);
}

void SolvencyAuditor::audit_block(const std::vector<Event>& events) {
  max_total_gain_ = get_total_gain();
  const Amount previous_deleveraging_loss = deleveraging_loss_;
  for (const Event& event : events) {
    if (const auto* fill = std::get_if<Fill>(&event)) {
      audit_fill(*fill);
    } else if (const auto* withdrawal = std::get_if<Withdrawn>(&event)) {
      audit_withdrawal(*withdrawal);
    } else if (const auto* update = std::get_if<MarkPriceUpdated>(&event)) {
      audit_mark_price(*update);
    } else if (const auto* order = std::get_if<OrderPlaced>(&event)) {
      if (order->resting_quantity.value > 0) audit_order_price(order->market, order->side, order->price);
    } else if (const auto* funding = std::get_if<FundingApplied>(&event)) {
      audit_funding(*funding);
    } else if (const auto* transfer = std::get_if<Transferred>(&event)) {
      if (!is_idle(transfer->account.id)) involved_accounts_.insert(transfer->recipient.id);
      ledger_.apply_event(event);
    } else {
      ledger_.apply_event(event);
      if (std::holds_alternative<AccountLiquidated>(event)) liquidated_equity_.reset();
    }
  }
  if (ledger_.get_total_claims() <= get_assets()) involved_accounts_.clear();
  has_recent_price_loss_ = deleveraging_loss_ > previous_deleveraging_loss;
  check_property(get_total_gain() <= max_total_gain_, "riskless profit: the accounts gained {} without a price change",
                 get_total_gain() - max_total_gain_);
}

void SolvencyAuditor::audit_state(const ExchangeReader& reader) {
  for (AccountId id; id.value < ledger_.get_account_count(); ++id.value) {
    const Amount equity = reader.find_account(id).value().equity;
    check_property(equity == ledger_.get_equity(id), "isolation: account {} has equity {}, and its events give {}", id,
                   equity, ledger_.get_equity(id));
  }
}

Amount SolvencyAuditor::get_total_gain() const {
  return ledger_.get_total_claims() + deleveraging_loss_ - ledger_.get_net_deposits();
}

void SolvencyAuditor::audit_fill(const Fill& fill) {
  const AccountId taker = fill.taker.account.id;
  involved_accounts_.insert({taker, fill.maker.account.id});
  if (fill.kind != FillKind::trade && !liquidated_equity_) {
    liquidated_equity_ = ledger_.get_equity(taker);
    chargeable_deficit_ = std::max<Amount>(0, -*liquidated_equity_);
    check_property(*liquidated_equity_ < ledger_.get_maintenance_margin(taker),
                   "isolation: account {} was liquidated with equity {} above its margin", taker, *liquidated_equity_);
  }
  const Amount maker_equity = ledger_.get_equity(fill.maker.account.id);
  ledger_.apply_event(fill);
  const MarketConfig& market = config_->markets[fill.market.value];
  const std::int64_t mark = ledger_.get_mark(fill.market);
  const std::int64_t lot_loss =
      std::max<std::int64_t>(0, (fill.taker_side == Side::buy ? 1 : -1) * (fill.price.value - mark));
  if (fill.kind == FillKind::deleverage) {
    audit_deleveraging(fill, maker_equity);
  } else if (fill.kind == FillKind::trade) {
    audit_order_price(fill.market, fill.taker_side, fill.price);
  } else if (liquidated_equity_ < 0) {
    max_total_gain_ += static_cast<Amount>(fill.quantity.value) *
                       std::min(lot_loss, multiply_by_rate(mark, market.liquidation_fee_ppm));
  }
}

void SolvencyAuditor::audit_order_price(MarketId market, Side side, Price price) {
  const std::int64_t mark = ledger_.get_mark(market);
  const std::int64_t band = multiply_by_rate(mark, config_->markets[market.value].price_band_ppm);
  check_property(side == Side::buy ? price.value <= mark + band : price.value >= mark - band,
                 "isolation: an incoming order filled or rested at {} with the mark at {}", price, mark);
}

void SolvencyAuditor::audit_deleveraging(const Fill& fill, Amount previous_maker_equity) {
  const AccountId maker = fill.maker.account.id;
  const Amount loss = std::max<Amount>(0, previous_maker_equity - ledger_.get_equity(maker));
  const SignedQuantity position = ledger_.get_position(maker, fill.market);
  const auto [min_mark, max_mark] = mark_ranges_[fill.market.value];
  // Each lot's and each market's part of the deficit is rounded up.
  if (liquidated_equity_ < 0) chargeable_deficit_ += static_cast<Amount>(fill.quantity.value) + 1;
  check_property(fill.taker_side == Side::buy ? position >= 0 : position <= 0,
                 "isolation: deleveraging opened a position of account {}", maker);
  check_property(loss <= std::max<Amount>(0, previous_maker_equity),
                 "isolation: deleveraging took {} from account {} with equity {}", loss, maker, previous_maker_equity);
  check_property(loss <= chargeable_deficit_, "isolation: deleveraging took {} for a deficit of {}", loss,
                 chargeable_deficit_);
  check_property(min_mark <= fill.price && fill.price <= max_mark,
                 "isolation: deleveraging at price {} in market {}, whose mark was always from {} to {}", fill.price,
                 fill.market, min_mark, max_mark);
  chargeable_deficit_ = std::max<Amount>(0, chargeable_deficit_ - loss);
  deleveraging_loss_ += loss;
}

void SolvencyAuditor::audit_funding(const FundingApplied& funding) {
  const Amount previous_gain = get_total_gain();
  ledger_.apply_event(funding);
  // Funding can bankrupt an account that a price change has left with almost nothing. Otherwise a new index can only
  // return the unit that rounding took from each position at the previous one.
  max_total_gain_ += has_recent_price_loss_ ? get_total_gain() - previous_gain : ledger_.get_account_count();
}

void SolvencyAuditor::audit_withdrawal(const Withdrawn& withdrawal) {
  ledger_.apply_event(withdrawal);
  Amount claims = 0;
  for (AccountId id; id.value < ledger_.get_account_count(); ++id.value) {
    if (is_idle(id) || !is_idle(withdrawal.account.id)) claims += std::max<Amount>(0, ledger_.get_equity(id));
  }
  check_property(claims <= get_assets(), "solvency: account {} withdrew {}, leaving {} for claims of {}",
                 withdrawal.account.id, withdrawal.amount, get_assets(), claims);
}

void SolvencyAuditor::audit_mark_price(const MarkPriceUpdated& update) {
  const bool was_stale = ledger_.is_stale(update.market);
  const std::int64_t price_change = update.mark_price.value - ledger_.get_mark(update.market);
  const Amount previous_gain = get_total_gain();
  ledger_.apply_event(update);
  const Amount gain = get_total_gain() - previous_gain;
  max_total_gain_ += gain;
  has_recent_price_loss_ = has_recent_price_loss_ || price_change != 0;
  auto& [min_mark, max_mark] = mark_ranges_[update.market.value];
  min_mark = std::min(min_mark, update.mark_price);
  max_mark = std::max(max_mark, update.mark_price);
  SignedQuantity& lots = open_interests_before_outage_[update.market.value];
  check_property(!was_stale || gain <= lots * std::abs(price_change),
                 "riskless profit: the accounts gained {} across an outage of market {} that began with {} open lots",
                 gain, update.market, lots);
  lots = ledger_.get_open_interest(update.market);
}

}  // namespace furrow::exchange
