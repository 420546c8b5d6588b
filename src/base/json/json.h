#pragma once

// The JSON form of every record. docs/encoding.md specifies it.
//
// Byte strings are hexadecimal, enumerators are names, an absent optional is null, and a variant is its alternative's
// object with its kName as "type". An integer beyond +-(2^53 - 1) is written as a decimal string, so that a parser that
// stores numbers as doubles never rounds it; either form is accepted for any integer.

#include <charconv>
#include <utility>

#include "common/result.h"
#include "json/writer.h"

namespace furrow::json {

inline constexpr std::size_t kMaxNestingDepth = 16;

// What from_json does about a missing field that is not a std::optional.
enum class MissingFields : std::uint8_t { reject, keep_default };

[[nodiscard]] Result<Value> parse_text(std::string_view text);
// One line without spaces.
[[nodiscard]] std::string format_compact(const Value& value);
// Indented, with a final newline.
[[nodiscard]] std::string format_indented(const Value& value);

// Parses the output of format_record. Prefer that function where the text is the goal: it is several times faster.
[[nodiscard]] Value parse_own_text(std::string_view text);

template <typename T>
[[nodiscard]] Value to_json(const T& value) {
  return parse_own_text(format_record(value));
}

namespace detail {

// Each read function returns false on the first error, after which get_error() names the field.
class Parser {
 public:
  explicit Parser(MissingFields missing_fields) : missing_fields_{missing_fields} {}

  template <typename T>
  bool read_value(const Value& json, T& value) {
    if constexpr (std::integral<T> && !std::same_as<T, bool>) {
      return read_integer(json, value);
    } else if constexpr (std::is_enum_v<T>) {
      return read_enumerator(json, value);
    } else if constexpr (kIsInstance<T, StrongInteger>) {
      return read_value(json, value.value);
    } else if constexpr (HexadecimalArray<T>) {
      const auto parsed = json.is_string() ? T::parse_hex(json.get_string()) : std::nullopt;
      if (parsed) value = *parsed;
      return parsed || set_error(fmt::format("expected {} hexadecimal digits", 2 * T::size()));
    } else if constexpr (InlineByteString<T>) {
      Bytes bytes;
      return read_value(json, bytes) &&
             (value.try_assign(bytes) || set_error(fmt::format("expected at most {} bytes", T::kInlineCapacity)));
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      return json.is_null() || read_value(json, value.emplace());
    } else if constexpr (DigestWrapper<T>) {
      std::remove_cvref_t<decltype(*value)> record;
      return read_value(json, record) && (value = T{std::move(record)}, true);
    } else if constexpr (kIsInstance<T, std::vector>) {
      return read_array(json, value);
    } else if constexpr (kIsInstance<T, std::map>) {
      return read_map(json, value);
    } else if constexpr (kIsInstance<T, std::variant>) {
      return read_variant(json, value);
    } else {
      return read_record(json, value, false);
    }
  }
  bool read_value(const Value& json, bool& value);
  bool read_value(const Value& json, std::string& value);
  bool read_value(const Value& json, Bytes& value);

  [[nodiscard]] Error get_error() const;

 private:
  bool set_error(std::string message);
  bool prepend_error_path(std::string_view path_segment);

  template <typename T>
  bool read_integer(const Value& json, T& value) {
    boost::json::error_code error;
    if (json.is_int64() || json.is_uint64()) {
      value = json.to_number<T>(error);
      if (!error) return true;
    } else if (const auto* text = json.if_string()) {
      const auto [end, code] = std::from_chars(text->begin(), text->end(), value);
      if (code == std::errc{} && end == text->end()) return true;
    }
    return set_error(
        fmt::format("expected an integer from {} to {}", std::numeric_limits<T>::min(), std::numeric_limits<T>::max()));
  }

  template <typename T>
  bool read_enumerator(const Value& json, T& value) {
    std::vector<std::string_view> names;
    bool is_found = false;
    boost::mp11::mp_for_each<boost::describe::describe_enumerators<T>>([&](auto descriptor) {
      names.emplace_back(descriptor.name);
      if (!json.is_string() || json.get_string() != descriptor.name) return;
      value = descriptor.value;
      is_found = true;
    });
    return is_found || set_error(fmt::format("expected one of {}", fmt::join(names, ", ")));
  }

  template <typename T>
  bool read_array(const Value& json, std::vector<T>& elements) {
    if (!json.is_array()) return set_error("expected an array");
    elements.clear();
    for (const Value& element : json.get_array()) {
      if (!read_value(element, elements.emplace_back()))
        return prepend_error_path(fmt::format("[{}]", elements.size() - 1));
    }
    return true;
  }

  template <typename Key, typename T>
  bool read_map(const Value& json, std::map<Key, T>& elements) {
    if (!json.is_object()) return set_error("expected an object");
    elements.clear();
    for (const auto& field : json.get_object()) {
      if (Key key{}; !read_value(Value(field.key()), key) || !read_value(field.value(), elements[key])) {
        return prepend_error_path(fmt::format(".{}", abbreviate_key(field.key())));
      }
    }
    return true;
  }

  template <typename... Alternatives>
  bool read_variant(const Value& json, std::variant<Alternatives...>& value) {
    const std::array names{Alternatives::kName...};
    const Value* type = json.is_object() ? json.get_object().if_contains("type") : nullptr;
    const auto name = std::ranges::find(names, type && type->is_string() ? std::string_view{type->get_string()} : "");
    if (name == names.end()) {
      return set_error(fmt::format("expected an object whose \"type\" is one of {}", fmt::join(names, ", ")));
    }
    return boost::mp11::mp_with_index<sizeof...(Alternatives)>(name - names.begin(), [&](auto index) {
      return read_record(json, value.template emplace<decltype(index)::value>(), true);
    });
  }

  template <Record T>
  bool read_record(const Value& json, T& record, bool has_type_field) {
    if (!json.is_object()) return set_error("expected an object");
    for (const auto& field : json.get_object()) {
      bool is_known = has_type_field && field.key() == "type";
      for_each_member(record, [&](const char* name, auto&) { is_known = is_known || field.key() == name; });
      if (!is_known) return set_error(fmt::format("unknown field \"{}\"", abbreviate_key(field.key())));
    }
    bool is_valid = true;
    for_each_member(record, [&]<typename Member>(const char* name, Member& member) {
      if (!is_valid) return;
      if (const Value* field = json.get_object().if_contains(name)) {
        is_valid = read_value(*field, member) || prepend_error_path(fmt::format(".{}", name));
      } else if (missing_fields_ == MissingFields::reject && !kIsInstance<Member, std::optional>) {
        is_valid = set_error(fmt::format("missing field \"{}\"", name));
      }
    });
    return is_valid;
  }

  // Bounds the length of untrusted text in an error message and keeps it valid UTF-8.
  static std::string abbreviate_key(std::string_view key);

  MissingFields missing_fields_;
  std::string path_;
  std::string message_;
};

}  // namespace detail

// An error names the offending field, as in `actions[2].price: expected an integer from 0 to 4294967295`.
template <typename T>
[[nodiscard]] Result<T> from_json(const Value& json, MissingFields missing_fields = MissingFields::reject) {
  detail::Parser parser{missing_fields};
  T value{};
  if (!parser.read_value(json, value)) return parser.get_error();
  return {boost::system::in_place_value, std::move(value)};
}

// parse_text followed by from_json.
template <typename T>
[[nodiscard]] Result<T> parse_record(std::string_view text, MissingFields missing_fields = MissingFields::reject) {
  const Result<Value> json = parse_text(text);
  if (!json) return json.error();
  return from_json<T>(*json, missing_fields);
}

}  // namespace furrow::json
