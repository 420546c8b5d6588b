#include "consensus/proposal_repairer.h"

namespace furrow::consensus {
namespace {

// Each voter checks this many nearby peers, so a peer is checked by none with a probability of at most 2%.
constexpr std::size_t kCheckedPeerCount = 4;
// A nearby peer's round trip is at most the quorum's divided by this.
constexpr int kNearRoundTripDivisor = 3;
constexpr Duration kVoteSlack = std::chrono::milliseconds{10};

}  // namespace

ProposalRepairer::ProposalRepairer(const Replica& replica)
    : replica_{replica}, generator_{derive_secret(replica.context.random_seed, "nearby proposal repairs")} {}

void ProposalRepairer::schedule_repairs(const BlockContent& block, MonotonicTime now) {
  repairs_.clear();
  height_ = block.height;
  const DistanceTable& distances = replica_.distances;
  if (!distances.is_wide_area() || block.proposer == replica_.context.self) return;
  std::vector<PeerIndex> peers = replica_.links.get_connected_peers();
  std::erase_if(peers, [&](PeerIndex peer) {
    return peer == block.proposer ||
           distances.get_min_round_trip(peer) > replica_.links.get_quorum_round_trip() / kNearRoundTripDivisor;
  });
  std::ranges::shuffle(peers, generator_);
  peers.resize(std::min(peers.size(), kCheckedPeerCount));
  for (const PeerIndex peer : peers) repairs_.emplace(now + replica_.links.get_round_trip(peer) + kVoteSlack, peer);
}

std::vector<PeerIndex> ProposalRepairer::take_due_peers(NextDeadline& deadline) {
  if (height_ != replica_.safety.get_current_height()) repairs_.clear();
  std::erase_if(repairs_, [&](const auto& repair) { return replica_.votes.find_vote(repair.second, height_); });
  std::vector<PeerIndex> peers;
  while (!repairs_.empty() && deadline.poll_timer(repairs_.begin()->first)) {
    const PeerIndex peer = repairs_.extract(repairs_.begin()).mapped();
    if (!replica_.silence.find_missed_broadcast_time(peer)) peers.push_back(peer);
  }
  return peers;
}

}  // namespace furrow::consensus
