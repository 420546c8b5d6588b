#include "v2/v2_exchange.h"

namespace furrow::frozen::rules::v2 {
namespace {

auto make_contradiction_test(std::int64_t price) {
  constexpr std::int64_t kTolerancePpm = 20'000;
  return [price](const OracleReport& report) {
    return std::abs(static_cast<std::int64_t>(report.price) - price) > apply_rate(price, kTolerancePpm);
  };
}

}  // namespace

Rejection BlockExecution::execute_action(const UpdateOraclePrices& action) {
  return record_oracle_prices(action, [&](MarketId market) {
    state_.price_statuses.mutate(market.value).has_new_report = 1;
    state_.price_schedule.mutate(0).next_update_ms = 0;
  });
}

// Returns the median, and records its validity, if a majority of all oracles agree with it. Otherwise it returns the
// mark price, and ends its validity if a majority contradicts it.
Price BlockExecution::evaluate_reports(MarketId id) {
  PriceStatus& status = state_.price_statuses.mutate(id.value);
  const Price mark_price = clamp_price(get_mark_price(id));
  if (std::exchange(status.has_new_report, 0) == 0) return mark_price;
  std::vector<OracleReport> reports = list_current_reports(id);
  if (reports.empty()) return mark_price;
  if (2 * std::ranges::count_if(reports, make_contradiction_test(mark_price.value)) > std::ssize(config_.oracle_keys))
    status.valid_until_ms = 0;
  const Price median = compute_median(reports);
  std::erase_if(reports, make_contradiction_test(median.value));
  if (2 * reports.size() <= config_.oracle_keys.size()) return mark_price;
  status.valid_until_ms = state_.compute_majority_end_ms(reports);
  return median;
}

void BlockExecution::update_mark_prices() {
  if (globals_.time_ms < state_.price_schedule.get(0).next_update_ms) return;
  PriceSchedule& schedule = state_.price_schedule.mutate(0);
  schedule.next_update_ms = UINT64_MAX;
  for (MarketId id; id < state_.end_market; ++id.value) {
    const Price price = evaluate_reports(id);
    const UnixTimeMs valid_until_ms = state_.price_statuses.get(id.value).valid_until_ms;
    const bool is_fresh = valid_until_ms != 0 && globals_.time_ms <= valid_until_ms;
    if (is_fresh) schedule.next_update_ms = std::min(schedule.next_update_ms, valid_until_ms + 1);
    if (price.value == get_mark_price(id) && is_fresh == (state_.markets.get(id.value).is_fresh != 0)) continue;
    Market& market = state_.markets.mutate(id.value);
    market.oracle_price = price;
    market.is_fresh = is_fresh ? 1 : 0;
    events_.emplace_back(MarkPriceUpdated{id, price, !is_fresh});
  }
  if (events_.empty()) return;
  schedule.has_outdated_reference_price = 1;
  globals_.needs_liquidation_pass = 1;
  state_.update_lot_values();
}

void BlockExecution::apply_due_funding() {
  const FundingClock clock = state_.funding_clock.get(0);
  const std::uint64_t interval_number = globals_.time_ms / config_.funding_interval_ms;
  if (interval_number < clock.next_interval_number) return;
  state_.funding_clock.mutate(0) = {interval_number + 1, 0};
  if (clock.next_interval_number == 0) return;
  for (MarketId id; id < state_.end_market; ++id.value) {
    const std::int64_t premium_sum = std::exchange(state_.premium_sums.mutate(id.value), 0);
    const auto rate_ppm = static_cast<std::int32_t>(premium_sum / std::max<std::int64_t>(clock.total_weight_ms, 1));
    const bool is_stale = state_.get_lot_values(id).is_stale != 0;
    state_.markets.mutate(id.value).funding_rate_ppm = is_stale ? 0 : rate_ppm;
    if (!is_stale) add_funding(id, rate_ppm);
  }
  globals_.needs_liquidation_pass = 1;
  state_.update_lot_values();
}

// An account's orders share its free equity in proportion to their reserved margin.
bool BlockExecution::is_counted(const Order& order, const LotValues& values) {
  if (order.id > globals_.previous_block_order_id || find_due_cancel(order)) return false;
  if (order.is_reduce_only != 0)
    return count_reducible_lots(state_.get_position(order.account, order.get_market()).size, order.get_side()) != 0;
  const Int128 lot_cost = std::abs(order.price.value - values.mark_price) + values.initial_margin;
  const Risk risk = state_.compute_risk(order.account);
  return risk.equity - risk.initial_margin >=
         divide_rounding_up(get_account(order.account).order_margin * lot_cost, std::max(order.margin_per_lot, 1U));
}

// Returns nothing unless the impact price is more aggressive than the mark price. The totals of the levels decide most
// searches that fail, so orders are visited only where they could reach the impact notional.
std::optional<Price> BlockExecution::find_impact_price(MarketId id, Side side, std::uint32_t& order_budget) {
  constexpr std::uint32_t kFreeOrderCount = 128;
  const Books& books = state_.orders.get_books();
  const LotValues& values = state_.get_lot_values(id);
  const Price mark_price = clamp_price(values.mark_price);
  if (!is_more_aggressive(side, books.get_best_level(id, side).price, mark_price)) return std::nullopt;

  Int128 missing_notional = 0;
  std::uint32_t remaining_count = 0;
  Price last_price;
  const auto scan_levels = [&](const auto& add_level) {
    missing_notional = state_.impact_notionals[id.value];
    remaining_count = kFreeOrderCount + order_budget;
    const Price first_price = clamp_price(values.mark_price + (get_sign(side) * (values.initial_margin / 2)));
    books.visit_levels({id, side, first_price}, [&](const Books::Level& level) {
      last_price = level.price;
      if (!is_more_aggressive(side, level.price, mark_price)) return false;
      add_level(level);
      return missing_notional > 0 && remaining_count != 0;
    });
    return missing_notional <= 0;
  };
  const auto add_total = [&](const Books::Level& level) {
    missing_notional -= Int128{level.quantity.value} * level.price.value;
    remaining_count -= std::min(remaining_count, level.order_count);
  };
  const auto add_counted_orders = [&](const Books::Level& level) {
    for (Slot slot = level.first_order; slot != kNoSlot && missing_notional > 0 && remaining_count != 0;
         slot = books.get_next_order(slot), --remaining_count) {
      const Order& order = get_order(slot);
      if (is_counted(order, values)) missing_notional -= Int128{order.resting_lots} * level.price.value;
    }
  };
  const bool is_found = scan_levels(add_total) && scan_levels(add_counted_orders);
  order_budget = std::min(order_budget, remaining_count);
  return is_found ? std::optional{last_price} : std::nullopt;
}

// Only an event changes a premium, except that the samples leave out their block's orders, and that an order can
// become unfillable while there is no budget to cancel it.
void BlockExecution::sample_premiums() {
  constexpr UnixTimeMs kMaxWeightMs = 1'000;
  constexpr std::uint32_t kOrderBudget = 16'000;
  const bool are_current =
      state_.are_premiums_current.get(0) != 0 && receipt_count_ == 0 && globals_.bulk_cancel_budget != 0;
  state_.are_premiums_current.mutate(0) = globals_.previous_block_order_id == globals_.last_order_id ? 1 : 0;
  const auto weight_ms = static_cast<std::int64_t>(std::min(globals_.elapsed_ms, kMaxWeightMs));
  state_.funding_clock.mutate(0).total_weight_ms += weight_ms;
  std::uint32_t order_budget = kOrderBudget;
  for (MarketId id; id < state_.end_market; ++id.value) {
    if (!are_current) {
      std::optional<Price> price;
      for (const Side side : {Side::buy, Side::sell}) {
        if (!price && state_.get_lot_values(id).is_stale == 0) price = find_impact_price(id, side, order_budget);
      }
      const std::int64_t mark_price = get_mark_price(id);
      state_.premiums_ppm.mutate(id.value) =
          price ? state_.clamp_funding_rate(id, (price->value - mark_price) * kPartsPerMillion / mark_price) : 0;
    }
    if (const std::int64_t premium_ppm = state_.premiums_ppm.get(id.value); premium_ppm != 0)
      state_.premium_sums.mutate(id.value) += weight_ms * premium_ppm;
  }
}

}  // namespace furrow::frozen::rules::v2
