#pragma once

#include "mempool/author_budgets.h"
#include "mempool/batch_pool.h"

namespace furrow::mempool {

// Gives unproductive authors only the capacity that the others leave. Their balances bound the total of what they can
// commit, but not its rate, so they could otherwise overload the chain and get other validators' clients refused.
//
// One limit covers all their bytes in a block. It halves while the other authors' batches commit late, and otherwise
// grows until it limits nothing.
class AuthorThrottle {
 public:
  static constexpr std::size_t kMinLimitBytes = 4 * kKibibyte;

  AuthorThrottle(const ComponentContext& context, const BatchPool& pool, const AuthorBudgets& budgets);

  // Call it after the block's usage is in the budgets.
  void record_commit(const BlockContent& block, Duration target_delay, MonotonicTime now);

  // A throttled author's batches get no early work, are not reported as overdue, and fill no other's admission window.
  [[nodiscard]] bool is_throttled(PeerIndex author) const { return std::ranges::binary_search(authors_, author); }
  [[nodiscard]] bool has_throttled_authors() const { return !authors_.empty(); }
  // A block lists the throttled authors' batches until they reach this size, and so at least one.
  [[nodiscard]] std::size_t get_limit_bytes() const { return static_cast<std::size_t>(limit_bytes_); }

 private:
  const ComponentContext& context_;
  const BatchPool& pool_;
  const AuthorBudgets& budgets_;
  std::vector<PeerIndex> authors_;  // In ascending order.
  double limit_bytes_ = context_.chain.get_genesis().max_block_bytes;
  MonotonicTime commit_time_;
  Metric& author_count_gauge_;
};

}  // namespace furrow::mempool
