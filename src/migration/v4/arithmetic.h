#pragma once

// The limits on inputs keep every intermediate value within 128 bits: prices are below 2^30, open interest is at most
// 2^60, funding indexes are at most 2^61 in magnitude, and there are at most 2^12 markets.

#include <algorithm>
#include <cstdint>

#include "v4/types.h"

namespace furrow::frozen::exchange {

using Int128 = __int128_t;
using Uint128 = __uint128_t;

inline constexpr std::int64_t kMaxFundingIndex = 1LL << 61U;
// The latest time that an order, a recorded cancel or a scheduled cancel-all can name.
inline constexpr UnixTimeMs kMaxTimeMs = 1ULL << 47U;

inline constexpr UnixTimeMs kSecondMs = 1'000;
// Allowances are refilled once per period of block time, whatever the block rate is.
inline constexpr std::int64_t kPeriodMs = 250;
inline constexpr std::int64_t kPeriodsPerSecond = 1'000 / kPeriodMs;

[[nodiscard]] constexpr std::uint64_t get_period(UnixTimeMs time_ms) { return time_ms / kPeriodMs; }

// Rounds towards positive infinity. `divisor` is positive.
template <typename Integer>
[[nodiscard]] constexpr Integer divide_rounding_up(Integer dividend, std::type_identity_t<Integer> divisor) {
  const Integer quotient = dividend / divisor;
  return quotient * divisor < dividend ? quotient + 1 : quotient;
}

// Returns value * rate_ppm / 10^6, rounded towards positive infinity.
[[nodiscard]] constexpr Int128 apply_rate(Int128 value, std::int64_t rate_ppm) {
  const Int128 product = value * rate_ppm;
  // A 64-bit division by a constant compiles to a multiplication; a 128-bit division is a library call.
  if (const auto narrow = static_cast<std::int64_t>(product); narrow == product) {
    return divide_rounding_up(narrow, kPartsPerMillion);
  }
  return divide_rounding_up(product, kPartsPerMillion);
}

// Returns total * weight / total_weight, rounded down, even if the product exceeds 128 bits. No argument is negative,
// and weight <= total_weight.
[[nodiscard]] Int128 compute_share(Int128 total, Int128 weight, Int128 total_weight);

[[nodiscard]] constexpr std::uint64_t get_magnitude(std::int64_t value) {
  return static_cast<std::uint64_t>(value < 0 ? -value : value);
}

[[nodiscard]] constexpr Amount saturate_amount(Int128 value) {
  return static_cast<Amount>(std::clamp<Int128>(value, INT64_MIN, INT64_MAX));
}

[[nodiscard]] constexpr Price clamp_price(Int128 ticks) {
  return Price{static_cast<std::uint32_t>(std::clamp<Int128>(ticks, 1, kMaxPrice.value))};
}

[[nodiscard]] constexpr bool is_valid_price(Price price) { return price.value != 0 && price <= kMaxPrice; }

// A deadline of 0 means none.
[[nodiscard]] constexpr bool is_valid_deadline(UnixTimeMs deadline_ms, UnixTimeMs time_ms) {
  return deadline_ms == 0 || (deadline_ms > time_ms && deadline_ms <= kMaxTimeMs);
}

// Returns the change of a position per lot traded on `side`.
[[nodiscard]] constexpr std::int64_t get_sign(Side side) { return side == Side::buy ? 1 : -1; }

// Returns whether `price` is higher than `other_price` for a buyer, or lower for a seller.
[[nodiscard]] constexpr bool is_more_aggressive(Side side, Price price, Price other_price) {
  return get_sign(side) * (std::int64_t{price.value} - other_price.value) > 0;
}

}  // namespace furrow::frozen::exchange
