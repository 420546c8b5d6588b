#pragma once

#include "crypto/lanes.h"

// Arithmetic on one scalar per lane, modulo the order of the base point,
// L = 2^252 + 27742317777372353535851937790883648493. All limbs passed between these functions are below 2^52.
FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

using Scalar = Limbs<5>;  // Radix 2^52.

inline constexpr std::uint64_t kScalarLimbMask = (1ULL << 52) - 1;
inline constexpr std::array<std::uint64_t, 5> kGroupOrder{0x2631a5cf5d3ed, 0xdea2f79cd6581, 0x14def9, 0,
                                                          0x100000000000};
// floor(2^520 / L).
inline constexpr std::array<std::uint64_t, 6> kGroupOrderReciprocal{0x5a30a2c131b39, 0x86329a7ed9ce,  0xfffeb2106215d,
                                                                    0xfffffffffffff, 0xfffffffffffff, 0xff};

// Reduces modulo 2^(52 * Count). Requires limbs below 2^63.
template <std::size_t Count>
FURROW_INLINE Limbs<Count> normalize_limbs(Limbs<Count> limbs) {
  FURROW_UNROLL
  for (std::size_t index = 0; index < Count; ++index) {
    if (index + 1 < Count) limbs[index + 1] += limbs[index] >> 52;
    limbs[index] &= kScalarLimbMask;
  }
  return limbs;
}

// Returns left * right modulo 2^(52 * ResultCount). A column sums at most 2 * Count terms below 2^52.
template <std::size_t ResultCount, std::size_t Count>
FURROW_INLINE Limbs<ResultCount> multiply_limbs(const Limbs<Count>& left, const Limbs<Count>& right) {
  Limbs<2 * Count> columns{};
  FURROW_UNROLL
  for (std::size_t row = 0; row < Count; ++row) {
    FURROW_UNROLL
    for (std::size_t index = 0; index < Count; ++index) {
      columns[row + index] = add_low_product(columns[row + index], left[row], right[index]);
      columns[row + index + 1] = add_high_product(columns[row + index + 1], left[row], right[index]);
    }
  }
  return convert_radix<52, 52, ResultCount>(normalize_limbs(columns));
}

// Sets `minuend` to minuend - subtrahend modulo 2^260. Returns the lanes in which minuend was less than subtrahend.
FURROW_INLINE LaneMask subtract_scalar(Scalar& minuend, const Scalar& subtrahend) {
  Lanes borrow{};
  FURROW_UNROLL
  for (std::size_t index = 0; index < 5; ++index) {
    const Lanes difference = minuend[index] - subtrahend[index] - borrow;
    borrow = difference >> 63;
    minuend[index] = difference & kScalarLimbMask;
  }
  return test_bits(borrow, 1);
}

FURROW_INLINE LaneMask test_below_group_order(Scalar scalar) {
  return subtract_scalar(scalar, broadcast_limbs(kGroupOrder));
}

// Adds L, which is odd, to the even scalars. Requires scalar < 2^256; the result is below 2^257.
FURROW_INLINE Scalar make_odd_representative(const Scalar& scalar) {
  Scalar sum;
  FURROW_UNROLL
  for (std::size_t index = 0; index < 5; ++index) sum[index] = scalar[index] + kGroupOrder[index];
  return select_limbs(test_bits(scalar[0], 1), scalar, normalize_limbs(sum));
}

// Returns x mod L in [0, L) for x = low + 2^256 * high, by Barrett reduction. The estimate
// q = floor(floor(x / 2^208) * floor(2^520 / L) / 2^312) never exceeds x / L. The two inner truncations lose less than
// 2^208 / L + 2^304 / 2^312 < 1 and the outer one less than 1, so x - q * L is in [0, 2 * L) and fits in 260 bits.
inline Scalar reduce_scalar(const Words256& low, const Words256& high) {
  const auto x =
      convert_radix<64, 52, 10>(Limbs<8>{low[0], low[1], low[2], low[3], high[0], high[1], high[2], high[3]});
  const auto product =
      multiply_limbs<12>(Limbs<6>{x[4], x[5], x[6], x[7], x[8], x[9]}, broadcast_limbs(kGroupOrderReciprocal));
  const Scalar quotient{product[6], product[7], product[8], product[9], product[10]};
  const Scalar order = broadcast_limbs(kGroupOrder);
  Scalar remainder{x[0], x[1], x[2], x[3], x[4]};
  subtract_scalar(remainder, multiply_limbs<5>(quotient, order));
  Scalar reduced = remainder;
  const LaneMask is_already_reduced = subtract_scalar(reduced, order);
  return select_limbs(is_already_reduced, remainder, reduced);
}

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
