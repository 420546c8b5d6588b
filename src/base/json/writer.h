#pragma once

// Writes the JSON form of records as text, without building a document first. json.h describes the form.

#include <boost/describe/enum_to_string.hpp>
#include <boost/json/value.hpp>
#include <map>
#include <optional>
#include <utility>
#include <variant>

#include "common/bytes.h"
#include "common/record.h"
#include "common/types.h"

namespace furrow::json {

using Value = boost::json::value;
using Object = boost::json::object;
using Array = boost::json::array;

inline constexpr std::int64_t kMaxExactInteger = (std::int64_t{1} << 53U) - 1;

namespace detail {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept HexadecimalArray = requires(std::string_view text) { T::parse_hex(text); };
template <typename T>
concept InlineByteString = requires { T::kInlineCapacity; };
// A shared record with a digest, which is represented by the record alone.
template <typename T>
concept DigestWrapper = requires(const T& wrapper) { *wrapper, wrapper.get_digest(); };

}  // namespace detail

class TextWriter {
 public:
  template <typename T>
  void write_value(const T& value) {
    if constexpr (std::same_as<T, bool>) {
      text_ += value ? "true" : "false";
    } else if constexpr (std::integral<T>) {
      const bool is_exact =
          std::cmp_less_equal(value, kMaxExactInteger) && std::cmp_less_equal(-kMaxExactInteger, value);
      write_digits(fmt::format_int{value}, is_exact);
    } else if constexpr (std::same_as<T, Value> || std::same_as<T, Object> || std::same_as<T, Array>) {
      write_document(Value(value));
    } else if constexpr (std::is_enum_v<T>) {
      write_string(boost::describe::enum_to_string(value, ""));
    } else if constexpr (detail::kIsInstance<T, StrongInteger>) {
      write_value(value.value);
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      write_string(value);
    } else if constexpr (detail::HexadecimalArray<T> || detail::InlineByteString<T>) {
      write_hexadecimal(value.get_view());
    } else if constexpr (std::same_as<T, Bytes> || std::same_as<T, ByteView>) {
      write_hexadecimal(value);
    } else if constexpr (detail::kIsInstance<T, std::optional> || detail::DigestWrapper<T>) {
      value ? write_value(*value) : write_raw("null");
    } else if constexpr (detail::kIsInstance<T, std::vector>) {
      write_array([&] {
        for (const auto& element : value) write_element(element);
      });
    } else {
      write_object([&] { write_members(value); });
    }
  }

  // `write_content` calls write_field, write_name and write_members.
  template <typename ContentWriter>
  void write_object(ContentWriter write_content) {
    text_ += '{';
    write_content();
    text_ += '}';
  }

  // `write_content` calls write_element.
  template <typename ContentWriter>
  void write_array(ContentWriter write_content) {
    text_ += '[';
    write_content();
    text_ += ']';
  }

  // `name` must need no escaping. The field's value is written next.
  void write_name(std::string_view name) {
    if (text_.back() != '{') text_ += ',';
    text_ += '"';
    text_ += name;
    text_ += "\":";
  }

  template <typename T>
  void write_field(std::string_view name, const T& value) {
    write_name(name);
    write_value(value);
  }

  template <typename T>
  void write_element(const T& value) {
    if (text_.back() != '[') text_ += ',';
    write_value(value);
  }

  // Writes the fields of a record, a map or a variant.
  template <typename T>
  void write_members(const T& value) {
    if constexpr (Record<T>) {
      for_each_member(value, [&](const char* name, const auto& member) { write_field(name, member); });
    } else if constexpr (detail::kIsInstance<T, std::map>) {
      for (const auto& [key, element] : value) write_map_entry(fmt::to_string(key), element);
    } else {
      std::visit([&](const auto& alternative) { write_alternative(alternative); }, value);
    }
  }

  // `text` is a whole JSON value.
  void write_raw(std::string_view text) { text_ += text; }
  [[nodiscard]] std::string take_text() { return std::exchange(text_, {}); }

 private:
  template <typename T>
  void write_alternative(const T& alternative) {
    write_field("type", T::kName);
    write_members(alternative);
  }

  template <typename T>
  void write_map_entry(std::string_view key, const T& value) {
    if (text_.back() != '{') text_ += ',';
    write_string(key);
    text_ += ':';
    write_value(value);
  }

  void write_digits(const fmt::format_int& digits, bool is_number);
  void write_string(std::string_view text);
  void write_hexadecimal(ByteView bytes);
  void write_document(const Value& value);

  std::string text_;
};

// One line without spaces.
template <typename T>
[[nodiscard]] std::string format_record(const T& value) {
  TextWriter writer;
  writer.write_value(value);
  return writer.take_text();
}

// Returns one object with the fields of all `records`.
template <typename... Records>
[[nodiscard]] std::string format_merged(const Records&... records) {
  TextWriter writer;
  writer.write_object([&] { (writer.write_members(records), ...); });
  return writer.take_text();
}

}  // namespace furrow::json
