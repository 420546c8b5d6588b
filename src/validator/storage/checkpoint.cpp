#include "storage/checkpoint.h"

#include "common/log.h"

namespace furrow::storage {

bool Checkpoint::add_equivocation(const Equivocation& equivocation) {
  if (std::ranges::find(equivocations, equivocation) != equivocations.end()) return false;
  // The newest record is the one against the validator's current key.
  const auto count = std::ranges::count(equivocations, equivocation.validator, &Equivocation::validator);
  if (std::cmp_greater_equal(count, kMaxEquivocationsPerValidator))
    equivocations.erase(std::ranges::find(equivocations, equivocation.validator, &Equivocation::validator));
  equivocations.push_back(equivocation);
  return true;
}

void Checkpoint::remove_blocks_up_to(Height committed_height) {
  std::erase_if(uncommitted_blocks, [&](const auto& entry) { return entry.second.block->height <= committed_height; });
}

std::optional<SegmentNumber> Checkpoint::find_first_segment() const {
  std::optional<SegmentNumber> first;
  for (const auto& [block_id, record] : uncommitted_blocks) {
    for (const BatchLocation& location : record.batch_locations) {
      if (!first || location.segment < *first) first = location.segment;
    }
  }
  return first;
}

std::optional<CommitRecord> Checkpoint::derive_commit(Height committed_height) const {
  if (!safety) return std::nullopt;
  auto commit = derive_commit(committed_height, get_commit_certificate(*safety));
  return commit || !earlier_commit_certificate ? commit : derive_commit(committed_height, *earlier_commit_certificate);
}

std::optional<CommitRecord> Checkpoint::derive_commit(Height committed_height,
                                                      const QuorumCertificate& certificate) const {
  const std::optional<ExecutionHeader>& header = certificate.data.committed_header;
  const auto stored = header ? uncommitted_blocks.find(header->block_id) : uncommitted_blocks.end();
  if (stored == uncommitted_blocks.end() || stored->second.block->parent_height != committed_height ||
      header->invalid_signatures_hash != hash_invalid_signatures({})) {
    return std::nullopt;
  }
  CommitRecord commit{{{stored->second, *header}}, certificate};
  return commit.is_well_formed() ? std::optional{std::move(commit)} : std::nullopt;
}

std::vector<FullBlock> Checkpoint::read_blocks_above(const History& history, Height committed_height) {
  remove_blocks_up_to(committed_height);
  std::vector<FullBlock> blocks;
  std::erase_if(uncommitted_blocks, [&](const auto& entry) {
    const BlockRecord& record = entry.second;
    auto batches = history.read_batches(record, 0, record.batch_locations.size());
    if (!batches) {
      log_message(LogLevel::warning, "dropping uncommitted height {}: {}", record.block->height,
                  batches.error().message);
      return true;
    }
    blocks.push_back({record.block, std::move(*batches)});
    return false;
  });
  std::ranges::sort(blocks, {},
                    [](const FullBlock& full) { return std::pair{full.block->height, full.block.get_digest()}; });
  return blocks;
}

}  // namespace furrow::storage
