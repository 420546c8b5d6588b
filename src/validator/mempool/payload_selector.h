#pragma once

#include "mempool/author_budgets.h"
#include "mempool/batch_pool.h"
#include "mempool/fair_share.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// The leader's side: chooses the batches that it and a quorum hold, fairly between authors and in each author's order.
class PayloadSelector {
 public:
  // A hint lists only this many of each author's oldest unlisted batches, so that authors that flood cannot bloat it.
  static constexpr std::size_t kMaxHintedBatchesPerAuthor = 48;

  PayloadSelector(const ComponentContext& context, const LinkTable& links, const BatchPool& pool,
                  const AuthorBudgets& budgets);

  void record_hint(PeerIndex peer, AvailabilityHint hint);
  // A committed batch of `author` had to be fetched and never came from the author. A faulty proposer can invent such
  // batches, so an author is deferred only once this has happened in the blocks of more than f proposers.
  void record_withheld_batch(PeerIndex author, PeerIndex proposer, MonotonicTime now);

  // `listed_digests` are the batches of the uncommitted ancestors.
  [[nodiscard]] std::vector<BatchReference> select_batches(DigestSet listed_digests, const BlockSpace& limit,
                                                           std::mt19937_64& generator, Instant now);

 private:
  using HolderCounts = boost::unordered_flat_map<std::uint64_t, std::size_t>;

  [[nodiscard]] bool is_author_deferred(PeerIndex author, MonotonicTime now) const;
  [[nodiscard]] HolderCounts count_holders() const;
  [[nodiscard]] std::size_t get_min_holder_count(Duration age) const;
  [[nodiscard]] std::vector<BatchReference> list_eligible_batches(PeerIndex author, const HolderCounts& holder_counts,
                                                                  DigestSet& listed_digests, Instant now) const;

  const ComponentContext& context_;
  const LinkTable& links_;
  const BatchPool& pool_;
  const AuthorBudgets& budgets_;
  std::vector<std::vector<std::uint64_t>> hints_;
  // By author, then by proposer.
  std::vector<std::map<PeerIndex, MonotonicTime>> strike_expiry_times_;
  Metric& withheld_batch_count_;
};

}  // namespace furrow::mempool
