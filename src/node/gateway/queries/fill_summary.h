#pragma once

#include "gateway/queries/block_search.h"
#include "gateway/queries/closed_order.h"

namespace furrow::gateway {

// What the fills of an order, and of the orders that it replaced, traded at.
struct FillSummary {
  std::optional<exchange::Amount> filled_notional;    // Absent if the history does not show it.
  std::optional<exchange::Price> average_fill_price;  // Rounded to the nearest tick. Also absent without a fill.
  FURROW_RECORD(FillSummary, filled_notional, average_fill_price)
};

// `search` starts at a height at which `order` has `filled_quantity`, or below the block of `later_events`, which
// include the order's creation. Blocks on the disk.
[[nodiscard]] FillSummary read_fill_summary(BlockSearch& search, const history_index::OrderIds& order,
                                            exchange::Quantity filled_quantity,
                                            std::span<const exchange::Event> later_events = {});

// The chain arms a fired trigger order again for its remainder, under the same client order id. This adds the fills of
// such earlier firings to `closed` and `summary`, or clears their totals if the history can lack one of the
// firings. Blocks on the disk.
void add_earlier_firings(ResultsReader& reader, ClosedClientOrder& closed, FillSummary& summary);

}  // namespace furrow::gateway
