#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "storage/checkpoint.h"
#include "storage/segment_writer.h"

namespace furrow::storage {

// Appends to the log stream: writes each batch, block and certificate once, and starts each segment with the
// checkpoint.
class LogAppender {
 public:
  // The locations of the last kMaxRecentBatches to 2 * kMaxRecentBatches batches are kept. An older batch is written
  // again if a block lists it.
  static constexpr std::size_t kMaxRecentBatches = 2 * kMaxBatchesPerBlock;

  LogAppender(Catalog& catalog, Checkpoint checkpoint) : catalog_{catalog}, checkpoint_{std::move(checkpoint)} {}

  // Starts a segment with a durable checkpoint. Required before any append; the previous segment must be synced.
  [[nodiscard]] Result<void> start_segment(bool uses_spare = false);
  // At a start: writes the record of a commit that may have been reported before its record was durable.
  // `snapshot_height` is 0 without a snapshot.
  [[nodiscard]] Result<void> restore_derived_commit(const History& history, Height snapshot_height);
  // Makes everything that was appended durable and readable.
  [[nodiscard]] Result<void> sync_records();
  // Makes it only readable.
  [[nodiscard]] Result<void> flush_records();

  BatchLocation append_batch(const Batch& batch);
  void append_block(const FullBlock& full_block);
  void append_safety(SafetyRecord record);
  // Returns false if the evidence is not new.
  bool append_equivocation(const Equivocation& equivocation);
  // Returns whether the commit needs sync_records() to survive a power loss. It does not if the log already holds these
  // heights, or if restore_derived_commit() would write it again.
  bool append_commit(const StoreCommit& commit);
  void remove_blocks_up_to(Height committed_height) { checkpoint_.remove_blocks_up_to(committed_height); }

  [[nodiscard]] SegmentWriter& get_segment() { return *segment_; }
  [[nodiscard]] Checkpoint& get_checkpoint() { return checkpoint_; }
  // The lowest segment that a future record can refer to.
  [[nodiscard]] SegmentNumber find_first_live_segment() const;

 private:
  using BatchLocations = boost::unordered_flat_map<Hash, BatchLocation>;
  // The records of the open segment that a block's commit can refer to.
  struct CommitParts {
    std::optional<RecordLocation> block;
    std::optional<RecordLocation> safety;
  };

  void write_block(const BlockRecord& record);
  void write_safety(const SafetyRecord& record);
  void write_commits();
  [[nodiscard]] BlockRecord locate_block(const FullBlock& full_block);
  void rotate_recent_batches();

  Catalog& catalog_;
  Checkpoint checkpoint_;
  std::optional<SegmentWriter> segment_;
  SegmentNumber previous_segment_number_ = 0;
  // The catalog holds no higher commit, so only a replay needs to ask it.
  Height last_commit_height_ = catalog_.get_view()->get_last_height(EntryKind::commit);
  // The height of the commit that Checkpoint::derive_commit() finds in the durable records.
  std::optional<Height> derivable_height_;
  // By height and block id, above the last written commit.
  std::map<std::pair<Height, Hash>, CommitParts> commit_parts_;
  // They are written last in their group, because its safety record may hold their certificate.
  std::vector<CommitRecord> unwritten_commits_;
  BatchLocations recent_batches_;
  BatchLocations older_batches_;
};

}  // namespace furrow::storage
