#pragma once

#include "consensus/certificates.h"

namespace furrow::consensus {

// The id of the block that a certificate for `block` commits, if any. `parent` is the block's parent.
[[nodiscard]] std::optional<Hash> find_block_to_commit(CommitRule rule, const BlockContent& block,
                                                       const BlockContent& parent);

// The only code that signs consensus messages. A vote or timeout may leave the process only once the get_record() that
// followed its signing is durable; a proposal, only once the record that followed its reservation is.
class SafetyRules {
 public:
  SafetyRules(const Chain& chain, const crypto::Signer& signer);

  void load_record(SafetyRecord record);
  [[nodiscard]] const SafetyRecord& get_record() const { return record_; }
  [[nodiscard]] const Certificates& get_certificates() const { return record_.certificates; }
  [[nodiscard]] Height get_current_height() const { return get_opened_height(chain_, record_.certificates); }
  [[nodiscard]] Term get_current_term() const { return chain_.get_term(get_current_height()); }

  // `certificates` are verified.
  void adopt_certificates(const Certificates& certificates);

  // Applies the start-up rule, once the answers' certificates are adopted. Nothing is signed before it.
  void finish_recovery();
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  // Whether the current term has been given up, by a timeout or by the start-up rule.
  [[nodiscard]] bool has_given_up_term() const { return get_current_term() < record_.first_signing_term; }

  // Claims the current height for one proposal. The claim is persisted ahead of the block's scheduled time, which takes
  // the fsync off the path between choosing batches and sending the block. A restart forfeits it.
  [[nodiscard]] bool reserve_proposal();
  [[nodiscard]] std::optional<Signature> sign_proposal(const Block& block);

  // `block` is from a valid proposal by the leader of its height.
  [[nodiscard]] bool may_vote(const BlockContent& block) const;
  // `data` describes `block`. `grandparent_height` is the parent_height of its parent.
  [[nodiscard]] std::optional<Vote> sign_vote(const BlockContent& block, Height grandparent_height, VoteData data);

  // Gives up the rest of the current term.
  [[nodiscard]] std::optional<Timeout> sign_timeout();

 private:
  [[nodiscard]] bool may_sign_at(Height height) const;

  const Chain& chain_;
  const crypto::Signer& signer_;
  SafetyRecord record_;
  bool is_recovering_ = true;
  std::optional<Height> reserved_height_;
};

}  // namespace furrow::consensus
