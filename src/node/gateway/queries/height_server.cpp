#include "gateway/queries/height_server.h"

namespace furrow::gateway {

void HeightServer::handle_consensus_status(const ConsensusStatus& status) {
  // An earlier process voted to commit only blocks below a certificate, which the disk or the start-up query restores.
  if (environment_.consensus.is_recovering) record_executed_height(status.certified_height);
}

HeightResponse HeightServer::get_own_heights(std::uint64_t poll_id) const {
  const Height committed_height = environment_.lag.get_chain_height();
  if (environment_.consensus.is_recovering) return {poll_id, committed_height};
  return {poll_id, committed_height, std::max(committed_height, executed_height_)};
}

void HeightServer::handle_request(PeerIndex peer, HeightRequest request) {
  if (!environment_.context.chain.is_validator(peer)) return answer_follower(peer, request);
  environment_.context.outbox.send_to_peer(peer, get_own_heights(request.poll_id));
}

void HeightServer::answer_follower(PeerIndex follower, HeightRequest request) {
  if (waiting_poll_counts_[follower] == kMaxWaitingPollsPerFollower) return;
  ++waiting_poll_counts_[follower];
  environment_.confirm_state(HeightPoller::Rule::quorum, [=, this](bool is_confirmed) {
    --waiting_poll_counts_[follower];
    HeightResponse response{request.poll_id};
    if (is_confirmed) response.committed_height = response.executed_height = environment_.get_committed_height();
    environment_.context.outbox.send_to_peer(follower, response);
  });
}

}  // namespace furrow::gateway
