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
  // Hashes the ids of all epochs. It thus determines the latest epoch's keys, which that epoch's id does not.
  [[nodiscard]] const Hash& get_history_id() const { return history_id_; }
  // The height above which every epoch has the latest epoch's validator keys.
  [[nodiscard]] Height get_last_rotation_height() const;
  // Whether a signer of `certificate`, which is valid, has another key in the latest epoch. A retired key can sign
  // anything, so only a hash chain to a later header proves such a certificate's header.
  [[nodiscard]] bool has_retired_signer(const QuorumCertificate& certificate) const;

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
  Hash history_id_;
};

[[nodiscard]] inline Hash extend_history_id(const Hash& history_id, const EpochProof& proof) {
  return hash_values(Domain::epoch_history, history_id, proof.block.get_digest());
}

}  // namespace furrow
