#pragma once

#include "state/page.h"

namespace furrow::exchange {

// The records that an Exchange has visited in loops that emit no event. No result depends on these counts.
struct alignas(state::kCacheLineSize) WorkCounts {
  std::uint64_t market_count = 0;
  std::uint64_t level_count = 0;
  std::uint64_t portfolio_count = 0;
  std::uint64_t position_count = 0;
  std::uint64_t sorted_order_count = 0;
};

}  // namespace furrow::exchange
