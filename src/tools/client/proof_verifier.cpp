#include "client/proof_verifier.h"

namespace furrow::client {

namespace {

template <typename T>
void insert_bounded(std::map<Height, T>& cache, Height height, const T& value) {
  cache.try_emplace(height, value);
  if (cache.size() > ProofVerifier::kMaxCachedHeights) cache.erase(cache.begin());
}

std::size_t count_current_signers(const EpochHistory& epochs, const QuorumCertificate& certificate) {
  const auto& validators = epochs.find_chain(certificate.get_committed_height()).get_genesis().validators;
  const auto& latest_validators = epochs.get_latest_chain().get_genesis().validators;
  return static_cast<std::size_t>(std::ranges::count_if(certificate.signatures, [&](const ValidatorSignature& entry) {
    return validators.at(entry.signer).public_key == latest_validators.at(entry.signer).public_key;
  }));
}

// Accepts `known_signatures`, which are valid for the same message and sorted by signer, without a check.
class IncrementalVerifier final : public crypto::Verifier {
 public:
  IncrementalVerifier(const crypto::Verifier& verifier, const QuorumCertificate& certificate,
                      std::span<const ValidatorSignature> known_signatures)
      : verifier_{verifier}, certificate_{certificate}, known_signatures_{known_signatures} {}

  // `checks` are those of the certificate's signatures, in their order.
  void verify_signatures(std::span<crypto::SignatureCheck> checks) const override {
    for (std::size_t index = 0; index < checks.size(); ++index) {
      const ValidatorSignature& entry = certificate_.signatures[index];
      const auto known = std::ranges::lower_bound(known_signatures_, entry.signer, {}, &ValidatorSignature::signer);
      checks[index].is_valid = known != known_signatures_.end() && *known == entry;
      if (!checks[index].is_valid) verifier_.verify_signatures(checks.subspan(index, 1));
    }
  }

 private:
  const crypto::Verifier& verifier_;
  const QuorumCertificate& certificate_;
  std::span<const ValidatorSignature> known_signatures_;
};

}  // namespace

ProofVerifier::ProofVerifier(Chain chain, std::optional<TrustedEpoch> trusted_epoch,
                             std::unique_ptr<crypto::Verifier> signature_verifier)
    : chain_{std::move(chain)},
      trusted_epoch_{std::move(trusted_epoch)},
      signature_verifier_{std::move(signature_verifier)},
      is_trusted_epoch_missing_{trusted_epoch_ && trusted_epoch_->id != chain_.get_id()} {}

std::shared_ptr<const EpochHistory> ProofVerifier::get_epochs() const {
  const std::scoped_lock lock{mutex_};
  return epochs_;
}

Result<void> ProofVerifier::add_epoch_proofs(EpochNumber first_number, std::vector<EpochProof> proofs) {
  const std::scoped_lock lock{mutex_};
  auto epochs = std::make_shared<EpochHistory>(*epochs_);
  for (std::size_t index = epochs->get_latest_number() - first_number; index < proofs.size(); ++index)
    FURROW_RETURN_IF_ERROR(epochs->add_proof(*signature_verifier_, std::move(proofs[index])));
  epochs_ = std::move(epochs);
  signed_votes_.clear();  // A height can now belong to a later epoch.
  return {};
}

const TrustedEpoch* ProofVerifier::find_missing_epoch() const {
  const std::scoped_lock lock{mutex_};
  return is_trusted_epoch_missing_ ? &*trusted_epoch_ : nullptr;
}

void ProofVerifier::adopt_trusted_epochs(std::shared_ptr<const EpochHistory> epochs) {
  const std::scoped_lock lock{mutex_};
  if (std::exchange(is_trusted_epoch_missing_, false)) trusted_epochs_ = epochs_ = std::move(epochs);
}

Result<void> ProofVerifier::check_trusted_epoch() const {
  if (const TrustedEpoch* const epoch = find_missing_epoch()) {
    return make_error(
        "no epoch proofs lead to the trusted epoch {}; an epoch_id needs equal proofs from {} endpoints, a history_id "
        "only from one",
        epoch->id, chain_.get_max_faulty_count() + 1);
  }
  return {};
}

Result<void> ProofVerifier::verify_signatures(const QuorumCertificate& certificate) {
  FURROW_RETURN_IF_ERROR(check_trusted_epoch());
  const std::scoped_lock lock{mutex_};
  const auto known = signed_votes_.find(certificate.data.height);
  if (known == signed_votes_.end() || known->second.data != certificate.data) {
    FURROW_RETURN_IF_ERROR(epochs_->verify_commit_certificate(*signature_verifier_, certificate));
    insert_bounded(signed_votes_, certificate.data.height, certificate);
    return {};
  }
  std::vector<ValidatorSignature>& signatures = known->second.signatures;
  const IncrementalVerifier verifier{*signature_verifier_, certificate, signatures};
  FURROW_RETURN_IF_ERROR(epochs_->verify_commit_certificate(verifier, certificate));
  std::vector<ValidatorSignature> all_signatures;
  std::ranges::set_union(signatures, certificate.signatures, std::back_inserter(all_signatures), {},
                         &ValidatorSignature::signer, &ValidatorSignature::signer);
  signatures = std::move(all_signatures);
  return {};
}

Result<void> ProofVerifier::verify_certificate(const QuorumCertificate& certificate) {
  FURROW_RETURN_IF_ERROR(verify_signatures(certificate));
  const std::optional<ExecutionHeader>& header = certificate.data.committed_header;
  const std::scoped_lock lock{mutex_};
  const bool needs_link = trusted_epochs_->has_retired_signer(certificate) ||
                          count_current_signers(*epochs_, certificate) <= chain_.get_max_faulty_count();
  if (!needs_link || (header && linked_headers_.contains(*header))) return {};
  return make_error("a retired key has signed height {}, and no headers link that to epoch {}",
                    certificate.get_committed_height(), epochs_->get_latest_number());
}

Result<ExecutionHeader> ProofVerifier::verify_finality(const FinalityProof& proof) {
  auto header = verify_header_chain(proof);
  if (!header) return header;
  FURROW_RETURN_IF_ERROR(verify_certificate(proof.certificate));
  const std::scoped_lock lock{mutex_};
  if (const auto known = proven_headers_.find(header->height);
      known != proven_headers_.end() && known->second != *header) {
    conflicting_height_ = conflicting_height_.value_or(header->height);
    return make_error("two different headers are certified for height {}", header->height);
  }
  insert_bounded(proven_headers_, header->height, *header);
  return header;
}

std::optional<Height> ProofVerifier::get_conflicting_height() const {
  const std::scoped_lock lock{mutex_};
  return conflicting_height_;
}

std::optional<ExecutionHeader> ProofVerifier::find_highest_proven_header() const {
  const std::scoped_lock lock{mutex_};
  return proven_headers_.empty() ? std::nullopt : std::optional{proven_headers_.rbegin()->second};
}

std::size_t ProofVerifier::get_cached_height_count() const {
  const std::scoped_lock lock{mutex_};
  return std::max(signed_votes_.size(), proven_headers_.size());
}

}  // namespace furrow::client
