#pragma once

#include "protocol/block.h"

namespace furrow {

// The configuration of every epoch from 0 to the latest known one, and the proofs that link them. A copy shares the
// epochs, and references to them stay valid while any copy exists.
class EpochHistory {
 public:
  explicit EpochHistory(const Chain& genesis_chain);

  [[nodiscard]] EpochNumber get_latest_number() const { return chains_.size() - 1; }
  [[nodiscard]] const Chain& get_latest_chain() const { return *chains_.back(); }
  [[nodiscard]] const Chain& get_chain(EpochNumber number) const { return *chains_.at(number); }
  // The proof that ends the epoch `number`, which is not the latest.
  [[nodiscard]] const EpochProof& get_proof(EpochNumber number) const { return *proofs_.at(number); }
  // The proofs that end `first_number` and the later epochs, until they total `target_bytes`.
  [[nodiscard]] std::vector<EpochProof> list_proofs(EpochNumber first_number,
                                                    std::size_t target_bytes = SIZE_MAX) const;
  // The epoch whose validators commit the block at `height`, unless an unknown epoch has started below it.
  [[nodiscard]] const Chain& find_chain(Height height) const;
  // The index of `public_key` in the last epoch in which it is a validator's.
  [[nodiscard]] std::optional<PeerIndex> find_validator(const PublicKey& public_key) const;
  [[nodiscard]] bool contains_epoch(const Hash& epoch_id) const;

  // Verifies `certificate` against the epoch of the height that it commits.
  [[nodiscard]] Result<void> verify_commit_certificate(const crypto::Verifier& verifier,
                                                       const QuorumCertificate& certificate) const;

  // Ends the latest epoch with the untrusted `proof`. An error changes nothing.
  [[nodiscard]] Result<void> add_proof(const crypto::Verifier& verifier, EpochProof proof);
  // The same for a proof whose certificate is known to be valid.
  [[nodiscard]] Result<void> add_certified_proof(EpochProof proof);

 private:
  std::vector<std::shared_ptr<const Chain>> chains_;
  std::vector<std::shared_ptr<const EpochProof>> proofs_;
};

}  // namespace furrow
