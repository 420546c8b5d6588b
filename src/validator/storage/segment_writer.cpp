#include "storage/segment_writer.h"

namespace furrow::storage {

Result<SegmentWriter> SegmentWriter::create(Catalog& catalog, Stream stream) {
  const SegmentId id = catalog.allocate_segment_id(stream);
  auto records = catalog.get_directory().create_writer(format_segment_name(id));
  if (!records) return records.error();
  FURROW_RETURN_IF_ERROR(catalog.get_directory().file_system->sync_directory());
  catalog.add_unsealed_segment(id, records->get_reader());
  return SegmentWriter{catalog, id.number, std::move(*records)};
}

void SegmentWriter::append_commit(std::span<const ExecutedBlock> blocks, const QuorumCertificate& certificate,
                                  const BlockLocator& locate_block) {
  CommitRecord commit{.certificate = certificate};
  for (const auto& [committed, results] : blocks) {
    commit.blocks.push_back(
        {locate_block(committed.full_block), committed.header, committed.invalid_signature_indexes});
  }
  unpublished_entries_.push_back(make_index_entry(commit, number_, records_.append_record(commit)));
}

void SegmentWriter::append_results(const ExecutedBlock& block) {
  const ResultsRecordPrefix prefix{get_heights({&block, 1}), block.committed.header.time_ms};
  const RecordLocation location = records_.append_parts<ResultsRecord>(prefix, block.results->pages);
  unpublished_entries_.push_back(make_index_entry(prefix, number_, location));
}

Result<void> SegmentWriter::flush_and_publish() {
  FURROW_RETURN_IF_ERROR(records_.flush());
  publish_entries();
  return {};
}

Result<void> SegmentWriter::sync_and_publish() {
  FURROW_RETURN_IF_ERROR(records_.sync());
  publish_entries();
  return {};
}

void SegmentWriter::publish_entries() {
  catalog_->add_entries(number_, unpublished_entries_, get_size());
  entry_count_ += unpublished_entries_.size();
  unpublished_entries_.clear();
}

}  // namespace furrow::storage
