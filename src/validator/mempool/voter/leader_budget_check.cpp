#include "mempool/voter/leader_budget_check.h"

namespace furrow::mempool {

bool take_leader_budgets(const BatchPool& pool, AuthorBudgets& budgets, const BlockContent& block, MonotonicTime now) {
  constexpr std::size_t kBatchOverheadBytes = 256;
  std::size_t missing_bytes = 0;
  std::size_t repeated_bytes = 0;
  for (const BatchReference& reference : block.batches) {
    const std::size_t size_bytes = reference.size_bytes + kBatchOverheadBytes;
    if (pool.find_batch(reference.digest) == nullptr) missing_bytes += size_bytes;
    const BatchPool::CommitRecord* const record = pool.find_commit_record(reference.digest);
    if (record != nullptr && record->height < block.height) repeated_bytes += size_bytes;
  }
  if (budgets.is_leader_exhausted(block.proposer) && missing_bytes + repeated_bytes > 0) return false;
  return budgets.take_repeated_bytes(block.proposer, repeated_bytes, now);
}

}  // namespace furrow::mempool
