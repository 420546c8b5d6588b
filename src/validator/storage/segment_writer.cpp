#include "storage/segment_writer.h"

#include "common/assert.h"

namespace furrow::storage {

Result<SegmentWriter> SegmentWriter::create(Catalog& catalog, Stream stream, bool uses_spare) {
  const SegmentId id = catalog.allocate_segment_id(stream);
  const std::string name = format_segment_name(id);
  auto records =
      uses_spare ? catalog.get_directory().create_writer_from_spare(name) : catalog.get_directory().create_writer(name);
  if (!records) return records.error();
  if (stream != Stream::results) {
    FURROW_RETURN_IF_ERROR(catalog.get_directory().file_system->sync_directory());
  }
  catalog.add_unsealed_segment(id, records->get_reader());
  return SegmentWriter{catalog, id.number, std::move(*records)};
}

void SegmentWriter::append_commit(const CommitRecord& commit, const std::optional<CommitReference>& reference) {
  FURROW_ASSERT(commit.is_well_formed(), "committed_height={}", commit.certificate.get_committed_height());
  const RecordLocation location = reference ? append_record(*reference) : append_record(commit);
  unpublished_entries_.push_back(make_index_entry(commit, number_, location));
}

void SegmentWriter::append_self_contained_commit(std::span<const ExecutedBlock> blocks,
                                                 const QuorumCertificate& certificate) {
  FURROW_ASSERT(!blocks.empty() && certificate.data.committed_header == blocks.back().committed.header,
                "block_count={} committed_height={}", blocks.size(), certificate.get_committed_height());
  if (estimate_run_bytes(blocks) > kMaxArchivedRunBytes) {
    CommitRecord commit{.certificate = certificate};
    for (const auto& [committed, results] : blocks) {
      BlockRecord stored{committed.full_block.block};
      for (const Batch& batch : committed.full_block.batches) stored.batch_locations.push_back(append_batch(batch));
      commit.blocks.push_back({std::move(stored), committed.header, committed.invalid_signature_indexes});
    }
    append_commit(commit);
  } else if (append_archived_run(blocks, certificate)) {
    return;
  }
  for (const ExecutedBlock& block : blocks) {
    if (block.results) append_results(block);
  }
}

bool SegmentWriter::append_archived_run(std::span<const ExecutedBlock> blocks, const QuorumCertificate& certificate) {
  const ArchivedRun run = encode_run(catalog_->get_directory().chain_id, blocks);
  ArchivedCommit commit{.parent_height = get_heights(blocks).after,
                        .proof = {.certificate = certificate},
                        .blocks = records_.append_record(run)};
  for (const auto& [committed, results] : blocks) {
    commit.proof.headers.push_back(committed.header);
    commit.payload_bytes += committed.full_block.block->get_payload_bytes();
  }
  commit.proof.headers.pop_back();
  unpublished_entries_.push_back(make_index_entry(commit, number_, records_.append_record(commit)));
  const bool has_results = run.results.heights != HeightRange{};
  if (has_results) unpublished_entries_.push_back(make_index_entry(run.results, number_, commit.blocks));
  return has_results;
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
  if (published_size_ == get_size()) return;
  published_size_ = get_size();
  entry_count_ += unpublished_entries_.size();
  catalog_->add_entries(number_, std::exchange(unpublished_entries_, {}), published_size_);
}

}  // namespace furrow::storage
