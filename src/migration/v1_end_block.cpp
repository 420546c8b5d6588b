#include "migration/v1_exchange.h"

namespace furrow::migration::v1 {
namespace {

constexpr std::int64_t kMaxFundingIndex = 1LL << 61U;
constexpr Int128 kMaxDeficit = Int128{1} << 96U;

}  // namespace

std::span<const Event> BlockExecution::end_block() {
  events_.clear();
  for (MarketId id; id < tables_.get_end_market(); ++id.value) update_market(id);

  FundingClock& clock = tables_.funding_clock.mutate(0);
  const std::uint64_t interval_number = globals_.time_ms / config_.funding_interval_ms;
  const bool is_first_block = clock.sample_count == 0 && clock.interval_number == 0;
  ++clock.sample_count;
  if (clock.interval_number < interval_number && !is_first_block) {
    for (MarketId id; id < tables_.get_end_market(); ++id.value) apply_funding(id, clock.sample_count);
    clock.sample_count = 0;
  }
  clock.interval_number = interval_number;

  const std::uint32_t portfolio_count = tables_.portfolios.get_count();
  std::int64_t step_budget = limits_.max_liquidation_steps_per_block;
  for (std::uint32_t count = std::min(limits_.margin_checks_per_block, portfolio_count); count != 0 && step_budget > 0;
       --count) {
    const auto slot = static_cast<Slot>(globals_.margin_check_cursor + 1);
    globals_.margin_check_cursor = slot % portfolio_count;
    const AccountId id = tables_.portfolios[slot].account;
    if (is_undercollateralized(id)) liquidate_account(id, step_budget);
  }
  return events_;
}

std::optional<Price> BlockExecution::compute_median_price(MarketId id) const {
  const std::size_t oracle_count = config_.oracle_keys.size();
  std::vector<std::uint64_t> prices;
  for (std::size_t index = 0; index < oracle_count; ++index) {
    const auto [publish_time_ms, price] = tables_.reports.get((id.value * oracle_count) + index);
    if (price != 0 && publish_time_ms + config_.max_oracle_age_ms >= globals_.time_ms) prices.push_back(price);
  }
  if (2 * prices.size() <= oracle_count) return std::nullopt;
  std::ranges::sort(prices);
  return exchange::clamp_price((prices[(prices.size() - 1) / 2] + prices[prices.size() / 2]) / 2);
}

// Sets the mark price and samples the premium.
void BlockExecution::update_market(MarketId id) {
  const std::optional<Price> median = compute_median_price(id);
  const Price old_price = tables_.get_mark_price(kNewestLayer, id);
  const Price price = median.value_or(old_price);
  if (price != old_price || median.has_value() != (tables_.markets.get(id.value).is_fresh != 0)) {
    Market& market = tables_.markets.mutate(id.value);
    market.oracle_price = price;
    market.is_fresh = median ? 1 : 0;
    tables_.invalidate_valuations();
    events_.emplace_back(exchange::MarkPriceUpdated{id, price, !median});
  }
  if (!median) return;
  const auto get_best_price = [&](Side side) -> std::int64_t {
    return tables_.orders[tables_.index.find_first_slot({get_book_tree(id, side)})].price.value;
  };
  const std::int64_t mark_price = price.value;
  const std::int64_t ask = get_best_price(Side::sell);
  const std::int64_t premium =
      std::clamp(mark_price, get_best_price(Side::buy), ask != 0 ? ask : INT64_MAX) - mark_price;
  const std::int64_t max_rate_ppm = config_.markets[id.value].max_funding_rate_ppm;
  tables_.markets.mutate(id.value).premium_sum_ppm +=
      std::clamp(premium * kPartsPerMillion / mark_price, -max_rate_ppm, max_rate_ppm);
}

void BlockExecution::apply_funding(MarketId id, std::int64_t sample_count) {
  Market& market = tables_.markets.mutate(id.value);
  const auto rate_ppm = market.is_fresh != 0 ? static_cast<std::int32_t>(market.premium_sum_ppm / sample_count) : 0;
  market.premium_sum_ppm = 0;
  market.funding_rate_ppm = rate_ppm;
  if (market.is_fresh == 0) return;
  market.funding_index =
      std::clamp(market.funding_index + (rate_ppm * get_mark_price(id)), -kMaxFundingIndex, kMaxFundingIndex);
  tables_.invalidate_valuations();
  events_.emplace_back(exchange::FundingApplied{id, rate_ppm, market.funding_index});
}

bool BlockExecution::is_undercollateralized(AccountId id) {
  return get_equity(id) < tables_.get_valuation(id).maintenance_margin;
}

Int128 BlockExecution::get_exposure(const Position& position) const {
  return Int128{get_magnitude(position.size)} * get_mark_price(get_market_id(position));
}

void BlockExecution::liquidate_account(AccountId id, std::int64_t& step_budget) {
  const std::size_t first_event_index = events_.size();
  const Amount equity = saturate_amount(get_equity(id));
  const Amount maintenance_margin = saturate_amount(tables_.get_valuation(id).maintenance_margin);
  --step_budget;
  cancel_all_orders(id, CancelReason::liquidation);

  std::vector<Position> positions = tables_.list_positions(kNewestLayer, id);
  std::erase_if(positions,
                [&](const Position& position) { return tables_.markets.get(position.market_index).is_fresh == 0; });
  Int128 later_exposure = 0;
  for (const Position& position : positions) later_exposure += get_exposure(position);
  for (const Position& position : positions) {
    const std::ptrdiff_t event_count = std::ssize(events_);
    later_exposure -= get_exposure(position);
    close_position(position, later_exposure);
    step_budget -= std::max<std::int64_t>(std::ssize(events_) - event_count, 1);
    if (step_budget <= 0 || !is_undercollateralized(id)) break;
  }

  Account& account = mutate_account(id);
  const bool is_flat = tables_.portfolios[account.portfolio].position_count == 0;
  const Int128 payment = is_flat ? std::min(std::max<Int128>(-account.collateral, 0), get_insurance_fund()) : 0;
  account.collateral += payment;
  globals_.insurance_fund_change -= payment;
  if (events_.size() == first_event_index && payment == 0) return;
  events_.emplace_back(
      exchange::AccountLiquidated{allocate_stamp(id), equity, maintenance_margin, saturate_amount(payment)});
}

// `later_exposure` is that of the positions that will be closed after this one.
void BlockExecution::close_position(const Position& position, Int128 later_exposure) {
  const AccountId id = position.account;
  Taker taker{.party = {.account = {id}, .remaining_quantity = {get_magnitude(position.size)}},
              .market = get_market_id(position),
              .side = get_opposite_side(position.get_side()),
              .kind = FillKind::liquidation};
  const std::uint64_t& remaining_lots = taker.party.remaining_quantity.value;
  const Int128 mark_price = get_mark_price(taker.market);
  if (const Int128 loss_capacity = get_equity(id) + get_insurance_fund(); loss_capacity >= 0) {
    const Int128 lot_margin = apply_rate(mark_price, config_.markets[position.market_index].maintenance_margin_ppm);
    const Int128 slippage = std::min(lot_margin, loss_capacity / remaining_lots);
    taker.limit_price = exchange::clamp_price(mark_price + (get_sign(taker.side) * slippage));
    match_taker(taker);
  }
  if (remaining_lots == 0 || get_equity(id) >= 0) return;

  const Int128 deficit = std::clamp<Int128>(-get_equity(id) - get_insurance_fund(), 0, kMaxDeficit);
  const Int128 deficit_per_lot =
      divide_rounding_up(deficit * mark_price, later_exposure + (remaining_lots * mark_price));
  const Price price = exchange::clamp_price(mark_price - (get_sign(taker.side) * deficit_per_lot));
  taker.kind = FillKind::deleverage;
  for (std::uint32_t count = 0; count < limits_.max_matches_per_order && remaining_lots != 0; ++count) {
    const Position counterparty =
        tables_.positions[tables_.index.find_first_slot({get_ranking_tree(taker.market, taker.side)})];
    settle_fill(taker, {.account = {counterparty.account}}, price,
                std::min(remaining_lots, get_magnitude(counterparty.size)));
  }
}

}  // namespace furrow::migration::v1
