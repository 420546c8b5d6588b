#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace furrow::state {

// The unit of hashing. The page size and the tree shape are part of the state hash's definition.
inline constexpr std::size_t kPageSize = 256;
inline constexpr std::size_t kCacheLineSize = 64;

alignas(kCacheLineSize) inline constexpr std::array<std::byte, kPageSize> kZeroPage{};

// The position of a page in the hashed state.
using PageIndex = std::uint32_t;
inline constexpr PageIndex kHashedPageCount = 1U << 27U;

// A snapshot chunk covers this many consecutive pages. Each hashed table starts at a chunk boundary.
inline constexpr PageIndex kPagesPerChunk = 4096;

// Identifies one version of a page in memory. Handles differ between validators and never enter the state.
using PageHandle = std::uint32_t;
inline constexpr PageHandle kZeroPageHandle = 0;

// Numbers the layers of one store in order of creation. The number of a discarded layer is not reused.
using LayerNumber = std::uint64_t;

template <std::size_t Size>
void prefetch_bytes(const void* address) {
  // GCC deletes calls to a function whose only effect is __builtin_prefetch; the empty statement prevents that.
  asm volatile("");
  for (std::size_t offset = 0; offset < Size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const std::byte*>(address) + offset);
  }
}

// Also takes the lines from the caches of other cores, for which a store would otherwise wait.
template <std::size_t Size>
void prefetch_bytes_exclusively(const void* address) {
  for (std::size_t offset = 0; offset < Size; offset += kCacheLineSize) {
#ifdef __x86_64__
    // The baseline instruction set has no write prefetch, so __builtin_prefetch would emit one for reading.
    asm volatile("prefetchw (%0)" : : "r"(static_cast<const std::byte*>(address) + offset));
#else
    __builtin_prefetch(static_cast<const std::byte*>(address) + offset, 1);
#endif
  }
}

}  // namespace furrow::state
