#pragma once

#include "crypto/kernel_target.h"

FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

FURROW_INLINE __m512i as_register(Lanes value) { return reinterpret_cast<__m512i>(value); }
FURROW_INLINE Lanes as_lanes(__m512i value) { return reinterpret_cast<Lanes>(value); }

FURROW_INLINE LaneMask test_bits(Lanes value, std::uint64_t bits) {
  return _mm512_test_epi64_mask(as_register(value), as_register(broadcast_word(bits)));
}

FURROW_INLINE Lanes select_lanes(LaneMask mask, Lanes if_set, Lanes if_clear) {
  return as_lanes(_mm512_mask_blend_epi64(mask, as_register(if_clear), as_register(if_set)));
}

// These add bits 0..51 and bits 52..103 of left * right to `sum`. Bits 52..63 of each factor are ignored.
FURROW_INLINE Lanes add_low_product(Lanes sum, Lanes left, Lanes right) {
  return as_lanes(_mm512_madd52lo_epu64(as_register(sum), as_register(left), as_register(right)));
}
FURROW_INLINE Lanes add_high_product(Lanes sum, Lanes left, Lanes right) {
  return as_lanes(_mm512_madd52hi_epu64(as_register(sum), as_register(left), as_register(right)));
}

// For a product below 2^32.
FURROW_INLINE Lanes add_small_product(Lanes sum, Lanes left, Lanes right) { return add_low_product(sum, left, right); }

FURROW_INLINE Lanes multiply_by_19(Lanes value) {
  Lanes nineteen = broadcast_word(19);
  asm("" : "+v"(nineteen));  // Hides the constant: one multiplication is faster than two shifts and two additions.
  return value * nineteen;
}

// The field's multiplier is the exact one above. See lanes_avx2.h for one that rounds.
using Multiplicand = Lanes;
FURROW_INLINE Multiplicand make_multiplicand(Lanes value) { return value; }
inline constexpr bool kIsMultiplierRounding = false;
inline constexpr std::uint64_t kLowProductBias = 0;
inline constexpr std::uint64_t kHighProductBias = 0;

// Treats `rows` as RowCount rows of WordBytes-byte words and transposes each RowCount x RowCount square.
template <std::size_t WordBytes, std::size_t RowCount>
FURROW_INLINE void transpose_words(Limbs<RowCount>& rows) {
  using Indices = std::uint32_t __attribute__((vector_size(64)));
  constexpr Indices kColumns{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  FURROW_UNROLL
  for (std::uint32_t stage = 0; stage < static_cast<std::uint32_t>(__builtin_ctz(RowCount)); ++stage) {
    // Swaps the off-diagonal blocks of size row_distance. Indices of 16 and above select from the second row.
    const std::uint32_t row_distance = 1U << stage;
    const std::uint32_t column_distance = row_distance * WordBytes / 4;
    const Indices first_indices = kColumns + (kColumns & column_distance) / column_distance * (16 - column_distance);
    const Indices second_indices = first_indices + column_distance;
    FURROW_UNROLL
    for (std::size_t row = 0; row < RowCount; ++row) {
      if ((row & row_distance) != 0) continue;
      const __m512i first = as_register(rows[row]);
      const __m512i second = as_register(rows[row + row_distance]);
      rows[row] = as_lanes(_mm512_permutex2var_epi32(first, reinterpret_cast<__m512i>(first_indices), second));
      rows[row + row_distance] =
          as_lanes(_mm512_permutex2var_epi32(first, reinterpret_cast<__m512i>(second_indices), second));
    }
  }
}

// Loads the 32-byte little-endian integer at sources[lane] + offset into each lane.
FURROW_INLINE Words256 load_words(const LaneSources& sources, std::size_t offset = 0) {
  Words256 rows;
  FURROW_UNROLL
  for (std::size_t row = 0; row < 4; ++row) {
    const __m256i low = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(sources[row] + offset));
    const __m256i high = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(sources[row + 4] + offset));
    rows[row] = as_lanes(_mm512_inserti32x8(_mm512_castsi256_si512(low), high, 1));
  }
  transpose_words<8>(rows);
  return rows;
}

// The inverse of load_words. Skips the lanes whose destination is null.
FURROW_INLINE void store_words(Words256 rows, const LaneDestinations& destinations, std::size_t offset) {
  transpose_words<8>(rows);
  FURROW_UNROLL
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    if (destinations[lane] == nullptr) continue;
    const __m512i row = as_register(rows[lane % 4]);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(destinations[lane] + offset),
                        lane < 4 ? _mm512_extracti32x8_epi32(row, 0) : _mm512_extracti32x8_epi32(row, 1));
  }
}

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
