#include "storage/log_compactor.h"

#include <boost/range/adaptor/reversed.hpp>

#include "common/log.h"
#include "storage/archive_codec.h"
#include "storage/disk_space.h"
#include "storage/statements.h"

namespace furrow::storage {
namespace {

static_assert(LogCompactor::kRunTargetBytes <= kMaxArchivedRunBytes);

// The commits that need `source` and have no copy in an archive.
std::vector<HeightRange> list_dependent_heights(const std::vector<SegmentDescription>& segments,
                                                const SegmentDescription& source) {
  std::vector<HeightRange> heights = source.summary.commit_ranges;
  std::vector<HeightRange> archived_heights;
  for (const SegmentDescription& segment : segments) {
    const SegmentSummary& summary = segment.summary;
    const bool may_refer = segment.id.number > source.id.number && summary.first_referred_segment <= source.id.number;
    for (const HeightRange& range : summary.commit_ranges) {
      if (segment.id.stream == Stream::archive) add_height_range(archived_heights, range);
      if (may_refer) add_height_range(heights, {range.after, std::min(range.last, summary.last_referring_height)});
    }
  }
  return subtract_height_ranges(heights, archived_heights);
}

std::uint64_t count_batch_bytes(const StoredCommit& commit, SegmentNumber segment) {
  if (commit.is_archived()) return 0;
  std::uint64_t byte_count = 0;
  for (const CommittedBlockRecord& block : std::get<std::vector<CommittedBlockRecord>>(commit.blocks)) {
    for (const BatchLocation& location : block.stored.batch_locations) {
      if (location.segment == segment) byte_count += location.record.size;
    }
  }
  return byte_count;
}

}  // namespace

LogCompactor::LogCompactor(const History& history, const Options& options, MetricRegistry& metrics)
    : history_{history},
      options_{options},
      saved_bytes_{metrics.get_counter("storage_compacted_bytes_total", "Disk space that log compaction has freed.")} {
  const std::vector<SegmentDescription> segments = catalog_.list_segments();
  std::size_t count = 0;
  for (const SegmentDescription& segment : boost::adaptors::reverse(segments)) {
    if (segment.id.stream == Stream::log && ++count <= kReexaminedSegmentCount) next_segment_ = segment.id.number;
  }
}

Result<std::uint64_t> LogCompactor::run_step() {
  step_read_bytes_ = 0;
  if (!job_) {
    FURROW_RETURN_IF_ERROR(start_next_job());
  } else if (job_->remaining_heights.empty()) {
    FURROW_RETURN_IF_ERROR(finish_job(copy_statements()));
  } else {
    const Result<void> copied = copy_next_run();
    FURROW_RETURN_IF_ERROR(copied ? job_->archive.flush() : finish_job(copied));
  }
  return step_read_bytes_;
}

Result<void> LogCompactor::start_next_job() {
  const std::vector<SegmentDescription> segments = catalog_.list_segments();
  const auto source = std::ranges::find_if(segments, [&](const SegmentDescription& segment) {
    return segment.id.stream == Stream::log && segment.id.number >= next_segment_;
  });
  if (source == segments.end() || source->id.number >= first_live_segment_ || !source->is_sealed ||
      !has_space_for(*catalog_.get_directory().file_system, options_, source->summary.size_bytes)) {
    first_live_segment_ = next_segment_;  // Until the next allow_segments_below().
    return {};
  }
  next_segment_ = source->id.number + 1;
  std::vector<HeightRange> heights = list_dependent_heights(segments, *source);
  if (source->has_modified_entries || !is_worth_compacting(*source, heights)) return {};
  auto archive = SegmentWriter::create(catalog_, Stream::archive);
  if (!archive) return archive.error();
  job_ = Job{*source, std::move(heights), std::move(*archive)};
  return {};
}

bool LogCompactor::is_worth_compacting(const SegmentDescription& segment,
                                       const std::vector<HeightRange>& dependent_heights) {
  // Smaller segments, which restarts leave, would gain too little.
  constexpr std::uint64_t kMinSizeDivisor = 64;
  const std::uint64_t size_bytes = segment.summary.size_bytes;
  if (size_bytes < options_.segment_bytes / kMinSizeDivisor) return false;
  std::uint64_t kept_bytes = 0;
  for (HeightRange heights : dependent_heights) {
    while (heights.after < heights.last) {
      const auto commit = history_.read_commit(heights.after + 1);
      if (!commit) return false;
      step_read_bytes_ += commit->located.entry.location.size;
      kept_bytes += count_batch_bytes(*commit, segment.id.number);
      heights.after = commit->headers.back().height;
    }
  }
  return 100 * kept_bytes < (100 - options_.min_compaction_gain_percent) * size_bytes;
}

Result<void> LogCompactor::copy_next_run() {
  HeightRange& heights = job_->remaining_heights.front();
  std::vector<CommittedBlock> run;
  std::size_t run_bytes = 0;
  QuorumCertificate run_certificate;
  while (heights.after < heights.last && run.size() < kRunTargetBlocks && run_bytes < kRunTargetBytes) {
    auto commit = history_.read_blocks_after(heights.after);
    if (!commit) return commit.error();
    auto& [blocks, certificate] = *commit;
    run_bytes += estimate_run_bytes(blocks);
    if (!run.empty() && (run.size() + blocks.size() > kRunTargetBlocks || run_bytes > kRunTargetBytes)) break;
    std::ranges::move(blocks, std::back_inserter(run));
    run_certificate = std::move(certificate);
    heights.after = run_certificate.get_committed_height();
  }
  step_read_bytes_ += run_bytes;
  job_->archive.append_self_contained_commit(run, run_certificate);
  if (heights.after >= heights.last) job_->remaining_heights.erase(job_->remaining_heights.begin());
  return {};
}

Result<void> LogCompactor::copy_statements() {
  const auto reader = catalog_.open_segment(job_->source.id.number);
  const auto scan = reader ? reader->scan_records() : reader.error();
  auto statements = scan ? read_logged_statements(*reader, *scan) : scan.error();
  if (!statements) return statements.error();
  step_read_bytes_ += scan->file_size;
  job_->archive.append_record(ArchivedStatements{job_->source.id.number, std::move(*statements)});
  return {};
}

Result<void> LogCompactor::finish_job(const Result<void>& copy_result) {
  Job job = std::move(*job_);
  job_.reset();
  FURROW_RETURN_IF_ERROR(job.archive.sync_and_publish());
  FURROW_RETURN_IF_ERROR(catalog_.seal_segment(job.archive.get_number()));
  if (!copy_result) {  // The source is damaged, or has been pruned meanwhile.
    log_message(LogLevel::info, "not compacting {}: {}", format_segment_name(job.source.id),
                copy_result.error().message);
    return {};
  }
  const std::uint64_t source_bytes = job.source.summary.size_bytes;
  saved_bytes_.add(static_cast<std::int64_t>(source_bytes - std::min(source_bytes, job.archive.get_size())));
  return catalog_.remove_segment(job.source.id, Height{});
}

}  // namespace furrow::storage
