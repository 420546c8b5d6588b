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

}  // namespace furrow::storage
