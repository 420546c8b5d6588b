#pragma once

#include "gateway/queries/results_reader.h"

namespace furrow::gateway {

// What the fills of an order, and of the orders that it replaced, traded at.
struct FillSummary {
  std::optional<exchange::Amount> filled_notional;    // Absent if the history does not show it.
  std::optional<exchange::Price> average_fill_price;  // Rounded to the nearest tick. Also absent without a fill.
  FURROW_RECORD(FillSummary, filled_notional, average_fill_price)
};

// The order has `filled_quantity` at `height`. Blocks on the disk.
[[nodiscard]] FillSummary read_fill_summary(ResultsReader& reader, exchange::OrderId order_id,
                                            exchange::Quantity filled_quantity, Height height);

}  // namespace furrow::gateway
