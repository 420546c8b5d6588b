#include "storage/deleted_files.h"

#include <cerrno>

#include "common/log.h"

namespace furrow::storage {
namespace {

constexpr std::size_t kMaxCheckedSegmentCount = 1024;

// Returns the size of the file if it is below the size in the catalog.
std::optional<std::uint64_t> find_truncated_size(FileSystem& file_system, const SegmentDescription& segment) {
  const auto file = file_system.open_file(format_segment_name(segment.id));
  const auto size_bytes = file ? (*file)->get_size() : file.error();
  return size_bytes && *size_bytes < segment.summary.size_bytes ? std::optional{*size_bytes} : std::nullopt;
}

bool has_lost_data(const DataDirectory& directory, const SegmentDescription& segment) {
  FileSystem& file_system = *directory.file_system;
  const std::string name = format_segment_name(segment.id);
  if (is_file_deleted(file_system, name) || is_segment_truncated(file_system, segment)) return true;
  if (segment.summary.size_bytes == 0) return false;  // Its file header may not be written yet.
  // A write after a truncation restores the size, but not the file header.
  const auto reader = RecordReader::open(file_system, name, directory.chain_id);
  return reader && !*reader;
}

void discard_lost_heights(const History& history, const SegmentDescription& segment) {
  Catalog& catalog = history.get_catalog();
  FileSystem& file_system = *catalog.get_directory().file_system;
  const std::string name = format_segment_name(segment.id);
  if (is_file_deleted(file_system, name)) {
    log_message(LogLevel::warning, "segment {} was deleted from the data directory; its heights are missing", name);
    return catalog.forget_segment(segment.id.number, Height{});
  }
  const auto size_bytes = find_truncated_size(file_system, segment);
  if (!size_bytes) return;
  if (!segment.is_damaged) log_message(LogLevel::warning, "segment {} was truncated to {} bytes", name, *size_bytes);
  std::vector<IndexEntry> entries = catalog.load_entries(segment).list_entries();
  std::erase_if(entries, [&](const IndexEntry& entry) { return get_end_offset(entry.location) > *size_bytes; });
  SegmentEntries remaining;
  remaining.add_entries(entries);
  catalog.discard_unlisted_heights(segment.id.number, remaining);
  // These commits of later segments may have batches in `segment`. A failed read discards them.
  for (Height height = segment.summary.last_height + 1; height <= segment.needed_height; height = height + 1)
    std::ignore = history.read_block(height);
}

// The catalog then has the entries, which a read has rebuilt. The next start scans the segment and writes a new index.
void remove_damaged_index(const Catalog& catalog, const SegmentDescription& segment) {
  if (!segment.entries) return;
  const auto index = catalog.read_index(segment.id);
  if (index || index.error().error_number != 0) return;  // A failed system call does not show damage.
  const std::string name = format_index_name(segment.id);
  if (catalog.get_directory().file_system->remove_file(name))
    log_message(LogLevel::warning, "removed the damaged {}; the next start writes a new one", name);
}

}  // namespace

bool is_file_deleted(FileSystem& file_system, const std::string& name) {
  const auto file = file_system.open_file(name);
  return !file && file.error().error_number == ENOENT;
}

bool is_segment_truncated(FileSystem& file_system, const SegmentDescription& segment) {
  return find_truncated_size(file_system, segment).has_value();
}

Result<SegmentNumber> check_segment_files(const History& history, SegmentNumber first_segment,
                                          SegmentNumber first_live_segment) {
  const Catalog& catalog = history.get_catalog();
  std::size_t checked_count = 0;
  SegmentNumber next_segment = 0;
  for (const SegmentDescription& segment : catalog.get_view()->list_segments()) {
    const SegmentId id = segment.id;
    if (!segment.is_sealed() || (id.stream == Stream::log && id.number >= first_live_segment)) {
      if (has_lost_data(catalog.get_directory(), segment))
        return make_error("segment {} was deleted, replaced or truncated while it was in use", format_segment_name(id));
    } else if (id.number >= first_segment && checked_count < kMaxCheckedSegmentCount) {
      discard_lost_heights(history, segment);
      remove_damaged_index(catalog, segment);
      if (++checked_count == kMaxCheckedSegmentCount) next_segment = id.number + 1;
    }
  }
  return next_segment;
}

}  // namespace furrow::storage
