#include "storage/log_appender.h"

namespace furrow::storage {

Result<void> LogAppender::start_segment() {
  auto segment = SegmentWriter::create(catalog_, Stream::log);
  if (!segment) return segment.error();
  previous_segment_number_ = segment_ ? segment_->get_number() : segment->get_number();
  segment_ = std::move(*segment);
  rotate_recent_batches();
  if (checkpoint_.safety) segment_->append_record(*checkpoint_.safety);
  for (const auto& [block_id, record] : checkpoint_.uncommitted_blocks) segment_->append_record(record);
  for (const Equivocation& equivocation : checkpoint_.equivocations) segment_->append_record(equivocation);
  return segment_->sync_and_publish();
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
  segment_->append_record(record);
  checkpoint_.uncommitted_blocks.emplace(block_id, std::move(record));
}

void LogAppender::append_safety(SafetyRecord record) {
  segment_->append_record(record);
  checkpoint_.safety = std::move(record);
}

bool LogAppender::append_equivocation(const Equivocation& equivocation) {
  if (!checkpoint_.add_equivocation(equivocation)) return false;
  segment_->append_record(equivocation);
  return true;
}

bool LogAppender::append_commit(const StoreCommit& commit) {
  const HeightRange heights = get_heights(commit.blocks);
  const bool is_new = !catalog_.contains_range(EntryKind::commit, heights);
  if (is_new) {
    segment_->append_commit(commit.blocks, *commit.certificate, std::bind_front(&LogAppender::locate_block, this));
  }
  checkpoint_.remove_blocks_up_to(heights.last);
  return is_new;
}

SegmentNumber LogAppender::find_first_live_segment() const {
  SegmentNumber first = previous_segment_number_;
  for (const auto& [block_id, record] : checkpoint_.uncommitted_blocks) {
    for (const BatchLocation& location : record.batch_locations) first = std::min(first, location.segment);
  }
  return first;
}

BlockRecord LogAppender::locate_block(const FullBlock& full_block) {
  const auto stored = checkpoint_.uncommitted_blocks.find(full_block.block.get_digest());
  if (stored != checkpoint_.uncommitted_blocks.end()) return stored->second;
  BlockRecord record{full_block.block};
  for (const Batch& batch : full_block.batches) record.batch_locations.push_back(append_batch(batch));
  return record;
}

void LogAppender::rotate_recent_batches() {
  older_batches_.swap(recent_batches_);
  recent_batches_.clear();
}

}  // namespace furrow::storage
