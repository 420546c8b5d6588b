#pragma once

#include "crypto/lanes.h"

// Arithmetic modulo p = 2^255 - 19 on one element per lane, in five limbs of radix 2^51. Not constant-time.
//
// The limb bounds are part of the type, so the compiler checks them: FieldElement<Bound> has limbs below Bound * 2^52.
// Bound <= 4096 excludes 64-bit overflow, and the multiplier, which reads 52 bits, receives only Bound = 1.
FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

inline constexpr std::size_t kFieldLimbCount = 5;
inline constexpr std::uint64_t kFieldLimbMask = (1ULL << 51) - 1;
inline constexpr std::uint64_t kMaxFieldBound = 4096;

constexpr std::uint64_t get_modulus_limb(std::size_t index) { return kFieldLimbMask - (index == 0 ? 18 : 0); }

template <std::uint64_t Bound>
struct alignas(sizeof(Lanes)) FieldElement {
  static_assert(Bound <= kMaxFieldBound);
  Limbs<5> limbs;
};

using Factor = FieldElement<1>;

// The product of limbs i and j is low + 2^52 * high, so it adds `low` to column i + j and 2 * high to column i + j + 1.
// Column k has n(k) = 1, 2, 3, 4, 5, 4, 3, 2, 1, 0 limb products for k = 0..9. As 2^255 = 19 (mod p), limb k of the
// result is column k + 19 * column (k + 5). The largest is limb 0, with 77 times a low and 190 times a high half, each
// below 2^52. A rounding multiplier has low halves within 2^51 of zero instead, and 78 * p keeps its limbs
// non-negative. A square has the same columns.
using Product = FieldElement<268>;

// What limb `index` of a product needs in addition to its columns, modulo 2^64.
constexpr std::uint64_t get_product_correction(std::size_t index) {
  const std::uint64_t low_count = (index + 1) + (19 * (4 - index));
  const std::uint64_t high_count = 2 * (index + (19 * (5 - index)));
  return (78 * get_modulus_limb(index)) - (low_count * kLowProductBias) - (high_count * kHighProductBias);
}

// Adds (2 * Right + 1) * p to keep the limbs non-negative. Each limb of p is in [2^51 - 19, 2^51), so each limb of that
// multiple is at least Right * 2^52 (as 19 * 8193 < 2^51) and below (Right + 1) * 2^52.
template <std::uint64_t Left, std::uint64_t Right>
FURROW_INLINE FieldElement<Left + Right + 1> operator-(const FieldElement<Left>& left,
                                                       const FieldElement<Right>& right) {
  FieldElement<Left + Right + 1> difference;
  FURROW_UNROLL
  for (std::size_t index = 0; index < 5; ++index) {
    difference.limbs[index] = left.limbs[index] + (2 * Right + 1) * get_modulus_limb(index) - right.limbs[index];
  }
  return difference;
}

// Moves every limb's carry in parallel. A carry is below 2^13, so the limbs become less than 2^51 + 19 * 2^13 < 2^52.
template <std::uint64_t Bound>
FURROW_INLINE Factor carry_limbs(const FieldElement<Bound>& value) {
  Factor result;
  result.limbs[0] = add_small_product(value.limbs[0] & kFieldLimbMask, value.limbs[4] >> 51, broadcast_word(19));
  FURROW_UNROLL
  for (std::size_t index = 1; index < 5; ++index) {
    result.limbs[index] = (value.limbs[index] & kFieldLimbMask) + (value.limbs[index - 1] >> 51);
  }
  return result;
}

FURROW_INLINE Product fold_columns(const Limbs<10>& columns) {
  Product result;
  FURROW_UNROLL
  for (std::size_t index = 0; index < 5; ++index) {
    result.limbs[index] = columns[index] + multiply_by_19(columns[index + 5]);
    if constexpr (kIsMultiplierRounding) result.limbs[index] += get_product_correction(index);
  }
  return result;
}

FURROW_INLINE std::array<Multiplicand, 5> make_multiplicands(const Factor& value) {
  std::array<Multiplicand, 5> limbs;
  FURROW_UNROLL
  for (std::size_t index = 0; index < 5; ++index) limbs[index] = make_multiplicand(value.limbs[index]);
  return limbs;
}

FURROW_INLINE Product operator*(const Factor& left_factor, const Factor& right_factor) {
  const auto left = make_multiplicands(left_factor);
  const auto right = make_multiplicands(right_factor);
  Limbs<10> columns;
  FURROW_UNROLL
  for (std::size_t column = 0; column < 10; ++column) {
    Lanes sum{};
    FURROW_UNROLL
    for (std::size_t index = 0; index < 5; ++index) {
      if (column - 1 - index < 5) sum = add_high_product(sum, left[index], right[column - 1 - index]);
    }
    sum += sum;
    FURROW_UNROLL
    for (std::size_t index = 0; index < 5; ++index) {
      if (column - index < 5) sum = add_low_product(sum, left[index], right[column - index]);
    }
    columns[column] = sum;
  }
  return fold_columns(columns);
}

// Computes each off-diagonal product once. By weight, a column is
// diagonal low + 2 * (off-diagonal low + diagonal high + 2 * off-diagonal high).
FURROW_INLINE Product square_element(const Factor& value) {
  const auto limbs = make_multiplicands(value);
  Limbs<10> columns;
  FURROW_UNROLL
  for (std::size_t column = 0; column < 10; ++column) {
    Lanes sum{};
    FURROW_UNROLL
    for (std::size_t index = 0; index < 5; ++index) {
      const std::size_t other = column - 1 - index;
      if (index < other && other < 5) sum = add_high_product(sum, limbs[index], limbs[other]);
    }
    sum += sum;
    if (column % 2 == 1) sum = add_high_product(sum, limbs[column / 2], limbs[column / 2]);
    FURROW_UNROLL
    for (std::size_t index = 0; index < 5; ++index) {
      const std::size_t other = column - index;
      if (index < other && other < 5) sum = add_low_product(sum, limbs[index], limbs[other]);
    }
    sum += sum;
    columns[column] = column % 2 == 0 ? add_low_product(sum, limbs[column / 2], limbs[column / 2]) : sum;
  }
  return fold_columns(columns);
}

// Ignores bit 255. Accepts values of p and above.
FURROW_INLINE Factor decode_element(const Words256& words) { return {convert_radix<64, 51, 5>(words)}; }

// Returns the representative in [0, p). After carry_limbs the value v is below 2^255 + 2^223 < 2 * p, so
// q = floor((v + 19) / 2^255) is 1 if v >= p and 0 otherwise, and v - q * p = (v + 19 * q) mod 2^255.
template <std::uint64_t Bound>
FURROW_INLINE Words256 encode_element(const FieldElement<Bound>& value) {
  Limbs<5> limbs = carry_limbs(value).limbs;
  Lanes quotient = broadcast_word(19);
  FURROW_UNROLL
  for (const Lanes& limb : limbs) quotient = (limb + quotient) >> 51;
  Lanes carry = add_small_product(Lanes{}, quotient, broadcast_word(19));
  FURROW_UNROLL
  for (Lanes& limb : limbs) {
    limb += carry;
    carry = limb >> 51;
    limb &= kFieldLimbMask;
  }
  return convert_radix<51, 64, 4>(limbs);
}

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
