#include "json/json.h"

#include <boost/json/parse.hpp>
#include <boost/json/parser.hpp>
#include <boost/json/serialize.hpp>
#include <cctype>
#include <cmath>

namespace furrow::json {
namespace {

void append_indented(const Value& value, std::size_t depth, std::string& text) {
  const auto append_entries = [&](const auto& entries, char opening, char closing, auto append_entry) {
    char separator = opening;
    for (const auto& entry : entries) {
      text += fmt::format("{}\n{:{}}", std::exchange(separator, ','), "", 2 * (depth + 1));
      append_entry(entry);
    }
    text += fmt::format("\n{:{}}{}", "", 2 * depth, closing);
  };
  if (value.is_object() && !value.get_object().empty()) {
    append_entries(value.get_object(), '{', '}', [&](const auto& field) {
      text += format_compact(Value(field.key())) + ": ";
      append_indented(field.value(), depth + 1, text);
    });
  } else if (value.is_array() && !value.get_array().empty()) {
    append_entries(value.get_array(), '[', ']', [&](const Value& item) { append_indented(item, depth + 1, text); });
  } else if (value.is_double() && std::isfinite(value.get_double())) {
    text += fmt::to_string(value.get_double());  // Boost.JSON writes 0.25 as 2.5E-1.
  } else {
    text += format_compact(value);
  }
}

}  // namespace

Result<Value> parse_text(std::string_view text) {
  boost::json::parse_options options;
  options.max_depth = kMaxNestingDepth;
  boost::json::error_code error;
  boost::json::parser parser{{}, options};
  const std::string_view parsed = text.substr(0, parser.write(text, error));
  if (error) return make_error("invalid JSON at line {}: {}", 1 + std::ranges::count(parsed, '\n'), error.message());
  return Result<Value>(boost::system::in_place_value, parser.release());
}

Value parse_own_text(std::string_view text) {
  boost::json::parse_options options;
  options.allow_invalid_utf8 = true;  // A string from the command line or a file name can hold any bytes.
  return boost::json::parse(text, {}, options);
}

std::string format_compact(const Value& value) { return boost::json::serialize(value); }

std::string format_indented(const Value& value) {
  std::string text;
  append_indented(value, 0, text);
  return text + '\n';
}

namespace detail {

bool Parser::read_value(const Value& json, bool& value) {
  if (!json.is_bool()) return set_error("expected true or false");
  value = json.get_bool();
  return true;
}

bool Parser::read_value(const Value& json, std::string& value) {
  if (!json.is_string()) return set_error("expected a string");
  value = json.get_string();
  return true;
}

bool Parser::read_value(const Value& json, Bytes& value) {
  auto bytes = json.is_string() ? decode_hex(json.get_string()) : std::nullopt;
  if (!bytes) return set_error("expected an even number of hexadecimal digits");
  value = std::move(*bytes);
  return true;
}

Error Parser::get_error() const {
  if (path_.empty()) return {message_};
  return make_error("{}: {}", path_.substr(path_.front() == '.' ? 1 : 0), message_);
}

bool Parser::set_error(std::string message) {
  message_ = std::move(message);
  return false;
}

bool Parser::prepend_error_path(std::string_view path_segment) {
  path_.insert(0, path_segment);
  return false;
}

std::string Parser::abbreviate_key(std::string_view key) {
  constexpr std::size_t kMaxKeyLength = 64;
  std::string text{key.substr(0, kMaxKeyLength)};
  std::ranges::replace_if(text, [](unsigned char letter) { return std::isprint(letter) == 0; }, '?');
  return text;
}

}  // namespace detail
}  // namespace furrow::json
