#include "storage/file_names.h"

#include <boost/describe/enum_to_string.hpp>
#include <charconv>

namespace furrow::storage {

std::string format_segment_name(SegmentId id) {
  return fmt::format("{:010}.{}", id.number, boost::describe::enum_to_string(id.stream, ""));
}

std::string format_index_name(SegmentId id) { return format_segment_name(id).append(kIndexSuffix); }

std::optional<SegmentId> parse_segment_name(std::string_view name) {
  SegmentNumber number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  for (const Stream stream : {Stream::log, Stream::results, Stream::backfill, Stream::archive}) {
    if (format_segment_name({stream, number}) == name) return SegmentId{stream, number};
  }
  return std::nullopt;
}

std::string format_pruning_marker_name(Height height) { return fmt::format("{:012}.pruned", height); }

std::optional<Height> parse_pruning_marker_name(std::string_view name) {
  Height height;
  std::from_chars(name.data(), name.data() + name.size(), height.value);
  return format_pruning_marker_name(height) == name ? std::optional{height} : std::nullopt;
}

std::string format_run_name(Height first_height, Height last_height, std::uint64_t level) {
  return fmt::format("{:012}-{:012}-{}.run", first_height, last_height, level);
}

std::optional<Height> parse_last_run_height(std::string_view name) {
  const std::size_t separator_index = name.find('-');
  if (separator_index == std::string_view::npos || !name.ends_with(".run")) return std::nullopt;
  Height height;
  std::from_chars(name.data() + separator_index + 1, name.data() + name.size(), height.value);
  return height;
}

}  // namespace furrow::storage
