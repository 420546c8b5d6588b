#include "consensus/safety_rules.h"

namespace furrow::consensus {

std::optional<Hash> find_block_to_commit(CommitRule rule, const BlockContent& block, const BlockContent& parent) {
  if (block.height != parent.height + 1) return std::nullopt;
  if (rule == CommitRule::two_chain) return block.parent_id;
  if (parent.height != parent.parent_height + 1 || parent.parent_height == Height{}) return std::nullopt;
  return parent.parent_id;
}

SafetyRules::SafetyRules(const Chain& chain, const crypto::Signer& signer)
    : chain_{chain}, signer_{signer}, record_{.certificates = {.highest_qc = make_genesis_certificate(chain)}} {}

void SafetyRules::load_record(SafetyRecord record) {
  merge_certificates(chain_, record.certificates, record_.certificates);
  record_ = std::move(record);
  record_.statement.reset();
}

void SafetyRules::adopt_certificates(const Certificates& certificates) {
  merge_certificates(chain_, record_.certificates, certificates);
}

void SafetyRules::finish_recovery() {
  // A forgotten vote was opened by a certificate that an honest answerer signed. That answerer holds the certificate
  // before it, so the vote was in the current term or the next, and its lock was at most the highest QC.
  record_.first_signing_term = std::max(record_.first_signing_term, get_current_term() + 2);
  record_.locked_height = std::max(record_.locked_height, record_.certificates.highest_qc.data.height);
  is_recovering_ = false;
}

bool SafetyRules::may_sign_at(Height height) const {
  return !is_recovering_ && height == get_current_height() && !has_given_up_term();
}

bool SafetyRules::reserve_proposal() {
  const Height height = get_current_height();
  if (!may_sign_at(height) || height <= record_.last_proposed_height) return false;
  record_.last_proposed_height = height;
  record_.statement.reset();
  reserved_height_ = height;
  return true;
}

std::optional<Signature> SafetyRules::sign_proposal(const Block& block) {
  if (!may_sign_at(block->height) || reserved_height_ != block->height) return std::nullopt;
  reserved_height_.reset();
  const Signature signature = signer_.sign_message(hash_proposal(chain_, block->height, block.get_digest()).bytes);
  record_.statement = SignedBlockId{block->height, block.get_digest(), signature};
  return signature;
}

bool SafetyRules::may_vote(const BlockContent& block) const {
  return may_sign_at(block.height) && block.height > record_.last_voted_height &&
         block.parent_height >= record_.locked_height;
}

std::optional<Vote> SafetyRules::sign_vote(const BlockContent& block, Height grandparent_height, VoteData data) {
  if (!may_vote(block)) return std::nullopt;
  record_.last_voted_height = block.height;
  record_.locked_height = std::max(record_.locked_height, grandparent_height);
  const Signature signature = signer_.sign_message(hash_vote(chain_, data).bytes);
  Vote vote{std::move(data), signature};
  record_.statement = vote;
  return vote;
}

std::optional<Timeout> SafetyRules::sign_timeout() {
  if (is_recovering_) return std::nullopt;
  const Term term = get_current_term();
  record_.first_signing_term = std::max(record_.first_signing_term, term + 1);
  record_.statement.reset();
  const Hash digest = hash_timeout(chain_, term, record_.certificates.highest_qc.data.height);
  return Timeout{term, record_.certificates, signer_.sign_message(digest.bytes)};
}

}  // namespace furrow::consensus
