#pragma once

#ifdef FURROW_KERNEL_AVX2
#include "crypto/lanes_avx2.h"
#else
#include "crypto/lanes_avx512.h"
#endif

FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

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
  return kAllLanesMask ^
         test_bits((left[0] ^ right[0]) | (left[1] ^ right[1]) | (left[2] ^ right[2]) | (left[3] ^ right[3]), ~0ULL);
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

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
