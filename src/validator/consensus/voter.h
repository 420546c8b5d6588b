#pragma once

#include "consensus/replica.h"

namespace furrow::consensus {

// Follows the current height's proposal, or else the highest certified block, and votes when the rules allow.
class Voter {
 public:
  // `on_durable_vote` receives each vote, and the leader that it is for, once it may leave the process.
  using VoteHandler = std::function<void(PeerIndex leader, const Vote& vote, MonotonicTime now)>;

  Voter(Replica& replica, VoteHandler on_durable_vote);

  // `proposal` is authentic and its certificates have been adopted.
  void handle_proposal(const Proposal& proposal, Instant now);
  // Returns the branch that is being followed.
  BlockTree::Branch advance(Instant now, NextDeadline& deadline);

  [[nodiscard]] bool has_current_proposal() const { return proposal_height_ == replica_.safety.get_current_height(); }

 private:
  struct Candidate {
    Block block;
    std::vector<Demotion> demotions;
    MonotonicTime arrival_time;
  };

  [[nodiscard]] bool is_valid_extension(const BlockTree::Branch& branch) const;
  void vote_when_executed(const BlockTree::Branch& branch, MonotonicTime now);

  Replica& replica_;
  VoteHandler on_durable_vote_;
  DurationHistogram& vote_delay_;
  // Only a height's first proposal is considered.
  Height proposal_height_;
  std::optional<Candidate> candidate_;
};

}  // namespace furrow::consensus
