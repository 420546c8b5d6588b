#include "crypto/key_validation.h"

#include <sodium.h>

#include <algorithm>

namespace furrow::crypto {
namespace {

// In little-endian order.
using Coordinate = std::array<std::uint8_t, crypto_core_ed25519_BYTES>;

constexpr std::uint8_t kHighByteMask = 0x7F;

// 2^255 - 20, the largest canonical coordinate.
constexpr Coordinate kMinusOne = [] {
  Coordinate coordinate{};
  coordinate.fill(UINT8_MAX);
  coordinate.front() = 0xEC;
  coordinate.back() = kHighByteMask;
  return coordinate;
}();

Coordinate get_y_coordinate(ByteView point) {
  Coordinate coordinate{};
  std::ranges::copy(point, coordinate.begin());
  coordinate.back() &= kHighByteMask;
  return coordinate;
}

}  // namespace

bool is_valid_public_key(const PublicKey& public_key) {
  return crypto_core_ed25519_is_valid_point(public_key.data()) == 1;
}

bool can_sign_requests(const PublicKey& public_key) {
  const Coordinate key_y = get_y_coordinate(public_key.get_view());
  if (sodium_compare(key_y.data(), kMinusOne.data(), key_y.size()) > 0) return false;
  PublicKey doubled_point;
  if (crypto_core_ed25519_add(doubled_point.data(), public_key.data(), public_key.data()) != 0) return false;
  // The points of order 1, 2 and 4 are those with y = 1, -1 and 0.
  const Coordinate doubled_y = get_y_coordinate(doubled_point.get_view());
  return doubled_y != Coordinate{1} && doubled_y != kMinusOne && doubled_y != Coordinate{};
}

}  // namespace furrow::crypto
