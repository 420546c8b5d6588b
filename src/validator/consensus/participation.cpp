#include "consensus/participation.h"

namespace furrow::consensus {

void Participation::record_certificate(const QuorumCertificate& certificate) {
  constexpr double kCertificateWeight = 1.0 / 32;
  const double average_share =
      static_cast<double>(chain_.get_quorum_size()) / static_cast<double>(chain_.get_validator_count());
  for (double& share : relative_shares_) share *= 1 - kCertificateWeight;
  latest_signers_.clear();
  for (const ValidatorSignature& signature : certificate.signatures) {
    relative_shares_[signature.signer] += kCertificateWeight / average_share;
    latest_signers_.push_back(signature.signer);
  }
}

std::vector<PeerIndex> Participation::list_fastest_peers(const LinkTable& links) const {
  std::vector<PeerIndex> peers = latest_signers_;
  std::erase_if(peers, [&](PeerIndex peer) { return !links.is_up(peer); });
  sort_by_share(peers);
  return peers;
}

void Participation::sort_by_share(std::span<PeerIndex> peers) const {
  std::ranges::stable_sort(peers, std::greater{}, [&](PeerIndex peer) { return get_relative_share(peer); });
}

}  // namespace furrow::consensus
