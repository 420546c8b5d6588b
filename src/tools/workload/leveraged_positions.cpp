#include "workload/leveraged_positions.h"

namespace furrow::workload {
namespace {

// $50 to $800 with the default collateral_decimals.
constexpr exchange::Amount kMinNotionalStep = 50'000'000;
constexpr std::uint32_t kSizeCount = 16;
constexpr std::uint32_t kMinCollateralPercent = 13;
constexpr std::uint32_t kCollateralPercentCount = 11;
// Between the workload's slots and its transient order ids.
constexpr std::uint64_t kFirstOrderId = 1ULL << 31U;

}  // namespace

std::vector<LeveragedPosition> plan_leveraged_positions(const Population& population) {
  const WorkloadOptions& options = population.get_options();
  Random random{options.shard_index};
  const auto notional_step = static_cast<std::uint64_t>(
      std::max(kMinNotionalStep, population.get_min_collateral() / kMinCollateralPercent * 100));
  std::vector<LeveragedPosition> positions;
  for (auto index = options.shard_index; index < options.leveraged_account_count; index += options.shard_count) {
    const exchange::MarketId market = population.draw_market(random);
    const exchange::Price price = population.get_initial_prices()[market.value];
    const std::uint64_t size_step = (notional_step + price.value - 1) / price.value;
    const exchange::PlaceOrder order{.market = market,
                                     .side = exchange::Side::buy,
                                     .price = price,
                                     .quantity = {size_step * (1 + index % kSizeCount)},
                                     .client_order_id = {kFirstOrderId},
                                     .time_in_force = exchange::TimeInForce::immediate_or_cancel};
    const auto notional = static_cast<exchange::Amount>(order.price.value * order.quantity.value);
    const std::uint32_t percent = kMinCollateralPercent + index % kCollateralPercentCount;
    positions.push_back({options.account_count + index, notional * percent / 100, order});
  }
  return positions;
}

std::vector<PlannedRequest> plan_counterparty_orders(const Population& population,
                                                     const std::vector<LeveragedPosition>& positions) {
  std::map<exchange::MarketId, std::uint64_t> quantities;
  for (const LeveragedPosition& position : positions)
    quantities[position.order.market] += position.order.quantity.value;
  const std::vector<AccountIndex> accounts = population.list_accounts();
  std::vector<PlannedRequest> requests;
  for (const auto& [market, quantity] : quantities) {
    const exchange::PlaceOrder order{.market = market,
                                     .side = exchange::Side::sell,
                                     .price = population.get_initial_prices()[market.value],
                                     .quantity = {quantity},
                                     .client_order_id = {kFirstOrderId + market.value}};
    requests.push_back({.account = accounts[market.value % accounts.size()], .actions = {order}});
  }
  return requests;
}

}  // namespace furrow::workload
