#pragma once

#include "consensus/certificate_spreader.h"
#include "consensus/proposal_sender.h"
#include "consensus/self_demotion.h"
#include "consensus/signature_collectors.h"

namespace furrow::consensus {

// The leader's role: proposes as soon as there is work or a block is due, and collects the votes, those for the
// previous term's last block included.
class Proposer {
 public:
  Proposer(Replica& replica, ProposalSender& sender, CertificateSpreader& spreader);

  void handle_selection(PayloadSelected selection) { selection_ = std::move(selection); }
  // `vote` is authentic.
  void handle_vote(PeerIndex signer, const Vote& vote, MonotonicTime now);
  // Returns the proposal, if it sent one.
  [[nodiscard]] std::optional<VerifiedProposal> advance(Instant now, NextDeadline& deadline);

 private:
  // The payload for a block on `branch`, once the mempool has answered.
  [[nodiscard]] std::optional<PayloadSelected> take_payload(const BlockTree::Branch& branch, NextDeadline& deadline);

  Replica& replica_;
  ProposalSender& sender_;
  CertificateSpreader& spreader_;
  VoteCollector votes_;
  SlowLeaderDetector slow_leader_detector_{replica_.chain};
  Height proposed_height_;
  DurationHistogram& round_duration_;
  std::optional<std::pair<Height, Hash>> requested_selection_;
  std::optional<PayloadSelected> selection_;
};

}  // namespace furrow::consensus
