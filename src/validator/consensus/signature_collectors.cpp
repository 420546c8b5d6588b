#include "consensus/signature_collectors.h"

namespace furrow::consensus {

std::optional<QuorumCertificate> VoteCollector::add_vote(PeerIndex signer, const Vote& vote) {
  if (votes_[signer] && votes_[signer]->data.height >= vote.data.height) return std::nullopt;
  votes_[signer] = vote;
  const auto is_equal = [&](const std::optional<Vote>& other) { return other && other->data == vote.data; };
  if (std::cmp_not_equal(std::ranges::count_if(votes_, is_equal), chain_.get_quorum_size())) return std::nullopt;
  QuorumCertificate certificate{.data = vote.data};
  for (PeerIndex voter = 0; chain_.is_validator(voter); ++voter) {
    if (is_equal(votes_[voter])) certificate.signatures.push_back({voter, votes_[voter]->signature});
  }
  return certificate;
}

const Vote* VoteCollector::find_vote(PeerIndex signer, Height height) const {
  return votes_[signer] && votes_[signer]->data.height == height ? &*votes_[signer] : nullptr;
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
