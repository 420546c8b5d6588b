#include "mempool/commit_accountant.h"

namespace furrow::mempool {

// A faulty leader can invent a batch in any author's name, or list a real one again. So an author is charged only for a
// batch that came from it, and only once. The leader is charged for the rest.
void CommitAccountant::charge_block(const BlockContent& block, bool is_syncing, MonotonicTime now) {
  if (skipped_.height != block.height) skipped_ = {};
  auto skipped = skipped_.batches.begin();
  DigestSet charged_digests{block.batches.size(), hasher_};
  for (std::size_t index = 0; index < block.batches.size(); ++index) {
    std::span<const RequestsSkipped::Outcome> outcomes;
    if (skipped != skipped_.batches.end() && skipped->batch_index == index) outcomes = (skipped++)->outcomes;
    const Hash& digest = block.batches[index].digest;
    const Batch* const held_batch = pool_.find_batch(digest);
    if (held_batch == nullptr) continue;
    const Batch& batch = *held_batch;
    const RequestUsage usage = measure_usage(*batch, outcomes);
    const bool is_repeated = pool_.is_committed(digest) || !charged_digests.insert(digest).second;
    if (!is_repeated && pool_.is_candidate(digest)) {
      budgets_.record_usage(batch->author, usage, now);
      continue;
    }
    if (is_syncing) continue;
    budgets_.record_leader_usage(block.proposer, batch->requests.size() - usage.executed_bytes, now);
    if (is_inline_batch(batch)) {
      collector_.charge_senders(block.height, batch, outcomes, now);
    } else if (!is_repeated && links_.is_up(batch->author)) {
      selector_.record_withheld_batch(batch->author, block.proposer, now);
    }
  }
}

}  // namespace furrow::mempool
