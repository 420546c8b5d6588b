#pragma once

#include <random>

#include "common/bytes.h"

namespace furrow::crypto {

inline Bytes generate_bytes(std::mt19937_64& random, std::size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = random();
  return bytes;
}

template <typename Fixed>
Fixed generate_fixed_bytes(std::mt19937_64& random) {
  Fixed value;
  std::ranges::copy(generate_bytes(random, Fixed::size()), value.data());
  return value;
}

}  // namespace furrow::crypto
