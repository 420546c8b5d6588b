#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/bytes.h"

// Precomputed multiples of a point P for the signed comb method (Lim and Lee; Hamburg).
//
// An odd scalar k < 2^n is the sum of (2 * b_i - 1) * 2^i over the bits b_i, i < n, of b = (k - 1) / 2 + 2^(n - 1).
// Tooth j of comb c is the point T(c, j) = [2^((c * tooth_count + j) * spacing)]P. Entry m of comb c is the sum of its
// teeth, with tooth j added if bit j of m is set and subtracted otherwise; the last tooth is always added, and the
// other half of the sums is obtained by negation. [k]P then takes comb_count * spacing additions and spacing - 1
// doublings. The identity holds over the integers, so it is exact for a P with a torsion component too.
namespace furrow::crypto {

// The canonical little-endian encodings of y + x, y - x and 2 * d * x * y.
struct alignas(32) CombEntry {
  static constexpr std::size_t kSumOffset = 0;
  static constexpr std::size_t kDifferenceOffset = 32;
  static constexpr std::size_t kProductOffset = 64;
  std::array<std::uint8_t, 96> bytes;
};

struct CombShape {
  static constexpr std::size_t kMaxTotalToothCount = 33;

  std::size_t tooth_count = 0;
  std::size_t comb_count = 0;
  std::size_t spacing = 0;  // In bits.

  [[nodiscard]] constexpr std::size_t get_bit_count() const { return tooth_count * comb_count * spacing; }
  [[nodiscard]] constexpr std::size_t get_entries_per_comb() const { return std::size_t{1} << (tooth_count - 1); }
  // The entries of all combs are followed by P itself, which corrects an even scalar that was rounded up.
  [[nodiscard]] constexpr std::size_t get_entry_count() const { return comb_count * get_entries_per_comb() + 1; }
  [[nodiscard]] constexpr std::size_t get_table_bytes() const { return get_entry_count() * sizeof(CombEntry); }

  // Returns whether the kernel can use this shape for scalars below 2^bit_count.
  [[nodiscard]] constexpr bool supports_scalar_bits(std::size_t bit_count) const {
    return bit_count <= get_bit_count() && get_bit_count() < 320 && spacing <= 64 &&
           tooth_count * comb_count <= kMaxTotalToothCount;
  }
};

using CombTable = std::shared_ptr<const CombEntry[]>;

}  // namespace furrow::crypto
