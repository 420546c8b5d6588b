#pragma once

#include "crypto/lanes.h"

// Arithmetic modulo p = 2^255 - 19 on four elements at once, in ten limbs of alternately 26 and 25 bits. Not
// constant-time. As in field_avx512.h, the compiler checks the bounds: limb i of a FieldElement<Bound> is below
// Bound * get_limb_limit(i).
FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

inline constexpr std::size_t kFieldLimbCount = 10;
// A limb and the carry into it then fit in 64 bits.
inline constexpr std::uint64_t kMaxFieldBound = 1ULL << 37;

constexpr std::size_t get_limb_offset_bits(std::size_t index) { return (51 * index + 1) / 2; }
constexpr std::size_t get_limb_bits(std::size_t index) { return 26 - index % 2; }
constexpr std::uint64_t get_limb_mask(std::size_t index) { return (1ULL << get_limb_bits(index)) - 1; }
// The exclusive limit of a limb of a Factor. 19 times as much still fits the multiplier's 32 bits.
constexpr std::uint64_t get_limb_limit(std::size_t index) { return 17ULL << (get_limb_bits(index) - 4); }

template <std::uint64_t Bound>
struct alignas(32) FieldElement {
  static_assert(Bound <= kMaxFieldBound);
  Limbs<kFieldLimbCount> limbs;
};

using Factor = FieldElement<1>;

// The product of limbs i and j goes to limb (i + j) mod 10, times 19 if it wraps and times 2 if both are odd. Relative
// to its limit the largest sum is limb 1, with 2 + 8 * 19 products of an even and an odd limb: 154 * 17 / 16 * 2^26.
using Product = FieldElement<164ULL << 26>;

// Adds a multiple of p whose limbs exceed those of `right`.
template <std::uint64_t Left, std::uint64_t Right, std::uint64_t Multiple = Right + Right / 8 + 1>
FURROW_INLINE FieldElement<Left + Multiple> operator-(const FieldElement<Left>& left,
                                                      const FieldElement<Right>& right) {
  FieldElement<Left + Multiple> difference;
  FURROW_UNROLL
  for (std::size_t index = 0; index < kFieldLimbCount; ++index) {
    const std::uint64_t modulus_limb = get_limb_mask(index) - (index == 0 ? 18 : 0);
    difference.limbs[index] = left.limbs[index] + Multiple * modulus_limb - right.limbs[index];
  }
  return difference;
}

// Runs two chains of carries side by side. Limbs 1 and 5 receive the last ones, which are below 2^18.
template <std::uint64_t Bound>
FURROW_INLINE Factor carry_limbs(const FieldElement<Bound>& value) {
  constexpr std::array<std::size_t, 12> kOrder{0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0};
  Factor result;
  FURROW_UNROLL
  for (std::size_t index = 0; index < kFieldLimbCount; ++index) result.limbs[index] = value.limbs[index];
  FURROW_UNROLL
  for (std::size_t step = 0; step < 12; ++step) {
    const std::size_t index = kOrder[step];
    const Lanes carry = result.limbs[index] >> get_limb_bits(index);
    result.limbs[index] &= get_limb_mask(index);
    result.limbs[(index + 1) % kFieldLimbCount] += index + 1 == kFieldLimbCount ? carry * 19 : carry;
  }
  return result;
}

// The empty asm keeps the compiler from computing all products before it adds any, which would spill them.
FURROW_INLINE void accumulate_product(Lanes& sum, Lanes left, Lanes right) {
  Lanes total = sum + multiply_halves(left, right);
  asm("" : "+x"(total));
  sum = total;
}

// Not inlined, so that a point operation fits the processor's cache of decoded instructions.
[[gnu::noinline]] inline Product operator*(const Factor& left, const Factor& right) {
  Limbs<kFieldLimbCount> wrapped;
  FURROW_UNROLL
  for (std::size_t index = 0; index < kFieldLimbCount; ++index) {
    wrapped[index] = multiply_halves(right.limbs[index], broadcast_word(19));
  }
  Product result;
  FURROW_UNROLL
  for (std::size_t column = 0; column < kFieldLimbCount; ++column) {
    std::array<Lanes, 2> sums{};  // By the parity of `row`.
    FURROW_UNROLL
    for (std::size_t row = 0; row < kFieldLimbCount; ++row) {
      const std::size_t index = (column + kFieldLimbCount - row) % kFieldLimbCount;
      accumulate_product(sums[row % 2], left.limbs[row], row > column ? wrapped[index] : right.limbs[index]);
    }
    result.limbs[column] = sums[0] + (column % 2 == 0 ? sums[1] + sums[1] : sums[1]);
  }
  return result;
}

// Computes each off-diagonal product once.
[[gnu::noinline]] inline Product square_element(const Factor& value) {
  const Limbs<kFieldLimbCount>& limbs = value.limbs;
  Product result;
  FURROW_UNROLL
  for (std::size_t column = 0; column < kFieldLimbCount; ++column) {
    std::array<Lanes, 2> sums{};
    FURROW_UNROLL
    for (std::size_t row = 0; row < kFieldLimbCount; ++row) {
      const std::size_t index = (column + kFieldLimbCount - row) % kFieldLimbCount;
      if (index < row) continue;
      accumulate_product(sums[row % 2], index == row ? limbs[row] : limbs[row] + limbs[row],
                         row > column ? multiply_halves(limbs[index], broadcast_word(19)) : limbs[index]);
    }
    result.limbs[column] = sums[0] + (column % 2 == 0 ? sums[1] + sums[1] : sums[1]);
  }
  return result;
}

// Ignores bit 255. Accepts values of p and above.
FURROW_INLINE Factor decode_element(const Words256& words) {
  const Limbs<5> pairs = convert_radix<64, 51, 5>(words);
  Factor result;
  FURROW_UNROLL
  for (std::size_t index = 0; index < kFieldLimbCount; index += 2) {
    result.limbs[index] = pairs[index / 2] & get_limb_mask(index);
    result.limbs[index + 1] = pairs[index / 2] >> get_limb_bits(index);
  }
  return result;
}

// Returns the representative in [0, p), by the method of field_avx512.h.
template <std::uint64_t Bound>
FURROW_INLINE Words256 encode_element(const FieldElement<Bound>& value) {
  const Limbs<kFieldLimbCount> limbs = carry_limbs(value).limbs;
  Lanes quotient = broadcast_word(19);
  FURROW_UNROLL
  for (std::size_t index = 0; index < kFieldLimbCount; ++index)
    quotient = (limbs[index] + quotient) >> get_limb_bits(index);
  Lanes carry = quotient * 19;
  Limbs<5> pairs{};
  FURROW_UNROLL
  for (std::size_t index = 0; index < kFieldLimbCount; ++index) {
    carry += limbs[index];
    pairs[index / 2] |= (carry & get_limb_mask(index)) << get_limb_offset_bits(index % 2);
    carry >>= get_limb_bits(index);
  }
  return convert_radix<51, 64, 4>(pairs);
}

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
