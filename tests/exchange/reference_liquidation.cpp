#include "reference_model.h"

namespace furrow::exchange {

bool ReferenceModel::has_budget() const { return liquidation_budget_ > 128 * std::ssize(events_); }

void ReferenceModel::run_steps_and_passes() {
  liquidation_budget_ =
      128 * (get_budget(4ULL * config_.limits.max_liquidation_steps_per_second) + std::ssize(events_));
  if (is_funding_due() && !pass_index_) {
    apply_funding();
    pass_index_ = 0;
  }
  for (const ModelMarket& market : markets_) {
    const MarketId id = market.info.market;
    while (has_budget() && (market.is_delisted || market.stale_seconds == config_.max_stale_seconds) &&
           get_open_interest(id) > 0) {
      OrderInfo taker{.account = find_newest_position(id, Side::buy), .market = id, .side = Side::sell};
      taker.resting_quantity = {get_reducible_lots(taker.account, id, Side::sell)};
      deleverage_counterparty(taker, market.info.mark_price);
    }
  }
  const auto is_lagging = [](const ModelMarket& market) { return market.info.mark_price != market.info.oracle_price; };
  while (true) {
    if (pass_index_ == traders_.size()) pass_index_.reset();
    if (!has_budget()) return;
    if (pass_index_) {
      visit_account(traders_[*pass_index_]);
      continue;
    }
    if (is_funding_due()) return;
    if (!check_waiting_accounts()) continue;
    waiting_accounts_.clear();
    waiting_cost_ = 0;
    const std::int64_t lagging_count = std::ranges::count_if(markets_, is_lagging);
    if (lagging_count > 0) move_marks();
    was_last_step_partial_ = std::ranges::any_of(markets_, is_lagging);
    if (lagging_count == 0) return;
    liquidation_budget_ -= lagging_count;
    pass_index_ = 0;
  }
}

void ReferenceModel::visit_account(AccountId id) {
  if (get_equity(id) < get_maintenance_margin(id)) {
    const bool fits_in_list = waiting_cost_ + get_visit_cost(id) <= 1LL << 20U;
    if (!can_await_gain(id) || (!fits_in_list && !survives_any_step(id))) return liquidate_position(id);
    if (fits_in_list) {
      waiting_accounts_.push_back(id);
      waiting_cost_ += get_visit_cost(id);
    }
  }
  ++*pass_index_;
  liquidation_budget_ -= get_visit_cost(id);
}

// Returns whether a whole round found nothing to liquidate.
bool ReferenceModel::check_waiting_accounts() {
  const std::vector<Integer> next_step = plan_step();
  const std::size_t event_count = events_.size();
  for (const AccountId id : waiting_accounts_) {
    while (get_equity(id) < get_maintenance_margin(id) && !can_await_gain(id, next_step)) {
      if (!has_budget()) return false;
      liquidate_position(id);
    }
  }
  liquidation_budget_ -= waiting_cost_;
  return events_.size() == event_count;
}

std::vector<ReferenceModel::Integer> ReferenceModel::plan_step() const {
  const auto get_distance = [](const MarketInfo& info) {
    return Integer{info.oracle_price.value} - info.mark_price.value;
  };
  std::vector<MarketInfo> open_markets = list_markets();
  std::erase_if(open_markets,
                [&](const MarketInfo& info) { return info.open_interest.value == 0 || get_distance(info) == 0; });
  std::vector<Integer> moves;
  for (const ModelMarket& market : markets_) {
    const Integer remainder = market.mark_remainder * get_distance(market.info) > 0 ? market.mark_remainder : 0;
    const Integer distance = (get_distance(market.info) * kTickScale) - remainder;
    Integer move = distance;
    for (const MarketInfo& other : open_markets) {
      const Integer limit = distance * divide_up(get_lot_maintenance(other.market), 2) / abs(get_distance(other));
      if (abs(limit) < abs(move) && get_open_interest(market.info.market) > 0) move = limit;
    }
    moves.push_back(remainder + move);
  }
  return moves;
}

void ReferenceModel::move_marks() {
  const std::vector<Integer> moves = plan_step();
  for (ModelMarket& market : markets_) {
    if (market.info.mark_price == market.info.oracle_price) continue;
    const Integer& move = moves[market.info.market.value];
    market.mark_remainder = move % kTickScale;
    market.info.mark_price = offset_mark(market.info.market, move / kTickScale);
    if (move / kTickScale != 0)
      events_.emplace_back(MarkPriceUpdated{market.info.market, market.info.mark_price, market.info.is_stale});
  }
}

bool ReferenceModel::survives_any_step(AccountId id) const {
  Integer max_loss;
  for (const auto& [market, position] : accounts_[id.value].positions)
    max_loss += std::abs(position.size) * divide_up(get_lot_maintenance(market), 2);
  return get_equity(id) >= max_loss;
}

bool ReferenceModel::can_await_gain(AccountId id, const std::vector<Integer>& next_step) const {
  Integer oracle_loss;
  Integer next_loss;
  bool has_gain = false;
  for (const auto& [market, position] : accounts_[id.value].positions) {
    oracle_loss -= std::abs(position.size) * get_lot_gain(market, position.size);
    if (!next_step.empty()) next_loss -= position.size * (next_step[market.value] / kTickScale);
    has_gain = has_gain || get_lot_gain(market, position.size) > (was_last_step_partial_ ? 0 : get_tolerance(market));
  }
  return accounts_[id.value].positions.size() > 1 && has_gain &&
         (survives_any_step(id) || get_equity(id) >= std::max(oracle_loss, next_loss));
}

OrderInfo ReferenceModel::plan_liquidation(AccountId id) const {
  const auto& [market, position] = *std::ranges::max_element(accounts_[id.value].positions, {}, [&](const auto& entry) {
    return std::pair{get_lot_gain(entry.first, entry.second.size) > 0,
                     std::abs(entry.second.size) * get_lot_maintenance(entry.first)};
  });
  const Integer released = get_lot_maintenance(market) - get_lot_lag(market, position.size) - get_tolerance(market) -
                           apply_rate(get_mark(market), config_.markets[market.value].liquidation_fee_ppm);
  Integer lots = std::abs(position.size);
  if (released > 0) {
    const Integer part = std::max(divide_up(get_maintenance_margin(id) - get_equity(id), released), divide_up(lots, 5));
    if ((lots - part) * get_lot_maintenance(market) >=
        100 * convert_to_units(config_.resource_prices.min_position_margin_micros))
      lots = part;
  }
  OrderInfo taker{.account = id,
                  .market = market,
                  .side = position.size > 0 ? Side::sell : Side::buy,
                  .resting_quantity = {static_cast<std::uint64_t>(lots)}};
  taker.price = get_close_price(taker, get_tolerance(market) - get_lot_gain(market, position.size));
  return taker;
}

void ReferenceModel::liquidate_position(AccountId id) {
  AccountLiquidated event{{}, saturate_amount(get_equity(id)), saturate_amount(get_maintenance_margin(id))};
  if (rules_version_ >= 6) set_points(id, get_points(id));
  mark_all_orders(id);
  const std::size_t trigger_count = triggers_.size();
  if (rules_version_ >= 6) cancel_opening_triggers(id, {}, CancelReason::liquidation);
  for (std::size_t count = triggers_.size(); count < trigger_count && cancel_budget_ > 0; ++count, --cancel_budget_)
    liquidation_budget_ += 128;
  const std::uint32_t removed_count =
      remove_marked_orders(id, CancelReason::liquidation, std::min(cancel_budget_, 16U));
  cancel_budget_ -= removed_count;
  liquidation_budget_ += 128LL * removed_count;
  ModelOrder taker{plan_liquidation(id)};
  const MarketConfig& market = config_.markets[taker.market.value];
  const std::size_t first_event_index = events_.size();
  do {
    if (is_blocked(taker)) {
      liquidation_budget_ = 0;
    } else if (!find_maker(taker)) {
      deleverage_counterparty(taker, get_close_price(taker, -get_lot_gain(taker.market, -get_sign(taker.side))));
    } else {
      review_parties(taker, match_order(taker, {FillKind::liquidation, std::max(0, market.maker_fee_ppm)}).makers);
    }
  } while (taker.resting_quantity.value > 0 && has_budget());
  Integer notional;
  for (Event& other : std::span{events_}.subspan(first_event_index)) {
    auto* fill = std::get_if<Fill>(&other);
    if (fill == nullptr || fill->kind == FillKind::deleverage) continue;
    const Integer earlier_fees = apply_rate(notional, market.liquidation_fee_ppm);
    notional += Integer{fill->quantity.value} * fill->price.value;
    const Integer fee =
        std::clamp<Integer>(get_equity(id), 0, apply_rate(notional, market.liquidation_fee_ppm) - earlier_fees);
    accounts_[id.value].collateral -= fee;
    insurance_fund_ += fee;
    fill->taker.fee = saturate_amount(fee);
  }
  const Integer payment = std::max<Integer>(0, -get_equity(id));
  accounts_[id.value].collateral += payment;
  insurance_fund_ -= payment;
  event.account = stamp_account(id);
  event.insurance_payment = saturate_amount(payment);
  events_.emplace_back(event);
  liquidation_budget_ += 128 - 16 - ((get_visit_cost(id) + 15) / 16);
}

Price ReferenceModel::get_close_price(const OrderInfo& taker, const Integer& max_distance) const {
  const UnixTimeMs increase_ms = accounts_[taker.account.value].positions.at(taker.market).increase_time_ms;
  const bool is_insured = increase_ms + config_.max_oracle_age_ms < markets_[taker.market.value].last_active_ms;
  const Integer cover = get_equity(taker.account) + (is_insured ? insurance_fund_ : 0);
  return offset_mark(taker.market,
                     get_sign(taker.side) * std::min<Integer>(max_distance, cover / taker.resting_quantity.value));
}

AccountId ReferenceModel::find_newest_position(MarketId market, Side side) const {
  std::map<TradeId, AccountId> holders;
  for (const AccountId id : traders_) {
    if (get_reducible_lots(id, market, get_opposite_side(side)) > 0)
      holders[accounts_[id.value].positions.at(market).renewal_trade_id] = id;
  }
  return holders.rbegin()->second;
}

void ReferenceModel::deleverage_counterparty(OrderInfo& taker, Price price) {
  OrderInfo maker{.account = find_newest_position(taker.market, taker.side),
                  .market = taker.market,
                  .side = get_opposite_side(taker.side),
                  .price = price};
  maker.resting_quantity = {
      std::min(taker.resting_quantity.value, get_reducible_lots(maker.account, maker.market, maker.side))};
  const Integer surplus = get_equity(maker.account) - sum_maintenance_margin(accounts_[maker.account.value].positions);
  const Integer lot_cost =
      (get_sign(maker.side) * (price.value - get_mark(maker.market))) - get_lot_maintenance(maker.market);
  if (lot_cost > 0 && lot_cost <= surplus && surplus < lot_cost * maker.resting_quantity.value)
    taker.resting_quantity = maker.resting_quantity = {static_cast<std::uint64_t>(surplus / lot_cost)};
  const auto lots = static_cast<std::int64_t>(maker.resting_quantity.value);
  ModelPositions positions = accounts_[maker.account.value].positions;
  positions[maker.market].size += get_sign(maker.side) * lots;
  if (positions[maker.market].size == 0) positions.erase(maker.market);
  const Integer max_loss = std::max<Integer>(0, get_equity(maker.account) - sum_maintenance_margin(positions)) / lots;
  if (get_sign(maker.side) * (price.value - get_mark(maker.market)) > max_loss)
    maker.price = offset_mark(maker.market, get_sign(maker.side) * max_loss);
  apply_fill(maker, taker, maker.resting_quantity.value, {FillKind::deleverage});
  liquidation_budget_ += 128 - 48;
  review_parties(taker, {maker.account});
}

}  // namespace furrow::exchange
