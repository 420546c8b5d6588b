#pragma once

// The layout of the provable tables as data, for the generators of decoders and documentation.

#include <cstdint>
#include <string>
#include <vector>

namespace furrow::exchange {

// Integers are little-endian, and signed ones are in two's complement.
enum class FieldKind : std::uint8_t { unsigned_integer, signed_integer, bytes };

struct FieldLayout {
  std::string name;
  std::size_t offset = 0;
  std::size_t size = 0;
  FieldKind kind{};
};

struct TableLayout {
  std::string name;
  std::string record_name;
  std::uint32_t first_page = 0;
  std::uint32_t capacity = 0;
  std::size_t record_size = 0;
  std::vector<FieldLayout> fields;  // By offset. The other bytes are internal or reserved.
};

// By first_page.
[[nodiscard]] std::vector<TableLayout> list_table_layouts();

}  // namespace furrow::exchange
