#include "consensus/certificate_broadcaster.h"

namespace furrow::consensus {
namespace {

constexpr Duration kProposalWait = std::chrono::milliseconds{25};

}  // namespace

void CertificateBroadcaster::schedule_broadcast(bool is_proposal_imminent, MonotonicTime now) {
  const Height height = replica_.safety.get_current_height();
  if (scheduled_height_ == height) return;
  scheduled_height_ = height;
  broadcast_ = {height, is_proposal_imminent ? now + kProposalWait : now};
}

void CertificateBroadcaster::advance(NextDeadline& deadline) {
  const Height height = replica_.safety.get_current_height();
  // A faulty next leader can form the QC of this validator's last block first, and show it to only some validators.
  const VoteData& certified = replica_.get_certified_block();
  const PeerIndex self = replica_.context.self;
  if ((certified.proposer == self || replica_.previous_leader == self) && certified.height + 1 == height &&
      broadcast_qc_height_ < certified.height && replica_.get_current_leader() != self &&
      deadline.poll_timer(replica_.height_start_time + replica_.rounds.get_round_bound() + 2 * kProposalWait)) {
    broadcast_qc_height_ = certified.height;
    replica_.broadcast_message(replica_.safety.get_certificates());
  }
  if (replica_.proposal) return;
  if (broadcast_ && broadcast_->height == height && deadline.poll_timer(broadcast_->time)) {
    broadcast_.reset();
    broadcast_qc_height_ = certified.height;
    forwarded_height_ = height;
    replica_.broadcast_message(replica_.safety.get_certificates());
  }
  // Otherwise faulty validators could hide the certificate that opens a term from its leader, and get that one demoted.
  // A leader that has handed over gets it too, because those who hold it no longer vote for its block.
  const PeerIndex leader = replica_.get_current_leader();
  const bool is_first_height = height == replica_.chain.get_first_height(replica_.safety.get_current_term());
  if ((is_first_height || leader != replica_.previous_leader) && forwarded_height_ != height &&
      deadline.poll_timer(replica_.height_start_time + kProposalWait)) {
    forwarded_height_ = height;
    std::vector<PeerIndex> peers{leader};
    if (!is_first_height) peers.push_back(replica_.previous_leader);
    std::erase_if(peers, [&](PeerIndex peer) { return !replica_.links.is_up(peer); });
    replica_.context.outbox.send_to_peers(peers, replica_.safety.get_certificates());
  }
}

}  // namespace furrow::consensus
