#include "mempool/commit_usage_recorder.h"

namespace furrow::mempool {

// A faulty leader can invent a batch in any author's name, or list a real one again. So an author is charged only for a
// batch that came from it, here or at an honest peer, and only once. The leader is charged for the rest.
void CommitUsageRecorder::charge_block(const BlockContent& block, bool is_syncing, MonotonicTime now) {
  if (skipped_.height != block.height) skipped_ = {};
  auto skipped = skipped_.batches.begin();
  for (std::size_t index = 0; index < block.batches.size(); ++index) {
    std::span<const RequestsSkipped::Outcome> outcomes;
    if (skipped != skipped_.batches.end() && skipped->batch_index == index) outcomes = (skipped++)->outcomes;
    const Hash& digest = block.batches[index].digest;
    const Batch* const held_batch = view_.pool.find_batch(digest);
    if (held_batch == nullptr) continue;
    const Batch& batch = *held_batch;
    const RequestUsage usage = measure_usage(*batch, outcomes);
    const BatchPool::CommitRecord* const record = view_.pool.find_commit_record(digest);
    const bool is_repeated = record == nullptr || record->height != block.height;
    const bool is_authentic = !is_repeated && view_.context.chain.is_validator(batch->author) &&
                              (record->is_from_author || overdue_.is_authentic(digest));
    if (is_authentic) budgets_.record_usage(batch->author, usage, now);
    if (is_syncing || (is_authentic && record->is_from_author)) continue;
    if (!is_authentic) budgets_.record_leader_usage(block.proposer, batch->requests.size() - usage.executed_bytes, now);
    if (is_inline_batch(batch)) {
      collector_.charge_senders(block.height, batch, outcomes, now);
    } else if (!is_repeated && view_.links.is_up(batch->author)) {
      budgets_.record_withholding(batch->author, block.proposer, now);
    }
  }
}

}  // namespace furrow::mempool
