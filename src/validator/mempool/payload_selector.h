#pragma once

#include "mempool/author_budgets.h"
#include "mempool/batch_pool.h"
#include "mempool/fair_share.h"
#include "messages/link_table.h"

namespace furrow::mempool {

// The leader's side: chooses the broadcast batches that it and a quorum hold, fairly between authors and in each
// author's order.
//
// An honest author's batch reaches the voters before a proposal can, so waiting for their hints only loses a message
// delay. Between responsive rounds, a few bytes per block are listed on trust, unless that has needed fetches.
class PayloadSelector {
 public:
  // A hint lists only this many of each author's oldest unlisted batches, so that authors that flood cannot bloat it.
  static constexpr std::size_t kMaxHintedBatchesPerAuthor = 48;
  // Per block. The leader can upload this much to a quorum within the view timeout.
  static constexpr std::size_t kMaxTrustedBytes = kMaxInlineBytes;

  PayloadSelector(const ComponentContext& context, const LinkTable& links, const BatchPool& pool,
                  const AuthorBudgets& budgets);

  void record_hint(PeerIndex peer, AvailabilityHint hint);
  void record_request(PeerIndex peer, const BatchRequest& request, MonotonicTime now);
  // A committed batch of `author` had to be fetched and never came from the author. A faulty proposer can invent such
  // batches, so an author is deferred only once this has happened in the blocks of more than f proposers.
  void record_withheld_batch(PeerIndex author, PeerIndex proposer, MonotonicTime now);

  // `listed_digests` are the batches of the uncommitted ancestors.
  [[nodiscard]] std::vector<BatchReference> select_batches(DigestSet listed_digests, const BlockSpace& limit,
                                                           std::mt19937_64& generator, Instant now);

  // Whether more than f authors have a batch that has waited for `delay` and is not in `listed_digests`.
  [[nodiscard]] bool are_authors_waiting(const DigestSet& listed_digests, Duration delay, Instant now) const;

 private:
  using HolderCounts = boost::unordered_flat_map<std::uint64_t, std::size_t>;

  struct Selection {
    HolderCounts holder_counts;
    DigestSet listed_digests;
    std::size_t trusted_bytes = 0;
  };

  struct TrustedBatch {
    PeerIndex author = 0;
    MonotonicTime listing_time;
    std::vector<PeerIndex> requesters;
  };

  // The number of proposers in whose blocks `author` has recently withheld a batch.
  [[nodiscard]] std::size_t count_strikes(PeerIndex author, MonotonicTime now) const;
  void add_strike(PeerIndex author, PeerIndex proposer, MonotonicTime now);
  // Returns whether `batch` may be listed without hints, and if so records that it is.
  [[nodiscard]] bool take_on_trust(const Batch& batch, Selection& selection, MonotonicTime now);
  [[nodiscard]] HolderCounts count_holders() const;
  [[nodiscard]] std::size_t get_min_holder_count(Duration age) const;
  [[nodiscard]] std::vector<BatchReference> list_eligible_batches(PeerIndex author, Selection& selection, Instant now);

  const ComponentContext& context_;
  const LinkTable& links_;
  const BatchPool& pool_;
  const AuthorBudgets& budgets_;
  std::vector<std::vector<std::uint64_t>> hints_;
  // By author, then by proposer.
  std::vector<std::map<PeerIndex, MonotonicTime>> strike_expiry_times_;
  DigestMap<TrustedBatch> trusted_batches_{0, DigestHasher{context_}};
  MonotonicTime trust_resume_time_;
  Metric& withheld_batch_count_;
};

}  // namespace furrow::mempool
