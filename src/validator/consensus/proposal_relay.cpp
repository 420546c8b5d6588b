#include "consensus/proposal_relay.h"

#include <cmath>

namespace furrow::consensus {

std::size_t get_relay_count(const Chain& chain) {
  return static_cast<std::size_t>(std::ceil(std::sqrt(chain.get_validator_count())));
}

std::size_t estimate_size_bytes(const Proposal& proposal) {
  const std::size_t signature_count =
      proposal.certificates.highest_qc.signatures.size() + proposal.hand_over_signatures.size();
  std::size_t size_bytes = proposal.block.get_encoded_size() + signature_count * Signature::size();
  for (const Batch& batch : proposal.inline_batches) size_bytes += batch.get_encoded_size();
  return size_bytes;
}

void ProposalRelay::forward_unverified(PeerIndex peer, const Proposal& proposal) {
  // The signatures of a QC that is already held are not checked, so invalid ones would go unnoticed. The size estimate
  // covers only the highest QC.
  const Certificates& certificates = proposal.certificates;
  const Height height = replica_.safety.get_current_height();
  if (certificates.highest_qc.data.height != height || proposal.block->height != height + 1 || certificates.commit_qc ||
      certificates.highest_tc) {
    return;
  }
  if (replica_.proposal && peer == replica_.get_next_proposer() && !faulty_leaders_.contains(peer))
    forward_verified(peer, proposal);
}

void ProposalRelay::record_invalid_proposal(PeerIndex peer, const BlockContent& block) {
  if (peer == block.proposer) faulty_leaders_.insert(peer);
}

void ProposalRelay::forward_verified(PeerIndex peer, const Proposal& proposal) {
  if (peer != proposal.block->proposer || proposal.block->height <= relayed_height_) return;
  relayed_height_ = proposal.block->height;
  if (proposal.senders.size() != replica_.chain.get_validator_count()) return;
  std::vector<PeerIndex> recipients = replica_.links.get_connected_peers();
  std::erase_if(recipients, [&](PeerIndex recipient) { return proposal.senders[recipient] != replica_.context.self; });
  if (recipients.empty() || recipients.size() > 2 * get_relay_count(replica_.chain)) return;
  if (estimate_size_bytes(proposal) > kMaxRelayedBytes) return;
  replica_.participation.sort_by_share(recipients);
  Proposal copy = proposal;
  copy.senders.clear();
  replica_.context.outbox.send_to_peers(recipients, std::move(copy));
}

}  // namespace furrow::consensus
