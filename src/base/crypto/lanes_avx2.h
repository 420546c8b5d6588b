#pragma once

#include <bit>

#include "crypto/kernel_target.h"

// The operations of lanes_avx512.h, on four lanes.
FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

FURROW_INLINE __m256i as_register(Lanes value) { return reinterpret_cast<__m256i>(value); }
FURROW_INLINE Lanes as_lanes(__m256i value) { return reinterpret_cast<Lanes>(value); }

FURROW_INLINE LaneMask test_bits(Lanes value, std::uint64_t bits) {
  return kAllLanesMask ^ _mm256_movemask_pd(reinterpret_cast<__m256d>((value & bits) == 0));
}

FURROW_INLINE Lanes select_lanes(LaneMask mask, Lanes if_set, Lanes if_clear) {
  return (Lanes{1, 2, 4, 8} & mask) == 0 ? if_clear : if_set;
}

// Multiplies the low 32 bits of each lane.
FURROW_INLINE Lanes multiply_halves(Lanes left, Lanes right) {
  return as_lanes(_mm256_mul_epu32(as_register(left), as_register(right)));
}

// Only the scalar reduction uses these two, so their speed does not matter.
FURROW_INLINE Lanes add_low_product(Lanes sum, Lanes left, Lanes right) { return sum + (left * right << 12 >> 12); }
FURROW_INLINE Lanes add_high_product(Lanes sum, Lanes left, Lanes right) {
  constexpr std::uint64_t kMask = (1ULL << 26) - 1;
  const Lanes left_high = (left >> 26) & kMask;
  const Lanes right_high = (right >> 26) & kMask;
  const Lanes middle = multiply_halves(left & kMask, right_high) + multiply_halves(left_high, right & kMask) +
                       (multiply_halves(left & kMask, right & kMask) >> 26);
  return sum + multiply_halves(left_high, right_high) + (middle >> 26);
}

FURROW_INLINE Lanes add_small_product(Lanes sum, Lanes left, Lanes right) { return sum + multiply_halves(left, right); }
FURROW_INLINE Lanes multiply_by_19(Lanes value) { return value * 19; }

// The field's multiplier splits a product of two integers below 2^52 with two fused multiply-adds, in the default
// rounding mode (Emmart, Zheng and Weems). The high half is product / 2^52 rounded to the nearest integer, so the low
// half is within 2^51 of zero. Each half is read from the bits of a double with a fixed exponent, which adds a bias to
// the sum.
using Multiplicand = double __attribute__((vector_size(sizeof(Lanes))));
inline constexpr bool kIsMultiplierRounding = true;
inline constexpr double kHighOffset = 0x1p104;
inline constexpr double kLowOffset = 0x1.8p52;
inline constexpr std::uint64_t kLowProductBias = -std::bit_cast<std::uint64_t>(kLowOffset);
inline constexpr std::uint64_t kHighProductBias = std::bit_cast<std::uint64_t>(kHighOffset);

// Keeps the compiler from computing all products before it adds any, which would spill them.
FURROW_INLINE Lanes prevent_reassociation(Lanes sum) {
  asm("" : "+x"(sum));
  return sum;
}

// Requires value < 2^52.
FURROW_INLINE Multiplicand make_multiplicand(Lanes value) {
  return reinterpret_cast<Multiplicand>(value | std::bit_cast<std::uint64_t>(0x1p52)) - 0x1p52;
}
// Returns 2^104 + 2^52 * high. This is the only inexact operation.
FURROW_INLINE Multiplicand round_product(Multiplicand left, Multiplicand right) {
  return _mm256_fmadd_pd(left, right, _mm256_set1_pd(kHighOffset));
}
FURROW_INLINE Lanes add_high_product(Lanes sum, Multiplicand left, Multiplicand right) {
  return prevent_reassociation(sum + reinterpret_cast<Lanes>(round_product(left, right)));
}
// The minuend is 2^51 * (2 * high + 3) with high <= 2^52 - 2, and the result is kLowOffset - low, from 2^52 to 2^53.
FURROW_INLINE Lanes add_low_product(Lanes sum, Multiplicand left, Multiplicand right) {
  const Multiplicand minuend = round_product(left, right) - (kHighOffset - kLowOffset);
  return prevent_reassociation(sum - reinterpret_cast<Lanes>(_mm256_fnmadd_pd(left, right, minuend)));
}

FURROW_INLINE Words256 transpose_rows(const Words256& rows) {
  const Lanes even_first = __builtin_shufflevector(rows[0], rows[1], 0, 4, 2, 6);
  const Lanes odd_first = __builtin_shufflevector(rows[0], rows[1], 1, 5, 3, 7);
  const Lanes even_last = __builtin_shufflevector(rows[2], rows[3], 0, 4, 2, 6);
  const Lanes odd_last = __builtin_shufflevector(rows[2], rows[3], 1, 5, 3, 7);
  return {__builtin_shufflevector(even_first, even_last, 0, 1, 4, 5),
          __builtin_shufflevector(odd_first, odd_last, 0, 1, 4, 5),
          __builtin_shufflevector(even_first, even_last, 2, 3, 6, 7),
          __builtin_shufflevector(odd_first, odd_last, 2, 3, 6, 7)};
}

FURROW_INLINE Words256 load_words(const LaneSources& sources, std::size_t offset = 0) {
  Words256 rows;
  FURROW_UNROLL
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    rows[lane] = as_lanes(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(sources[lane] + offset)));
  }
  return transpose_rows(rows);
}

FURROW_INLINE void store_words(const Words256& words, const LaneDestinations& destinations, std::size_t offset) {
  const Words256 rows = transpose_rows(words);
  FURROW_UNROLL
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    if (destinations[lane] == nullptr) continue;
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(destinations[lane] + offset), as_register(rows[lane]));
  }
}

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
