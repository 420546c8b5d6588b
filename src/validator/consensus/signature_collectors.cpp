#include "consensus/signature_collectors.h"

namespace furrow::consensus {

void VoteCollector::start_height(Height height) {
  height_ = height;
  votes_.clear();
}

std::optional<QuorumCertificate> VoteCollector::add_vote(PeerIndex signer, const Vote& vote) {
  if (vote.data.height != height_ || !votes_.try_emplace(signer, vote).second) return std::nullopt;
  if (votes_.size() < chain_.get_quorum_size()) return std::nullopt;
  QuorumCertificate certificate{.data = vote.data};
  for (const auto& [voter, other] : votes_) {
    if (other.data == vote.data) certificate.signatures.push_back({voter, other.signature});
  }
  if (certificate.signatures.size() != chain_.get_quorum_size()) return std::nullopt;
  return certificate;
}

const Vote* VoteCollector::find_vote(PeerIndex signer, Height height) const {
  const auto entry = votes_.find(signer);
  return height == height_ && entry != votes_.end() ? &entry->second : nullptr;
}

std::optional<TimeoutCertificate> TimeoutCollector::add_timeout(PeerIndex signer, const Timeout& timeout) {
  if (timeout.term < term_) return std::nullopt;
  if (timeout.term > term_) signatures_.clear();
  term_ = timeout.term;
  const TimeoutSignature entry{signer, timeout.certificates.highest_qc.data.height, timeout.signature};
  if (!signatures_.try_emplace(signer, entry).second || signatures_.size() != chain_.get_quorum_size()) {
    return std::nullopt;
  }
  TimeoutCertificate certificate{.term = term_};
  for (const auto& [unused, signature] : signatures_) certificate.signatures.push_back(signature);
  return certificate;
}

}  // namespace furrow::consensus
