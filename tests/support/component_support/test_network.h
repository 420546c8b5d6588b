#pragma once

#include <functional>

#include "crypto/ed25519.h"
#include "protocol/consensus_records.h"

namespace furrow {

// A chain with the private keys of all its validators, so that a test can sign as any of them.
class TestNetwork {
 public:
  explicit TestNetwork(std::size_t validator_count, const std::function<void(Genesis&)>& adjust_genesis = {});

  [[nodiscard]] Signature sign_digest(PeerIndex signer, const Hash& digest) const {
    return signers[signer].sign_message(digest.bytes);
  }
  // Both are signed by the first quorum of validators.
  [[nodiscard]] QuorumCertificate certify_vote(const VoteData& data) const;
  [[nodiscard]] TimeoutCertificate certify_timeout(Term term, Height highest_qc_height) const;

  std::vector<crypto::Ed25519Signer> signers;
  Chain chain;
  std::unique_ptr<crypto::Verifier> verifier = crypto::make_ed25519_verifier();
};

}  // namespace furrow
