#include "storage/history.h"

namespace furrow::storage {
namespace {

FinalityProof make_finality_proof(const StoredCommit& commit, Height height) {
  FinalityProof proof{.certificate = commit.record.certificate};
  for (const CommittedBlockRecord& block : commit.get_blocks_from(height)) proof.headers.push_back(block.header);
  proof.headers.pop_back();
  return proof;
}

Error describe_skipped_height(Height height) { return make_error("height {} was skipped and has no block", height); }

}  // namespace

std::span<const CommittedBlockRecord> StoredCommit::get_blocks_from(Height height) const {
  const auto get_height = [](const CommittedBlockRecord& block) { return block.header.height; };
  return {std::ranges::lower_bound(record.blocks, height, {}, get_height), record.blocks.end()};
}

template <typename T, typename Read>
Result<T> History::read_first_intact_copy(EntryKind kind, Height height, Read&& read) const {
  while (const auto located = catalog_->find_entry(kind, height)) {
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
  auto record = reader->read_record<CommitRecord>(located.entry.location);
  if (!record) return record.error();
  if (!record->is_well_formed() ||
      make_index_entry(*record, located.segment, located.entry.location) != located.entry) {
    return make_error("the commit at offset {} of {} differs from its index entry", located.entry.location.offset,
                      reader->get_name());
  }
  return StoredCommit{located, std::move(*record)};
}

Result<StoredCommit> History::read_commit(Height height) const {
  return read_first_intact_copy<StoredCommit>(EntryKind::commit, height,
                                              [&](const LocatedEntry& located) { return read_commit_record(located); });
}

std::optional<StoredCommit> History::read_last_commit() const {
  for (Height height; (height = catalog_->get_last_commit_height()) != Height{};) {
    if (auto commit = read_commit(height)) return std::move(*commit);
  }
  return std::nullopt;
}

Result<std::vector<Batch>> History::read_batches(const BlockRecord& block, std::size_t first_index,
                                                 std::size_t count) const {
  std::vector<Batch> batches;
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    const BatchLocation& location = block.batch_locations[index];
    const auto reader = catalog_->open_segment(location.segment);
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

Result<std::vector<Batch>> History::read_commit_batches(const StoredCommit& commit, const BlockRecord& block,
                                                        std::size_t first_index, std::size_t count) const {
  auto batches = read_batches(block, first_index, count);
  if (!batches) catalog_->discard_entry(commit.located, batches.error());
  return batches;
}

Result<std::pair<std::vector<CommittedBlock>, QuorumCertificate>> History::read_blocks_after(
    Height after_height) const {
  using Blocks = std::pair<std::vector<CommittedBlock>, QuorumCertificate>;
  const auto read = [&](const LocatedEntry& located) -> Result<Blocks> {
    auto commit = read_commit_record(located);
    if (!commit) return commit.error();
    std::vector<CommittedBlock> blocks;
    for (const auto& [stored, header, invalid_signature_indexes] : commit->get_blocks_from(after_height + 1)) {
      auto batches = read_batches(stored, 0, stored.batch_locations.size());
      if (!batches) return batches.error();
      blocks.push_back({{stored.block, std::move(*batches)}, header, invalid_signature_indexes});
    }
    return Blocks{std::move(blocks), std::move(commit->record.certificate)};
  };
  return read_first_intact_copy<Blocks>(EntryKind::commit, after_height + 1, read);
}

void History::add_base_header(const ExecutionHeader& header) {
  const std::lock_guard lock{mutex_};
  (header.height == Height{} ? genesis_header_ : restored_header_) = header;
}

std::optional<ExecutionHeader> History::find_base_header(Height height) const {
  const std::lock_guard lock{mutex_};
  if (restored_header_ && restored_header_->height == height) return restored_header_;
  return height == Height{} ? genesis_header_ : std::nullopt;
}

Result<ExecutionHeader> History::read_header(Height height) const {
  if (const auto header = find_base_header(height)) return *header;
  const auto commit = read_commit(height);
  if (!commit) return commit.error();
  const CommittedBlockRecord& block = commit->get_blocks_from(height).front();
  return block.header.height == height ? block.header : read_header(block.stored.block->parent_height);
}

Result<FullBlock> History::read_block(Height height) const {
  while (true) {
    const auto commit = read_commit(height);
    if (!commit) return commit.error();
    const BlockRecord& stored = commit->get_blocks_from(height).front().stored;
    if (stored.block->height != height) return describe_skipped_height(height);
    auto batches = read_commit_batches(*commit, stored, 0, stored.batch_locations.size());
    if (batches) return FullBlock{stored.block, std::move(*batches)};
  }
}

Result<FinalityProof> History::read_finality(Height height) const {
  const auto commit = read_commit(height);
  if (!commit) return commit.error();
  if (commit->get_blocks_from(height).front().header.height != height) return describe_skipped_height(height);
  return make_finality_proof(*commit, height);
}

Result<ProvenResults> History::read_results(Height height) const {
  height = std::max(height, Height{1});
  const auto commit = read_commit(height);
  if (!commit) return commit.error();
  const ExecutionHeader& header = commit->get_blocks_from(height).front().header;
  const auto read = [&](const LocatedEntry& located) -> Result<ProvenResults> {
    const auto reader = catalog_->open_segment(located.segment);
    if (!reader) return reader.error();
    auto record = reader->read_record<ResultsRecord>(located.entry.location);
    if (!record) return record.error();
    auto results = verify_results(header, std::move(record->pages));
    if (!results) return results.error();
    return ProvenResults{header, make_finality_proof(*commit, height), std::move(*results)};
  };
  return read_first_intact_copy<ProvenResults>(EntryKind::results, header.height, read);
}

Result<Height> History::find_height_at_time(UnixTimeMs time_ms) const {
  // Invariant: every block at or above `upper` has a time of at least `time_ms`.
  const auto ranges = catalog_->get_ranges(EntryKind::commit);
  HeightRange heights = ranges.empty() ? HeightRange{} : ranges.back();
  if (const std::lock_guard lock{mutex_}; restored_header_ && restored_header_->height > heights.last) {
    heights = {restored_header_->height, restored_header_->height};
  }
  Height upper = heights.last + 1;
  // Most queries are recent, so the step doubles from the top until it finds an earlier block, and then bisects.
  std::optional<Height> lower;
  for (std::uint64_t step = 1; !lower || *lower + 1 < upper; step *= 2) {
    const Height probe = lower ? *lower + (upper.value - lower->value) / 2
                               : upper - std::min(step, upper.value - heights.after.value - 1);
    const Height height = probe == upper ? heights.after : probe;
    if (height == Height{}) return Height{1};
    const auto header = read_header(height);
    if (!header || (height == heights.after && header->time_ms >= time_ms)) {
      return make_error("the stored history starts above height {} and does not reach back to time_ms {}",
                        heights.after, time_ms);
    }
    if (header->time_ms < time_ms || header->height == Height{}) {
      lower = height;
    } else {
      upper = height;
    }
  }
  return upper;
}

}  // namespace furrow::storage
