#include "storage/log_appender.h"

namespace furrow::storage {

Result<void> LogAppender::start_segment(bool uses_spare) {
  auto segment = SegmentWriter::create(catalog_, Stream::log, uses_spare);
  if (!segment) return segment.error();
  previous_segment_number_ = segment_ ? segment_->get_number() : segment->get_number();
  segment_ = std::move(*segment);
  rotate_recent_batches();
  commit_parts_.clear();
  if (checkpoint_.safety) write_safety(*checkpoint_.safety);
  for (const auto& [block_id, record] : checkpoint_.uncommitted_blocks) write_block(record);
  for (const Equivocation& equivocation : checkpoint_.equivocations) segment_->append_record(equivocation);
  return sync_records();
}

Result<void> LogAppender::restore_derived_commit(const History& history, Height snapshot_height) {
  auto commit = checkpoint_.derive_commit(last_commit_height_);
  // Pruning can have removed the parent's commit, but only if the snapshot covers it.
  if (!commit && snapshot_height > last_commit_height_) commit = checkpoint_.derive_commit(snapshot_height);
  if (!commit) return {};
  const BlockRecord& block = commit->blocks.front().stored;
  if (history.read_batches(block, 0, block.batch_locations.size())) {
    segment_->append_commit(*commit);
    last_commit_height_ = block.block->height;
  }
  checkpoint_.uncommitted_blocks.erase(block.block.get_digest());
  return sync_records();
}

Result<void> LogAppender::flush_records() {
  write_commits();
  return segment_->flush_and_publish();
}

Result<void> LogAppender::sync_records() {
  write_commits();
  FURROW_RETURN_IF_ERROR(segment_->sync_and_publish());
  const auto commit = checkpoint_.derive_commit(last_commit_height_);
  derivable_height_ = commit ? std::optional{commit->certificate.get_committed_height()} : std::nullopt;
  return {};
}

BatchLocation LogAppender::append_batch(const Batch& batch) {
  for (const BatchLocations* locations : {&recent_batches_, &older_batches_}) {
    if (const auto found = locations->find(batch.get_digest()); found != locations->end()) return found->second;
  }
  if (recent_batches_.size() == kMaxRecentBatches) rotate_recent_batches();
  return recent_batches_[batch.get_digest()] = segment_->append_batch(batch);
}

void LogAppender::append_block(const FullBlock& full_block) {
  const Hash& block_id = full_block.block.get_digest();
  if (checkpoint_.uncommitted_blocks.contains(block_id)) return;
  BlockRecord record = locate_block(full_block);
  write_block(record);
  checkpoint_.uncommitted_blocks.emplace(block_id, std::move(record));
}

void LogAppender::append_safety(SafetyRecord record) {
  write_safety(record);
  checkpoint_.safety = std::move(record);
}

bool LogAppender::append_equivocation(const Equivocation& equivocation) {
  if (!checkpoint_.add_equivocation(equivocation)) return false;
  segment_->append_record(equivocation);
  return true;
}

bool LogAppender::append_commit(const StoreCommit& commit) {
  const HeightRange heights = get_heights(commit.blocks);
  const bool is_new =
      heights.last > last_commit_height_ || !catalog_.get_view()->contains_range(EntryKind::commit, heights);
  last_commit_height_ = std::max(last_commit_height_, heights.last);
  if (is_new) {
    CommitRecord record{.certificate = *commit.certificate};
    for (const auto& [committed, results] : commit.blocks) {
      record.blocks.push_back(
          {locate_block(committed.full_block), committed.header, committed.invalid_signature_indexes});
    }
    unwritten_commits_.push_back(std::move(record));
  }
  checkpoint_.remove_blocks_up_to(heights.last);
  return is_new && (commit.blocks.size() > 1 || heights.last != derivable_height_);
}

SegmentNumber LogAppender::find_first_live_segment() const {
  return std::min(previous_segment_number_, checkpoint_.find_first_segment().value_or(previous_segment_number_));
}

void LogAppender::write_block(const BlockRecord& record) {
  commit_parts_[{record.block->height, record.block.get_digest()}].block = segment_->append_record(record);
}

void LogAppender::write_safety(const SafetyRecord& record) {
  const RecordLocation location = segment_->append_record(record);
  const std::optional<ExecutionHeader>& header = get_commit_certificate(record).data.committed_header;
  if (header) commit_parts_[{header->height, header->block_id}].safety = location;
}

void LogAppender::write_commits() {
  for (const CommitRecord& commit : std::exchange(unwritten_commits_, {})) {
    const CommittedBlockRecord& last = commit.blocks.back();
    const auto [block, safety] = commit_parts_[{last.header.height, last.header.block_id}];
    std::optional<CommitReference> reference;
    if (commit.blocks.size() == 1 && block && safety) reference = {*block, *safety, last.invalid_signature_indexes};
    segment_->append_commit(commit, reference);
    commit_parts_.erase(commit_parts_.begin(), commit_parts_.lower_bound({last.header.height + 1, Hash{}}));
  }
}

BlockRecord LogAppender::locate_block(const FullBlock& full_block) {
  const auto stored = checkpoint_.uncommitted_blocks.find(full_block.block.get_digest());
  if (stored != checkpoint_.uncommitted_blocks.end()) return stored->second;
  // An earlier record of the block may have been dropped because of a damaged batch.
  commit_parts_[{full_block.block->height, full_block.block.get_digest()}].block.reset();
  BlockRecord record{full_block.block};
  for (const Batch& batch : full_block.batches) record.batch_locations.push_back(append_batch(batch));
  return record;
}

void LogAppender::rotate_recent_batches() {
  older_batches_.swap(recent_batches_);
  recent_batches_.clear();
}

}  // namespace furrow::storage
