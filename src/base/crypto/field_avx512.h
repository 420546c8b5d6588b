#pragma once

#include "crypto/lanes.h"

// Arithmetic modulo p = 2^255 - 19 on eight elements at once, in five limbs of radix 2^51. Not constant-time.
//
// The limb bounds are part of the type, so the compiler checks them: FieldElement<Bound> has limbs below Bound * 2^52.
// Bound <= 4096 excludes 64-bit overflow, and the IFMA multiplier, which reads 52 bits, receives only Bound = 1.
FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

inline constexpr std::size_t kFieldLimbCount = 5;
inline constexpr std::uint64_t kFieldLimbMask = (1ULL << 51) - 1;
inline constexpr std::uint64_t kMaxFieldBound = 4096;

constexpr std::size_t get_limb_offset_bits(std::size_t index) { return 51 * index; }
// The exclusive limit of a limb of a Factor.
constexpr std::uint64_t get_limb_limit(std::size_t /*index*/) { return 1ULL << 52; }

template <std::uint64_t Bound>
struct alignas(64) FieldElement {
  static_assert(Bound <= kMaxFieldBound);
  Limbs<5> limbs;
};

using Factor = FieldElement<1>;

// The product of limbs i and j is low + 2^52 * high with both halves below 2^52, so it adds `low` to column i + j and
// 2 * high to column i + j + 1. With n(k) = 1, 2, 3, 4, 5, 4, 3, 2, 1, 0 limb products for k = 0..9, column k is below
// (n(k) + 2 * n(k - 1)) * 2^52, that is 1, 4, 7, 10, 13, 14, 11, 8, 5, 2 times 2^52. As 2^255 = 19 (mod p), limb k of
// the result is column k + 19 * column (k + 5), and the largest is limb 0 with 1 + 19 * 14 = 267. A square has the same
// columns.
using Product = FieldElement<267>;

// Adds (2 * Right + 1) * p to keep the limbs non-negative. Each limb of p is in [2^51 - 19, 2^51), so each limb of that
// multiple is at least Right * 2^52 (as 19 * 8193 < 2^51) and below (Right + 1) * 2^52.
template <std::uint64_t Left, std::uint64_t Right>
FURROW_INLINE FieldElement<Left + Right + 1> operator-(const FieldElement<Left>& left,
                                                       const FieldElement<Right>& right) {
  FieldElement<Left + Right + 1> difference;
  FURROW_UNROLL
  for (std::size_t index = 0; index < 5; ++index) {
    const std::uint64_t modulus_limb = index == 0 ? kFieldLimbMask - 18 : kFieldLimbMask;
    difference.limbs[index] = left.limbs[index] + (2 * Right + 1) * modulus_limb - right.limbs[index];
  }
  return difference;
}

// Moves every limb's carry in parallel. A carry is below 2^13, so the limbs become less than 2^51 + 19 * 2^13 < 2^52.
template <std::uint64_t Bound>
FURROW_INLINE Factor carry_limbs(const FieldElement<Bound>& value) {
  Factor result;
  result.limbs[0] = add_low_product(value.limbs[0] & kFieldLimbMask, value.limbs[4] >> 51, broadcast_word(19));
  FURROW_UNROLL
  for (std::size_t index = 1; index < 5; ++index) {
    result.limbs[index] = (value.limbs[index] & kFieldLimbMask) + (value.limbs[index - 1] >> 51);
  }
  return result;
}

FURROW_INLINE Product fold_columns(const Limbs<10>& columns) {
  Lanes nineteen = broadcast_word(19);
  asm("" : "+v"(nineteen));  // Hides the constant: one multiplication is faster than two shifts and two additions.
  Product result;
  FURROW_UNROLL
  for (std::size_t index = 0; index < 5; ++index) result.limbs[index] = columns[index] + columns[index + 5] * nineteen;
  return result;
}

FURROW_INLINE Product operator*(const Factor& left, const Factor& right) {
  Limbs<10> columns;
  FURROW_UNROLL
  for (std::size_t column = 0; column < 10; ++column) {
    Lanes sum{};
    FURROW_UNROLL
    for (std::size_t index = 0; index < 5; ++index) {
      if (column - 1 - index < 5) sum = add_high_product(sum, left.limbs[index], right.limbs[column - 1 - index]);
    }
    sum += sum;
    FURROW_UNROLL
    for (std::size_t index = 0; index < 5; ++index) {
      if (column - index < 5) sum = add_low_product(sum, left.limbs[index], right.limbs[column - index]);
    }
    columns[column] = sum;
  }
  return fold_columns(columns);
}

// Computes each off-diagonal product once. By weight, a column is
// diagonal low + 2 * (off-diagonal low + diagonal high + 2 * off-diagonal high).
FURROW_INLINE Product square_element(const Factor& value) {
  const Limbs<5>& limbs = value.limbs;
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
  Lanes carry = add_low_product(Lanes{}, quotient, broadcast_word(19));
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
