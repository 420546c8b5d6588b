#include "common/assert.h"
#include "v2/v2_exchange.h"

namespace furrow::frozen::rules::v2 {

// Liquidates by descending shortfall per position while the budget lasts, and records the deficit of the others.
void BlockExecution::run_liquidations() {
  std::vector<std::tuple<Int128, AccountId, Int128>> shortfalls;
  const Slot last_slot = state_.portfolios.get_used_count();
  for (Slot slot = state_.find_shortfall(1, last_slot); slot != kNoSlot;
       slot = state_.find_shortfall(slot + 1, last_slot)) {
    const Portfolio& portfolio = state_.portfolios.get(slot);
    const Risk risk = state_.compute_risk(portfolio.account);
    shortfalls.emplace_back((risk.equity - risk.maintenance_margin) / std::max(portfolio.position_count, 1U),
                            portfolio.account, risk.equity);
  }
  std::ranges::sort(shortfalls);
  globals_.pending_deficit = 0;
  globals_.has_liquidation_backlog = 0;
  for (const auto& [surplus_per_position, id, equity] : shortfalls) {
    if (globals_.liquidation_budget > 0) {
      liquidate_account(mutate_account(id));
    } else {
      globals_.pending_deficit += std::max<Int128>(-equity, 0);
      globals_.has_liquidation_backlog = 1;
    }
  }
  if (globals_.has_liquidation_backlog != 0 || state_.price_schedule.get(0).has_outdated_reference_price == 0) return;
  state_.price_schedule.mutate(0).has_outdated_reference_price = 0;
  for (std::size_t index = 0; index < config_.markets.size(); ++index) {
    const Price price = state_.markets.get(index).oracle_price;
    if (state_.markets.get(index).reference_price != price) state_.markets.mutate(index).reference_price = price;
  }
}

void BlockExecution::liquidate_account(AccountHandle account) {
  const Risk risk = state_.compute_risk(account.id);
  if (risk.equity >= risk.maintenance_margin) return;
  cancel_all_orders(account, CancelReason::liquidation);
  const std::ptrdiff_t old_event_count = std::ssize(events_);
  book_event_count_ = 0;
  std::vector<Taker> takers;
  for (const Position& position : state_.list_positions(account.id)) takers.push_back(make_liquidation_taker(position));
  std::ranges::stable_sort(takers, std::greater{}, [&](const Taker& taker) {
    return Int128{taker.get_remaining_lots()} * state_.get_lot_values(taker.market).maintenance_margin;
  });
  Int128 payment = 0;
  if (risk.equity >= 0) {
    restore_margin(takers);
  } else {
    const Int128 counterparty_payment = close_all_positions(takers, -risk.equity);
    payment = -std::min(account->collateral, counterparty_payment);
    state_.debit_account(account, -payment);
    globals_.insurance_fund_change -= payment;
  }
  events_.emplace_back(AccountLiquidated{account.allocate_stamp(), saturate_amount(risk.equity),
                                         saturate_amount(risk.maintenance_margin), saturate_amount(payment)});
  globals_.liquidation_budget -= std::ssize(events_) - old_event_count - book_event_count_;
}

// Returns what one lot on the taker's side has gained since the reference price, or 0 if it has lost.
std::int64_t BlockExecution::get_recent_gain(const Taker& taker) const {
  const Price price = state_.get_price_or_initial(taker.market, state_.markets.get(taker.market.value).reference_price);
  return std::max<std::int64_t>(get_sign(taker.side) * (get_mark_price(taker.market) - price.value), 0);
}

void BlockExecution::close_on_book(Taker& taker, Int128 slippage) {
  constexpr std::int64_t kEventsPerBudgetUnit = 16;
  taker.limit_price = clamp_price(get_mark_price(taker.market) + (get_sign(taker.side) * slippage));
  while (taker.get_remaining_lots() != 0 && find_crossing_order(taker) != kNoSlot) {
    const std::size_t first_event_index = events_.size();
    match_taker(taker);
    review_parties(taker, first_event_index);
    const auto event_count = static_cast<std::int64_t>(events_.size() - first_event_index);
    book_event_count_ += event_count;
    globals_.liquidation_budget -= divide_rounding_up(event_count, kEventsPerBudgetUnit);
    if (globals_.liquidation_budget <= 0) return;
  }
}

// For an account whose equity is not negative. Deleveraging leaves a part of a position only if that part needs 100
// times min_position_margin.
void BlockExecution::restore_margin(std::span<Taker> takers) {
  constexpr Int128 kMinRemainingMarginMultiple = 100;
  for (Taker& taker : takers) {
    const Risk risk = state_.compute_risk(taker.party.account.id);
    if (risk.equity >= risk.maintenance_margin) return;
    if (const LotValues& values = state_.get_lot_values(taker.market); values.is_stale == 0)
      close_on_book(taker, compute_share(risk.equity, values.maintenance_margin, risk.maintenance_margin));
  }
  for (Taker& taker : takers) {
    const Risk risk = state_.compute_risk(taker.party.account.id);
    if (risk.equity >= risk.maintenance_margin) return;
    const Int128 lot_margin = state_.get_lot_values(taker.market).maintenance_margin;
    const Int128 lots = divide_rounding_up(risk.maintenance_margin - risk.equity, lot_margin);
    if ((taker.get_remaining_lots() - lots) * lot_margin >= kMinRemainingMarginMultiple * state_.min_position_margin)
      taker.party.remaining_quantity.value = static_cast<std::uint64_t>(lots);
    deleverage_position(taker, 0);
  }
}

// For a bankrupt account. Each market gets a share of `deficit` in proportion to the loss that it caused, rounded up.
// Returns what deleveraged counterparties paid.
Int128 BlockExecution::close_all_positions(std::span<Taker> takers, Int128 deficit) {
  Int128 total_loss = 0;
  for (const Taker& taker : takers) total_loss += Int128{taker.get_remaining_lots()} * get_recent_gain(taker);
  Int128 counterparty_payment = 0;
  Int128 available_fund = std::max<Int128>(get_insurance_fund(), 0);
  Int128 spare_fund = std::max<Int128>(get_insurance_fund() - deficit, 0);
  for (Taker& taker : takers) {
    const LotValues& values = state_.get_lot_values(taker.market);
    const Int128 lots = taker.get_remaining_lots();
    const Int128 loss = lots * get_recent_gain(taker);
    const Int128 share =
        loss == 0 ? 0 : std::min(loss, deficit - compute_share(deficit, total_loss - loss, total_loss));
    const Int128 charge = std::max<Int128>(share - available_fund, 0);
    available_fund -= share - charge;
    if (charge == 0 && values.is_stale == 0) {
      const Int128 slippage = std::min(apply_rate(values.mark_price, taker.fee_ppm), spare_fund / lots);
      taker.fee_ppm = 0;
      close_on_book(taker, slippage);
      spare_fund -= slippage * (lots - taker.get_remaining_lots());
    }
    counterparty_payment += deleverage_position(taker, charge);
  }
  return counterparty_payment;
}

std::vector<AccountId> BlockExecution::rank_counterparties(const Taker& taker) {
  const Int128 gain_per_lot = get_recent_gain(taker);
  std::vector<std::tuple<bool, Int128, std::uint32_t>> ranks;
  state_.visit_market_positions(taker.market, taker.side, [&](const Position& position) {
    const Int128 equity = state_.compute_risk(position.account).equity;
    const Int128 profit = std::max<Int128>(position.compute_profit(state_.get_lot_values(taker.market)), 0);
    ranks.emplace_back(equity >= get_magnitude(position.size) * gain_per_lot,
                       profit * kPartsPerMillion / std::max<Int128>(equity, 1), ~position.account.value);
    return true;
  });
  FURROW_ASSERT(!ranks.empty(), "the position sizes of market={} do not sum to 0", taker.market.value);
  std::ranges::sort(ranks);
  std::vector<AccountId> ids(ranks.size());
  std::ranges::transform(ranks, ids.begin(), [](const auto& rank) { return AccountId{~std::get<2>(rank)}; });
  return ids;
}

// Fills all that remains of `taker`. The counterparties pay up to `charge` through the fill prices, but none pays more
// than its recent gain or its equity. Returns what they paid.
Int128 BlockExecution::deleverage_position(Taker taker, Int128 charge) {
  const std::size_t first_event_index = events_.size();
  std::vector<AccountId>& ranking = rankings_[get_side_index(taker.market, taker.side)];
  taker.kind = FillKind::deleverage;
  Int128 payment = 0;
  while (taker.get_remaining_lots() != 0) {
    if (ranking.empty()) ranking = rank_counterparties(taker);
    const AccountId id = ranking.back();
    const SignedQuantity size = state_.get_position(id, taker.market).size;
    const std::uint64_t lots =
        std::min(taker.get_remaining_lots(), count_reducible_lots(size, get_opposite_side(taker.side)));
    if (lots == 0) {
      ranking.pop_back();
      continue;
    }
    const Int128 charge_per_lot =
        std::min({Int128{get_recent_gain(taker)},
                  divide_rounding_up(std::max<Int128>(charge - payment, 0), taker.get_remaining_lots()),
                  std::max<Int128>(state_.compute_risk(id).equity, 0) / lots});
    payment += charge_per_lot * lots;
    const Price price = clamp_price(get_mark_price(taker.market) - (get_sign(taker.side) * charge_per_lot));
    settle_fill(taker, {.account = {id}}, price, lots);
  }
  review_parties(taker, first_event_index);
  return payment;
}

}  // namespace furrow::frozen::rules::v2
