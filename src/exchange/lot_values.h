#pragma once

#include "exchange/arithmetic.h"

namespace furrow::exchange {

// What one lot of a market is worth and needs as margin. Each `size` is that of a position.
struct LotValues {
  std::int64_t mark_price;
  std::int64_t oracle_price;
  std::int64_t initial_margin;  // Without the lag.
  std::int64_t maintenance_margin;
  std::int64_t funding_index;
  Amount min_position_margin;

  [[nodiscard]] std::int64_t get_distance() const { return oracle_price - mark_price; }
  // These return what one lot will gain, and lose if anything, when the mark price reaches the oracle price.
  [[nodiscard]] std::int64_t get_gain(SignedQuantity size) const { return size > 0 ? get_distance() : -get_distance(); }
  [[nodiscard]] std::int64_t get_lag(SignedQuantity size) const { return std::max<std::int64_t>(-get_gain(size), 0); }
  [[nodiscard]] std::int64_t get_tolerance() const { return maintenance_margin / 4; }
  [[nodiscard]] std::int64_t get_max_step() const { return divide_rounding_up(maintenance_margin, 2); }

  // Returns the values for an account with this limit in the market.
  [[nodiscard]] LotValues limit_leverage(Leverage max_leverage) const {
    LotValues values = *this;
    if (max_leverage != kNoLeverageLimit)
      values.initial_margin = std::max<std::int64_t>(initial_margin, divide_rounding_up(mark_price, max_leverage));
    return values;
  }

  [[nodiscard]] Int128 compute_initial_margin(SignedQuantity size) const {
    if (size == 0) return 0;
    return std::max(Int128{get_magnitude(size)} * (initial_margin + get_lag(size)), Int128{2} * min_position_margin);
  }
  [[nodiscard]] Int128 compute_maintenance_margin(SignedQuantity size) const {
    return size == 0 ? 0 : std::max<Int128>(Int128{get_magnitude(size)} * maintenance_margin, min_position_margin);
  }
};

}  // namespace furrow::exchange
