#include "mempool/voter/abandoned_block_budgets.h"

namespace furrow::mempool {
namespace {

std::size_t compute_cost_bytes(const BlockContent& block) {
  return block.get_payload_bytes() + block.batches.size() * AbandonedBlockBudgets::kBatchOverheadBytes;
}

}  // namespace

AbandonedBlockBudgets::AbandonedBlockBudgets(const ComponentContext& context)
    : burst_bytes_{static_cast<double>(
          std::max(kMinBurstBytes, kBurstBlockCount * context.chain.get_genesis().max_block_bytes))},
      leaders_(context.chain.get_validator_count(), {{kBytesPerS, burst_bytes_}}),
      abandoned_bytes_{context.metrics.get_counter("mempool_abandoned_bytes_total",
                                                   "Batches of accepted proposals that did not commit.")} {}

bool AbandonedBlockBudgets::covers_block(const BlockContent& block, bool is_recovery_block, MonotonicTime now) const {
  const Leader& leader = leaders_.at(block.proposer);
  return (is_recovery_block && !leader.has_equivocated) ||
         static_cast<double>(compute_cost_bytes(block)) <= leader.budget_bytes.get_balance(now);
}

void AbandonedBlockBudgets::charge_block(const BlockContent& block, MonotonicTime now) {
  TokenBucket& budget_bytes = leaders_.at(block.proposer).budget_bytes;
  budget_bytes.charge_tokens(compute_cost_bytes(block), now);
  budget_bytes.limit_debt({}, now);
  abandoned_bytes_.add(static_cast<std::int64_t>(block.get_payload_bytes()));
}

void AbandonedBlockBudgets::credit_block(const BlockContent& committed_block, MonotonicTime now) {
  Leader& leader = leaders_.at(committed_block.proposer);
  if (!leader.has_equivocated)
    leader.budget_bytes.credit_tokens(compute_cost_bytes(committed_block), burst_bytes_, now);
}

}  // namespace furrow::mempool
