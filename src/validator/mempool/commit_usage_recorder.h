#pragma once

#include "mempool/leader/inline_collector.h"
#include "mempool/network_view.h"
#include "mempool/voter/overdue_monitor.h"

namespace furrow::mempool {

// Decides who answers for each batch of a committed block.
class CommitUsageRecorder {
 public:
  CommitUsageRecorder(const NetworkView& view, AuthorBudgets& budgets, InlineCollector& collector,
                      const OverdueMonitor& overdue)
      : view_{view}, budgets_{budgets}, collector_{collector}, overdue_{overdue} {}

  void set_skipped_requests(RequestsSkipped skipped) { skipped_ = std::move(skipped); }
  // Call it while the block is pinned. A validator that is syncing has missed batches through nobody's fault.
  void charge_block(const BlockContent& block, bool is_syncing, MonotonicTime now);

 private:
  const NetworkView& view_;
  AuthorBudgets& budgets_;
  InlineCollector& collector_;
  const OverdueMonitor& overdue_;
  RequestsSkipped skipped_;
};

}  // namespace furrow::mempool
