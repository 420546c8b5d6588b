#include "config/json_file.h"

#include <boost/json/basic_parser_impl.hpp>
#include <set>

namespace furrow::config {
namespace {

// A handler of boost::json::basic_parser, which dictates the names.
// NOLINTBEGIN(readability-identifier-naming)
struct RepeatedMemberFinder {
  using ErrorCode = boost::json::error_code;
  using Text = boost::json::string_view;
  static constexpr std::size_t max_object_size = SIZE_MAX;
  static constexpr std::size_t max_array_size = SIZE_MAX;
  static constexpr std::size_t max_key_size = SIZE_MAX;
  static constexpr std::size_t max_string_size = SIZE_MAX;

  bool on_object_begin(ErrorCode& /*error*/) {
    names_by_depth.emplace_back();
    return true;
  }
  bool on_object_end(std::size_t /*size*/, ErrorCode& /*error*/) {
    names_by_depth.pop_back();
    return true;
  }
  bool on_key_part(Text part, std::size_t /*size*/, ErrorCode& /*error*/) {
    name.append(part.data(), part.size());
    return true;
  }
  bool on_key(Text part, std::size_t size, ErrorCode& error) {
    on_key_part(part, size, error);
    if (!names_by_depth.back().insert(name).second && !repeated_name) repeated_name = name;
    name.clear();
    return true;
  }
  static bool on_document_begin(const auto&... /*arguments*/) { return true; }
  static bool on_document_end(const auto&... /*arguments*/) { return true; }
  static bool on_array_begin(const auto&... /*arguments*/) { return true; }
  static bool on_array_end(const auto&... /*arguments*/) { return true; }
  static bool on_string_part(Text /*text*/, const auto&... /*arguments*/) { return true; }
  static bool on_string(Text /*text*/, const auto&... /*arguments*/) { return true; }
  static bool on_number_part(Text /*text*/, const auto&... /*arguments*/) { return true; }
  static bool on_int64(std::int64_t /*value*/, Text /*text*/, const auto&... /*arguments*/) { return true; }
  static bool on_uint64(std::uint64_t /*value*/, Text /*text*/, const auto&... /*arguments*/) { return true; }
  static bool on_double(double /*value*/, Text /*text*/, const auto&... /*arguments*/) { return true; }
  static bool on_bool(const auto&... /*arguments*/) { return true; }
  static bool on_null(const auto&... /*arguments*/) { return true; }
  static bool on_comment_part(Text /*text*/, const auto&... /*arguments*/) { return true; }
  static bool on_comment(Text /*text*/, const auto&... /*arguments*/) { return true; }

  std::vector<std::set<std::string>> names_by_depth;
  std::string name;
  std::optional<std::string> repeated_name;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace

Result<void> check_unique_members(std::string_view text) {
  boost::json::basic_parser<RepeatedMemberFinder> parser{boost::json::parse_options{}};
  boost::json::error_code error;  // The caller's parse reports invalid JSON.
  parser.write_some(false, text.data(), text.size(), error);
  const std::optional<std::string>& name = parser.handler().repeated_name;
  if (!name) return {};
  return make_error("an object has the member {} twice", json::format_compact(json::Value(*name)));
}

}  // namespace furrow::config
