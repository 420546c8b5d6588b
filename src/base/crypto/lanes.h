#pragma once

#include <immintrin.h>

#include <array>
#include <cstddef>
#include <cstdint>

// Functions defined between these two macros may use AVX-512 and must run only if has_vector_kernels() is true. No
// source file is compiled with -mavx512*, and every #include precedes FURROW_BEGIN_AVX512, so the inline functions of
// other headers, of which the linker keeps an arbitrary copy, are always compiled for baseline x86-64.
#ifdef __clang__
#define FURROW_BEGIN_AVX512 \
  _Pragma("clang attribute push(__attribute__((target(\"avx512bw,avx512dq,avx512ifma\"))), apply_to = function)")
#define FURROW_END_AVX512 _Pragma("clang attribute pop")
#else
#define FURROW_BEGIN_AVX512 _Pragma("GCC push_options") _Pragma("GCC target(\"avx512bw,avx512dq,avx512ifma\")")
#define FURROW_END_AVX512 _Pragma("GCC pop_options")
#endif

// Arrays of vectors stay in registers only if the loops over them are unrolled and the functions are inlined.
#define FURROW_UNROLL _Pragma("GCC unroll 16")
#define FURROW_INLINE [[gnu::always_inline]] inline

FURROW_BEGIN_AVX512
namespace furrow::crypto {

inline constexpr std::size_t kLaneCount = 8;

// Eight independent 64-bit values. The arithmetic operators act on each lane.
using Lanes = std::uint64_t __attribute__((vector_size(64)));
using LaneMask = __mmask8;
template <std::size_t Count>
using Limbs = std::array<Lanes, Count>;  // One multi-precision integer per lane, least significant limb first.
using Words256 = Limbs<4>;               // In radix 2^64.

FURROW_INLINE __m512i as_register(Lanes value) { return reinterpret_cast<__m512i>(value); }
FURROW_INLINE Lanes as_lanes(__m512i value) { return reinterpret_cast<Lanes>(value); }
FURROW_INLINE Lanes broadcast_word(std::uint64_t word) { return Lanes{} + word; }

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

template <std::size_t Count>
FURROW_INLINE Limbs<Count> broadcast_limbs(const std::array<std::uint64_t, Count>& words) {
  Limbs<Count> result;
  FURROW_UNROLL
  for (std::size_t index = 0; index < Count; ++index) result[index] = broadcast_word(words[index]);
  return result;
}

template <std::size_t Count>
FURROW_INLINE Limbs<Count> select_limbs(LaneMask mask, const Limbs<Count>& if_set, const Limbs<Count>& if_clear) {
  Limbs<Count> result;
  FURROW_UNROLL
  for (std::size_t index = 0; index < Count; ++index)
    result[index] = select_lanes(mask, if_set[index], if_clear[index]);
  return result;
}

FURROW_INLINE LaneMask compare_words(const Words256& left, const Words256& right) {
  return ~test_bits((left[0] ^ right[0]) | (left[1] ^ right[1]) | (left[2] ^ right[2]) | (left[3] ^ right[3]), ~0ULL);
}

// Converts from radix 2^FromBits to radix 2^ToBits, dropping the bits that do not fit. Requires limbs < 2^FromBits.
template <int FromBits, int ToBits, std::size_t ToCount, std::size_t FromCount>
FURROW_INLINE Limbs<ToCount> convert_radix(const Limbs<FromCount>& source) {
  Limbs<ToCount> result;
  FURROW_UNROLL
  for (std::size_t to = 0; to < ToCount; ++to) {
    Lanes limb{};
    FURROW_UNROLL
    for (std::size_t from = 0; from < FromCount; ++from) {
      const int shift = static_cast<int>(from) * FromBits - static_cast<int>(to) * ToBits;
      if (shift >= 0 && shift < ToBits) limb |= source[from] << shift;
      if (shift < 0 && -shift < FromBits) limb |= source[from] >> -shift;
    }
    result[to] = limb & (UINT64_MAX >> (64 - ToBits));
  }
  return result;
}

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

using LaneSources = std::array<const std::uint8_t*, kLaneCount>;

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
FURROW_INLINE void store_words(Words256 rows, const std::array<std::uint8_t*, kLaneCount>& destinations,
                               std::size_t offset) {
  transpose_words<8>(rows);
  FURROW_UNROLL
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    if (destinations[lane] == nullptr) continue;
    const __m512i row = as_register(rows[lane % 4]);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(destinations[lane] + offset),
                        lane < 4 ? _mm512_extracti32x8_epi32(row, 0) : _mm512_extracti32x8_epi32(row, 1));
  }
}

}  // namespace furrow::crypto
FURROW_END_AVX512
