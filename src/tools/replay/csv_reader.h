#pragma once

#include <istream>
#include <map>
#include <vector>

#include "common/result.h"

namespace furrow::replay {

// Reads a table with a header row. The delimiter is the header's first comma, semicolon or tab. Fields are trimmed,
// rows without content are skipped, and a quoted field must end on its line.
class CsvReader {
 public:
  // Each row maps the header's lower-case column names to the fields. A short row has empty fields.
  using Row = std::map<std::string, std::string, std::less<>>;

  explicit CsvReader(std::istream& input) : input_{input} {}

  // Returns the column names.
  [[nodiscard]] Result<std::vector<std::string>> read_header();
  // Returns an empty row at the end of the input.
  [[nodiscard]] Result<Row> read_row();
  [[nodiscard]] std::size_t get_line_number() const { return line_number_; }

 private:
  // Returns the next row with content, without its trailing empty fields.
  [[nodiscard]] Result<std::vector<std::string>> read_fields();

  std::istream& input_;
  std::size_t line_number_ = 0;
  std::string delimiter_;
  std::vector<std::string> column_names_;
};

}  // namespace furrow::replay
