#pragma once

// The binary encoding of every signed, hashed, sent and stored record. docs/encoding.md specifies it.
// Each value has exactly one encoding, so equal bytes mean equal values and the reverse.
//
// To support another type, specialize Codec<T> with static write(Writer&, const T&) and read(Reader&, T&).

#include <bit>
#include <boost/describe/enumerators.hpp>
#include <concepts>
#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/byte_stream.h"
#include "common/record.h"
#include "common/result.h"
#include "common/types.h"

namespace furrow {

template <typename T>
struct Codec;

template <typename T>
void write_value(Writer& writer, const T& value) {
  Codec<T>::write(writer, value);
}

// After a failure, `reader.has_failed()` is true and `value` is unspecified but valid.
template <typename T>
void read_value(Reader& reader, T& value) {
  Codec<T>::read(reader, value);
}

template <typename... Values>
[[nodiscard]] Bytes encode(const Values&... values) {
  Writer writer;
  (write_value(writer, values), ...);
  return writer.take_bytes();
}

// Decodes one value that spans all of `bytes`.
template <typename T>
[[nodiscard]] Result<T, DecodeError> decode(ByteView bytes) {
  Reader reader{bytes};
  T value{};
  read_value(reader, value);
  if (reader.get_remaining_size() != 0) reader.set_error(DecodeError::trailing_bytes);
  if (reader.has_failed()) return reader.get_error();
  return value;
}

// Calls visit(const T&) for each value of a concatenation. Returns false if the bytes are malformed.
// Skips the unknown alternatives of a variant with an ExtensibleVariantCodec.
template <typename T, typename Visitor>
bool for_each_encoded(ByteView bytes, Visitor&& visit) {
  // Each value's address depends on the previous value, so uncached bytes would cost one memory latency per value.
  // A prefetch past the end does not fault, and usually reaches the caller's next range.
  constexpr std::uintptr_t kPrefetchDistanceBytes = 1024;
  Reader reader{bytes};
  T value{};
  while (reader.get_remaining_size() > 0) {
    const std::uintptr_t address = std::bit_cast<std::uintptr_t>(reader.get_position()) + kPrefetchDistanceBytes;
    __builtin_prefetch(std::bit_cast<const void*>(address));
    __builtin_prefetch(std::bit_cast<const void*>(address + 64));
    if constexpr (requires { Codec<T>::skip_unknown_value(reader); }) {
      if (Codec<T>::skip_unknown_value(reader)) continue;
    }
    read_value(reader, value);
    if (!reader.has_failed()) visit(std::as_const(value));
  }
  return !reader.has_failed();
}

template <std::unsigned_integral T>
struct Codec<T> {
  static void write(Writer& writer, T value) { writer.write_varint(value); }
  static void read(Reader& reader, T& value) {
    value = static_cast<T>(reader.read_varint(std::numeric_limits<T>::max()));
  }
};

template <std::signed_integral T>
struct Codec<T> {
  static void write(Writer& writer, std::int64_t value) {
    writer.write_varint((static_cast<std::uint64_t>(value) << 1U) ^ static_cast<std::uint64_t>(value >> 63));
  }
  static void read(Reader& reader, T& value) {
    const std::uint64_t zigzag = reader.read_varint(std::numeric_limits<std::make_unsigned_t<T>>::max());
    value = static_cast<T>((zigzag >> 1U) ^ (0 - (zigzag & 1U)));
  }
};

// Enumerations are declared with BOOST_DEFINE_ENUM_CLASS or BOOST_DEFINE_FIXED_ENUM_CLASS, so they count from 0.
template <typename T>
  requires std::is_enum_v<T>
struct Codec<T> {
  static void write(Writer& writer, T value) { writer.write_varint(static_cast<std::uint64_t>(value)); }
  static void read(Reader& reader, T& value) {
    constexpr std::size_t kCount = boost::mp11::mp_size<boost::describe::describe_enumerators<T>>::value;
    value = static_cast<T>(reader.read_varint(kCount - 1));
  }
};

template <typename Tag, typename Integer>
struct Codec<StrongInteger<Tag, Integer>> {
  static void write(Writer& writer, StrongInteger<Tag, Integer> integer) { write_value(writer, integer.value); }
  static void read(Reader& reader, StrongInteger<Tag, Integer>& integer) { read_value(reader, integer.value); }
};

template <std::size_t Size, typename Tag>
struct Codec<FixedBytes<Size, Tag>> {
  static void write(Writer& writer, const FixedBytes<Size, Tag>& value) { writer.write_bytes(value.bytes); }
  static void read(Reader& reader, FixedBytes<Size, Tag>& value) {
    const ByteView bytes = reader.read_bytes(Size);
    if (bytes.size() == Size) std::memcpy(value.data(), bytes.data(), Size);
  }
};

// A decoded ByteView points into the reader's input.
template <>
struct Codec<ByteView> {
  static void write(Writer& writer, ByteView bytes) {
    writer.write_varint(bytes.size());
    writer.write_bytes(bytes);
  }
  static void read(Reader& reader, ByteView& bytes) { bytes = reader.read_bytes(reader.read_varint()); }
};

template <typename T>
  requires std::same_as<T, Bytes> || std::same_as<T, std::string>
struct Codec<T> {
  static void write(Writer& writer, const T& value) {
    write_value(writer, ByteView{reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
  }
  static void read(Reader& reader, T& value) {
    ByteView bytes;
    read_value(reader, bytes);
    value.assign(bytes.begin(), bytes.end());
  }
};

template <typename T>
  requires(!std::same_as<T, std::uint8_t>)
struct Codec<std::vector<T>> {
  static void write(Writer& writer, const std::vector<T>& elements) {
    writer.write_varint(elements.size());
    for (const T& element : elements) write_value(writer, element);
  }
  static void read(Reader& reader, std::vector<T>& elements) {
    // The count is untrusted: memory grows only as elements are decoded.
    constexpr std::uint64_t kMaxReservedCount = 128;
    const std::uint64_t count = reader.read_varint();
    elements.clear();
    if (count > reader.get_remaining_size()) return reader.set_error(DecodeError::truncated);
    elements.reserve(std::min(count, kMaxReservedCount));
    while (elements.size() < count && !reader.has_failed()) read_value(reader, elements.emplace_back());
  }
};

template <typename T>
struct Codec<std::optional<T>> {
  static void write(Writer& writer, const std::optional<T>& value) {
    write_value(writer, value.has_value());
    if (value) write_value(writer, *value);
  }
  static void read(Reader& reader, std::optional<T>& value) {
    value.reset();
    if (reader.read_varint(1) == 1) read_value(reader, value.emplace());
  }
};

template <typename... Alternatives>
struct Codec<std::variant<Alternatives...>> {
  static void write(Writer& writer, const std::variant<Alternatives...>& value) {
    writer.write_varint(value.index());
    std::visit([&](const auto& alternative) { write_value(writer, alternative); }, value);
  }
  static void read(Reader& reader, std::variant<Alternatives...>& value) {
    boost::mp11::mp_with_index<sizeof...(Alternatives)>(
        reader.read_varint(sizeof...(Alternatives) - 1),
        [&](auto index) { read_value(reader, value.template emplace<decltype(index)::value>()); });
  }
};

template <Record T>
struct Codec<T> {
  static void write(Writer& writer, const T& record) {
    for_each_member(record, [&](const char*, const auto& member) { write_value(writer, member); });
  }
  static void read(Reader& reader, T& record) {
    for_each_member(record, [&](const char*, auto& member) { read_value(reader, member); });
  }
};

}  // namespace furrow
