#include "crypto/key_validation.h"

#include <sodium.h>

#include <algorithm>
#include <bit>
#include <boost/multiprecision/cpp_int.hpp>

namespace furrow::crypto {
namespace {

using Integer = boost::multiprecision::uint512_t;
using Limbs = std::array<std::uint64_t, 4>;  // In little-endian order.
using namespace boost::multiprecision::literals;

constexpr unsigned kLimbBits = 64;
constexpr unsigned kCoordinateBits = 255;
constexpr Integer kCoordinateMask = (Integer{1} << kCoordinateBits) - 1;
constexpr Integer kModulus = kCoordinateMask - 18;
constexpr Integer kOrderEightY = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826_cppui512;
// The y coordinates of the points of order 1, 2, 4 and 8.
constexpr std::array<Integer, 5> kSmallOrderYs{1, kModulus - 1, 0, kOrderEightY, kModulus - kOrderEightY};

Integer reduce_modulo_prime(Integer value) {
  while (value > kCoordinateMask) value = (value & kCoordinateMask) + ((value >> kCoordinateBits) * 19U);
  return value >= kModulus ? value - kModulus : value;
}

Limbs split_into_limbs(const Integer& value) {
  Limbs limbs{};
  export_bits(value, limbs.begin(), kLimbBits, false);
  return limbs;
}

// The binary algorithm for the Jacobi symbol (numerator / denominator). It is not constant-time.
struct JacobiState {
  Limbs numerator;
  Limbs denominator;        // Odd, and coprime to the numerator.
  std::uint64_t sign_bits;  // Bit 1 is set if the symbol of the original pair is the negative of this pair's.

  // Both integers have `LimbCount` limbs. Returns when they fit in fewer, or when the numerator is 0.
  template <std::size_t LimbCount>
  void reduce_pair() {
    while (numerator[LimbCount - 1] != 0 || (LimbCount > 1 && denominator[LimbCount - 1] != 0)) {
      const unsigned shift = std::countr_zero(numerator[0] | (1ULL << (kLimbBits - 1)));
#pragma GCC unroll 4
      for (std::size_t index = 0; index < LimbCount; ++index) {
        const std::uint64_t next_limb = index + 1 < LimbCount ? numerator[index + 1] : 0;
        numerator[index] = (numerator[index] >> shift) | (next_limb << 1U << (kLimbBits - 1 - shift));
      }
      // (2 / n) is -1 if n is 3 or 5 modulo 8.
      sign_bits ^= (shift << 1U) & (denominator[0] ^ (denominator[0] >> 1U));
      if (numerator[0] % 2 != 0) subtract_smaller<LimbCount>();
    }
  }

  // Replaces the pair with its absolute difference and its minimum, without an unpredictable branch.
  template <std::size_t LimbCount>
  void subtract_smaller() {
    Limbs difference;
    std::uint64_t borrow = 0;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < LimbCount; ++index) {
      difference[index] = numerator[index] - denominator[index] - borrow;
      borrow = static_cast<std::uint64_t>(numerator[index] < denominator[index]) |
               static_cast<std::uint64_t>(numerator[index] - denominator[index] < borrow);
    }
    const std::uint64_t swap_mask = 0 - borrow;
    // By quadratic reciprocity, a swap changes the sign if both are 3 modulo 4.
    sign_bits ^= swap_mask & numerator[0] & denominator[0];
#pragma GCC unroll 4
    for (std::size_t index = 0; index < LimbCount; ++index) {
      denominator[index] ^= swap_mask & (numerator[index] ^ denominator[index]);
      numerator[index] = (difference[index] ^ swap_mask) + borrow;
      borrow &= static_cast<std::uint64_t>(numerator[index] == 0);
    }
  }
};

// `value` is from 1 to kModulus - 1.
bool is_quadratic_residue(const Integer& value) {
  JacobiState state{split_into_limbs(value), split_into_limbs(kModulus), 0};
  state.reduce_pair<4>();
  state.reduce_pair<3>();
  state.reduce_pair<2>();
  state.reduce_pair<1>();
  return (state.sign_bits & 2U) == 0;
}

}  // namespace

bool is_valid_public_key(const PublicKey& public_key) {
  return crypto_core_ed25519_is_valid_point(public_key.data()) == 1;
}

// The executor calls this for each new account, so it avoids the square root of a decompression.
bool can_sign_requests(const PublicKey& public_key) {
  Integer key_y;
  import_bits(key_y, public_key.data(), public_key.data() + PublicKey::size(), 0, false);
  key_y &= kCoordinateMask;
  if (key_y >= kModulus || std::ranges::find(kSmallOrderYs, key_y) != kSmallOrderYs.end()) return false;
  // The curve equation gives x^2 = 121666 * (y^2 - 1) / (121666 - 121665 * y^2). The constant factor is a square, and
  // the divisor is never 0.
  const Integer y_squared = reduce_modulo_prime(key_y * key_y);
  const Integer divisor = reduce_modulo_prime(((kModulus - y_squared) * 121'665U) + 121'666U);
  return is_quadratic_residue(reduce_modulo_prime((y_squared - 1U) * divisor));
}

}  // namespace furrow::crypto
