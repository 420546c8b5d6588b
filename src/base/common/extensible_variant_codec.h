#pragma once

#include "common/codec.h"

namespace furrow {

// The codec of a variant that gains alternatives which older decoders must be able to skip.
//
// From kFirstDelimitedIndex on, an alternative is encoded as its index, the number of its leading members of type
// Prefix, and its record as `bytes`. A decoder that does not know the alternative can still read those members.
template <typename Variant, std::size_t FirstDelimitedIndex, typename Prefix>
struct ExtensibleVariantCodec {
  static constexpr std::size_t kFirstDelimitedIndex = FirstDelimitedIndex;
  static_assert(kFirstDelimitedIndex <= std::variant_size_v<Variant>);

  static void write(Writer& writer, const Variant& value) {
    writer.write_varint(value.index());
    std::visit([&](const auto& alternative) { write_alternative(writer, alternative); }, value);
  }

  static void read(Reader& reader, Variant& value) {
    boost::mp11::mp_with_index<std::variant_size_v<Variant>>(
        reader.read_varint(std::variant_size_v<Variant> - 1),
        [&](auto index) { read_alternative(reader, value.template emplace<decltype(index)::value>()); });
  }

  // Consumes the next value and returns true if its index is beyond the variant's alternatives.
  static bool skip_unknown_value(Reader& reader) {
    if (Reader{reader}.read_varint() < std::variant_size_v<Variant>) return false;
    std::uint64_t index = 0;
    std::uint64_t prefix_count = 0;
    ByteView record;
    read_value(reader, index);
    read_value(reader, prefix_count);
    read_value(reader, record);
    return true;
  }

 private:
  template <typename T>
  static constexpr bool kIsDelimited = boost::mp11::mp_find<Variant, T>::value >= kFirstDelimitedIndex;

  template <typename T>
  static constexpr std::size_t count_prefix_members() {
    using Members = MemberTypes<T>;
    constexpr std::size_t kCount = boost::mp11::mp_count<Members, Prefix>::value;
    static_assert(boost::mp11::mp_count<boost::mp11::mp_take_c<Members, kCount>, Prefix>::value == kCount &&
                      !boost::mp11::mp_contains<Members, std::optional<Prefix>>::value,
                  "the members of type Prefix must precede all others and must not be optional");
    return kCount;
  }

  template <typename T>
  static void write_alternative(Writer& writer, const T& alternative) {
    if constexpr (kIsDelimited<T>) {
      writer.write_varint(count_prefix_members<T>());
      const std::size_t record_offset = writer.size();
      write_value(writer, alternative);
      writer.insert_varint(record_offset, writer.size() - record_offset);
    } else {
      write_value(writer, alternative);
    }
  }

  template <typename T>
  static void read_alternative(Reader& reader, T& alternative) {
    if constexpr (kIsDelimited<T>) {
      if (reader.read_varint() != count_prefix_members<T>()) reader.set_error(DecodeError::value_out_of_range);
      Result<T, DecodeError> record = decode<T>(reader.read_bytes(reader.read_varint()));
      if (!record) return reader.set_error(record.error());
      alternative = *std::move(record);
    } else {
      read_value(reader, alternative);
    }
  }
};

}  // namespace furrow
