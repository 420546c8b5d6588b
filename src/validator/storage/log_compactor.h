#pragma once

#include "common/metrics.h"
#include "common/token_bucket.h"
#include "storage/history.h"
#include "storage/options.h"
#include "storage/segment_writer.h"

namespace furrow::storage {

// Moves sealed log segments and their results into archive segments, one at a time and in small steps. An archive keeps
// the committed blocks, their results, the signed statements, and one certificate for each run of blocks. It lacks the
// safety records, the other certificates, and the batches that no committed block lists.
//
// A segment is removed only after the archive and its index are durable, so an interruption leaves two copies at worst.
class LogCompactor {
 public:
  // A run ends at the first certificate from which another commit would exceed either value. Longer runs compress
  // better, but a proof carries the header of every later block in its run, and a read decodes all of it.
  static constexpr std::size_t kRunTargetBlocks = 64;
  static constexpr std::size_t kRunTargetBytes = 5 * kMebibyte / 4;
  // Compaction may fall behind by this many segment numbers, of which a log segment and its results take two.
  static constexpr SegmentNumber kMaxPostponedSegmentCount = 128;

  LogCompactor(const History& history, const Options& options, MetricRegistry& metrics);

  // Call it about once a second. No future commit refers to a log segment below `first_live_segment`.
  void allow_segments_below(SegmentNumber first_live_segment, MonotonicTime now);
  [[nodiscard]] bool has_work() const { return job_ || next_segment_ < first_live_segment_; }
  // Whether the disk and Options::retention_bytes leave room for a longer backlog.
  [[nodiscard]] bool can_fall_behind() const;
  // Requires has_work(). Returns the bytes read. It fails only if a write does: an unreadable segment is kept as it is.
  [[nodiscard]] Result<std::uint64_t> run_step();
  // Seals the open archive, if any, which otherwise stays open until it is full. It abandons the segment being
  // compacted.
  [[nodiscard]] Result<void> seal_archive();

 private:
  struct Job {
    SegmentDescription source;
    std::uint64_t archive_offset = 0;
    // Ascending: the commits that have a record or a batch in `source`, and those of them that are not archived yet.
    std::vector<HeightRange> heights;
    std::vector<HeightRange> remaining_heights;
  };

  [[nodiscard]] Result<void> start_next_job();
  [[nodiscard]] std::vector<HeightRange> list_unarchived_heights(EntryKind kind,
                                                                 const std::vector<HeightRange>& ranges);
  [[nodiscard]] bool exceeds_compaction_threshold(const Job& job);
  // An error means that the source is unreadable.
  [[nodiscard]] Result<void> copy_next_run();
  [[nodiscard]] Result<void> copy_statements();
  [[nodiscard]] Result<void> finish_job(const Result<void>& copy_result);
  // Returns their size.
  [[nodiscard]] Result<std::uint64_t> remove_sources(const Job& job);

  const History& history_;
  Catalog& catalog_ = history_.get_catalog();
  Options options_;
  Metric& saved_bytes_;
  SegmentNumber next_segment_ = 0;
  SegmentNumber first_live_segment_ = 0;
  std::optional<Job> job_;
  std::optional<SegmentWriter> archive_;
  // In debt while the log grows too fast for compaction, which would only take disk time from it.
  TokenBucket log_growth_;
  std::uint64_t logged_bytes_ = catalog_.get_view()->logged_bytes;
  std::uint64_t step_read_bytes_ = 0;
};

}  // namespace furrow::storage
