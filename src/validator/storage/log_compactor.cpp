#include "storage/log_compactor.h"

#include <boost/range/adaptor/reversed.hpp>

#include "common/log.h"
#include "storage/disk_space.h"
#include "storage/read_retry.h"
#include "storage/spare_segment.h"
#include "storage/statements.h"

namespace furrow::storage {
namespace {

static_assert(LogCompactor::kRunTargetBytes <= kMaxArchivedRunBytes);

constexpr Duration kLogGrowthWindow = std::chrono::seconds{2};

// The commits that need the first of `segments`.
std::vector<HeightRange> list_dependent_heights(std::span<const SegmentDescription> segments) {
  const SegmentDescription& source = segments.front();
  std::vector<HeightRange> heights = source.summary.commit_ranges;
  for (const SegmentDescription& segment : segments.subspan(1)) {
    const SegmentSummary& summary = segment.summary;
    if (summary.first_referred_segment > source.id.number) continue;
    for (const HeightRange& range : summary.commit_ranges) {
      add_height_range(heights, {range.after, std::min(range.last, summary.last_referring_height)});
    }
  }
  return heights;
}

// Whether a failed read may have hidden a commit that needs the first of `segments`.
bool may_have_unlisted_dependents(std::span<const SegmentDescription> segments) {
  const SegmentNumber source = segments.front().id.number;
  return segments.front().may_hold_unlisted_heights() ||
         std::ranges::any_of(segments.subspan(1), [&](const SegmentDescription& later) {
           if (later.id.stream != Stream::log) return false;
           return later.has_unscanned_bytes || (later.is_damaged && later.summary.last_referring_height != Height{} &&
                                                later.summary.first_referred_segment <= source);
         });
}

// What an archive takes for the batches of `commit` that are in `segment`.
std::uint64_t estimate_archived_bytes(const StoredCommit& commit, SegmentNumber segment) {
  if (commit.is_archived()) return 0;
  std::uint64_t byte_count = 0;
  for (const CommittedBlockRecord& block : std::get<std::vector<CommittedBlockRecord>>(commit.blocks)) {
    for (const BatchLocation& location : block.stored.batch_locations) {
      if (location.segment == segment) byte_count += location.record.size;
    }
  }
  // A run has space for results of the batches' size. It saves at least a quarter of the batches.
  return 2 * commit.payload_bytes <= kMaxArchivedRunBytes ? byte_count * 3 / 4 : byte_count;
}

}  // namespace

LogCompactor::LogCompactor(const History& history, const Options& options, MetricRegistry& metrics)
    : history_{history},
      options_{options},
      saved_bytes_{metrics.get_counter("storage_compacted_bytes_total", "Disk space that log compaction has freed.")},
      log_growth_{make_pacer((options.compaction_bytes_per_s + 1) / 2, kLogGrowthWindow)} {}

void LogCompactor::allow_segments_below(SegmentNumber first_live_segment, MonotonicTime now) {
  const std::uint64_t growth_bytes = catalog_.get_view()->logged_bytes - logged_bytes_;
  logged_bytes_ += growth_bytes;
  log_growth_.charge_tokens(growth_bytes, now);
  log_growth_.limit_debt(kLogGrowthWindow, now);
  first_live_segment_ = log_growth_.is_in_debt(now) ? next_segment_ : first_live_segment;
}

bool LogCompactor::can_fall_behind() const {
  // The backlog is at most an eighth of the retained history, and leaves this much space to the log.
  constexpr std::uint64_t kMinRetentionRatio = 8;
  constexpr std::uint64_t kMinFreeSegmentCount = 16;
  const SegmentNumber backlog_count = first_live_segment_ - std::min(first_live_segment_, next_segment_) + 1;
  return backlog_count <= kMaxPostponedSegmentCount &&
         (options_.retention_bytes == 0 ||
          backlog_count <= options_.retention_bytes / options_.segment_bytes / kMinRetentionRatio) &&
         has_space_for(*catalog_.get_directory().file_system, options_,
                       options_.nearly_full_free_bytes + kMinFreeSegmentCount * options_.segment_bytes);
}

Result<std::uint64_t> LogCompactor::run_step() {
  step_read_bytes_ = 0;
  if (!job_) {
    FURROW_RETURN_IF_ERROR(start_next_job());
  } else if (job_->remaining_heights.empty()) {
    FURROW_RETURN_IF_ERROR(finish_job(copy_statements()));
  } else {
    const Result<void> copied = copy_next_run();
    FURROW_RETURN_IF_ERROR(copied ? archive_->flush() : finish_job(copied));
  }
  return step_read_bytes_;
}

Result<void> LogCompactor::seal_archive() {
  if (!archive_) return {};
  if (job_) next_segment_ = job_->source.id.number;
  job_.reset();
  FURROW_RETURN_IF_ERROR(archive_->flush());
  return catalog_.seal_segment(std::exchange(archive_, {})->get_number());
}

Result<void> LogCompactor::start_next_job() {
  const std::vector<SegmentDescription> segments = catalog_.get_view()->list_segments(next_segment_);
  const auto source =
      std::ranges::find(segments, Stream::log, [](const SegmentDescription& segment) { return segment.id.stream; });
  if (source == segments.end() || source->id.number >= first_live_segment_ || !source->is_sealed() ||
      !has_space_for(*catalog_.get_directory().file_system, options_, source->summary.size_bytes)) {
    first_live_segment_ = next_segment_;  // Until the next allow_segments_below().
    return {};
  }
  next_segment_ = source->id.number + 1;
  Job job{*source, archive_ ? archive_->get_size() : 0, list_dependent_heights({source, segments.end()})};
  discard_damaged_archive_copies(catalog_, job.heights);
  job.remaining_heights = list_unarchived_heights(EntryKind::commit, job.heights);
  if (may_have_unlisted_dependents({source, segments.end()}) || !exceeds_compaction_threshold(job)) return {};
  job_ = std::move(job);
  if (archive_) return {};
  auto archive = SegmentWriter::create(catalog_, Stream::archive);
  if (!archive) return archive.error();
  archive_ = std::move(*archive);
  return {};
}

std::vector<HeightRange> LogCompactor::list_unarchived_heights(EntryKind kind, const std::vector<HeightRange>& ranges) {
  std::vector<HeightRange> heights = ranges;
  for (const HeightRange& range : ranges) {
    for (const SegmentDescription& segment : catalog_.get_view()->list_segments_with(kind, range)) {
      if (segment.id.stream == Stream::archive)
        heights = subtract_height_ranges(heights, segment.summary.get_ranges(kind));
    }
  }
  return heights;
}

bool LogCompactor::exceeds_compaction_threshold(const Job& job) {
  // Smaller segments, which restarts leave, would gain too little.
  constexpr std::uint64_t kMinSizeDivisor = 64;
  const std::uint64_t size_bytes = job.source.summary.size_bytes;
  if (size_bytes < options_.segment_bytes / kMinSizeDivisor) return false;
  std::uint64_t kept_bytes = 0;
  for (HeightRange heights : job.remaining_heights) {
    while (heights.after < heights.last) {
      const auto commit = history_.read_commit(heights.after + 1);
      if (!commit) return false;
      step_read_bytes_ += commit->located.entry.location.size;
      kept_bytes += estimate_archived_bytes(*commit, job.source.id.number);
      heights.after = commit->headers.back().height;
    }
  }
  return 100 * kept_bytes < (100 - options_.min_compaction_gain_percent) * size_bytes;
}

Result<void> LogCompactor::copy_next_run() {
  HeightRange& heights = job_->remaining_heights.front();
  std::vector<ExecutedBlock> run;
  std::size_t run_bytes = 0;
  QuorumCertificate run_certificate;
  while (heights.after < heights.last && run.size() < kRunTargetBlocks && run_bytes < kRunTargetBytes) {
    auto commit = history_.read_blocks_after(heights.after);
    if (!commit) return commit.error();
    std::vector<ExecutedBlock> blocks;
    for (CommittedBlock& committed : commit->first) {
      const auto results = history_.read_block_results(committed.header);
      blocks.push_back({std::move(committed), results ? *results : nullptr});
    }
    run_bytes += estimate_run_bytes(blocks);
    if (!run.empty() && (run.size() + blocks.size() > kRunTargetBlocks || run_bytes > kRunTargetBytes)) break;
    std::ranges::move(blocks, std::back_inserter(run));
    run_certificate = std::move(commit->second);
    heights.after = run_certificate.get_committed_height();
  }
  step_read_bytes_ += run_bytes;
  if (!has_space_for(*catalog_.get_directory().file_system, options_, run_bytes))
    return make_error("the disk is nearly full");
  archive_->append_self_contained_commit(run, run_certificate);
  if (heights.after >= heights.last) job_->remaining_heights.erase(job_->remaining_heights.begin());
  return {};
}

Result<void> LogCompactor::copy_statements() {
  const auto reader = catalog_.open_segment(job_->source.id.number);
  const auto scan = reader ? reader->scan_records() : reader.error();
  auto statements = scan ? read_logged_statements(*reader, *scan) : scan.error();
  if (!statements) return statements.error();
  step_read_bytes_ += scan->file_size;
  FURROW_RETURN_IF_ERROR(check_statement_completeness(*reader, job_->source, *scan));
  archive_->append_record(ArchivedStatements{job_->source.id.number, std::move(*statements)});
  return {};
}

Result<void> LogCompactor::finish_job(const Result<void>& copy_result) {
  const Job job = *std::exchange(job_, {});
  FURROW_RETURN_IF_ERROR(archive_->sync_and_publish());
  const std::uint64_t archived_bytes = archive_->get_size() - job.archive_offset;
  FURROW_RETURN_IF_ERROR(archive_->is_full(options_.segment_bytes) ? seal_archive()
                                                                   : catalog_.write_index(archive_->get_number()));
  if (!copy_result) {  // The source is damaged, or has been pruned meanwhile.
    log_message(LogLevel::info, "not compacting {}: {}", format_segment_name(job.source.id),
                copy_result.error().message);
    return {};
  }
  const auto removed_bytes = remove_sources(job);
  if (!removed_bytes) return removed_bytes.error();
  saved_bytes_.add(static_cast<std::int64_t>(*removed_bytes - std::min(*removed_bytes, archived_bytes)));
  return {};
}

// The log segment goes last, so that a start after an interruption repeats the job.
Result<std::uint64_t> LogCompactor::remove_sources(const Job& job) {
  const std::uint64_t log_bytes = job.source.summary.size_bytes;
  std::uint64_t removed_bytes = log_bytes;
  for (const HeightRange& range : job.heights) {
    for (const SegmentDescription& segment : catalog_.get_view()->list_segments_with(EntryKind::results, range)) {
      if (segment.id.stream != Stream::results || !segment.is_sealed() || segment.may_hold_unlisted_heights()) continue;
      discard_damaged_archive_copies(catalog_, subtract_height_ranges(segment.summary.results_ranges, job.heights));
      if (!list_unarchived_heights(EntryKind::results, segment.summary.results_ranges).empty()) continue;
      FURROW_RETURN_IF_ERROR(catalog_.remove_segment(segment.id, Height{}));
      removed_bytes += segment.summary.size_bytes;
    }
  }
  FURROW_RETURN_IF_ERROR(is_recyclable(options_, log_bytes) ? catalog_.recycle_segment(job.source.id)
                                                            : catalog_.remove_segment(job.source.id, Height{}));
  return removed_bytes;
}

}  // namespace furrow::storage
