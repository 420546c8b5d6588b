#include "storage/read_retry.h"

#include "common/log.h"
#include "storage/history.h"

namespace furrow::storage {
namespace {

// Reads through a catalog of its own, which logs no failure because every height counts as pruned.
History make_private_history(const Catalog& catalog, CatalogView view) {
  view.pruned_height = Height{UINT64_MAX};
  return History{std::make_shared<Catalog>(catalog.get_directory(), std::move(view))};
}

bool restore_segment(Catalog& catalog, const SegmentDescription& segment) {
  const auto index = segment.is_sealed() ? catalog.read_index(segment.id) : Error{};
  if (!index && !segment.entries) return false;
  std::vector<IndexEntry> entries = index ? index->entries : segment.entries->list_entries();
  CatalogView view = *catalog.get_view();
  std::erase_if(entries, [&](const IndexEntry& entry) {
    return entry.heights.last <= view.pruned_height || view.contains_range(entry.kind, entry.heights);
  });
  if (entries.empty()) return false;

  const History history = make_private_history(catalog, std::move(view));
  history.get_catalog().restore_entries(segment.id.number, entries, index.has_value());
  std::erase_if(entries, [&](const IndexEntry& entry) { return !history.is_readable(entry.kind, entry.heights); });
  if (entries.empty()) return false;
  catalog.restore_entries(segment.id.number, entries, index.has_value());
  // The caller repeats at once after progress, so an entry that adds no height to the catalog must not count.
  std::erase_if(
      entries, [&](const IndexEntry& entry) { return !catalog.get_view()->contains_range(entry.kind, entry.heights); });
  if (entries.empty()) return false;
  log_message(LogLevel::info, "{} entries of {} are readable again", entries.size(), format_segment_name(segment.id));
  return true;
}

// Results are verified against the headers of any segment, because a power loss can keep an archived run and lose the
// commit record after it.
CatalogView select_copy(const Catalog& catalog, const SegmentDescription& archive, const IndexEntry& entry) {
  const Catalog::View original = catalog.get_view();  // PersistentMap needs it while the copy is changed.
  CatalogView view;
  if (entry.kind == EntryKind::results) {
    view = *original;
    for (SegmentDescription segment : view.list_segments_with(entry.kind, entry.heights)) {
      segment.remove_heights(entry.kind, {entry.heights});
      view.set_segment(std::move(segment));
    }
  }
  view.set_segment(archive);
  return view;
}

void discard_damaged_entries(Catalog& catalog, const SegmentDescription& archive, EntryKind kind, HeightRange range) {
  for (const IndexEntry& entry : catalog.load_entries(archive).list_entries()) {
    if (entry.kind != kind || intersect_height_ranges({entry.heights}, range).empty() ||
        make_private_history(catalog, select_copy(catalog, archive, entry)).is_readable(entry.kind, entry.heights))
      continue;
    catalog.discard_entry({archive.id.number, entry}, make_error("{} is damaged", format_segment_name(archive.id)));
  }
}

}  // namespace

void discard_damaged_archive_copies(Catalog& catalog, const std::vector<HeightRange>& ranges) {
  for (const HeightRange& range : ranges) {
    for (const EntryKind kind : {EntryKind::commit, EntryKind::results}) {
      for (const SegmentDescription& segment : catalog.get_view()->list_segments_with(kind, range)) {
        if (segment.id.stream == Stream::archive) discard_damaged_entries(catalog, segment, kind, range);
      }
    }
  }
}

bool restore_readable_entries(Catalog& catalog) {
  return std::ranges::any_of(catalog.get_view()->list_segments(), [&](const SegmentDescription& segment) {
    return segment.is_damaged && restore_segment(catalog, segment);
  });
}

}  // namespace furrow::storage
