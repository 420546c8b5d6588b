#pragma once

#include "crypto/signature.h"
#include "protocol/execution_header.h"
#include "protocol/genesis.h"

namespace furrow {

// As Demotion::validator: no block may name a successor before `until_term`.
inline constexpr PeerIndex kAnySuccessor = std::numeric_limits<PeerIndex>::max();
// As Demotion::validator, plus a validator's index: that validator is the successor for the term before `until_term`.
inline constexpr PeerIndex kNextSuccessorBase = 32'768;
static_assert(kNextSuccessorBase >= kMaxValidatorCount && kNextSuccessorBase + kMaxValidatorCount <= kAnySuccessor);
// As Demotion::validator, in the last entry: the block is a closing block or descends from one, whose height is in
// `until_term`.
inline constexpr PeerIndex kClosingMarker = kNextSuccessorBase - 1;

// What a vote signs. Every field is a function of the block and its ancestors, so honest votes for a block are equal.
struct VoteData {
  Height height;
  Hash block_id;
  PeerIndex proposer = 0;  // Who leads the rest of the term: the block's proposer, unless it hands that term over.
  std::vector<Demotion> demotions;
  // Present if a certificate for this block satisfies the commit rule: the header of the block that it commits.
  std::optional<ExecutionHeader> committed_header;
  FURROW_RECORD(VoteData, height, block_id, proposer, demotions, committed_header)

  [[nodiscard]] std::optional<Height> find_closing_height() const {
    if (demotions.empty() || demotions.back().validator != kClosingMarker) return std::nullopt;
    return Height{demotions.back().until_term.value};
  }
};

struct ValidatorSignature {
  PeerIndex signer = 0;
  Signature signature;
  FURROW_RECORD(ValidatorSignature, signer, signature)
};

// Exactly a quorum of votes, in ascending signer order. The genesis certificate has none.
struct QuorumCertificate {
  VoteData data;
  std::vector<ValidatorSignature> signatures;
  FURROW_RECORD(QuorumCertificate, data, signatures)

  // Whether it commits a closing block, and so ends its epoch.
  [[nodiscard]] bool is_closing() const {
    return data.committed_header && data.find_closing_height() == data.committed_header->height;
  }

  // The height that this certificate commits, or 0.
  [[nodiscard]] Height get_committed_height() const {
    return data.committed_header ? data.committed_header->height : Height{};
  }
};

struct TimeoutSignature {
  PeerIndex signer = 0;
  Height highest_qc_height;
  Signature signature;
  FURROW_RECORD(TimeoutSignature, signer, highest_qc_height, signature)
};

// Exactly a quorum of timeouts for `term`, in ascending signer order. It opens the next term.
struct TimeoutCertificate {
  Term term;
  std::vector<TimeoutSignature> signatures;
  FURROW_RECORD(TimeoutCertificate, term, signatures)

  [[nodiscard]] Height get_highest_qc_height() const;
};

// The digests that validators sign.
[[nodiscard]] Hash hash_proposal(const Chain& chain, Height height, const Hash& block_id);
[[nodiscard]] Hash hash_vote(const Chain& chain, const VoteData& data);
[[nodiscard]] Hash hash_timeout(const Chain& chain, Term term, Height highest_qc_height);
[[nodiscard]] Hash hash_hand_over(const Chain& chain, Term term, PeerIndex successor);
[[nodiscard]] Hash hash_leader_probe(const Chain& chain, Term term, PeerIndex leader);

// The certificate without signatures for the block on which the epoch of `chain` starts.
[[nodiscard]] QuorumCertificate make_genesis_certificate(const Chain& chain);

[[nodiscard]] Result<void> verify_certificate(const Chain& chain, const crypto::Verifier& verifier,
                                              const QuorumCertificate& certificate);
[[nodiscard]] Result<void> verify_certificate(const Chain& chain, const crypto::Verifier& verifier,
                                              const TimeoutCertificate& certificate);
// `signatures` must be exactly a quorum, in ascending signer order.
[[nodiscard]] Result<void> verify_quorum_signatures(const Chain& chain, const crypto::Verifier& verifier,
                                                    const std::vector<ValidatorSignature>& signatures,
                                                    const Hash& digest);

}  // namespace furrow
