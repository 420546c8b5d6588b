#include "storage/catalog.h"

#include <boost/smart_ptr/make_shared.hpp>
#include <cerrno>

#include "common/assert.h"
#include "common/log.h"
#include "storage/segment_scan.h"

namespace furrow::storage {
namespace {

SegmentDescription get_unsealed_segment(const SegmentTable& table, SegmentNumber number) {
  const SegmentDescription* const segment = table.find_segment(number);
  FURROW_ASSERT(segment != nullptr && !segment->is_sealed(), "segment {} is sealed or missing", number);
  return *segment;
}

Result<void> remove_if_present(FileSystem& file_system, const std::string& name) {
  Result<void> removed = file_system.remove_file(name);
  return !removed && removed.error().error_number == ENOENT ? Result<void>{} : removed;
}

}  // namespace

Catalog::Catalog(DataDirectory directory, CatalogView view)
    : directory_{std::move(directory)}, view_{boost::make_shared<const CatalogView>(std::move(view))} {}

void Catalog::update_view(const std::function<void(CatalogView&)>& change) {
  for (View current = view_.load();;) {
    const auto changed = boost::make_shared<CatalogView>(*current);
    change(*changed);
    if (view_.compare_exchange_strong(current, changed)) return;
  }
}

void Catalog::update_segment(SegmentNumber segment, const std::function<void(SegmentDescription&)>& change) {
  update_view([&](CatalogView& view) {
    if (view.find_segment(segment) == nullptr) return;
    SegmentDescription description = *view.find_segment(segment);
    change(description);
    view.set_segment(std::move(description));
  });
}

void Catalog::add_unsealed_segment(SegmentId id, const RecordReader& reader) {
  update_view([&](CatalogView& view) {
    view.set_segment({id, {}, std::make_shared<const RecordReader>(reader), SegmentEntries{}});
  });
}

void Catalog::add_entries(SegmentNumber segment, const std::vector<IndexEntry>& entries, std::uint64_t size_bytes) {
  update_view([&](CatalogView& view) {
    SegmentDescription description = get_unsealed_segment(view, segment);
    if (description.id.stream == Stream::log) view.logged_bytes += size_bytes - description.summary.size_bytes;
    description.summary.size_bytes = size_bytes;
    description.add_entries(entries);
    view.set_segment(std::move(description));
  });
}

void Catalog::add_base_header(const ExecutionHeader& header) {
  update_view(
      [&](CatalogView& view) { (header.height == Height{} ? view.genesis_header : view.restored_header) = header; });
}

Result<void> Catalog::write_index(SegmentNumber segment) const {
  const SegmentDescription description = get_unsealed_segment(*get_view(), segment);
  auto writer = directory_.create_writer(format_index_name(description.id));
  if (!writer) return writer.error();
  writer->append_record(description.summary);
  writer->append_record(SegmentIndex{description.entries->list_entries()});
  FURROW_RETURN_IF_ERROR(writer->sync());
  return directory_.file_system->sync_directory();
}

Result<void> Catalog::seal_segment(SegmentNumber segment) {
  const SegmentDescription description = get_unsealed_segment(*get_view(), segment);
  const std::uint64_t used_size = std::max(description.summary.size_bytes, kFirstRecordOffset);
  File& file = description.open_file->get_file();
  const auto file_size = file.get_size();
  if (!file_size) return file_size.error();
  if (*file_size > used_size) FURROW_RETURN_IF_ERROR(file.truncate(used_size));
  FURROW_RETURN_IF_ERROR(file.sync_data());
  file.evict_from_page_cache(0, 0);
  if (!description.has_unscanned_bytes) FURROW_RETURN_IF_ERROR(write_index(segment));
  update_segment(segment, [](SegmentDescription& sealed) {
    sealed.open_file.reset();
    sealed.entries.reset();
  });
  return {};
}

Result<void> Catalog::sync_results_segments() const {
  for (const SegmentDescription& segment : get_view()->list_unsealed_segments()) {
    if (segment.id.stream == Stream::results) FURROW_RETURN_IF_ERROR(segment.open_file->get_file().sync_data());
  }
  return directory_.file_system->sync_directory();
}

Result<void> Catalog::remove_segment(SegmentId id, Height needed_height) {
  const SegmentDescription segment = *get_view()->find_segment(id.number);
  // A file that is still open would keep its space.
  if (!segment.is_sealed()) FURROW_RETURN_IF_ERROR(segment.open_file->get_file().truncate(0));
  std::ignore = raise_pruning_marker(needed_height);  // A full disk may have space for it only after the removal.
  forget_segment(id.number, needed_height);
  FURROW_RETURN_IF_ERROR(remove_if_present(*directory_.file_system, format_segment_name(id)));
  FURROW_RETURN_IF_ERROR(remove_if_present(*directory_.file_system, format_index_name(id)));
  return raise_pruning_marker(needed_height);
}

Result<void> Catalog::raise_pruning_marker(Height height) {
  return set_pruning_marker(std::max(height, get_view()->marked_height));
}

Result<void> Catalog::lower_pruning_marker() {
  const View view = get_view();
  const auto commits = find_height_range(view->get_ranges(EntryKind::commit), view->marked_height);
  const auto results = find_height_range(view->get_ranges(EntryKind::results), view->marked_height);
  return commits && results ? set_pruning_marker(std::max(commits->after, results->after)) : Result<void>{};
}

Result<void> Catalog::set_pruning_marker(Height height) {
  const Height marked_height = get_view()->marked_height;
  if (height == marked_height) return {};
  FileSystem& file_system = *directory_.file_system;
  if (height != Height{}) FURROW_RETURN_IF_ERROR(file_system.create_file(format_pruning_marker_name(height)));
  FURROW_RETURN_IF_ERROR(file_system.sync_directory());
  update_view([&](CatalogView& view) { view.marked_height = height; });
  // Only the highest marker counts.
  if (marked_height != Height{}) std::ignore = file_system.remove_file(format_pruning_marker_name(marked_height));
  return {};
}

Result<void> Catalog::recycle_segment(SegmentId id, Height needed_height) {
  FURROW_RETURN_IF_ERROR(raise_pruning_marker(needed_height));
  forget_segment(id.number, needed_height);
  const bool is_first_name_used = directory_.file_system->open_file(kRecycledSegmentFileNames[0]).has_value();
  FURROW_RETURN_IF_ERROR(directory_.file_system->rename_file(format_segment_name(id),
                                                             kRecycledSegmentFileNames.at(is_first_name_used ? 1 : 0)));
  return remove_if_present(*directory_.file_system, format_index_name(id));
}

void Catalog::forget_segment(SegmentNumber segment, Height needed_height) {
  update_view([&](CatalogView& changed) { changed.pruned_height = std::max(changed.pruned_height, needed_height); });
  const View view = get_view();
  const SegmentDescription& removed = *view->find_segment(segment);
  CatalogView remaining = *view;
  remaining.remove_segment(segment);
  for (const SegmentDescription& later :
       view->list_segments_with(EntryKind::commit, {removed.summary.last_height, removed.needed_height})) {
    drop_orphaned_commits(later, remaining);
  }
  update_view([&](CatalogView& changed) { changed.remove_segment(segment); });
}

void Catalog::drop_orphaned_commits(const SegmentDescription& segment, const SegmentTable& remaining) {
  const SegmentSummary& summary = segment.summary;
  if (summary.last_referring_height == Height{} || remaining.find_segment(summary.first_referred_segment) != nullptr)
    return;
  HeightRange orphaned;
  for (const IndexEntry& entry : load_entries(segment).list_entries()) {
    if (remaining.find_segment(entry.first_segment) == nullptr)
      orphaned.last = std::max(orphaned.last, entry.heights.last);
  }
  update_segment(segment.id.number,
                 [&](SegmentDescription& changed) { changed.remove_heights(EntryKind::commit, {orphaned}); });
}

Result<RecordReader> Catalog::open_segment(SegmentNumber segment) const {
  const View view = get_view();
  if (const SegmentDescription* const description = view->find_segment(segment)) {
    auto reader =
        description->open_file ? *description->open_file : directory_.open_reader(format_segment_name(description->id));
    if (get_view()->find_segment(segment) != nullptr)
      return reader;  // Otherwise its file may belong to another segment.
  }
  return Error{fmt::format("segment {} is pruned or missing", segment), ENOENT};
}

Result<SegmentIndex> Catalog::read_index(SegmentId id) const {
  const auto reader = directory_.open_reader(format_index_name(id));
  if (!reader) return reader.error();
  std::uint64_t offset = kFirstRecordOffset;
  FURROW_RETURN_IF_ERROR(reader->read_next_record<SegmentSummary>(offset));
  return reader->read_next_record<SegmentIndex>(offset);
}

SegmentEntries Catalog::load_entries(const SegmentDescription& segment) {
  if (segment.entries) return *segment.entries;
  SegmentEntries entries;
  const auto index = read_index(segment.id);
  if (index) {
    entries.add_entries(index->entries);
    return entries;
  }
  if (const auto reader = open_segment(segment.id.number)) {
    log_message(LogLevel::warning, "rebuilding an index: {}", index.error().message);
    if (const auto scan = scan_segment(*reader, segment.id.number)) entries.add_entries(scan->entries);
  }
  discard_unlisted_heights(segment.id.number, entries);
  return entries;
}

void Catalog::discard_entry(const LocatedEntry& located, const Error& cause) {
  const IndexEntry& entry = located.entry;
  bool is_damage = false;
  update_view([&](CatalogView& view) {
    is_damage = false;
    if (view.find_segment(located.segment) == nullptr) return;
    SegmentDescription segment = *view.find_segment(located.segment);
    // A read that compaction or pruning overtook has found no damage.
    if (intersect_height_ranges(segment.summary.get_ranges(entry.kind), entry.heights).empty()) return;
    segment.remove_heights(entry.kind, {entry.heights});
    view.set_segment(segment);
    // Nor has that of a commit whose batches have moved to an archive. An index entry names only the lowest segment
    // that it uses, so the commit is still listed if compaction has skipped that one and removed a later one.
    is_damage = cause.error_number != ENOENT || !view.contains_range(entry.kind, entry.heights);
    segment.is_damaged |= is_damage;
    view.set_segment(std::move(segment));
  });
  if (!is_damage || entry.heights.last <= get_view()->pruned_height) return;
  log_message(LogLevel::warning, "stored heights {} to {} are unreadable: {}", entry.heights.after + 1,
              entry.heights.last, cause.message);
}

void Catalog::discard_unlisted_heights(SegmentNumber segment, const SegmentEntries& entries) {
  SegmentSummary listed;
  for (const IndexEntry& entry : entries.list_entries()) listed.add_entry(entry, segment);
  update_segment(segment, [&](SegmentDescription& description) {
    for (const EntryKind kind : {EntryKind::commit, EntryKind::results}) {
      description.remove_heights(kind,
                                 subtract_height_ranges(description.summary.get_ranges(kind), listed.get_ranges(kind)));
    }
    description.entries = entries;
    description.is_damaged = true;
  });
}

void Catalog::restore_entries(SegmentNumber segment, const std::vector<IndexEntry>& readable_entries,
                              bool has_index_file) {
  update_segment(segment, [&](SegmentDescription& description) {
    for (const IndexEntry& entry : readable_entries) description.summary.add_entry(entry, segment);
    if (has_index_file) description.entries.reset();
  });
}

}  // namespace furrow::storage
