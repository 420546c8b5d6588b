#pragma once

#include "consensus/leader_schedule.h"
#include "liar/liar_context.h"

namespace furrow::liar {

// The behaviors that send extra messages in each round: proposals ahead of their parents' QCs, votes for some peers
// only, unneeded repairs, and hand-overs of honest leaders' terms.
class RoundLiar {
 public:
  explicit RoundLiar(LiarContext& context) : context_{context} {}

  void observe_envelope(const Envelope& envelope);
  // May replace the recipients of `message`, and those of its relays.
  void intercept_peer_message(Peers& peers, PeerMessage& message);

 private:
  void send_early_proposals(const BlockContent& parent, const Hash& parent_id);
  void send_repair_flood(const Proposal& proposal);
  [[nodiscard]] Peers list_next_honest_leaders() const;
  void exclude_next_leaders(Peers& peers, ConsensusPeerMessage& message) const;
  void claim_next_term(Term term) const;

  LiarContext& context_;
  consensus::LeaderSchedule schedule_{context_.chain};
  VoteData latest_vote_;
  Height flooded_height_;
};

}  // namespace furrow::liar
