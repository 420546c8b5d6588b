#include "json/writer.h"

#include <boost/algorithm/hex.hpp>
#include <boost/core/demangle.hpp>
#include <boost/json/serialize.hpp>
#include <cctype>

namespace furrow::json {

std::string detail::derive_type_name(const std::type_info& type) {
  std::string qualified = boost::core::demangle(type.name());
  qualified = qualified.substr(0, qualified.find('<'));
  std::string name;
  for (const unsigned char letter : qualified.substr(qualified.rfind(':') + 1)) {
    if (std::isupper(letter) != 0 && !name.empty()) name += '_';
    name += static_cast<char>(std::tolower(letter));
  }
  return name;
}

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
