#pragma once

#include "common/codec.h"

namespace furrow {

// A trivially copyable byte string of up to `Capacity` bytes, with the encoding of Bytes.
template <std::uint8_t Capacity>
class InlineBytes {
 public:
  static constexpr std::size_t kInlineCapacity = Capacity;

  // Returns false, and changes nothing, if `bytes` exceeds the capacity.
  [[nodiscard]] bool try_assign(ByteView bytes) {
    if (bytes.size() > Capacity) return false;
    bytes_.fill(0);
    std::ranges::copy(bytes, bytes_.begin());
    size_ = static_cast<std::uint8_t>(bytes.size());
    return true;
  }
  [[nodiscard]] ByteView get_view() const { return ByteView{bytes_}.first(size_); }

  bool operator==(const InlineBytes&) const = default;

 private:
  std::array<std::uint8_t, Capacity> bytes_{};
  std::uint8_t size_ = 0;
};

template <std::uint8_t Capacity>
struct Codec<InlineBytes<Capacity>> {
  static void write(Writer& writer, const InlineBytes<Capacity>& value) { write_value(writer, value.get_view()); }
  static void read(Reader& reader, InlineBytes<Capacity>& value) {
    ByteView bytes;
    read_value(reader, bytes);
    if (!value.try_assign(bytes)) reader.set_error(DecodeError::value_out_of_range);
  }
};

}  // namespace furrow
