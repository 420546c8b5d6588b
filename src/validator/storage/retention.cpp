#include "storage/retention.h"

#include <ranges>

#include "storage/spare_segment.h"

namespace furrow::storage {
namespace {

bool is_too_old(const Options& options, UnixTimeMs time_ms, UnixTimeMs committed_time_ms) {
  return options.retention_age_s != 0 && time_ms < committed_time_ms &&
         (committed_time_ms - time_ms) / 1000 >= options.retention_age_s;
}

// The time of the last block that has a record or a batch in `segment`.
UnixTimeMs find_needed_time_ms(const History& history, const SegmentDescription& segment) {
  if (segment.needed_height == segment.summary.last_height) return segment.summary.last_time_ms;
  const auto located = history.load_entry(EntryKind::commit, segment.needed_height);
  return located ? located->entry.time_ms : segment.summary.last_time_ms;
}

FileSizes list_index_files(const Catalog& catalog, const Options& options) {
  if (options.retention_bytes == 0) return {};
  return catalog.get_directory().file_system->measure_subdirectory(kHistoryIndexDirectoryName);
}

// Counts the index files that end in `ranges`.
std::uint64_t count_index_bytes(const FileSizes& index_files, const std::vector<HeightRange>& ranges) {
  std::uint64_t byte_count = 0;
  for (const auto& [name, size_bytes] : index_files) {
    const std::optional<Height> last_height = parse_last_run_height(name);
    if (last_height && find_height_range(ranges, *last_height)) byte_count += size_bytes;
  }
  return byte_count;
}

// What Options::retention_bytes limits. The index files of pruned heights do not count, because the index removes them
// only at its next update.
std::uint64_t count_retained_bytes(const CatalogView& view, const FileSizes& index_files) {
  return view.get_total_bytes() + count_index_bytes(index_files, view.get_ranges(EntryKind::commit));
}

bool is_nearly_full(const Catalog& catalog, const Options& options) {
  const auto free_bytes = catalog.get_directory().file_system->get_free_bytes();
  return free_bytes && *free_bytes < std::max(options.nearly_full_free_bytes, options.min_free_bytes);
}

// The highest range at or below `last_height` that is not in `ranges`.
HeightRange find_highest_gap(const std::vector<HeightRange>& ranges, Height last_height) {
  const auto range = find_height_range(ranges, last_height);
  const Height gap_height = range ? range->after : last_height;
  return {find_highest_height(ranges, gap_height), gap_height};
}

// The highest range up to `last_height` that lacks blocks or results, and was not pruned since the start.
std::optional<HeightRange> find_unpruned_gap(const CatalogView& view, Height last_height) {
  const HeightRange commit_gap = find_highest_gap(view.get_ranges(EntryKind::commit), last_height);
  const HeightRange results_gap = find_highest_gap(view.get_ranges(EntryKind::results), last_height);
  HeightRange gap = commit_gap.last >= results_gap.last ? commit_gap : results_gap;
  gap.after = std::max(gap.after, view.pruned_height);
  return gap.after < gap.last ? std::optional{gap} : std::nullopt;
}

// Whether pruning would remove `gap` if it were downloaded.
bool is_beyond_retention(const History& history, const Options& options, HeightRange gap, Height committed_height,
                         UnixTimeMs committed_time_ms) {
  const Catalog::View view = history.get_view();
  // Pruning removes whole segments, so it leaves the history somewhat short of either limit.
  constexpr std::uint64_t kAgeMarginMs = 1000;
  const std::uint64_t margin_bytes = std::min(2 * options.segment_bytes, options.retention_bytes / 2);
  const std::uint64_t newer_bytes =
      gap.after == view->pruned_height
          ? count_retained_bytes(*view, list_index_files(history.get_catalog(), options)) + margin_bytes
          : view->estimate_log_bytes({gap.last, committed_height});
  if (options.retention_bytes != 0 && newer_bytes >= options.retention_bytes) return true;
  if (options.retention_age_s == 0 || gap.last >= committed_height) return false;
  const auto commit = history.read_commit(gap.last + 1);
  return commit && is_too_old(options, commit->headers.front().time_ms, committed_time_ms + kAgeMarginMs);
}

// The heights that backfill omits because of the retention limits count as pruned.
Result<void> mark_omitted_history(const History& history, const Options& options, const PruneHistory& request) {
  const Catalog::View view = history.get_view();
  const Height committed_height = std::max(request.max_height, view->get_last_height(EntryKind::commit));
  const Height max_height = std::min(request.max_height, request.retained_height.value_or(request.max_height));
  for (auto gap = find_unpruned_gap(*view, max_height); gap && gap->last > view->marked_height;
       gap = find_unpruned_gap(*view, gap->after)) {
    if (is_beyond_retention(history, options, *gap, committed_height, request.committed_time_ms))
      return history.get_catalog().raise_pruning_marker(gap->last);
  }
  return {};
}

bool is_readable(const SnapshotFileReader& snapshot) {
  for (std::uint32_t index = 0; index < snapshot.get_header().chunk_count; ++index) {
    if (!snapshot.read_chunk(index)) return false;
  }
  return true;
}

// Pruning needs a snapshot, and the snapshot needs space. If the retention limit ends above the stored snapshot, every
// result is either beyond that limit or recomputed by the replay, so the results segments can supply that space.
Result<void> remove_results_for_snapshot(Catalog& catalog, const Options& options, HeightRange replayed_heights) {
  const Catalog::View view = catalog.get_view();
  if (options.retention_bytes == 0 || !view->contains_range(EntryKind::commit, replayed_heights)) return {};
  const FileSizes index_files = list_index_files(catalog, options);
  const auto exceeds_limit = [&](std::uint64_t after) {
    const HeightRange heights{{after}, replayed_heights.last};
    return view->estimate_log_bytes(heights) + view->estimate_log_bytes(heights, EntryKind::results) +
               count_index_bytes(index_files, {heights}) >
           options.retention_bytes;
  };
  if (!exceeds_limit(replayed_heights.after.value)) return {};
  const auto heights = std::views::iota(replayed_heights.after.value, replayed_heights.last.value + 1);
  const Height pruned_height{*std::ranges::partition_point(heights, exceeds_limit) - 1};
  for (const SegmentDescription& segment : view->list_segments()) {
    if (segment.id.stream == Stream::results) FURROW_RETURN_IF_ERROR(catalog.remove_segment(segment.id, pruned_height));
  }
  return {};
}

}  // namespace

bool has_retention_limit(const Options& options) {
  return options.retention_age_s != 0 || options.retention_bytes != 0;
}

Result<bool> prune_history(const History& history, const Options& options, const PruneHistory& request) {
  if (!has_retention_limit(options)) return false;
  Catalog& catalog = history.get_catalog();
  const auto is_candidate = [&](const SegmentDescription& segment) {
    if (segment.has_unscanned_bytes) return false;  // Its heights are unknown.
    if (!segment.is_sealed()) return segment.id.stream == Stream::archive && segment.needed_height != Height{};
    return segment.id.stream != Stream::log || segment.id.number < request.first_live_segment;
  };
  const FileSizes index_files = list_index_files(catalog, options);
  // While `view` exists, its copy changes no tree node in place that another thread has read.
  const Catalog::View view = catalog.get_view();
  CatalogView remaining = *view;
  std::vector<SegmentDescription> pruned_segments;
  bool is_archive_due = false;
  const std::uint64_t peer_allowance_bytes = std::max(options.retention_bytes / 2, options.min_peer_allowance_bytes);
  while (const auto* segment = remaining.find_oldest_segment(is_candidate)) {
    // A segment from before the limit was set can be a large part of it, and stays until it is mostly beyond it.
    const std::uint64_t size_bytes = segment->summary.size_bytes;
    const std::uint64_t margin_bytes = std::max(2 * options.segment_bytes, options.retention_bytes / 8);
    const std::uint64_t tolerated_bytes =
        size_bytes > margin_bytes && !is_nearly_full(catalog, options) ? size_bytes - margin_bytes : 0;
    const std::uint64_t retained_bytes = count_retained_bytes(remaining, index_files) - tolerated_bytes;
    const bool is_too_large = options.retention_bytes != 0 && retained_bytes > options.retention_bytes;
    if (segment->needed_height > request.max_height) break;
    const bool is_needed_by_peer = request.retained_height && segment->needed_height > *request.retained_height;
    if (is_needed_by_peer && (!is_too_large || retained_bytes - options.retention_bytes <= peer_allowance_bytes)) break;
    if (!is_too_large && !is_too_old(options, find_needed_time_ms(history, *segment), request.committed_time_ms)) break;
    is_archive_due = !segment->is_sealed();
    if (is_archive_due) break;
    remaining.remove_segment(pruned_segments.emplace_back(*segment).id.number);
  }
  // The first removal raises the pruning marker for all, because an fsync for each would delay the log's.
  for (const SegmentDescription& segment : pruned_segments) {
    const Height pruned_height = pruned_segments.back().needed_height;
    const bool is_recycled = segment.id.stream == Stream::log && !segment.is_damaged &&
                             is_recyclable(options, segment.summary.size_bytes) && !is_nearly_full(catalog, options);
    FURROW_RETURN_IF_ERROR(is_recycled ? catalog.recycle_segment(segment.id, pruned_height)
                                       : catalog.remove_segment(segment.id, pruned_height));
  }
  FURROW_RETURN_IF_ERROR(mark_omitted_history(history, options, request));
  return is_archive_due;
}

Result<void> prune_full_disk(RecoveredDirectory& recovered, const Options& options) {
  Catalog& catalog = recovered.history->get_catalog();
  if (!has_retention_limit(options) || !is_nearly_full(catalog, options)) return {};
  const auto last_commit = recovered.history->read_last_commit();
  ExecutionHeader header;
  const bool is_snapshot_damaged =
      recovered.snapshot ? !is_readable(*recovered.snapshot) : recovered.snapshot_error.has_value();
  if (recovered.snapshot && !is_snapshot_damaged) {
    header = *recovered.snapshot->get_header().certificate.data.committed_header;
    const SegmentNumber first_live_segment =
        recovered.checkpoint.find_first_segment().value_or(std::numeric_limits<SegmentNumber>::max());
    const UnixTimeMs time_ms = (last_commit ? last_commit->headers.back() : header).time_ms;
    FURROW_RETURN_IF_ERROR(prune_history(*recovered.history, options, {header.height, time_ms, first_live_segment}));
  }
  if (is_nearly_full(catalog, options) && last_commit && last_commit->headers.back().height > header.height) {
    recovered.pruning_snapshot_height = last_commit->headers.back().height;
    if (!is_snapshot_damaged)
      return remove_results_for_snapshot(catalog, options, {header.height, *recovered.pruning_snapshot_height});
  }
  return {};
}

std::optional<HeightRange> find_missing_history(const History& history, const Options& options,
                                                const FindMissingHistory& request) {
  const auto& [header, last_height] = request;
  const auto gap = find_unpruned_gap(*history.get_view(), last_height);
  return gap && !is_beyond_retention(history, options, *gap, header.height, header.time_ms) ? gap : std::nullopt;
}

}  // namespace furrow::storage
