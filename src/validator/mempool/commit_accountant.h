#pragma once

#include "mempool/inline_collector.h"
#include "mempool/payload_selector.h"

namespace furrow::mempool {

// Decides who answers for each batch of a committed block.
class CommitAccountant {
 public:
  CommitAccountant(const ComponentContext& context, const LinkTable& links, const BatchPool& pool,
                   AuthorBudgets& budgets, PayloadSelector& selector, InlineCollector& collector)
      : links_{links}, pool_{pool}, budgets_{budgets}, selector_{selector}, collector_{collector}, hasher_{context} {}

  void set_skipped_requests(RequestsSkipped skipped) { skipped_ = std::move(skipped); }
  // Call it before the pool commits the block. A validator that is syncing has missed batches through nobody's fault.
  void charge_block(const BlockContent& block, bool is_syncing, MonotonicTime now);

 private:
  const LinkTable& links_;
  const BatchPool& pool_;
  AuthorBudgets& budgets_;
  PayloadSelector& selector_;
  InlineCollector& collector_;
  DigestHasher hasher_;
  RequestsSkipped skipped_;
};

}  // namespace furrow::mempool
