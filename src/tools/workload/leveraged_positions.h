#pragma once

#include "workload/generator.h"

namespace furrow::workload {

// An account beyond the population's account_count, which does nothing but hold one long position. Its collateral is
// 13% to 23% of the position, so a 20% price drop leaves it below its maintenance margin.
struct LeveragedPosition {
  AccountIndex account = 0;
  exchange::Amount collateral = 0;
  exchange::PlaceOrder order;  // Opens the position at the initial price.
};

[[nodiscard]] std::vector<LeveragedPosition> plan_leveraged_positions(const Population& population);

// The orders of the shard's busiest accounts that must rest before the positions are opened.
[[nodiscard]] std::vector<PlannedRequest> plan_counterparty_orders(const Population& population,
                                                                   const std::vector<LeveragedPosition>& positions);

}  // namespace furrow::workload
