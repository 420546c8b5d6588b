#include "storage/history.h"

#include "storage/segment_scan.h"

namespace furrow::storage {
namespace {

FinalityProof make_finality_proof(const StoredCommit& commit, Height height) {
  const auto headers = commit.get_headers_from(height);
  return {{headers.begin(), headers.end() - 1}, commit.certificate};
}

StoredCommit make_stored_commit(const LocatedEntry& located, CommitRecord record) {
  StoredCommit commit{.located = located, .certificate = std::move(record.certificate)};
  for (const CommittedBlockRecord& block : record.blocks) {
    commit.headers.push_back(block.header);
    commit.payload_bytes += block.stored.block->get_payload_bytes();
  }
  commit.blocks = std::move(record.blocks);
  return commit;
}

StoredCommit make_stored_commit(const LocatedEntry& located, ArchivedCommit record) {
  auto& [headers, certificate] = record.proof;
  headers.push_back(*certificate.data.committed_header);
  return {located, std::move(headers), std::move(certificate), record.payload_bytes, record.blocks};
}

template <typename Commit>
Result<StoredCommit> check_commit(const RecordReader& reader, const LocatedEntry& located, Result<Commit> record) {
  if (!record) return record.error();
  if (!record->is_well_formed() ||
      make_index_entry(*record, located.segment, located.entry.location) != located.entry) {
    return make_error("the commit at offset {} of {} differs from its index entry", located.entry.location.offset,
                      reader.get_name());
  }
  return make_stored_commit(located, std::move(*record));
}

template <typename Run>
Result<DecodedRun> read_and_decode_run(const RecordReader& reader, RecordLocation location) {
  const auto record = reader.read_record<Run>(location);
  return record ? decode_run(*record) : record.error();
}

std::size_t measure_run(const DecodedRun& run) {
  std::size_t size_bytes = 0;
  for (const CommittedBlock& committed : run.blocks) size_bytes += committed.full_block.block->get_payload_bytes();
  for (const ArchivedResults& results : run.results) size_bytes += results.events.size();
  return size_bytes;
}

Error describe_skipped_height(Height height) { return make_error("height {} was skipped and has no block", height); }

}  // namespace

std::size_t StoredCommit::find_block_index(Height height) const {
  return std::ranges::lower_bound(headers, height, {}, &ExecutionHeader::height) - headers.begin();
}

std::optional<LocatedEntry> History::load_entry(EntryKind kind, Height height) const {
  for (Catalog::View view = get_view(); const auto* segment = view->find_newest_segment(kind, height);
       view = get_view()) {
    const SegmentNumber number = segment->id.number;
    std::optional<SegmentEntries> entries = segment->entries ? segment->entries : cached_indexes_.find_value(number);
    if (!entries) {
      entries = catalog_->load_entries(*segment);
      // The catalog keeps an index that was rebuilt, which may be incomplete.
      const Catalog::View current_view = get_view();
      const SegmentDescription* const current = current_view->find_segment(number);
      if (current != nullptr && !current->entries) cached_indexes_.add_value(number, *entries);
    }
    if (const auto entry = entries->find_newest_entry(kind, height)) return LocatedEntry{number, *entry};
    catalog_->discard_unlisted_heights(number, *entries);
  }
  return std::nullopt;
}

template <typename T, typename Read>
Result<T> History::read_first_intact_copy(EntryKind kind, Height height, Read&& read) const {
  while (const auto located = load_entry(kind, height)) {
    Result<T> result = read(*located);
    if (result) return result;
    catalog_->discard_entry(*located, result.error());
  }
  return make_error("height {} is not in the stored history: it is pruned, not yet downloaded, damaged or uncommitted",
                    height);
}

Result<StoredCommit> History::read_commit_record(const LocatedEntry& located) const {
  const auto reader = catalog_->open_segment(located.segment);
  if (!reader) return reader.error();
  const RecordLocation location = located.entry.location;
  const auto frame = reader->read_frame(location.offset);
  if (!frame) return frame.error();
  return frame->type == kRecordType<ArchivedCommit>
             ? check_commit(*reader, located, reader->read_record<ArchivedCommit>(location))
             : check_commit(*reader, located, read_logged_commit(*reader, *frame));
}

Result<History::SharedRun> History::read_run(BatchLocation location, std::size_t* decoded_bytes) const {
  if (auto run = cached_runs_.find_value(location)) return std::move(*run);
  const auto reader = catalog_->open_segment(location.segment);
  if (!reader) return reader.error();
  auto run = reader->has_record<ArchivedBlocks>(location.record.offset)
                 ? read_and_decode_run<ArchivedBlocks>(*reader, location.record)
                 : read_and_decode_run<ArchivedRun>(*reader, location.record);
  if (!run) return run.error();
  if (decoded_bytes != nullptr) *decoded_bytes += measure_run(*run);
  auto shared_run = std::make_shared<const DecodedRun>(std::move(*run));
  cached_runs_.add_value(location, shared_run);
  return shared_run;
}

Result<History::SharedRun> History::read_archived_blocks(const StoredCommit& commit) const {
  const auto& [segment, entry] = commit.located;
  const auto location = std::get<RecordLocation>(commit.blocks);
  auto run = read_run({segment, location});
  const auto get_block_id = [](const CommittedBlock& block) { return block.full_block.block.get_digest(); };
  if (run && std::ranges::equal((*run)->blocks, commit.headers, {}, get_block_id, &ExecutionHeader::block_id))
    return run;
  Error error = run ? make_error("the archived blocks differ from their headers") : run.error();
  catalog_->discard_entry(commit.located, error);
  catalog_->discard_entry(
      {segment, make_index_entry(ResultsRecordPrefix{entry.heights, entry.time_ms}, segment, location)}, error);
  return error;
}

Result<ResultPages> History::read_result_pages(const LocatedEntry& located, Height height,
                                               std::size_t* decoded_bytes) const {
  const auto reader = catalog_->open_segment(located.segment);
  if (!reader) return reader.error();
  if (reader->has_record<ArchivedRun>(located.entry.location.offset)) {
    const auto run = read_run({located.segment, located.entry.location}, decoded_bytes);
    if (run) return decode_results(catalog_->get_directory().chain_id, **run, height);
    // The same record holds the blocks.
    catalog_->discard_entry({located.segment, {EntryKind::commit, located.entry.heights}}, run.error());
    return run.error();
  }
  auto record = reader->read_record<ResultsRecord>(located.entry.location);
  if (!record) return record.error();
  return std::move(record->pages);
}

Result<StoredCommit> History::read_commit(Height height) const {
  return read_first_intact_copy<StoredCommit>(EntryKind::commit, height,
                                              [&](const LocatedEntry& located) { return read_commit_record(located); });
}

Result<History::SharedCommit> History::read_cached_commit(Height height) const {
  const auto read_copy = [&](const LocatedEntry& located) -> Result<SharedCommit> {
    if (auto cached = cached_commits_.find_value(located)) return *std::move(cached);
    Result<StoredCommit> record = read_commit_record(located);
    if (!record) return record.error();
    auto commit = std::make_shared<const StoredCommit>(*std::move(record));
    if (!commit->is_archived() && commit->headers.size() >= kMinCachedCommitBlockCount)
      cached_commits_.add_value(located, commit);
    return commit;
  };
  return read_first_intact_copy<SharedCommit>(EntryKind::commit, height, read_copy);
}

std::optional<StoredCommit> History::read_last_commit() const {
  for (Height height; (height = get_view()->get_last_height(EntryKind::commit)) != Height{};) {
    if (auto commit = read_commit(height)) return std::move(*commit);
  }
  return std::nullopt;
}

Result<std::vector<Batch>> History::read_batches(const BlockRecord& block, std::size_t first_index,
                                                 std::size_t count) const {
  std::vector<Batch> batches;
  Result<RecordReader> reader = Error{};
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    const BatchLocation& location = block.batch_locations[index];
    if (!reader || location.segment != block.batch_locations[index - 1].segment) {
      reader = catalog_->open_segment(location.segment);
    }
    if (!reader) return reader.error();
    auto batch = reader->read_record<Batch>(location.record);
    if (!batch) return batch.error();
    if (batch->get_digest() != block.block->batches[index].digest) {
      return make_error("batch {} of height {} has another digest in {}", index, block.block->height,
                        reader->get_name());
    }
    batches.push_back(std::move(*batch));
  }
  return batches;
}

Result<BlockSummary> History::read_summary(const StoredCommit& commit, Height height) const {
  const std::size_t index = commit.find_block_index(height);
  if (const auto* records = std::get_if<std::vector<CommittedBlockRecord>>(&commit.blocks)) {
    return BlockSummary{(*records)[index].stored.block, (*records)[index].invalid_signature_indexes};
  }
  const auto run = read_archived_blocks(commit);
  if (!run) return run.error();
  return BlockSummary{(*run)->blocks[index].full_block.block, (*run)->blocks[index].invalid_signature_indexes};
}

Result<std::vector<Batch>> History::read_batch_span(const StoredCommit& commit, BatchSpan span) const {
  const std::size_t index = commit.find_block_index(span.height);
  if (const auto* records = std::get_if<std::vector<CommittedBlockRecord>>(&commit.blocks)) {
    auto batches = read_batches((*records)[index].stored, span.first_index, span.count);
    if (!batches) catalog_->discard_entry(commit.located, batches.error());
    return batches;
  }
  const auto run = read_archived_blocks(commit);
  if (!run) return run.error();
  const auto batches = std::span{(*run)->blocks[index].full_block.batches}.subspan(span.first_index, span.count);
  return std::vector<Batch>{batches.begin(), batches.end()};
}

Result<CommittedBlock> History::read_committed_block(const StoredCommit& commit, const ExecutionHeader& header) const {
  auto summary = read_summary(commit, header.height);
  if (!summary) return summary.error();
  auto batches =
      read_batch_span(commit, {header.height, 0, static_cast<std::uint32_t>(summary->block->batches.size())});
  if (!batches) return batches.error();
  return CommittedBlock{{summary->block, std::move(*batches)}, header, std::move(summary->invalid_signature_indexes)};
}

Result<std::pair<std::vector<CommittedBlock>, QuorumCertificate>> History::read_blocks_after(
    Height after_height) const {
  while (true) {  // A failed read discards that copy.
    auto commit = read_commit(after_height + 1);
    if (!commit) return commit.error();
    const auto headers = commit->get_headers_from(after_height + 1);
    std::vector<CommittedBlock> blocks;
    for (const ExecutionHeader& header : headers) {
      auto block = read_committed_block(*commit, header);
      if (!block) break;
      blocks.push_back(std::move(*block));
    }
    if (blocks.size() == headers.size()) return std::pair{std::move(blocks), std::move(commit->certificate)};
  }
}

bool History::is_readable(EntryKind kind, HeightRange heights) const {
  std::optional<LocatedEntry> readable_entry;
  for (Height height = heights.after + 1; height <= heights.last; height = height + 1) {
    if (readable_entry && load_entry(kind, height) == readable_entry) continue;
    if (kind == EntryKind::commit ? !read_blocks_after(height - 1) : !read_results(height)) return false;
    readable_entry = load_entry(kind, height);
  }
  return true;
}

std::optional<ExecutionHeader> History::find_base_header(Height height) const {
  const Catalog::View view = get_view();
  if (view->restored_header && view->restored_header->height == height) return view->restored_header;
  return height == Height{} ? view->genesis_header : std::nullopt;
}

Result<ExecutionHeader> History::read_header(Height height) const {
  if (const auto header = find_base_header(height)) return *header;
  const auto commit = read_commit(height);
  if (!commit) return commit.error();
  const auto above = std::ranges::upper_bound(commit->headers, height, {}, &ExecutionHeader::height);
  return above == commit->headers.begin() ? read_header(commit->located.entry.heights.after) : *std::prev(above);
}

Result<FullBlock> History::read_block(Height height) const {
  while (true) {
    const auto commit = read_commit(height);
    if (!commit) return commit.error();
    const ExecutionHeader& header = commit->get_headers_from(height).front();
    if (header.height != height) return describe_skipped_height(height);
    if (auto block = read_committed_block(*commit, header)) return std::move(block->full_block);
  }
}

Result<FinalityProof> History::read_finality(Height height) const {
  const auto commit = read_commit(height);
  if (!commit) return commit.error();
  if (commit->get_headers_from(height).front().height != height) return describe_skipped_height(height);
  return make_finality_proof(*commit, height);
}

Result<ProvenResults> History::read_results(Height height) const {
  height = std::max(height, Height{1});
  const auto commit = read_cached_commit(height);
  if (!commit) return commit.error();
  const ExecutionHeader& header = (*commit)->get_headers_from(height).front();
  std::size_t decoded_bytes = 0;
  auto results = read_block_results(header, &decoded_bytes);
  if (!results) return results.error();
  return ProvenResults{header, make_finality_proof(**commit, height), std::move(*results), decoded_bytes};
}

Result<SharedResults> History::read_block_results(const ExecutionHeader& header, std::size_t* decoded_bytes) const {
  return read_first_intact_copy<SharedResults>(EntryKind::results, header.height, [&](const LocatedEntry& located) {
    auto pages = read_result_pages(located, header.height, decoded_bytes);
    return pages ? verify_results(header, std::move(*pages)) : pages.error();
  });
}

HeightRange History::find_heights_at_time(UnixTimeMs time_ms) const {
  HeightRange bounds{.last = {std::numeric_limits<std::uint64_t>::max()}};
  const auto narrow_bounds = [&](Height parent_height, const ExecutionHeader& header) {
    if (header.time_ms < time_ms) bounds.after = std::max(bounds.after, header.height);
    if (header.time_ms >= time_ms) bounds.last = std::min(bounds.last, parent_height);
  };
  if (const auto restored_header = get_view()->restored_header)
    narrow_bounds(restored_header->height - 1, *restored_header);
  // Most queries are recent, so the distance from the top doubles until the search becomes a bisection.
  for (std::uint64_t max_distance = 0;; max_distance = 2 * max_distance + 1) {
    const auto ranges = intersect_height_ranges(get_view()->get_ranges(EntryKind::commit), bounds);
    if (ranges.empty()) return bounds;
    const Height top_height = ranges.back().last;
    const Height probe = top_height - std::min(max_distance, (top_height.value - ranges.front().after.value) / 2);
    const auto commit = read_commit(find_highest_height(ranges, probe));
    if (!commit) continue;  // The failure has removed it from the ranges.
    for (Height parent_height = commit->located.entry.heights.after; const ExecutionHeader& header : commit->headers) {
      narrow_bounds(parent_height, header);
      parent_height = header.height;
    }
  }
}

Height History::find_stored_height(Height max_height) const {
  const Catalog::View view = get_view();
  const auto commit_ranges = view->get_ranges(EntryKind::commit);
  const auto incomplete_ranges = subtract_height_ranges(commit_ranges, view->get_ranges(EntryKind::results));
  return find_highest_height(subtract_height_ranges(commit_ranges, incomplete_ranges), max_height);
}

}  // namespace furrow::storage
