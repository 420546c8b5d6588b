#pragma once

#include <immintrin.h>

#include <array>
#include <cstddef>
#include <cstdint>

// The Ed25519 kernel's sources are compiled twice: for AVX-512 IFMA, and with FURROW_KERNEL_AVX2 for AVX2. Each copy
// is in the namespace FURROW_KERNEL.
#ifdef FURROW_KERNEL_AVX2
#define FURROW_KERNEL avx2
#define FURROW_KERNEL_TARGET "avx2,fma"
#define FURROW_KERNEL_VECTOR_BYTES 32
#else
#define FURROW_KERNEL avx512
#define FURROW_KERNEL_TARGET "avx512bw,avx512dq,avx512ifma"
#define FURROW_KERNEL_VECTOR_BYTES 64
#endif

#define FURROW_LITERAL_PRAGMA(...) _Pragma(#__VA_ARGS__)
#define FURROW_PRAGMA(...) FURROW_LITERAL_PRAGMA(__VA_ARGS__)

// Functions defined between these two macros use the kernel's instructions, and must run only if cpu_features.h finds
// them. No source file is compiled with -mavx*, and every #include precedes FURROW_BEGIN_KERNEL, so the inline
// functions of other headers, of which the linker keeps an arbitrary copy, are always compiled for baseline x86-64.
#ifdef __clang__
#define FURROW_BEGIN_KERNEL \
  FURROW_PRAGMA(clang attribute push(__attribute__((target(FURROW_KERNEL_TARGET))), apply_to = function))
#define FURROW_END_KERNEL FURROW_PRAGMA(clang attribute pop)
#else
#define FURROW_BEGIN_KERNEL FURROW_PRAGMA(GCC push_options) FURROW_PRAGMA(GCC target(FURROW_KERNEL_TARGET))
#define FURROW_END_KERNEL FURROW_PRAGMA(GCC pop_options)
#endif

// Arrays of vectors stay in registers only if the loops over them are unrolled and the functions are inlined.
#define FURROW_UNROLL FURROW_PRAGMA(GCC unroll 16)
#define FURROW_INLINE [[gnu::always_inline]] inline

FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

// Independent 64-bit values. The arithmetic operators act on each lane.
using Lanes = std::uint64_t __attribute__((vector_size(FURROW_KERNEL_VECTOR_BYTES)));
inline constexpr std::size_t kLaneCount = sizeof(Lanes) / sizeof(std::uint64_t);

using LaneMask = std::uint8_t;  // Bit i stands for lane i.
inline constexpr LaneMask kAllLanesMask = (1U << kLaneCount) - 1;

template <std::size_t Count>
using Limbs = std::array<Lanes, Count>;  // One multi-precision integer per lane, least significant limb first.
using Words256 = Limbs<4>;               // In radix 2^64.

using LaneSources = std::array<const std::uint8_t*, kLaneCount>;
using LaneDestinations = std::array<std::uint8_t*, kLaneCount>;

FURROW_INLINE Lanes broadcast_word(std::uint64_t word) { return Lanes{} + word; }

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
