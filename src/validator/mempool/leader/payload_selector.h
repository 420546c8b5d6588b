#pragma once

#include <functional>

#include "mempool/fair_share.h"
#include "mempool/leader/sender_allowances.h"
#include "mempool/network_view.h"

namespace furrow::mempool {

// Chooses the broadcast batches for a block: those that a quorum holds, fairly between authors and in each author's
// order.
//
// An honest author's batch reaches the voters before a proposal can, so waiting for their hints only loses a message
// delay. A few bytes per block are therefore listed optimistically, unless their author has made voters wait.
class PayloadSelector {
 public:
  PayloadSelector(const NetworkView& view, SenderAllowances& allowances)
      : view_{view}, allowances_{allowances}, hints_(view.context.chain.get_validator_count()) {}

  void record_hint(PeerIndex peer, AvailabilityHint hint);

  // `listed_digests` are the batches of the uncommitted ancestors, and those that the block lists anyway. A batch that
  // no quorum holds reserves its author's allowance.
  [[nodiscard]] std::vector<BatchReference> select_batches(DigestSet listed_digests, const BlockSpace& limit,
                                                           Instant now) const;
  // Among the first unlisted batches of the authors.
  [[nodiscard]] std::size_t get_largest_first_batch_bytes(const DigestSet& listed_digests, UnixTimeMs unix_ms) const;
  // Returns `batches` with the authors in a random order and each batch after its predecessor. Those whose predecessor
  // still waits or is awaited are left out. `listed_digests` are the batches of the uncommitted ancestors, and receive
  // the result.
  [[nodiscard]] std::vector<BatchReference> order_batches(
      std::vector<BatchReference> batches, DigestSet& listed_digests, std::mt19937_64& generator,
      const std::function<bool(const Hash&)>& is_predecessor_awaited, UnixTimeMs unix_ms) const;

 private:
  using HolderCounts = boost::unordered_flat_map<std::uint64_t, std::size_t>;

  struct Selection {
    HolderCounts holder_counts;
    DigestSet listed_digests;
    std::size_t optimistic_bytes = 0;
  };

  [[nodiscard]] HolderCounts count_holders() const;
  [[nodiscard]] bool is_live_candidate(const Hash& digest, UnixTimeMs unix_ms) const;
  [[nodiscard]] std::vector<BatchReference> add_eligible_batches(PeerIndex author, Selection& selection,
                                                                 Instant now) const;

  const NetworkView& view_;
  SenderAllowances& allowances_;
  std::vector<std::vector<std::uint64_t>> hints_;
};

}  // namespace furrow::mempool
