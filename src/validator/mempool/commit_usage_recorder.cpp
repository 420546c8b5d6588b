#include "mempool/commit_usage_recorder.h"

namespace furrow::mempool {
namespace {

using Outcome = RequestsSkipped::Outcome;
using BatchOutcomes = RequestsSkipped::BatchOutcomes;

// Bytes after the last entry count as invalid.
RequestUsage measure_usage(const BatchContent& batch, const BatchOutcomes& skipped) {
  RequestUsage usage;
  for_each_committed_entry(batch, skipped,
                           [&](const CommittedEntry& entry) { usage.add_bytes(entry.outcome, entry.size_bytes); });
  usage.add_bytes(Outcome::invalid, batch.requests.size() - usage.executed_bytes - usage.unexecuted_bytes);
  return usage;
}

}  // namespace

void CommitUsageRecorder::charge_block(const BlockContent& block, bool is_syncing, MonotonicTime now) {
  if (skipped_.height != block.height) skipped_ = {};
  for (BatchOutcomes& batch : skipped_.batches) skips_.apply_funding(batch, block.time_ms);
  duplicates_.drop_expired_requests(block.time_ms);
  const BatchOutcomes all_executed;
  auto skipped = skipped_.batches.cbegin();
  for (std::size_t index = 0; index < block.batches.size(); ++index) {
    const bool has_skipped_entry = skipped != skipped_.batches.end() && skipped->batch_index == index;
    const BatchOutcomes& outcomes = has_skipped_entry ? *skipped++ : all_executed;
    if (const Batch* const batch = view_.pool.find_batch(block.batches[index].digest))
      charge_batch(block, *batch, outcomes, is_syncing, now);
  }
}

void CommitUsageRecorder::charge_batch(const BlockContent& block, const Batch& batch, const BatchOutcomes& skipped,
                                       bool is_syncing, MonotonicTime now) {
  const Hash& digest = batch.get_digest();
  const bool is_inline = is_inline_batch(batch) && digest == block.batches.back().digest;
  RequestUsage usage = measure_usage(*batch, skipped);
  if (usage.executed_bytes == 0 && !is_inline) usage.unexecuted_bytes += RequestUsage::kUselessBatchBytes;
  const bool has_deficit = usage.get_deficit_bytes() > 0;
  const BatchPool::CommitRecord* const record = view_.pool.find_commit_record(digest);
  const bool can_be_authentic = record != nullptr && record->height == block.height && batch->expiry_ms != 0 &&
                                view_.context.chain.is_validator(batch->author);

  // Each credit to a sender's allowance has one to the leader's budget at every validator.
  if (!has_deficit) payers_.budgets.record_leader_usage(block.proposer, usage, now);
  if (is_inline) payers_.collector.charge_senders(block.height, batch, skipped, now);
  if (can_be_authentic && block.proposer == view_.context.self)
    payers_.allowances.record_usage(block.height, batch->author, usage, now);

  if (can_be_authentic && record->arrival_time) {
    if (has_deficit) reporter_.confirm_author(digest, now);
    return charge_author(batch, skipped, usage, *record->arrival_time, now);
  }
  const BatchUsage batch_usage{digest, batch->author, block.proposer, usage, now};
  const bool is_charged = can_be_authentic && try_charge_confirmed_author(batch_usage, now);
  if (is_syncing) return;
  if (can_be_authentic && !record->is_from_author && view_.links.is_up(batch->author))
    payers_.budgets.record_withholding(batch->author, block.proposer, now);
  if (is_charged || !has_deficit) return;
  if (!can_be_authentic) return payers_.budgets.record_leader_usage(block.proposer, usage, now);
  unattributed_batches_.push_back(batch_usage);
  if (unattributed_batches_.size() <= kUnattributedCapacity) return;
  const BatchUsage& oldest = unattributed_batches_.front();
  if (!try_charge_confirmed_author(oldest, now)) payers_.budgets.record_leader_usage(oldest.leader, oldest.usage, now);
  unattributed_batches_.pop_front();
}

void CommitUsageRecorder::charge_author(const Batch& batch, const BatchOutcomes& skipped, RequestUsage usage,
                                        MonotonicTime arrival_time, MonotonicTime now) {
  const bool is_own = batch->author == view_.context.self;
  std::size_t free_bytes = 0;
  std::size_t overhead_bytes = usage.executed_bytes == 0 ? RequestUsage::kUselessBatchBytes : 0;
  const auto charge_entry = [&](const CommittedEntry& entry) {
    bool is_free = false;
    if (entry.outcome == Outcome::duplicate && entry.request_id != nullptr) {
      const auto payer = duplicates_.add_duplicate(*entry.request_id, {batch->author, arrival_time});
      is_free = !payer || payer->author != batch->author;
      if (payer && is_free)
        payers_.budgets.record_usage(payer->author, {0, entry.size_bytes}, payer->arrival_time, now);
      if (payer) reporter_.report_duplicate(payer->author, read_signer(entry.request), now);
    }
    if (is_free) free_bytes += entry.size_bytes;
    if (is_own) charge_signer(entry, is_free, overhead_bytes, now);
  };
  if (!skipped.outcomes.empty() || (is_own && payers_.signers.has_payers()))
    for_each_committed_entry(*batch, skipped, charge_entry);
  if (free_bytes > 0 && usage.executed_bytes == 0) free_bytes += RequestUsage::kUselessBatchBytes;
  usage.unexecuted_bytes -= free_bytes;
  payers_.budgets.record_usage(batch->author, usage, arrival_time, now);
}

// This validator's own copy always arrives here early, so only its peers know whether it was the first.
void CommitUsageRecorder::charge_signer(const CommittedEntry& entry, bool is_free_duplicate,
                                        std::size_t& overhead_bytes, MonotonicTime now) {
  if (entry.outcome == Outcome::executed) return payers_.signers.credit_payers(entry.request, entry.size_bytes);
  const std::size_t size_bytes = entry.size_bytes + std::exchange(overhead_bytes, 0);
  if (is_free_duplicate && !reporter_.is_charged_for_duplicates(read_signer(entry.request)))
    return payers_.signers.defer_charge(entry.request, size_bytes, now);
  payers_.signers.charge_payers(entry.request, size_bytes);
}

bool CommitUsageRecorder::try_charge_confirmed_author(const BatchUsage& batch, MonotonicTime now) {
  if (!reporter_.is_author_confirmed(batch.digest) && !overdue_.is_authentic(batch.digest)) return false;
  payers_.budgets.record_usage(batch.author, batch.usage, batch.commit_time, now);
  return true;
}

void CommitUsageRecorder::charge_unattributed_batches(MonotonicTime now) {
  // Confirmations are lost with the links.
  if (!view_.links.has_quorum()) unattributed_batches_.clear();
  std::erase_if(unattributed_batches_, [&](const BatchUsage& batch) {
    if (now < batch.commit_time + kConfirmationTimeout && !reporter_.is_author_confirmed(batch.digest)) return false;
    if (!try_charge_confirmed_author(batch, now)) payers_.budgets.record_leader_usage(batch.leader, batch.usage, now);
    return true;
  });
}

}  // namespace furrow::mempool
