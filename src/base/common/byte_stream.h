#pragma once

#include <algorithm>
#include <boost/describe/enum.hpp>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <utility>

#include "common/bytes.h"

namespace furrow {

BOOST_DEFINE_ENUM_CLASS(DecodeError, truncated, trailing_bytes, non_minimal_integer, value_out_of_range)

// Appends bytes and unsigned LEB128 integers to a buffer that it owns.
class Writer {
 public:
  static constexpr std::size_t kMaxVarintBytes = 10;

  void write_varint(std::uint64_t value) {
    std::uint8_t* const begin = reserve_bytes(kMaxVarintBytes);
    std::uint8_t* end = begin;
    for (; value >= 0x80; value >>= 7U) *end++ = static_cast<std::uint8_t>(value | 0x80U);
    *end++ = static_cast<std::uint8_t>(value);
    size_ += static_cast<std::size_t>(end - begin);
  }

  // Inserts `value` before the bytes that were written from `offset` on.
  void insert_varint(std::size_t offset, std::uint64_t value) {
    const std::size_t previous_size = size_;
    write_varint(value);
    std::rotate(buffer_.data() + offset, buffer_.data() + previous_size, buffer_.data() + size_);
  }

  void write_bytes(ByteView bytes) {
    if (bytes.empty()) return;
    std::memcpy(reserve_bytes(bytes.size()), bytes.data(), bytes.size());
    size_ += bytes.size();
  }

  // Returns the address at which `count` more bytes can be written without reallocation.
  std::uint8_t* reserve_bytes(std::size_t count) {
    constexpr std::size_t kMinGrowth = 128;
    if (buffer_.size() - size_ < count) [[unlikely]] {
      buffer_.resize(std::max(size_ + count + kMinGrowth, 2 * buffer_.size()));
    }
    return buffer_.data() + size_;
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  // Valid until the next write.
  [[nodiscard]] ByteView get_view() const { return {buffer_.data(), size_}; }
  // Empties the writer and keeps its buffer.
  void clear() { size_ = 0; }

  [[nodiscard]] Bytes take_bytes() {
    buffer_.resize(std::exchange(size_, 0));
    return std::exchange(buffer_, {});
  }

 private:
  Bytes buffer_;
  std::size_t size_ = 0;
};

// Reads untrusted bytes that it does not own. The first error is kept; every read after it returns zero or nothing.
class Reader {
 public:
  explicit Reader(ByteView bytes) : position_{bytes.data()}, end_{bytes.data() + bytes.size()} {}

  [[nodiscard]] std::uint64_t read_varint(std::uint64_t max_value = std::numeric_limits<std::uint64_t>::max()) {
    std::uint64_t value = 0;
    for (unsigned shift = 0; position_ != end_; shift += 7) {
      const std::uint64_t byte = *position_++;
      if (shift == 63 && byte > 1) return fail_integer(DecodeError::value_out_of_range);
      value |= (byte & 0x7FU) << shift;
      if (byte >= 0x80) continue;
      if (byte == 0 && shift != 0) return fail_integer(DecodeError::non_minimal_integer);
      return value <= max_value ? value : fail_integer(DecodeError::value_out_of_range);
    }
    return fail_integer(DecodeError::truncated);
  }

  [[nodiscard]] ByteView read_bytes(std::uint64_t count) {
    if (count > get_remaining_size()) {
      set_error(DecodeError::truncated);
      return {};
    }
    return {std::exchange(position_, position_ + count), count};
  }

  void set_error(DecodeError error) {
    if (!error_) error_ = error;
    position_ = end_;
  }

  [[nodiscard]] bool has_failed() const { return error_.has_value(); }
  [[nodiscard]] DecodeError get_error() const { return *error_; }
  [[nodiscard]] std::size_t get_remaining_size() const { return static_cast<std::size_t>(end_ - position_); }
  [[nodiscard]] const std::uint8_t* get_position() const { return position_; }

 private:
  std::uint64_t fail_integer(DecodeError error) {
    set_error(error);
    return 0;
  }

  const std::uint8_t* position_;
  const std::uint8_t* end_;
  std::optional<DecodeError> error_;
};

}  // namespace furrow
