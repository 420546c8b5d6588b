#include "replay/csv_reader.h"

#include <boost/algorithm/string.hpp>
#include <boost/tokenizer.hpp>

namespace furrow::replay {

Result<std::vector<std::string>> CsvReader::read_fields() {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::vector<std::string> fields;
  for (std::string line; fields.empty() && std::getline(input_, line);) {
    if (++line_number_ == 1 && line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    boost::trim_right(line);
    if (line.find('\0') != std::string::npos) return make_error("found a NUL byte; save the file as UTF-8");
    if (line.find('\r') != std::string::npos) return make_error("found a CR inside a line; end lines with LF or CRLF");
    if (std::ranges::count(line, '"') % 2 != 0) return make_error("a quoted field does not end on its line");
    if (column_names_.empty()) delimiter_ = line.substr(std::min(line.find_first_of(",;\t"), line.size()), 1);
    for (const std::string& field : boost::tokenizer{line, boost::escaped_list_separator<char>{"", delimiter_, "\""}}) {
      fields.push_back(boost::trim_copy(field));
    }
    while (!fields.empty() && fields.back().empty()) fields.pop_back();
  }
  if (input_.bad()) return make_error("cannot read the file");
  return fields;
}

Result<std::vector<std::string>> CsvReader::read_header() {
  auto names = read_fields();
  if (!names) return names;
  for (std::string& name : *names) {
    boost::to_lower(name);
    if (std::ranges::count(column_names_, name) > 0) return make_error("the column \"{}\" appears twice", name);
    column_names_.push_back(name);
  }
  return names;
}

Result<CsvReader::Row> CsvReader::read_row() {
  auto fields = read_fields();
  if (!fields) return fields.error();
  if (fields->size() > column_names_.size()) {
    return make_error("the row has {} fields, but the header has {}", fields->size(), column_names_.size());
  }
  Row row;
  if (fields->empty()) return row;
  fields->resize(column_names_.size());
  for (std::size_t index = 0; index < fields->size(); ++index) row[column_names_[index]] = std::move((*fields)[index]);
  return row;
}

}  // namespace furrow::replay
