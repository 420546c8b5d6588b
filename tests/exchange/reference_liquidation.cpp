#include "reference_model.h"

namespace furrow::exchange {

void ReferenceModel::run_liquidation_pass() {
  std::set<std::tuple<Integer, AccountId, Integer>> queue;  // The negated priority, the account and its deficit.
  for (AccountId id; id.value < accounts_.size(); ++id.value) {
    const Integer shortfall = get_maintenance_margin(id) - get_equity(id);
    const std::size_t position_count = std::max<std::size_t>(1, accounts_[id.value].positions.size());
    if (shortfall > 0) queue.emplace(-(shortfall / position_count), id, std::max<Integer>(0, -get_equity(id)));
  }
  rankings_.clear();
  has_backlog_ = false;
  pending_deficit_ = 0;
  for (const auto& [priority, id, deficit] : queue) {
    if (liquidation_budget_ <= 0) {
      has_backlog_ = true;
      pending_deficit_ += deficit;
    } else if (get_equity(id) < get_maintenance_margin(id)) {
      liquidate_account(id);
    }
  }
  if (has_backlog_) return;
  for (ModelMarket& market : markets_) market.reference_price = market.info.mark_price;
}

void ReferenceModel::liquidate_account(AccountId id) {
  AccountLiquidated event{{}, saturate_amount(get_equity(id)), saturate_amount(get_maintenance_margin(id))};
  cancel_in_bulk(id, CancelReason::liquidation);
  exempt_event_count_ = events_.size();

  std::vector<OrderInfo> takers;
  for (const auto& [market, position] : accounts_[id.value].positions) {
    takers.push_back({.account = id,
                      .market = market,
                      .side = position.size > 0 ? Side::sell : Side::buy,
                      .resting_quantity = {static_cast<std::uint64_t>(std::abs(position.size))}});
  }
  std::ranges::stable_sort(takers, std::greater{}, [&](const OrderInfo& taker) {
    return get_lot_maintenance(taker.market) * taker.resting_quantity.value;
  });
  if (event.equity >= 0) {
    close_solvent_positions(id, takers);
  } else {
    const Integer charged = close_bankrupt_positions(id, takers);
    const Integer payment = -std::min(accounts_[id.value].collateral, charged);
    accounts_[id.value].collateral += payment;
    insurance_fund_ -= payment;
    event.insurance_payment = saturate_amount(payment);
  }
  event.account = stamp_account(id);
  events_.emplace_back(event);
  liquidation_budget_ -= static_cast<std::int64_t>(events_.size() - exempt_event_count_);
}

void ReferenceModel::close_solvent_positions(AccountId id, std::vector<OrderInfo>& takers) {
  const Integer small_margin = 100 * convert_to_units(config_.resource_prices.min_position_margin_micros);
  for (OrderInfo& taker : takers) {
    if (get_equity(id) >= get_maintenance_margin(id)) break;
    if (is_stale(taker.market)) continue;
    close_on_book(taker, get_equity(id) * get_lot_maintenance(taker.market) / get_maintenance_margin(id),
                  config_.markets[taker.market.value].liquidation_fee_ppm);
  }
  for (OrderInfo& taker : takers) {
    const Integer shortfall = get_maintenance_margin(id) - get_equity(id);
    if (shortfall <= 0) break;
    const Integer lots = divide_up(shortfall, get_lot_maintenance(taker.market));
    if ((taker.resting_quantity.value - lots) * get_lot_maintenance(taker.market) >= small_margin) {
      taker.resting_quantity.value = static_cast<std::uint64_t>(lots);
    }
    deleverage_position(taker, 0);
  }
}

ReferenceModel::Integer ReferenceModel::close_bankrupt_positions(AccountId id, std::vector<OrderInfo>& takers) {
  const auto get_loss = [&](const OrderInfo& taker) { return get_move(taker) * taker.resting_quantity.value; };
  const Integer deficit = -get_equity(id);
  Integer total_loss;
  for (const OrderInfo& taker : takers) total_loss += get_loss(taker);
  Integer charged;
  Integer available = std::max<Integer>(0, insurance_fund_);
  Integer spare = std::max<Integer>(0, insurance_fund_ - deficit);
  for (OrderInfo& taker : takers) {
    const Integer loss = get_loss(taker);
    const Integer share = loss == 0 ? 0 : std::min(loss, divide_up(deficit * loss, total_loss));
    const Integer charge = std::max<Integer>(0, share - available);
    available -= share - charge;
    if (charge == 0 && !is_stale(taker.market)) {
      const std::uint64_t lots = taker.resting_quantity.value;
      const Integer slippage = std::min<Integer>(
          apply_rate(get_mark(taker.market), config_.markets[taker.market.value].liquidation_fee_ppm), spare / lots);
      close_on_book(taker, slippage, 0);
      spare -= slippage * (lots - taker.resting_quantity.value);
    }
    charged += deleverage_position(taker, charge);
  }
  return charged;
}

void ReferenceModel::close_on_book(OrderInfo& taker, const Integer& slippage, std::int32_t fee_ppm) {
  taker.price = offset_mark(taker.market, get_sign(taker.side) * slippage);
  const std::int32_t maker_fee_ppm = std::max(0, config_.markets[taker.market.value].maker_fee_ppm);
  while (true) {
    const std::size_t initial_event_count = events_.size();
    review_parties(taker, match_order(taker, {FillKind::liquidation, maker_fee_ppm, fee_ppm}).makers);
    const std::size_t event_count = events_.size() - initial_event_count;
    exempt_event_count_ += event_count;
    liquidation_budget_ -= static_cast<std::int64_t>((event_count + 15) / 16);
    if (event_count == 0 || liquidation_budget_ <= 0) return;
  }
}

ReferenceModel::Integer ReferenceModel::get_move(const OrderInfo& taker) const {
  const std::int64_t price_change = get_mark(taker.market) - markets_[taker.market.value].reference_price.value;
  return std::max<std::int64_t>(0, get_sign(taker.side) * price_change);
}

std::deque<AccountId> ReferenceModel::rank_counterparties(const OrderInfo& taker) const {
  std::set<std::tuple<bool, Integer, AccountId>> keys;
  for (AccountId id; id.value < accounts_.size(); ++id.value) {
    const std::uint64_t lots = get_reducible_lots(id, taker.market, get_opposite_side(taker.side));
    if (lots == 0) continue;
    const Integer profit = get_profit(taker.market, accounts_[id.value].positions.at(taker.market));
    const Integer score = std::max<Integer>(0, profit) * kPartsPerMillion / std::max<Integer>(1, get_equity(id));
    keys.emplace(get_equity(id) < get_move(taker) * lots, -score, id);
  }
  std::deque<AccountId> ranking;
  for (const auto& key : keys) ranking.push_back(std::get<AccountId>(key));
  return ranking;
}

ReferenceModel::Integer ReferenceModel::deleverage_position(OrderInfo& taker, Integer charge) {
  std::deque<AccountId>& ranking = rankings_[{taker.market, taker.side}];
  std::vector<AccountId> makers;
  Integer charged;
  while (taker.resting_quantity.value > 0) {
    if (ranking.empty()) ranking = rank_counterparties(taker);
    OrderInfo maker{.account = ranking.at(0), .market = taker.market, .side = get_opposite_side(taker.side)};
    const std::uint64_t lots =
        std::min(taker.resting_quantity.value, get_reducible_lots(maker.account, maker.market, maker.side));
    if (lots == 0) {
      ranking.pop_front();
      continue;
    }
    const Integer lot_charge = std::min<Integer>({get_move(taker), divide_up(charge, taker.resting_quantity.value),
                                                  std::max<Integer>(0, get_equity(maker.account)) / lots});
    charge = std::max<Integer>(0, charge - (lot_charge * lots));
    charged += lot_charge * lots;
    maker.price = offset_mark(taker.market, -get_sign(taker.side) * lot_charge);
    maker.resting_quantity = {lots};
    apply_fill(maker, taker, lots, {FillKind::deleverage});
    makers.push_back(maker.account);
  }
  review_parties(taker, makers);
  return charged;
}

}  // namespace furrow::exchange
