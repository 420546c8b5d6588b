#pragma once

#include <array>
#include <cstdint>
#include <cstring>

namespace furrow::exchange {

// An unsigned little-endian integer of six bytes. Unlike that of a bit field, its layout does not depend on the
// compiler. A store keeps the low 48 bits.
class Uint48 {
 public:
  Uint48() = default;
  // NOLINTBEGIN(google-explicit-constructor): it converts like a built-in integer.
  Uint48(std::uint64_t value) { std::memcpy(bytes_.data(), &value, bytes_.size()); }
  operator std::uint64_t() const {
    // One copy of six bytes would pass through the stack.
    std::uint32_t low_bits = 0;
    std::uint16_t high_bits = 0;
    std::memcpy(&low_bits, bytes_.data(), sizeof low_bits);
    std::memcpy(&high_bits, bytes_.data() + sizeof low_bits, sizeof high_bits);
    return (std::uint64_t{high_bits} << 32U) | low_bits;
  }
  // NOLINTEND(google-explicit-constructor)

  Uint48& operator+=(std::uint64_t addend) { return *this = *this + addend; }
  Uint48& operator-=(std::uint64_t subtrahend) { return *this = *this - subtrahend; }

 private:
  std::array<std::uint8_t, 6> bytes_;
};

}  // namespace furrow::exchange
