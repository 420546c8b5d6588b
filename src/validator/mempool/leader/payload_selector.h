#pragma once

#include "mempool/fair_share.h"
#include "mempool/leader/sender_allowances.h"
#include "mempool/network_view.h"

namespace furrow::mempool {

// Chooses the broadcast batches for a block: those that a quorum holds, fairly between authors and in each author's
// order.
//
// An honest author's batch reaches the voters before a proposal can, so waiting for their hints only loses a message
// delay. Batches are therefore listed optimistically, unless their author has made voters wait. Each author may have
// what it usually sends while hints travel, and all share a few more bytes. So an author can force larger fetches only
// by having more requests executed.
class PayloadSelector {
 public:
  PayloadSelector(const NetworkView& view, SenderAllowances& allowances)
      : view_{view}, allowances_{allowances}, hints_(view.context.chain.get_validator_count()) {}

  void record_hint(PeerIndex peer, AvailabilityHint hint);

  // `listed_digests` are the batches of the uncommitted ancestors, and those that the block lists anyway. A batch that
  // no quorum holds reserves its author's allowance. With `shared_optimistic_bytes` of 0, every batch needs hints:
  // those of a quorum, or of `min_overdue_holder_count` once it is overdue.
  [[nodiscard]] std::vector<BatchReference> select_batches(DigestSet listed_digests, const BlockSpace& limit,
                                                           std::size_t shared_optimistic_bytes,
                                                           std::size_t min_overdue_holder_count, Instant now) const;
  // Among the first unlisted batches of the authors.
  [[nodiscard]] std::size_t get_largest_first_batch_bytes(const DigestSet& listed_digests, UnixTimeMs unix_ms) const;
  // Returns all of `batches`, with the authors in a random order and each batch after its predecessor.
  [[nodiscard]] std::vector<BatchReference> order_batches(std::vector<BatchReference> batches,
                                                          std::mt19937_64& generator) const;

 private:
  using HolderCounts = boost::unordered_flat_map<std::uint64_t, std::size_t>;

  struct Selection {
    HolderCounts holder_counts;
    DigestSet listed_digests;
    std::size_t min_overdue_holder_count = 0;
    std::size_t free_optimistic_bytes = 0;  // Shared by all authors.
    bool allows_optimistic_batches = free_optimistic_bytes > 0;
    std::size_t throttled_bytes = 0;
  };

  [[nodiscard]] HolderCounts count_holders() const;
  [[nodiscard]] std::size_t compute_earned_optimistic_bytes(PeerIndex author, MonotonicTime now) const;
  [[nodiscard]] bool is_live_candidate(const Hash& digest, UnixTimeMs unix_ms) const;
  [[nodiscard]] std::vector<BatchReference> add_eligible_batches(PeerIndex author, Selection& selection,
                                                                 Instant now) const;

  const NetworkView& view_;
  SenderAllowances& allowances_;
  std::vector<std::vector<std::uint64_t>> hints_;
};

}  // namespace furrow::mempool
