#include "event_ledger.h"

namespace furrow::exchange {
Amount multiply_by_rate(std::int64_t value, std::int64_t ppm) {
  const __int128_t product = __int128_t{value} * ppm;
  return static_cast<Amount>((product / kPartsPerMillion) + (product % kPartsPerMillion > 0 ? 1 : 0));
}

EventLedger::EventLedger(const ExchangeConfig& config)
    : min_position_margin_{convert_micros(config, config.resource_prices.min_position_margin_micros)} {
  for (const MarketConfig& market : config.markets) {
    markets_.push_back({market.initial_price.value, market.maintenance_margin_ppm});
  }
}

void EventLedger::apply_event(const Event& event) {
  if (const auto* fill = std::get_if<Fill>(&event)) {
    settle_party(*fill, fill->maker, get_opposite_side(fill->taker_side));
    settle_party(*fill, fill->taker, fill->taker_side);
  } else if (const auto* deposit = std::get_if<Deposited>(&event)) {
    add_inflow(deposit->account.id, deposit->amount);
    net_deposits_ += deposit->amount;
  } else if (const auto* withdrawal = std::get_if<Withdrawn>(&event)) {
    add_inflow(withdrawal->account.id, -withdrawal->amount);
    net_deposits_ -= withdrawal->amount;
  } else if (const auto* transfer = std::get_if<Transferred>(&event)) {
    add_inflow(transfer->account.id, -transfer->amount);
    add_inflow(transfer->recipient.id, transfer->amount);
  } else if (const auto* liquidation = std::get_if<AccountLiquidated>(&event)) {
    accounts_.at(liquidation->account.id.value).cash += liquidation->insurance_payment;
  } else if (const auto* fee = std::get_if<EntryFeePaid>(&event)) {
    get_or_create_account(fee->account.id).cash -= fee->amount;
  } else if (const auto* payment = std::get_if<InsuranceFunded>(&event)) {
    get_or_create_account(payment->account.id).cash -= payment->amount;
  } else if (const auto* update = std::get_if<MarkPriceUpdated>(&event)) {
    markets_.at(update->market.value).mark = update->mark_price.value;
    markets_.at(update->market.value).is_stale = update->is_stale;
  } else if (const auto* funding = std::get_if<FundingApplied>(&event)) {
    markets_.at(funding->market.value).funding_index = funding->funding_index;
  }
}

EventLedger::Account& EventLedger::get_or_create_account(AccountId id) {
  if (id.value == accounts_.size()) accounts_.emplace_back();
  return accounts_.at(id.value);
}

void EventLedger::add_inflow(AccountId id, Amount amount) {
  get_or_create_account(id).cash += amount;
  get_or_create_account(id).net_inflow += amount;
}

void EventLedger::settle_party(const Fill& fill, const FillParty& party, Side side) {
  Account& account = accounts_.at(party.account.id.value);
  const SignedQuantity bought_lots = (side == Side::buy ? 1 : -1) * static_cast<SignedQuantity>(fill.quantity.value);
  account.cash -= (bought_lots * fill.price.value) + party.fee + party.funding_payment;
  Position& position = account.positions[fill.market];
  position = {position.size + bought_lots, markets_[fill.market.value].funding_index};
}

Amount EventLedger::get_equity(AccountId id) const {
  Amount equity = accounts_.at(id.value).cash;
  for (const auto& [market_id, position] : accounts_[id.value].positions) {
    const Market& market = markets_[market_id.value];
    equity +=
        (position.size * market.mark) - multiply_by_rate(position.size, market.funding_index - position.funding_index);
  }
  return equity;
}

Amount EventLedger::get_maintenance_margin(AccountId id) const {
  Amount margin = 0;
  for (const auto& [market_id, position] : accounts_.at(id.value).positions) {
    const Market& market = markets_[market_id.value];
    const Amount lot_margin = multiply_by_rate(market.mark, market.maintenance_margin_ppm);
    if (position.size != 0) margin += std::max(std::abs(position.size) * lot_margin, min_position_margin_);
  }
  return margin;
}

SignedQuantity EventLedger::get_position(AccountId id, MarketId market) const {
  const auto& positions = accounts_.at(id.value).positions;
  return positions.contains(market) ? positions.at(market).size : 0;
}

Amount EventLedger::get_total_equity() const {
  Amount equity = 0;
  for (AccountId id; id.value < accounts_.size(); ++id.value) equity += get_equity(id);
  return equity;
}

Amount EventLedger::get_profit(AccountId id) const { return get_equity(id) - accounts_[id.value].net_inflow; }

}  // namespace furrow::exchange
