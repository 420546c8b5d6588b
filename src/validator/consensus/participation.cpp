#include "consensus/participation.h"

#include "consensus/leader_schedule.h"

namespace furrow::consensus {

Participation::Participation(const Chain& chain) : chain_{chain}, entries_(chain.get_validator_count()) {}

void Participation::record_certificate(const QuorumCertificate& certificate, MonotonicTime now) {
  constexpr double kCertificateWeight = 1.0 / 32;
  const double average_share = static_cast<double>(chain_.get_quorum_size()) / static_cast<double>(entries_.size());
  const bool are_votes_broadcast = count_demoted_validators(certificate.data.demotions) > 0;
  certificate_time_ = now;
  for (Entry& entry : entries_) {
    entry.relative_share *= 1 - kCertificateWeight;
    entry.has_signed_latest = false;
    ++entry.certificate_count;
    if (!are_votes_broadcast || !were_votes_broadcast_) entry.activity_time = now;
  }
  were_votes_broadcast_ = are_votes_broadcast;
  for (const ValidatorSignature& signature : certificate.signatures) {
    entries_[signature.signer].relative_share += kCertificateWeight / average_share;
    entries_[signature.signer].has_signed_latest = true;
    record_activity(signature.signer, now);
  }
}

void Participation::record_activity(PeerIndex validator, MonotonicTime now) {
  entries_[validator].certificate_count = 0;
  entries_[validator].activity_time = now;
}

std::vector<PeerIndex> Participation::list_fastest_peers(const LinkTable& links) const {
  std::vector<PeerIndex> peers = links.get_connected_peers();
  std::erase_if(peers, [&](PeerIndex peer) { return !entries_[peer].has_signed_latest; });
  std::ranges::stable_sort(peers, std::greater{}, [&](PeerIndex peer) { return get_relative_share(peer); });
  return peers;
}

bool Participation::is_silent(PeerIndex validator) const {
  const Entry& entry = entries_[validator];
  return entry.certificate_count >= kSilentCertificateCount &&
         certificate_time_ >= entry.activity_time + kSilenceTimeout;
}

}  // namespace furrow::consensus
