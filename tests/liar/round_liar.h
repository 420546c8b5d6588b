#pragma once

#include "liar/liar_context.h"

namespace furrow::liar {

// The behaviors that send extra messages in each round: proposals ahead of their parents' QCs, votes for some peers
// only, and unneeded repairs.
class RoundLiar {
 public:
  explicit RoundLiar(LiarContext& context) : context_{context} {}

  void observe_envelope(const Envelope& envelope);
  // May replace the recipients of `message`.
  void intercept_peer_message(Peers& peers, const PeerMessage& message);

 private:
  void send_early_proposals(const BlockContent& parent, const Hash& parent_id);
  void send_repair_flood(const Proposal& proposal);

  LiarContext& context_;
  Height flooded_height_;
};

}  // namespace furrow::liar
