#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/format.h"

namespace furrow {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

inline constexpr std::size_t kKibibyte = 1024;
inline constexpr std::size_t kMebibyte = 1024 * kKibibyte;

[[nodiscard]] inline ByteView as_byte_view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

[[nodiscard]] std::string encode_hex(ByteView bytes);
// Accepts both letter cases. Returns nothing for an odd length or a character that is not a hexadecimal digit.
[[nodiscard]] std::optional<Bytes> decode_hex(std::string_view text);

// A byte string of fixed length. `Tag` keeps hashes, keys and signatures distinct types.
template <std::size_t Size, typename Tag>
struct FixedBytes {
  static_assert(Size >= sizeof(std::uint64_t));
  std::array<std::uint8_t, Size> bytes{};

  [[nodiscard]] static constexpr std::size_t size() { return Size; }
  [[nodiscard]] const std::uint8_t* data() const { return bytes.data(); }
  [[nodiscard]] std::uint8_t* data() { return bytes.data(); }
  [[nodiscard]] ByteView get_view() const { return bytes; }

  // The first eight bytes as a little-endian integer.
  [[nodiscard]] std::uint64_t get_prefix() const {
    std::uint64_t prefix = 0;
    std::memcpy(&prefix, data(), sizeof prefix);
    return prefix;
  }

  [[nodiscard]] static std::optional<FixedBytes> parse_hex(std::string_view text) {
    const auto decoded = decode_hex(text);
    if (!decoded || decoded->size() != Size) return std::nullopt;
    FixedBytes result;
    std::copy(decoded->begin(), decoded->end(), result.bytes.begin());
    return result;
  }

  bool operator==(const FixedBytes& other) const { return std::memcmp(data(), other.data(), Size) == 0; }
  std::strong_ordering operator<=>(const FixedBytes& other) const {
    return std::memcmp(data(), other.data(), Size) <=> 0;
  }
  friend std::size_t hash_value(const FixedBytes& value) { return value.get_prefix(); }
};

using Hash = FixedBytes<32, struct HashTag>;
using PublicKey = FixedBytes<32, struct PublicKeyTag>;
using Signature = FixedBytes<64, struct SignatureTag>;

}  // namespace furrow

template <std::size_t Size, typename Tag>
struct fmt::formatter<furrow::FixedBytes<Size, Tag>> : furrow::WrapperFormatter<std::string_view> {
  auto format(const furrow::FixedBytes<Size, Tag>& value, fmt::format_context& context) const {
    return format_value(furrow::encode_hex(value.bytes), context);
  }
};
