#pragma once

#include <set>

#include "consensus/replica.h"

namespace furrow::consensus {

// A relay spends its own byte rate at each recipient, so a faulty leader must not be able to give it more.
inline constexpr std::size_t kMaxRelayedBytes = 288 * kKibibyte;
static_assert(kMaxInlineBytes < kMaxRelayedBytes && kMaxRelayedBytes < kMaxControlMessageBytes);

// The number of relays of a proposal. Each has at most twice as many recipients.
[[nodiscard]] std::size_t get_relay_count(const Chain& chain);
[[nodiscard]] std::size_t estimate_size_bytes(const Proposal& proposal);

// Forwards at most one proposal per height, which came from its leader, to the recipients that the leader named.
class ProposalRelay {
 public:
  explicit ProposalRelay(const Replica& replica) : replica_{replica} {}

  // Forwards the proposal if `peer` leads the next height, and has never sent an invalid one.
  void forward_unverified(PeerIndex peer, const Proposal& proposal);
  void record_invalid_proposal(PeerIndex peer, const BlockContent& block);
  // `proposal` is of the first valid block of the current height.
  void forward_verified(PeerIndex peer, const Proposal& proposal);

 private:
  const Replica& replica_;
  Height relayed_height_;
  std::set<PeerIndex> faulty_leaders_;
};

}  // namespace furrow::consensus
