#pragma once

#include "common/codec.h"

namespace furrow {

// Encoded like a vector, but a count above MaxCount fails to decode before any element is read. An element of one
// encoded byte can take dozens in memory, so a limit on a message's size alone does not bound the cost of decoding it.
template <typename T, std::size_t MaxCount>
struct BoundedVector : std::vector<T> {
  using std::vector<T>::vector;
  // NOLINTNEXTLINE(google-explicit-constructor): senders build an ordinary vector.
  BoundedVector(std::vector<T> elements) : std::vector<T>(std::move(elements)) {}
};

template <typename T, std::size_t MaxCount>
struct Codec<BoundedVector<T, MaxCount>> : Codec<std::vector<T>> {
  static void read(Reader& reader, std::vector<T>& elements) {
    if (Reader{reader}.read_varint() > MaxCount) return reader.set_error(DecodeError::value_out_of_range);
    read_value(reader, elements);
  }
};

}  // namespace furrow
