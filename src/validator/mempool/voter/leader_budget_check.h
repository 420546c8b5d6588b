#pragma once

#include "mempool/author_budgets.h"
#include "mempool/batch_pool.h"

namespace furrow::mempool {

// Returns whether the budgets for what its leader commits allow a vote for the uncertified `block`, and if so takes its
// repeated batches from them.
[[nodiscard]] bool take_leader_budgets(const BatchPool& pool, AuthorBudgets& budgets, const BlockContent& block,
                                       MonotonicTime now);

}  // namespace furrow::mempool
