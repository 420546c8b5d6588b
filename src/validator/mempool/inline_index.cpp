#include "mempool/inline_index.h"

namespace furrow::mempool {

InlineIndex::InlineIndex(const ComponentContext& context, const BatchPool& pool)
    : pool_{pool}, salt_{encode(derive_secret(context.random_seed, "request fingerprints"))} {}

std::uint64_t InlineIndex::compute_fingerprint(ByteView request) const {
  return crypto::compute_sha256({ByteView{salt_}, request}).get_prefix();
}

const InlineIndex::IndexedBatch* InlineIndex::index_block(const Block& block) {
  if (block->batches.empty()) return nullptr;
  const Batch* const batch = pool_.find_batch(block->batches.back().digest);
  if (batch == nullptr || !is_inline_batch(*batch)) return nullptr;
  const auto [position, is_new] = uncommitted_.try_emplace({block->height, block.get_digest()});
  IndexedBatch& indexed = position->second;
  if (!is_new) return &indexed;
  indexed.digest = batch->get_digest();
  for_each_request(**batch, [&](ByteView request) {
    if (request.size() > Signature::size()) indexed.fingerprints.insert(compute_fingerprint(request));
  });
  return &indexed;
}

std::vector<const InlineIndex::IndexedBatch*> InlineIndex::index_blocks(const std::vector<Block>& blocks) {
  std::vector<const IndexedBatch*> batches;
  for (const Block& block : blocks) {
    if (const IndexedBatch* const batch = index_block(block)) batches.push_back(batch);
  }
  return batches;
}

void InlineIndex::commit_block(const Block& block, MonotonicTime now) {
  if (const IndexedBatch* const batch = index_block(block)) {
    for (const std::uint64_t fingerprint : batch->fingerprints) {
      if (committed_.insert(fingerprint).second) committed_order_.emplace_back(now, fingerprint);
    }
  }
  while (!committed_order_.empty() &&
         (committed_order_.size() > kCommittedCapacity || committed_order_.front().first + kCommittedRetention < now)) {
    committed_.erase(committed_order_.front().second);
    committed_order_.pop_front();
  }
  uncommitted_.erase(uncommitted_.begin(), uncommitted_.lower_bound({block->height + 1, {}}));
}

const InlineIndex::IndexedBatch* find_request(std::span<const InlineIndex::IndexedBatch* const> batches,
                                              std::uint64_t fingerprint) {
  const auto batch =
      std::ranges::find_if(batches, [&](const auto* entry) { return entry->fingerprints.contains(fingerprint); });
  return batch == batches.end() ? nullptr : *batch;
}

}  // namespace furrow::mempool
