#include "consensus/signature_collectors.h"

namespace furrow::consensus {

std::optional<QuorumCertificate> VoteCollector::add_vote(PeerIndex signer, const Vote& vote) {
  if (votes_[signer] && votes_[signer]->data.height >= vote.data.height) return std::nullopt;
  previous_votes_[signer] = std::exchange(votes_[signer], vote);
  std::vector<std::pair<PeerIndex, const Vote*>> counted;
  counted.reserve(votes_.size());
  for (PeerIndex voter = 0; chain_.is_validator(voter); ++voter) {
    if (const Vote* other = find_vote(voter, vote.data.height)) counted.emplace_back(voter, other);
  }
  if (counted.size() < chain_.get_quorum_size()) return std::nullopt;
  std::erase_if(counted, [&](const auto& entry) { return entry.second->data != vote.data; });
  if (counted.size() != chain_.get_quorum_size()) return std::nullopt;
  QuorumCertificate certificate{.data = vote.data};
  for (const auto& [voter, equal_vote] : counted) certificate.signatures.push_back({voter, equal_vote->signature});
  return certificate;
}

const Vote* VoteCollector::find_vote(PeerIndex signer, Height height) const {
  for (const std::optional<Vote>* vote : {&votes_[signer], &previous_votes_[signer]}) {
    if (*vote && (*vote)->data.height == height) return &**vote;
  }
  return nullptr;
}

bool VoteCollector::has_different_votes(Height height) const {
  const VoteData* first = nullptr;
  for (const std::optional<Vote>& vote : votes_) {
    if (!vote || vote->data.height < height) continue;
    if (first == nullptr) first = &vote->data;
    if (vote->data != *first) return true;
  }
  return false;
}

std::size_t VoteCollector::count_sibling_votes(const Block& block) const {
  return std::ranges::count_if(votes_, [&](const std::optional<Vote>& vote) {
    return vote && vote->data.height == block->height && vote->data.proposer == block->proposer &&
           vote->data.block_id != block.get_digest();
  });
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
