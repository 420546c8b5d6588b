#include "storage/retention.h"

namespace furrow::storage {
namespace {

bool is_too_old(const Options& options, UnixTimeMs time_ms, UnixTimeMs committed_time_ms) {
  return options.retention_age_s != 0 && time_ms < committed_time_ms &&
         (committed_time_ms - time_ms) / 1000 >= options.retention_age_s;
}

struct PruningCandidate {
  const SegmentDescription* segment;
  // The highest commit that has a record or a batch in the segment.
  Height needed_height;
};

std::vector<PruningCandidate> list_candidates(const std::vector<SegmentDescription>& segments,
                                              const PruneHistory& request) {
  std::vector<PruningCandidate> log_segments;
  std::vector<PruningCandidate> candidates;
  for (const SegmentDescription& segment : segments) {
    const SegmentSummary& summary = segment.summary;
    for (auto earlier = log_segments.rbegin(); earlier != log_segments.rend(); ++earlier) {
      if (summary.last_referring_height == Height{} || earlier->segment->id.number < summary.first_referred_segment)
        break;
      earlier->needed_height = std::max(earlier->needed_height, summary.last_referring_height);
    }
    const bool is_log = segment.id.stream == Stream::log;
    if (!segment.is_sealed || (is_log && segment.id.number >= request.first_live_segment)) continue;
    (is_log ? log_segments : candidates).push_back({&segment, summary.last_height});
  }
  candidates.insert(candidates.end(), log_segments.begin(), log_segments.end());
  std::ranges::sort(candidates, {}, [](const PruningCandidate& candidate) {
    return std::pair{candidate.needed_height, candidate.segment->id.number};
  });
  return candidates;
}

// The highest range at or below `last_height` that is not in `ranges`.
HeightRange find_highest_gap(const std::vector<HeightRange>& ranges, Height last_height) {
  const auto range = find_height_range(ranges, last_height);
  HeightRange gap{.last = range ? range->after : last_height};
  for (const HeightRange& lower : ranges) {
    if (lower.last < gap.last) gap.after = lower.last;
  }
  return gap;
}

bool is_readable(SnapshotFileReader snapshot) {
  while (!snapshot.is_finished()) {
    if (!snapshot.read_next_chunk()) return false;
  }
  return true;
}

}  // namespace

Result<void> prune_history(Catalog& catalog, const Options& options, const PruneHistory& request) {
  if (options.retention_age_s == 0 && options.retention_bytes == 0) return {};
  const std::vector<SegmentDescription> segments = catalog.list_segments();
  std::uint64_t total_bytes = catalog.get_total_bytes();
  for (const auto& [segment, needed_height] : list_candidates(segments, request)) {
    const bool is_too_large = options.retention_bytes != 0 && total_bytes > options.retention_bytes;
    if (needed_height > request.max_height) break;
    if (!is_too_large && !is_too_old(options, segment->summary.last_time_ms, request.committed_time_ms)) break;
    FURROW_RETURN_IF_ERROR(catalog.remove_segment(segment->id, needed_height));
    total_bytes -= segment->summary.size_bytes;
  }
  return {};
}

Result<void> prune_full_disk(const RecoveredDirectory& recovered, const Options& options) {
  Catalog& catalog = recovered.history->get_catalog();
  const auto free_bytes = catalog.get_directory().file_system->get_free_bytes();
  if (!free_bytes) return free_bytes.error();
  if (*free_bytes >= std::max(options.nearly_full_free_bytes, options.min_free_bytes)) return {};
  if (!recovered.snapshot || !is_readable(*recovered.snapshot)) return {};
  const ExecutionHeader& header = *recovered.snapshot->get_header().certificate.data.committed_header;
  const auto last_commit = recovered.history->read_last_commit();
  const SegmentNumber first_live_segment =
      recovered.checkpoint.find_first_segment().value_or(std::numeric_limits<SegmentNumber>::max());
  return prune_history(
      catalog, options,
      {header.height, (last_commit ? last_commit->headers.back() : header).time_ms, first_live_segment});
}

std::optional<HeightRange> find_missing_history(const History& history, const Options& options,
                                                const FindMissingHistory& request) {
  const auto& [committed_header, last_height] = request;
  const Catalog& catalog = history.get_catalog();
  const HeightRange commit_gap = find_highest_gap(catalog.get_ranges(EntryKind::commit), last_height);
  const HeightRange results_gap = find_highest_gap(catalog.get_ranges(EntryKind::results), last_height);
  HeightRange gap = commit_gap.last >= results_gap.last ? commit_gap : results_gap;
  gap.after = std::max(gap.after, catalog.get_pruned_height());
  if (gap.last <= gap.after) return std::nullopt;

  const auto free_bytes = catalog.get_directory().file_system->get_free_bytes();
  if (!free_bytes || *free_bytes / 2 < options.nearly_full_free_bytes) return std::nullopt;
  // Pruning removes whole segments, so it leaves the history somewhat short of either limit.
  constexpr std::uint64_t kAgeMarginMs = 1000;
  const std::uint64_t margin_bytes = std::min(2 * options.segment_bytes, options.retention_bytes / 2);
  const std::uint64_t newer_bytes = gap.after == catalog.get_pruned_height()
                                        ? catalog.get_total_bytes() + margin_bytes
                                        : catalog.estimate_log_bytes({gap.last, committed_header.height});
  if (options.retention_bytes != 0 && newer_bytes >= options.retention_bytes) return std::nullopt;
  if (options.retention_age_s != 0 && gap.last < committed_header.height) {
    const auto commit = history.read_commit(gap.last + 1);
    if (commit && is_too_old(options, commit->headers.front().time_ms, committed_header.time_ms + kAgeMarginMs)) {
      return std::nullopt;
    }
  }
  return gap;
}

}  // namespace furrow::storage
