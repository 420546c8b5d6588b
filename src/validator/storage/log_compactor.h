#pragma once

#include "common/metrics.h"
#include "storage/history.h"
#include "storage/options.h"
#include "storage/segment_writer.h"

namespace furrow::storage {

// Replaces sealed log segments with archive segments, one at a time and in small steps. An archive keeps the committed
// blocks, the signed statements, and one certificate for each run of blocks. It lacks the safety records, the other
// certificates, and the batches that no committed block lists.
//
// The log segment is removed only after the archive is durable, so an interruption leaves two copies at worst.
class LogCompactor {
 public:
  // A run ends at the first certificate from which another commit would exceed either value. Longer runs compress
  // better, but a proof carries the header of every later block in its run.
  static constexpr std::size_t kRunTargetBlocks = 32;
  static constexpr std::size_t kRunTargetBytes = 768 * kKibibyte;
  // A start examines this many of the newest log segments again.
  static constexpr std::size_t kReexaminedSegmentCount = 16;

  LogCompactor(const History& history, const Options& options, MetricRegistry& metrics);

  // No future commit refers to a log segment below `first_live_segment`.
  void allow_segments_below(SegmentNumber first_live_segment) { first_live_segment_ = first_live_segment; }
  [[nodiscard]] bool has_work() const { return job_ || next_segment_ < first_live_segment_; }
  // Requires has_work(). Returns the bytes read. It fails only if a write does: an unreadable segment is kept as it is.
  [[nodiscard]] Result<std::uint64_t> run_step();

 private:
  struct Job {
    SegmentDescription source;
    // Ascending: the commits that have a record or a batch in `source` and are not archived yet.
    std::vector<HeightRange> remaining_heights;
    SegmentWriter archive;
  };

  [[nodiscard]] Result<void> start_next_job();
  [[nodiscard]] bool is_worth_compacting(const SegmentDescription& segment,
                                         const std::vector<HeightRange>& dependent_heights);
  // An error means that the source is unreadable.
  [[nodiscard]] Result<void> copy_next_run();
  [[nodiscard]] Result<void> copy_statements();
  [[nodiscard]] Result<void> finish_job(const Result<void>& copy_result);

  const History& history_;
  Catalog& catalog_ = history_.get_catalog();
  Options options_;
  Metric& saved_bytes_;
  SegmentNumber next_segment_ = 0;
  SegmentNumber first_live_segment_ = 0;
  std::optional<Job> job_;
  std::uint64_t step_read_bytes_ = 0;
};

}  // namespace furrow::storage
