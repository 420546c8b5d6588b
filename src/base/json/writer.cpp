#include "json/writer.h"

#include <boost/algorithm/hex.hpp>
#include <boost/json/serialize.hpp>

namespace furrow::json {

void TextWriter::write_digits(const fmt::format_int& digits, bool is_number) {
  if (!is_number) return write_string({digits.data(), digits.size()});
  text_.append(digits.data(), digits.size());
}

void TextWriter::write_string(std::string_view text) {
  const auto needs_escape = [](unsigned char letter) { return letter < ' ' || letter == '"' || letter == '\\'; };
  if (std::ranges::any_of(text, needs_escape)) return write_document(Value(text));
  text_ += '"';
  text_ += text;
  text_ += '"';
}

void TextWriter::write_hexadecimal(ByteView bytes) {
  const std::size_t offset = text_.size();
  text_.append(2 * bytes.size() + 2, '"');
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), text_.data() + offset + 1);
}

void TextWriter::write_document(const Value& value) { text_ += boost::json::serialize(value); }

}  // namespace furrow::json
