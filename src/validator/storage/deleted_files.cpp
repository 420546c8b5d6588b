#include "storage/deleted_files.h"

#include <cerrno>

#include "common/log.h"

namespace furrow::storage {

bool is_file_deleted(FileSystem& file_system, const std::string& name) {
  const auto file = file_system.open_file(name);
  return !file && file.error().error_number == ENOENT;
}

Result<void> forget_deleted_segments(Catalog& catalog, SegmentNumber first_live_segment) {
  FileSystem& file_system = *catalog.get_directory().file_system;
  auto listing = file_system.list_files();
  std::vector<std::string> names = listing ? std::move(*listing) : std::vector<std::string>{};
  std::ranges::sort(names);
  for (const SegmentDescription& segment : catalog.get_view()->list_segments()) {
    const std::string name = format_segment_name(segment.id);
    if (std::ranges::binary_search(names, name) || !is_file_deleted(file_system, name)) continue;
    if (!segment.is_sealed() || (segment.id.stream == Stream::log && segment.id.number >= first_live_segment))
      return make_error("segment {} was deleted from the data directory while it was in use", name);
    log_message(LogLevel::warning, "segment {} was deleted from the data directory; its heights are missing", name);
    catalog.forget_segment(segment.id.number, Height{});
  }
  return {};
}

}  // namespace furrow::storage
