#pragma once

#include "consensus/certificates.h"
#include "consensus/leader_schedule.h"
#include "consensus/vote_refusal.h"

namespace furrow::consensus {

// A block signed by the leader of its height, with valid certificates that open that height and certify its parent.
// Only SafetyRules creates one.
class VerifiedProposal {
 public:
  [[nodiscard]] const Proposal& operator*() const { return proposal_; }
  [[nodiscard]] const Proposal* operator->() const { return &proposal_; }

 private:
  friend class SafetyRules;
  VerifiedProposal(Proposal proposal, UnixTimeMs arrival_time_ms)
      : proposal_{std::move(proposal)}, arrival_time_ms_{arrival_time_ms} {}

  Proposal proposal_;
  UnixTimeMs arrival_time_ms_;
};

// What a block extends. SafetyRules checks the links by digest.
struct Ancestry {
  ExecutionHeader committed;
  std::vector<Block> uncommitted;  // Parents first, ending with the block's parent.
};

// The commit rule: the id of the block that a certificate for `block` commits, if any.
[[nodiscard]] std::optional<Hash> find_block_to_commit(CommitRule rule, const BlockContent& block,
                                                       const BlockContent& parent);

// Removes what `record` holds of an epoch before that of `chain`. What limits the heights that it signs remains.
void reset_epoch_state(const Chain& chain, SafetyRecord& record);

// The only code that signs consensus messages, and the whole of the voting rule. A vote or timeout may leave the
// process only once the get_record() that followed its signing is durable.
class SafetyRules {
 public:
  // After a start, no vote or proposal is signed in at most this many terms, counting the current one.
  static constexpr std::uint64_t kAbstainedTermCount = 2;

  SafetyRules(const Chain& chain, PeerIndex self, const crypto::Signer& signer, const crypto::Verifier& verifier,
              RulesVersion max_rules_version = kRulesVersion);

  void load_record(SafetyRecord record);
  [[nodiscard]] const SafetyRecord& get_record() const { return record_; }
  // Reports that a record with this last_proposed_height is durable.
  void confirm_reservation(Height height) { durable_reserved_height_ = height; }

  [[nodiscard]] const Certificates& get_certificates() const { return record_.certificates; }
  [[nodiscard]] Height get_current_height() const { return get_opened_height(chain_, record_.certificates); }
  [[nodiscard]] Term get_current_term() const { return chain_.get_term(get_current_height()); }
  [[nodiscard]] const LeaderSchedule& get_schedule() const { return schedule_; }
  // `certificates` are verified.
  void adopt_certificates(const Certificates& certificates);

  // Call it after the chain has moved to a later epoch. `closing_height` ended the epoch that was current.
  void start_epoch(Height closing_height);
  // Whether the signer's key is this validator's in the current epoch. Otherwise the recovery must not finish.
  [[nodiscard]] bool is_member() const { return chain_.get_public_key(self_) == signer_.get_public_key(); }
  // Whether a certificate commits the epoch's closing block. No vote or proposal is signed then.
  [[nodiscard]] bool is_epoch_closed() const { return get_commit_certificate(record_.certificates).is_closing(); }

  // Applies the start-up rule, once the answers' certificates are adopted. Nothing is signed before it.
  void finish_recovery();
  // A quorum - 1 of the answers have a max_opened_term of at most `term`, so no forgotten signature is in a later one.
  void shorten_abstention(Term term);
  // Whether only the answers' max_opened_term forbids votes in this term or a later one. A faulty answer may have
  // raised it, so the query must be repeated.
  [[nodiscard]] bool is_abstention_extended() const {
    return max_forgotten_term_ >= std::max(get_current_term(), record_.first_signing_term);
  }
  // No certificate with this validator's signature opens a later term.
  [[nodiscard]] Term get_max_opened_term() const;
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  // The same, unless the query is only being repeated in a later epoch.
  [[nodiscard]] bool is_starting() const { return is_recovering_ && (recovery_end_term_ == Term{} || !is_member()); }
  // Whether the terms in which the start-up rule abstains have passed.
  [[nodiscard]] bool has_resumed_voting() const {
    return !is_recovering_ && get_current_term() >= recovery_end_term_ && get_current_term() > max_forgotten_term_;
  }
  // Whether a skip certificate has opened the current term. A timeout then needs the suspicions of a quorum.
  [[nodiscard]] bool is_term_opened_by_skip() const { return has_skip_certificate(chain_, record_.certificates); }
  // Whether a timeout, the start-up rule or a skip certificate forbids votes and proposals in the current term.
  [[nodiscard]] bool is_abstaining() const {
    return get_current_term() < record_.first_signing_term || get_current_term() <= max_forgotten_term_ ||
           is_term_opened_by_skip();
  }
  // The term to skip to, such that the next one is the last that earlier signatures make this validator abstain in.
  [[nodiscard]] std::optional<Term> find_skip_term() const;

  // A proposal needs no fsync of its own, because a durable record has reserved its whole term. A restart forfeits the
  // reservation. Votes and timeouts reserve the next term, so a leader rarely has to call this.
  void reserve_term(Term term);
  [[nodiscard]] bool is_term_reserved() const { return get_current_height() <= durable_reserved_height_; }
  [[nodiscard]] bool may_propose() const;
  // Sets the height, proposer and parent of `content`, and signs it. Requires may_propose() and is_term_reserved().
  [[nodiscard]] VerifiedProposal sign_proposal(BlockContent content, std::vector<Batch> inline_batches);
  // This validator's own block of the current height, if it has voted for that and may extend it before its QC exists.
  [[nodiscard]] const VoteData* find_early_parent() const;
  // Signs a child of find_early_parent(). The result has no certificates, and must be verified with its parent's QC.
  [[nodiscard]] Proposal sign_early_proposal(BlockContent content);

  // The three checks below make up the voting rule. They are public so that no work is spent on a block that fails.
  // `now_ms` is the earliest reading of this validator's clock at which a timely proposal can have been sent.
  [[nodiscard]] Result<VerifiedProposal, VoteRefusal> verify_proposal(Proposal proposal, UnixTimeMs now_ms) const;
  [[nodiscard]] Result<void, VoteRefusal> check_extension(const VerifiedProposal& proposal,
                                                          const Ancestry& ancestry) const;
  [[nodiscard]] Result<void, VoteRefusal> check_voting_state(const VerifiedProposal& proposal) const;
  // The reading of this validator's clock before which the block is too far in the future for a vote.
  [[nodiscard]] UnixTimeMs get_earliest_vote_time_ms(const BlockContent& block, const Ancestry& ancestry) const;
  // The block of find_block_to_commit(), or the closing block if that block descends from one.
  [[nodiscard]] std::optional<Hash> find_header_to_sign(const VerifiedProposal& proposal,
                                                        const Ancestry& ancestry) const;
  // `header` is the execution header of the block that find_header_to_sign() names.
  [[nodiscard]] Result<Vote, VoteRefusal> sign_vote(const VerifiedProposal& proposal, const Ancestry& ancestry,
                                                    const std::optional<ExecutionHeader>& header, UnixTimeMs now_ms);

  // Abstains for the rest of the current term. Requires !is_recovering().
  [[nodiscard]] Timeout sign_timeout();
  // Safety depends on none of these, so they need no durable record.
  [[nodiscard]] HandOver sign_hand_over(Term term, PeerIndex successor) const;
  [[nodiscard]] LeaderProbe sign_leader_probe(Term term, PeerIndex leader) const;
  [[nodiscard]] SkipRequest sign_skip_request(Term term) const;

 private:
  [[nodiscard]] bool has_epoch_qc() const {
    return record_.certificates.highest_qc.data.height > chain_.get_epoch().root_height;
  }
  [[nodiscard]] Proposal sign_block(BlockContent content, Height height, const VoteData& parent);
  [[nodiscard]] Result<void, VoteRefusal> check_successor(const Proposal& proposal) const;

  const Chain& chain_;
  PeerIndex self_;
  const crypto::Signer& signer_;
  const crypto::Verifier& verifier_;
  RulesVersion max_rules_version_;
  LeaderSchedule schedule_{chain_};
  SafetyRecord record_;
  bool is_recovering_ = true;
  // first_signing_term without the start-up rule: that of the loaded record, or the term after the latest timeout.
  Term min_signing_term_;
  // No signature of this epoch that this validator has forgotten is in this term or a later one.
  Term recovery_end_term_;
  // No forgotten signature of an earlier epoch is in a later term. It is set only by a recovery in an epoch without a
  // QC, whose terms can be below those. It is not stored, because a faulty answer can raise it without limit.
  std::optional<Term> max_forgotten_term_;
  Height durable_reserved_height_;
  // The last proposal. After a start it is unknown, and counts as being at the last reserved height.
  Height proposed_height_;
  Hash proposed_block_id_;
  std::optional<VoteData> voted_block_;
};

}  // namespace furrow::consensus
