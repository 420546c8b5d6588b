#pragma once

#include "mempool/duplicate_ledger.h"
#include "mempool/entry/signer_limiter.h"
#include "mempool/leader/inline_collector.h"
#include "mempool/skip_ledger.h"
#include "mempool/voter/overdue_monitor.h"

namespace furrow::mempool {

// Decides who answers for each batch of a committed block.
//
// A faulty leader can invent a batch in any author's name, or list a real one again. So an author is charged only for a
// batch that came from it, here or at an honest peer, and only once. The leader is charged for the rest.
class CommitUsageRecorder {
 public:
  // A batch with a deficit that did not come from its author waits this long for the peers' confirmations.
  static constexpr Duration kConfirmationTimeout = 3 * BudgetReporter::kConfirmationPeriod;
  // The oldest of more such batches stops waiting.
  static constexpr std::size_t kUnattributedCapacity = 16'384;

  // The referenced objects outlive the recorder.
  struct Payers {
    AuthorBudgets& budgets;
    SenderAllowances& allowances;
    InlineCollector& collector;
    SignerLimiter& signers;
  };

  CommitUsageRecorder(const NetworkView& view, Payers payers, BudgetReporter& reporter, const OverdueMonitor& overdue)
      : view_{view}, payers_{payers}, reporter_{reporter}, overdue_{overdue} {}

  void set_skipped_requests(RequestsSkipped skipped) { skipped_ = std::move(skipped); }
  // Call it while the block is pinned. A validator that is syncing has missed batches through nobody's fault.
  void charge_block(const BlockContent& block, bool is_syncing, MonotonicTime now);
  // Charges the batches whose wait for confirmations has ended.
  void charge_unattributed_batches(MonotonicTime now);

 private:
  struct BatchUsage {
    Hash digest;
    PeerIndex author = 0;
    PeerIndex leader = 0;
    RequestUsage usage;
    MonotonicTime commit_time;
  };

  void charge_batch(const BlockContent& block, const Batch& batch, const RequestsSkipped::BatchOutcomes& skipped,
                    bool is_syncing, MonotonicTime now);
  void charge_author(const Batch& batch, const RequestsSkipped::BatchOutcomes& skipped, RequestUsage usage,
                     MonotonicTime arrival_time, MonotonicTime now);
  // The first unexecuted entry takes `overhead_bytes` too.
  void charge_signer(const CommittedEntry& entry, bool is_free_duplicate, std::size_t& overhead_bytes,
                     MonotonicTime now);
  // Returns false, and charges nothing, unless the peers' reports prove the author.
  bool try_charge_confirmed_author(const BatchUsage& batch, MonotonicTime now);

  const NetworkView& view_;
  Payers payers_;
  BudgetReporter& reporter_;
  const OverdueMonitor& overdue_;
  RequestsSkipped skipped_;
  SkipLedger skips_{view_.context};
  DuplicateLedger duplicates_{view_.context};
  std::deque<BatchUsage> unattributed_batches_;
};

}  // namespace furrow::mempool
