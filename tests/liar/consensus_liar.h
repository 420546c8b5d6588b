#pragma once

#include <deque>

#include "consensus/leader_schedule.h"
#include "liar/liar_context.h"

namespace furrow::liar {

// The behaviors of a lying leader and voter. Beside the honest consensus component's chain it can drive a fork of its
// own: it collects the votes, forms the certificates and extends the fork to the end of the term.
class ConsensusLiar {
 public:
  explicit ConsensusLiar(LiarContext& context);

  // Sees a message between two components and may change it.
  void intercept_envelope(Envelope& envelope);
  void send_message(Peers peers, ConsensusPeerMessage message);

 private:
  struct Fork {
    Proposal tip;
    // The next block keeps the tip's parent instead of extending the tip.
    bool is_parent_fixed = false;
    std::map<Hash, std::map<PeerIndex, Signature>> votes;  // By hash_vote.
  };

  void send_falsified(const Peers& peers, Proposal proposal);
  void send_falsified(const Peers& peers, Vote vote);
  void send_falsified(const Peers& peers, Timeout timeout);
  void send_falsified(const Peers& peers, Certificates certificates);
  void send_falsified(const Peers& peers, CertificateAnswer answer);
  void send_falsified(const Peers& peers, auto message) { context_.outbox.send_to_peers(peers, std::move(message)); }

  // Returns whether `proposal`, this validator's own, has been replaced or dropped.
  void hand_over_accomplice_term(Term term);
  [[nodiscard]] bool affects_next_leader(const Proposal& proposal) const;
  [[nodiscard]] bool abuse_hand_over(const Proposal& proposal);
  void send_equivocation(Peers peers, const Proposal& proposal);
  void send_on_stale_parent(const Peers& peers, const Proposal& proposal);
  void send_fork_tip(const Peers& peers, Proposal proposal, bool is_parent_fixed);
  void handle_vote(PeerIndex peer, const Vote& vote);
  void extend_fork(QuorumCertificate certificate);
  [[nodiscard]] Certificates draw_stale_certificates();

  LiarContext& context_;
  std::deque<QuorumCertificate> recent_certificates_;  // The genesis certificate first.
  std::optional<Fork> fork_;
  consensus::LeaderSchedule schedule_{context_.chain};
  Height hand_over_height_;  // The latest for which a hand-over was considered.
  std::optional<QuorumCertificate> hidden_hand_over_;
  Hash last_supported_block_id_;
};

}  // namespace furrow::liar
