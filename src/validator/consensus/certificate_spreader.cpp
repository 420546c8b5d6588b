#include "consensus/certificate_spreader.h"

namespace furrow::consensus {
namespace {

constexpr Duration kProposalWait = std::chrono::milliseconds{25};

}  // namespace

void CertificateSpreader::schedule_broadcast(bool is_proposal_imminent, MonotonicTime now) {
  const Height height = replica_.safety.get_current_height();
  if (scheduled_height_ == height) return;
  scheduled_height_ = height;
  broadcast_ = {height, is_proposal_imminent ? now + kProposalWait : now};
}

void CertificateSpreader::advance(NextDeadline& deadline) {
  const Height height = replica_.safety.get_current_height();
  // A faulty successor can form the last QC of this validator's term first, and show it to only some validators.
  const VoteData& certified = replica_.get_certified_block();
  const PeerIndex self = replica_.context.self;
  if (certified.proposer == self && certified.height + 1 == height && broadcast_qc_height_ < certified.height &&
      replica_.get_current_leader() != self &&
      deadline.poll_timer(replica_.height_start_time + replica_.rounds.get_round_bound() + 2 * kProposalWait)) {
    broadcast_qc_height_ = certified.height;
    replica_.broadcast_message(replica_.safety.get_certificates());
  }
  if (replica_.proposal_arrival_time) return;
  if (broadcast_ && broadcast_->height == height && deadline.poll_timer(broadcast_->time)) {
    broadcast_.reset();
    broadcast_qc_height_ = certified.height;
    forwarded_height_ = height;
    replica_.broadcast_message(replica_.safety.get_certificates());
  }
  // Otherwise faulty validators could hide the certificate that opens a term from its leader, and get that one demoted.
  const bool is_first_height = height == replica_.chain.get_first_height(replica_.safety.get_current_term());
  if (is_first_height && forwarded_height_ != height &&
      deadline.poll_timer(replica_.height_start_time + kProposalWait)) {
    forwarded_height_ = height;
    if (const PeerIndex leader = replica_.get_current_leader(); replica_.links.is_up(leader)) {
      replica_.context.outbox.send_to_peer(leader, replica_.safety.get_certificates());
    }
  }
}

}  // namespace furrow::consensus
