#include "consensus/signature_collectors.h"

namespace furrow::consensus {

std::optional<QuorumCertificate> VoteCollector::add_vote(PeerIndex signer, const Vote& vote) {
  if (votes_[signer] && votes_[signer]->data.height >= vote.data.height) return std::nullopt;
  if (previous_votes_[signer]) {
    const auto count = vote_counts_.find(make_block_key(previous_votes_[signer]->data));
    if (--count->second == 0) vote_counts_.erase(count);
  }
  previous_votes_[signer] = std::exchange(votes_[signer], vote);
  if (++vote_counts_[make_block_key(vote.data)] < chain_.get_quorum_size()) return std::nullopt;
  QuorumCertificate certificate{.data = vote.data};
  for (PeerIndex voter = 0; chain_.is_validator(voter); ++voter) {
    const Vote* const other = find_vote(voter, vote.data.height);
    if (other != nullptr && other->data == vote.data) certificate.signatures.push_back({voter, other->signature});
  }
  if (certificate.signatures.size() != chain_.get_quorum_size()) return std::nullopt;
  return certificate;
}

void VoteCollector::clear_votes() {
  std::ranges::fill(votes_, std::nullopt);
  std::ranges::fill(previous_votes_, std::nullopt);
  vote_counts_.clear();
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
  const auto begin = vote_counts_.lower_bound({block->height, block->proposer, {}});
  const auto end = vote_counts_.lower_bound({block->height, static_cast<PeerIndex>(block->proposer + 1), {}});
  std::size_t total_count = 0;
  for (const auto& [key, count] : std::ranges::subrange{begin, end})
    total_count += std::get<Hash>(key) == block.get_digest() ? 0 : count;
  return total_count;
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
