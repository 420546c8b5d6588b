#pragma once

#include "consensus/replica.h"
#include "consensus/signature_collectors.h"

namespace furrow::consensus {

// The leader's role: proposes on schedule, collects its own votes and broadcasts each certificate at once.
class Proposer {
 public:
  explicit Proposer(Replica& replica);

  void handle_selection(PayloadSelected selection) { selection_ = std::move(selection); }
  // `vote` is authentic.
  void handle_vote(PeerIndex signer, const Vote& vote, MonotonicTime now);
  // Returns the proposal, if it broadcast one.
  [[nodiscard]] std::optional<Proposal> advance(Instant now, NextDeadline& deadline);

 private:
  [[nodiscard]] std::optional<Proposal> try_propose(Instant now, NextDeadline& deadline);
  // The payload for a block on `branch`, once the block is due and the mempool has answered.
  [[nodiscard]] std::optional<std::vector<BatchReference>> take_payload(const BlockTree::Branch& branch,
                                                                        NextDeadline& deadline);

  Replica& replica_;
  VoteCollector votes_;
  DurationHistogram& round_duration_;
  // The height whose reservation is durable and whose block has not been sent.
  std::optional<Height> reserved_height_;
  std::optional<std::pair<Height, Hash>> requested_selection_;
  std::optional<PayloadSelected> selection_;
  MonotonicTime proposal_time_;
  std::optional<MonotonicTime> certificate_broadcast_time_;
};

}  // namespace furrow::consensus
