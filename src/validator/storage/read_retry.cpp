#include "storage/read_retry.h"

#include "common/log.h"
#include "storage/history.h"

namespace furrow::storage {
namespace {

bool is_readable(const History& history, const IndexEntry& entry) {
  return entry.kind == EntryKind::commit ? history.read_blocks_after(entry.heights.after).has_value()
                                         : history.read_results(entry.heights.last).has_value();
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

  // The reads use a catalog of their own, which logs no failure because every height counts as pruned.
  view.pruned_height = Height{UINT64_MAX};
  const History history{std::make_shared<Catalog>(catalog.get_directory(), std::move(view))};
  history.get_catalog().restore_entries(segment.id.number, entries, index.has_value());
  std::erase_if(entries, [&](const IndexEntry& entry) { return !is_readable(history, entry); });
  if (entries.empty()) return false;
  catalog.restore_entries(segment.id.number, entries, index.has_value());
  log_message(LogLevel::info, "{} entries of {} are readable again", entries.size(), format_segment_name(segment.id));
  return true;
}

}  // namespace

bool restore_readable_entries(Catalog& catalog) {
  return std::ranges::any_of(catalog.get_view()->list_segments(), [&](const SegmentDescription& segment) {
    return segment.is_damaged && restore_segment(catalog, segment);
  });
}

}  // namespace furrow::storage
