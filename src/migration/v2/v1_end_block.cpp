#include "v2/v1_exchange.h"

namespace furrow::frozen::rules::v1 {

void BlockExecution::end_block() {
  for (MarketId id; id < state_.end_market; ++id.value) update_market(id);
  if (!events_.empty()) state_.update_lot_values();
  apply_due_funding();

  const std::uint32_t portfolio_count = state_.portfolios.get_used_count();
  std::int64_t step_budget = limits_.max_liquidation_steps_per_block;
  auto cursor = static_cast<Slot>(globals_.margin_check_cursor);
  for (std::uint32_t count = std::min(limits_.margin_checks_per_block, portfolio_count);
       count != 0 && step_budget > 0;) {
    Slot last_slot = std::min(cursor + count, portfolio_count);
    if (const Slot slot = state_.find_shortfall(cursor + 1, last_slot); slot != kNoSlot) {
      liquidate_account(mutate_account(state_.portfolios.get(slot).account), step_budget);
      last_slot = slot;
    }
    count -= last_slot - std::exchange(cursor, last_slot % portfolio_count);
  }
  globals_.margin_check_cursor = cursor;
}

// Sets the mark price and samples the premium.
void BlockExecution::update_market(MarketId id) {
  const std::vector<OracleReport> reports = list_current_reports(id);
  const bool is_fresh = 2 * reports.size() > config_.oracle_keys.size();
  const std::int64_t price = is_fresh ? compute_median(reports).value : get_mark_price(id);
  if (price != get_mark_price(id) || is_fresh != (state_.markets.get(id.value).is_fresh != 0)) {
    Market& market = state_.markets.mutate(id.value);
    market.oracle_price = clamp_price(price);
    market.is_fresh = is_fresh ? 1 : 0;
    events_.emplace_back(MarkPriceUpdated{id, market.oracle_price, !is_fresh});
  }
  if (!is_fresh) return;
  const Books& books = state_.orders.get_books();
  const std::int64_t bid = books.get_best_level(id, Side::buy).price.value;
  const std::int64_t ask = books.get_best_level(id, Side::sell).price.value;
  const std::int64_t premium = std::clamp(price, bid, ask != 0 ? ask : INT64_MAX) - price;
  const std::int64_t max_rate_ppm = config_.markets[id.value].max_funding_rate_ppm;
  if (premium == 0) return;
  state_.markets.mutate(id.value).premium_sum_ppm +=
      std::clamp(premium * kPartsPerMillion / price, -max_rate_ppm, max_rate_ppm);
}

void BlockExecution::apply_due_funding() {
  FundingClock& clock = state_.funding_clock.mutate(0);
  const bool is_first_block = clock.sample_count++ == 0 && clock.interval_number == 0;
  const std::uint64_t interval_number = globals_.time_ms / config_.funding_interval_ms;
  if (std::exchange(clock.interval_number, interval_number) >= interval_number || is_first_block) return;
  for (MarketId id; id < state_.end_market; ++id.value) {
    Market& market = state_.markets.mutate(id.value);
    const auto rate_ppm = static_cast<std::int32_t>(std::exchange(market.premium_sum_ppm, 0) / clock.sample_count);
    market.funding_rate_ppm = market.is_fresh != 0 ? rate_ppm : 0;
    if (market.is_fresh != 0) add_funding(id, rate_ppm);
  }
  clock.sample_count = 0;
  state_.update_lot_values();
}

Int128 BlockExecution::get_exposure(const Position& position) const {
  return Int128{get_magnitude(position.size)} * get_mark_price(position.get_market());
}

void BlockExecution::liquidate_account(AccountHandle account, std::int64_t& step_budget) {
  const std::size_t first_event_index = events_.size();
  const Risk risk = state_.compute_risk(account.id);
  --step_budget;
  cancel_all_orders(account, CancelReason::liquidation);

  std::vector<Position> positions = state_.list_positions(account.id);
  std::erase_if(positions,
                [&](const Position& position) { return state_.markets.get(position.market_index).is_fresh == 0; });
  Int128 later_exposure = 0;
  for (const Position& position : positions) later_exposure += get_exposure(position);
  for (const Position& position : positions) {
    const std::ptrdiff_t event_count = std::ssize(events_);
    later_exposure -= get_exposure(position);
    close_position(position, later_exposure);
    step_budget -= std::max<std::int64_t>(std::ssize(events_) - event_count, 1);
    if (step_budget <= 0 || state_.find_shortfall(account->portfolio, account->portfolio) == kNoSlot) break;
  }

  const bool is_flat = state_.portfolios.get(account->portfolio).position_count == 0;
  const Int128 payment = is_flat ? std::min(std::max<Int128>(-account->collateral, 0), get_insurance_fund()) : 0;
  state_.debit_account(account, -payment);
  globals_.insurance_fund_change -= payment;
  if (events_.size() == first_event_index && payment == 0) return;
  events_.emplace_back(AccountLiquidated{account.allocate_stamp(), saturate_amount(risk.equity),
                                         saturate_amount(risk.maintenance_margin), saturate_amount(payment)});
}

// `later_exposure` is that of the positions that will be closed after this one.
void BlockExecution::close_position(const Position& position, Int128 later_exposure) {
  constexpr Int128 kMaxDeficit = Int128{1} << 96U;
  const auto compute_equity = [&] { return state_.compute_risk(position.account).equity; };
  Taker taker = make_liquidation_taker(position);
  const LotValues& values = state_.get_lot_values(taker.market);
  const Int128 mark_price = values.mark_price;
  if (const Int128 loss_capacity = compute_equity() + get_insurance_fund(); loss_capacity >= 0) {
    const Int128 slippage = std::min<Int128>(values.maintenance_margin, loss_capacity / taker.get_remaining_lots());
    taker.limit_price = clamp_price(mark_price + (get_sign(taker.side) * slippage));
    match_taker(taker);
  }
  if (taker.get_remaining_lots() == 0 || compute_equity() >= 0) return;

  const Int128 deficit = std::clamp<Int128>(-compute_equity() - get_insurance_fund(), 0, kMaxDeficit);
  const Int128 deficit_per_lot =
      divide_rounding_up(deficit * mark_price, later_exposure + (taker.get_remaining_lots() * mark_price));
  const Price price = clamp_price(mark_price - (get_sign(taker.side) * deficit_per_lot));
  taker.kind = FillKind::deleverage;
  for (std::uint32_t count = 0; count < limits_.max_matches_per_order && taker.get_remaining_lots() != 0; ++count) {
    Position counterparty{};
    state_.visit_market_positions(taker.market, taker.side, [&](const Position& first) {
      counterparty = first;
      return false;
    });
    settle_fill(taker, {.account = {counterparty.account}}, price,
                std::min(taker.get_remaining_lots(), get_magnitude(counterparty.size)));
  }
}

}  // namespace furrow::frozen::rules::v1
