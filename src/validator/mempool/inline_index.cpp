#include "mempool/inline_index.h"

namespace furrow::mempool {

InlineIndex::InlineIndex(const ComponentContext& context, const BatchPool& pool)
    : pool_{pool}, salt_{encode(derive_secret(context.random_seed, "request fingerprints"))} {}

std::uint64_t InlineIndex::compute_fingerprint(ByteView request) const {
  return crypto::compute_sha256({ByteView{salt_}, request}).get_prefix();
}

const InlineIndex::IndexedBatch* InlineIndex::index_block(const Block& block, std::span<const Batch> batches) {
  if (block->batches.empty()) return nullptr;
  const std::pair key{block->height, block.get_digest()};
  if (const auto known = uncommitted_.find(key); known != uncommitted_.end()) return &known->second;
  const Hash& digest = block->batches.back().digest;
  const auto given = std::ranges::find(batches, digest, &Batch::get_digest);
  const Batch* const batch = given == batches.end() ? pool_.find_batch(digest) : &*given;
  if (batch == nullptr || !is_inline_batch(*batch)) return nullptr;
  IndexedBatch& indexed = uncommitted_[key];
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
  committed_height_ = block->height;
  if (const IndexedBatch* const batch = index_block(block)) {
    for (const std::uint64_t fingerprint : batch->fingerprints) {
      commit_heights_[fingerprint] = block->height;
      committed_order_.push_back({fingerprint, block->height, now});
    }
  }
  while (!committed_order_.empty() &&
         (committed_order_.size() > kCommittedCapacity || committed_order_.front().time + kCommittedRetention < now)) {
    const CommittedRequest& oldest = committed_order_.front();
    if (!is_committed_above(oldest.fingerprint, oldest.height)) commit_heights_.erase(oldest.fingerprint);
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
