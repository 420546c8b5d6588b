#pragma once

#include "config/text_file.h"
#include "json/json.h"

namespace furrow::config {

// Fails if an object in `text` has two members with one name, of which the parser would keep the last.
[[nodiscard]] Result<void> check_unique_members(std::string_view text);

template <typename T>
[[nodiscard]] Result<T> read_json_file(const std::filesystem::path& path,
                                       json::MissingFields missing_fields = json::MissingFields::reject) {
  const auto text = read_text_file(path);
  if (!text) return text.error();
  if (const auto uniqueness = check_unique_members(*text); !uniqueness) return locate_error(path, uniqueness.error());
  auto value = [&] {
    if constexpr (std::same_as<T, json::Value>) {
      return json::parse_text(*text);
    } else {
      return json::parse_record<T>(*text, missing_fields);
    }
  }();
  if (!value) return locate_error(path, value.error());
  return value;
}

template <typename T>
[[nodiscard]] Result<void> write_json_file(const std::filesystem::path& path, const T& value, WriteMode mode) {
  return write_text_file(path, json::format_indented(json::to_json(value)), mode);
}

}  // namespace furrow::config
