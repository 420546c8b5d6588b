#pragma once

#include "v4/arithmetic.h"
#include "v4/events.h"

namespace furrow::frozen::exchange {

// The part of a market's state that orders and fills read.
struct Market {
  std::int64_t funding_index;
  std::uint64_t open_interest;
  Price mark_price;
  Price oracle_price;
  std::uint16_t is_stale;
  std::uint16_t is_disputed;
  std::uint32_t stale_seconds;

  bool operator==(const Market&) const = default;
};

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

  [[nodiscard]] Int128 compute_initial_margin(SignedQuantity size) const {
    if (size == 0) return 0;
    return std::max(Int128{get_magnitude(size)} * (initial_margin + get_lag(size)), Int128{2} * min_position_margin);
  }
  [[nodiscard]] Int128 compute_maintenance_margin(SignedQuantity size) const {
    return size == 0 ? 0 : std::max<Int128>(Int128{get_magnitude(size)} * maintenance_margin, min_position_margin);
  }
};

}  // namespace furrow::frozen::exchange
