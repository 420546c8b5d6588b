#include "v2/v2_exchange.h"

namespace furrow::frozen::rules::v2 {

auto BlockExecution::Party::apply_fill(const FillTerms& terms, const LotValues& values) const -> Party {
  Party result{risk, size + (get_sign(terms.side) * static_cast<SignedQuantity>(terms.lots))};
  result.risk.equity -= terms.loss;
  result.risk.add_size(size, values, -1);
  result.risk.add_size(result.size, values);
  return result;
}

std::optional<CancelReason> BlockExecution::Party::check_fill(const FillTerms& terms, const LotValues& values) const {
  const bool is_reducing = terms.lots <= count_reducible_lots(size, terms.side);
  if (values.is_stale != 0 && !is_reducing) return CancelReason::market_stale;
  if (risk.equity < 0) return CancelReason::insufficient_margin;
  const Risk new_risk = apply_fill(terms, values).risk;
  if (new_risk.equity >= new_risk.initial_margin + (is_reducing ? 0 : terms.reserved_margin)) return std::nullopt;
  const Int128 released_margin = Int128{terms.lots} * values.maintenance_margin;
  if (is_reducing && terms.loss <= compute_share(risk.equity, released_margin, risk.maintenance_margin))
    return std::nullopt;
  return CancelReason::insufficient_margin;
}

bool BlockExecution::can_continue(const Match& match) const {
  return match.taker.get_remaining_lots() != 0 && match.step_count < get_max_step_count() &&
         match.match_count < limits_.max_matches_per_order;
}

auto BlockExecution::get_party(const Match& match, AccountId id) -> Party {
  const auto predicted = match.predicted_parties.find(id);
  if (predicted != match.predicted_parties.end()) return predicted->second;
  return {state_.compute_risk(id), state_.get_position(id, match.taker.market).size};
}

auto BlockExecution::plan_step(Match& match, const Order& order) -> MatchStep {
  const Taker& taker = match.taker;
  const LotValues& values = state_.get_lot_values(taker.market);
  ++match.step_count;
  if (const auto reason = find_due_cancel(order)) return {.maker_reason = reason};
  const Party maker = get_party(match, order.account);
  std::uint64_t lots = std::min(taker.get_remaining_lots(), order.get_resting_quantity().value);
  if (order.is_reduce_only != 0) lots = std::min(lots, count_reducible_lots(maker.size, order.get_side()));
  if (lots == 0) return {.maker_reason = CancelReason::reduce_only};
  if (order.account == taker.party.account.id) return {.maker_reason = CancelReason::self_trade};

  const auto compute_taker_loss = [&](std::int64_t reference_price) {
    return Int128{lots} * get_sign(taker.side) * (order.price.value - reference_price);
  };
  FillFees fees = compute_trade_fees(taker, order.price, lots);
  // A liquidation's fee comes out of its price improvement, and pays no rebate.
  if (taker.kind != FillKind::trade)
    fees = {std::max<Int128>(fees.maker_fee, 0),
            std::min(fees.taker_fee, -compute_taker_loss(taker.limit_price.value))};
  const Int128 taker_loss = compute_taker_loss(values.mark_price);
  MatchStep step{.fees = fees,
                 .maker = {order.get_side(), lots, fees.maker_fee - taker_loss},
                 .taker = {taker.side, lots, fees.taker_fee + taker_loss, match.order_margin}};
  step.maker_reason = maker.check_fill(step.maker, values);
  if (step.maker_reason) return step;
  if (taker.kind == FillKind::trade)
    step.taker_reason = get_party(match, taker.party.account.id).check_fill(step.taker, values);
  if (Int128{lots} * order.price.value >= state_.dust_notional) ++match.match_count;
  return step;
}

// Returns the reason if it stopped because the taker failed a fill check.
std::optional<CancelReason> BlockExecution::match_taker(Taker& taker) {
  for (Match match = start_match(taker); can_continue(match) && find_crossing_order(taker) != kNoSlot;) {
    const Slot slot = find_crossing_order(taker);
    const MatchStep step = plan_step(match, get_order(slot));
    if (step.taker_reason) return step.taker_reason;
    if (step.maker_reason) {
      cancel_order(slot, *step.maker_reason);
    } else {
      fill_order(taker, slot, step.taker.lots, step.fees);
    }
  }
  return std::nullopt;
}

// Reduces `taker` as match_taker() would in its first `max_step_count` steps, and returns their number.
std::uint32_t BlockExecution::predict_match(Taker& taker, std::uint32_t max_step_count) {
  Match match = start_match(taker);
  const auto predict_fill = [&](AccountId id, const FillTerms& terms) {
    match.predicted_parties.insert_or_assign(
        id, get_party(match, id).apply_fill(terms, state_.get_lot_values(taker.market)));
  };
  state_.orders.get_books().visit_orders(taker.market, get_opposite_side(taker.side), [&](Slot slot) {
    // A reduce-only order that outlasts its position takes a second step.
    for (Order order = get_order(slot); order.resting_lots != 0;) {
      if (!can_continue(match) || is_more_aggressive(taker.side, order.price, taker.limit_price)) return false;
      if (match.step_count == max_step_count) return false;
      const MatchStep step = plan_step(match, order);
      if (step.maker_reason || step.taker_reason) return !step.taker_reason;
      predict_fill(order.account, step.maker);
      predict_fill(taker.party.account.id, step.taker);
      order.resting_lots -= step.maker.lots;
      taker.party.remaining_quantity.value -= step.taker.lots;
    }
    return true;
  });
  return match.step_count;
}

void BlockExecution::cancel_unfillable_orders(Taker taker) {
  for (Match match = start_match(taker); can_continue(match) && find_crossing_order(taker) != kNoSlot;) {
    const Slot slot = find_crossing_order(taker);
    const auto reason = plan_step(match, get_order(slot)).maker_reason;
    if (!reason || reason == CancelReason::self_trade) return;
    cancel_order(slot, *reason);
  }
}

// Limits the account's orders to what its position and equity still back.
void BlockExecution::review_account(AccountId id, MarketId market) {
  const AccountHandle account = mutate_account(id);
  std::uint64_t total_kept_lots = 0;
  for (const Slot slot : state_.orders.list_reduce_only_orders(id, market)) {
    const Order order = get_order(slot);
    const std::uint64_t lots = count_reducible_lots(state_.get_position(id, market).size, order.get_side());
    const Quantity kept = std::min(order.get_resting_quantity(), {lots - std::min(lots, total_kept_lots)});
    const Quantity excess = order.get_resting_quantity() - kept.value;
    total_kept_lots += kept.value;
    if (kept.value == 0) {
      cancel_order(slot, CancelReason::reduce_only);
    } else if (excess.value != 0) {
      state_.orders.reduce_order(account, slot, excess, false);
      events_.emplace_back(OrderReduced{account.allocate_stamp(), order.id, order.client_order_id, market,
                                        order.get_side(), order.price, excess, kept});
    }
  }
  const Int128 min_equity = ((Int128{account->order_count} * state_.equity_per_order) + 1) / 2;
  if (account->order_count != 0 && state_.compute_risk(id).equity < min_equity)
    state_.accounts.set_unfinished_cancel_all(account, true);
}

// The Fill events from `first_event_index` on are those of `taker`. A review appends events.
void BlockExecution::review_parties(const Taker& taker, std::size_t first_event_index) {
  bool has_fills = false;
  for (std::size_t index = first_event_index; index < events_.size(); ++index) {
    if (const auto* fill = std::get_if<Fill>(&events_[index])) {
      has_fills = true;
      review_account(fill->maker.account.id, taker.market);
    }
  }
  if (has_fills) review_account(taker.party.account.id, taker.market);
}

}  // namespace furrow::frozen::rules::v2
