#include "v2/v2_state.h"

namespace furrow::frozen::rules::v2 {
namespace {

constexpr std::int64_t kSavedPeriodCount = 60 * kPeriodsPerSecond;

std::int64_t compute_burst(std::int64_t earnings) {
  constexpr std::int64_t kActionsPerEarnedPoint = 100;
  constexpr std::int64_t kMaxActionCount = 950;
  return kPointsPerAction * std::min(kActionsPerEarnedPoint * earnings, kMaxActionCount);
}

void import_market(State& state, MarketId id, const MarketRecord& record, UnixTimeMs time_ms) {
  state.markets.mutate(id.value) = {.funding_index = record.funding_index,
                                    .oracle_price = record.oracle_price,
                                    .reference_price = record.oracle_price,
                                    .funding_rate_ppm = record.funding_rate_ppm,
                                    .is_fresh = record.is_fresh};
  state.premium_sums.mutate(id.value) =
      state.funding_clock.get(0).total_weight_ms * state.clamp_funding_rate(id, record.mean_premium_ppm);
  std::vector<OracleReport> current_reports;
  std::size_t index = id.value * record.reports.size();
  for (const auto& [publish_time_ms, price] : record.reports) {
    const OracleReport& report = state.reports.mutate(index++) = {publish_time_ms, price.value};
    if (report.is_current(time_ms, state.config.max_oracle_age_ms)) current_reports.push_back(report);
  }
  if (record.is_fresh)
    state.price_statuses.mutate(id.value).valid_until_ms = state.compute_majority_end_ms(current_reports);
}

void import_account(State& state, const AccountRecord& record, UnixTimeMs time_ms) {
  const AccountHandle account = add_account(state.accounts, record);
  state.allowances.initialize_account(*account.record, time_ms);
  state.allowances.credit_deposit(*account.record, saturate_amount(record.collateral));
  if (record.last_fill_height != Height{} || record.collateral < 0)
    state.mutate_portfolio(account) = {record.last_fill_height, record.previous_fill_height, account.id};
}

void import_order(State& state, const OrderRecord& record) {
  const AccountHandle account = state.accounts.mutate_account(record.account);
  Order order = convert_order(record);
  const std::uint64_t max_margin = (INT64_MAX - account->order_margin) / record.resting_quantity.value;
  order.margin_per_lot =
      std::min<std::uint64_t>(state.compute_margin_per_lot(order, state.clamp_to_band(order)), max_margin);
  state.orders.add_order(account, order);
}

}  // namespace

void Allowances::initialize_account(Account& account, UnixTimeMs time_ms) const {
  account.allowance_period = static_cast<std::uint32_t>(time_ms / kPeriodMs);
  account.allowance_points = static_cast<std::int32_t>(compute_capacity(0));
}

void Allowances::refill_account(Account& account, UnixTimeMs time_ms) const {
  const auto period = static_cast<std::uint32_t>(time_ms / kPeriodMs);
  const std::uint32_t period_count = period - std::exchange(account.allowance_period, period);
  if (period_count == 0) return;
  const std::int64_t refill = compute_refill(account);
  account.allowance_points =
      static_cast<std::int32_t>(std::min(compute_capacity(refill), account.allowance_points + (refill * period_count)));
}

void Allowances::credit_deposit(Account& account, Amount amount) const {
  const std::int64_t earnings = compute_earnings(amount);
  const std::int64_t points = account.allowance_points + compute_burst(earnings) + (kSavedPeriodCount * earnings);
  account.allowance_points = static_cast<std::int32_t>(std::min(compute_capacity(compute_refill(account)), points));
}

void Allowances::charge_actions(Account& account, std::size_t action_count) {
  const std::int64_t points = account.allowance_points - (static_cast<std::int64_t>(action_count) * kPointsPerAction);
  account.allowance_points = static_cast<std::int32_t>(std::max<std::int64_t>(points, INT32_MIN));
}

std::int64_t Allowances::compute_earnings(Int128 collateral) const {
  const std::int64_t max_refill = max_capacity / kPeriodsPerSecond;
  if (collateral_per_action_rate == 0) return max_refill;
  const Int128 refill = kPointsPerAction / kPeriodsPerSecond * collateral / collateral_per_action_rate;
  return static_cast<std::int64_t>(std::clamp<Int128>(refill, 0, max_refill));
}

std::int64_t Allowances::compute_refill(const Account& account) const {
  const bool is_emptied = account.has_position == 0 && account.collateral < entry_fee;
  return std::min((is_emptied ? 0 : 1) + compute_earnings(account.collateral), max_capacity / kPeriodsPerSecond);
}

std::int64_t Allowances::compute_capacity(std::int64_t refill) const {
  constexpr std::int64_t kBaseCapacity = 50 * kPointsPerAction;
  const std::int64_t burst = compute_burst(std::max<std::int64_t>(refill - 1, 0));
  return std::min(kBaseCapacity + burst + (kSavedPeriodCount * refill), max_capacity);
}

LeadingTables::LeadingTables(const Genesis& genesis, state::Store& store, const SeededHasher& hasher)
    : config{genesis.exchange},
      max_block_actions{genesis.max_block_actions},
      version{store, 1},
      request_log{store, genesis.max_request_lifetime_ms, hasher},
      globals{store, 1},
      markets{store, config.markets.size()},
      reports{store, config.markets.size() * kMaxOracleCount},
      price_statuses{store, config.markets.size()},
      price_schedule{store, 1},
      premium_sums{store, config.markets.size()},
      funding_clock{store, 1} {}

State::State(const Genesis& genesis, const exchange::ExchangeConfig& later_config, state::Store& store,
             const SeededHasher& hasher)
    : LeadingTables{genesis, store, hasher},
      Ledger{store, later_config, hasher},
      equity_per_order{convert_micros(later_config, config.resource_prices.equity_per_order_micros)},
      min_position_margin{convert_micros(later_config, config.resource_prices.min_position_margin_micros)},
      dust_notional{convert_micros(later_config, config.resource_prices.dust_notional_micros)},
      allowances{config.limits.max_actions_per_second * kPointsPerAction,
                 convert_micros(later_config, config.resource_prices.collateral_per_action_rate_micros),
                 convert_micros(later_config, config.resource_prices.entry_fee_micros)},
      deposit_ids{store, config.limits.max_deposit_ids},
      premiums_ppm{store, config.markets.size()},
      are_premiums_current{store, 1} {
  for (const MarketConfig& market : config.markets)
    impact_notionals.push_back(convert_micros(later_config, market.impact_notional_micros));
}

void State::rebuild_indexes() {
  rebuild_ledger_indexes();
  deposit_ids.rebuild_index();
}

void State::update_lot_values() {
  const bool is_initial_price_tradable = config.is_initial_price_tradable || config.oracle_keys.empty();
  std::vector<LotValues> values;
  for (MarketId id; id < end_market; ++id.value) {
    const Market& market = markets.get(id.value);
    const MarketConfig& market_config = config.markets[id.value];
    const bool is_stale = market.is_fresh == 0 && (market.oracle_price != Price{} || !is_initial_price_tradable);
    const std::int64_t price = get_price_or_initial(id, market.oracle_price).value;
    values.push_back({price,
                      is_stale ? price : divide_rounding_up(price * market_config.initial_margin_ppm, kPartsPerMillion),
                      divide_rounding_up(price * market_config.maintenance_margin_ppm, kPartsPerMillion),
                      market.funding_index, min_position_margin, is_stale});
  }
  set_lot_values(values);
}

void State::store_position(AccountHandle account, const Position& position) {
  Ledger::store_position(account, position);
  account->has_position = portfolios.get(account->portfolio).position_count != 0 ? 1 : 0;
}

void State::import_records(const StateRecords& records) {
  Globals& new_globals = globals.mutate(0);
  new_globals = {.net_deposits = records.net_deposits,
                 .insurance_fund_change = records.insurance_fund - config.initial_insurance_fund,
                 .funding_balance = records.funding_balance,
                 .last_order_id = records.last_order_id,
                 .last_trade_id = records.last_trade_id,
                 .height = records.height,
                 .time_ms = records.time_ms};
  if (records.height != Height{}) {
    funding_clock.mutate(0) = {(records.time_ms / config.funding_interval_ms) + 1,
                               static_cast<std::int64_t>(records.time_ms % config.funding_interval_ms)};
  }
  for (MarketId id; id < end_market; ++id.value) import_market(*this, id, records.markets[id.value], records.time_ms);
  update_lot_values();
  for (const AccountRecord& record : records.accounts) import_account(*this, record, records.time_ms);
  for (const auto& [account, market, size, cost, funding_index, added_quantity, renewal_trade_id, increase_time_ms] :
       records.positions) {
    store_position(accounts.mutate_account(account), {cost, size, funding_index, account, market.value});
    markets.mutate(market.value).open_interest += std::max<SignedQuantity>(size, 0);
  }
  for (const OrderRecord& record : records.orders) import_order(*this, record);
  for (const auto& [account, id, expiry_ms] : records.cancels)
    orders.record_cancel(accounts.mutate_account(account), id, expiry_ms, ++new_globals.recorded_cancel_number);
}

void State::complete_records(StateRecords& records) const {
  const std::int64_t weight_ms = std::max<std::int64_t>(funding_clock.get(0).total_weight_ms, 1);
  for (std::size_t index = 0; index < records.markets.size(); ++index)
    records.markets[index].mean_premium_ppm = static_cast<std::int32_t>(premium_sums.get(index) / weight_ms);
  for (AccountId id; id.value < records.accounts.size(); ++id.value)
    records.accounts[id.value].is_idle = is_idle(accounts.get_account(kNewestLayer, id));
  records.deposit_ids = deposit_ids.list_ids();
}

Price State::clamp_to_band(const Order& order) const {
  const std::int64_t mark_price = get_lot_values(order.get_market()).mark_price;
  const Int128 distance = apply_rate(mark_price, config.markets[order.market_index].price_band_ppm);
  const Price limit = clamp_price(mark_price + (get_sign(order.get_side()) * distance));
  return is_more_aggressive(order.get_side(), order.price, limit) ? limit : order.price;
}

std::uint32_t State::compute_margin_per_lot(const Order& order, Price price) const {
  if (order.is_reduce_only != 0) return 0;
  const MarketConfig& market = config.markets[order.market_index];
  return get_lot_values(order.get_market())
      .compute_order_margin(order.get_side(), price, market.initial_margin_ppm + market.taker_fee_ppm);
}

std::int64_t State::clamp_funding_rate(MarketId id, std::int64_t rate_ppm) const {
  const MarketConfig& market = config.markets[id.value];
  const std::int64_t max_rate_ppm = std::min(market.max_funding_rate_ppm, market.maintenance_margin_ppm / 2);
  return std::clamp(rate_ppm, -max_rate_ppm, max_rate_ppm);
}

UnixTimeMs State::compute_majority_end_ms(std::vector<OracleReport> current_reports) const {
  const std::size_t minority_count = config.oracle_keys.size() / 2;
  if (current_reports.size() <= minority_count) return 0;
  std::ranges::sort(current_reports, std::greater{}, &OracleReport::publish_time_ms);
  return current_reports[minority_count].publish_time_ms + config.max_oracle_age_ms;
}

bool State::is_idle(const Account& account) const {
  const Height covered_height = globals.get(0).covered_height;
  return covered_height != Height{} && account.has_position == 0 &&
         portfolios.get(account.portfolio).last_fill_height <= covered_height;
}

}  // namespace furrow::frozen::rules::v2
