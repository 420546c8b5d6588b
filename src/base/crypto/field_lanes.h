#pragma once

#include <span>
#include <vector>

#include "crypto/field_limbs.h"

// The field operations that do not depend on the representation.
FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

FURROW_INLINE Factor make_small_element(std::uint32_t value) { return {{broadcast_word(value)}}; }

template <std::uint64_t Left, std::uint64_t Right>
FURROW_INLINE FieldElement<Left + Right> operator+(const FieldElement<Left>& left, const FieldElement<Right>& right) {
  FieldElement<Left + Right> sum;
  FURROW_UNROLL
  for (std::size_t index = 0; index < kFieldLimbCount; ++index)
    sum.limbs[index] = left.limbs[index] + right.limbs[index];
  return sum;
}

// `limbs` are in radix 2^51.
FURROW_INLINE Factor make_constant_element(const std::array<std::uint64_t, 5>& limbs) {
  return decode_element(convert_radix<51, 64, 4>(broadcast_limbs(limbs)));
}

// For code outside the inner loops, where inlining a multiplication gains nothing.
[[gnu::noinline]] inline Factor multiply_elements(const Factor& left, const Factor& right) {
  return carry_limbs(left * right);
}

FURROW_INLINE Factor negate_element(const Factor& value) { return carry_limbs(make_small_element(0) - value); }

FURROW_INLINE Factor select_element(LaneMask mask, const Factor& if_set, const Factor& if_clear) {
  return {select_limbs(mask, if_set.limbs, if_clear.limbs)};
}

template <std::uint64_t Bound>
FURROW_INLINE LaneMask test_zero(const FieldElement<Bound>& value) {
  return compare_words(encode_element(value), Words256{});
}

// Sets values[i] to values[i]^(2^count) * factors[i]. One chain of squarings is latency-bound; the inner loop over
// independent elements lets the processor overlap them.
inline void square_and_multiply(std::vector<Factor>& values, int count, const std::vector<Factor>& factors) {
  for (int step = 0; step < count; ++step) {
    for (Factor& value : values) value = carry_limbs(square_element(value));
  }
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = multiply_elements(values[index], factors[index]);
  }
}

// Returns bases[i]^((p - 5) / 8), where (p - 5) / 8 = (2^250 - 1) * 4 + 1.
inline std::vector<Factor> raise_to_root_exponent(const std::vector<Factor>& bases) {
  constexpr int kOnesCount = 250;
  std::vector<Factor> powers = bases;
  std::vector<Factor> previous_powers;
  for (int bit = 6; bit >= 0; --bit) {
    // Invariant: powers = bases^(2^ones_count - 1).
    const int ones_count = kOnesCount >> (bit + 1);
    previous_powers = powers;
    square_and_multiply(powers, ones_count, previous_powers);
    if ((kOnesCount >> bit) % 2 == 1) square_and_multiply(powers, 1, bases);
  }
  square_and_multiply(powers, 2, bases);
  return powers;
}

// Inverts all elements with one exponentiation (Montgomery's trick). Requires at least one element, and none zero.
inline void invert_elements(std::span<Factor> values) {
  std::vector<Factor> prefix_products{values[0]};
  prefix_products.reserve(values.size());
  for (const Factor& value : values.subspan(1))
    prefix_products.push_back(multiply_elements(prefix_products.back(), value));

  const Factor total = prefix_products.back();
  std::vector<Factor> powers = raise_to_root_exponent({total});
  square_and_multiply(powers, 3, {multiply_elements(multiply_elements(total, total), total)});  // total^(p - 2).
  Factor inverse = powers[0];
  for (std::size_t index = values.size() - 1; index > 0; --index) {
    const Factor value = values[index];
    values[index] = multiply_elements(inverse, prefix_products[index - 1]);
    inverse = multiply_elements(inverse, value);
  }
  values[0] = inverse;
}

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
