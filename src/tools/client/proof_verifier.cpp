#include "client/proof_verifier.h"

#include "crypto/ed25519.h"

namespace furrow::client {
namespace {

template <typename T>
void insert_bounded(std::map<Height, T>& cache, const T& value) {
  cache.try_emplace(value.height, value);
  if (cache.size() > ProofVerifier::kMaxCachedHeights) cache.erase(cache.begin());
}

}  // namespace

ProofVerifier::ProofVerifier(Chain chain, std::optional<Hash> trusted_epoch_id)
    : chain_{std::move(chain)},
      signature_verifier_{crypto::make_ed25519_verifier()},
      missing_epoch_id_{trusted_epoch_id == chain_.get_id() ? std::nullopt : trusted_epoch_id} {}

std::shared_ptr<const EpochHistory> ProofVerifier::get_epochs() const {
  const std::scoped_lock lock{mutex_};
  return epochs_;
}

Result<void> ProofVerifier::add_epoch_proofs(EpochNumber first_number, std::vector<EpochProof> proofs) {
  const std::scoped_lock lock{mutex_};
  auto epochs = std::make_shared<EpochHistory>(*epochs_);
  for (std::size_t index = epochs->get_latest_number() - first_number; index < proofs.size(); ++index)
    FURROW_RETURN_IF_ERROR(epochs->add_proof(*signature_verifier_, std::move(proofs[index])));
  if (missing_epoch_id_ && epochs->contains_epoch(*missing_epoch_id_)) missing_epoch_id_.reset();
  epochs_ = std::move(epochs);
  return {};
}

Result<void> ProofVerifier::check_trusted_epoch() const {
  const std::scoped_lock lock{mutex_};
  if (missing_epoch_id_) return make_error("no epoch proofs lead to the trusted epoch {}", *missing_epoch_id_);
  return {};
}

Result<void> ProofVerifier::verify_certificate(const QuorumCertificate& certificate) {
  FURROW_RETURN_IF_ERROR(check_trusted_epoch());
  const VoteData& vote = certificate.data;
  const std::scoped_lock lock{mutex_};
  if (const auto known = certified_votes_.find(vote.height); known != certified_votes_.end() && known->second == vote)
    return {};
  FURROW_RETURN_IF_ERROR(epochs_->verify_commit_certificate(*signature_verifier_, certificate));
  insert_bounded(certified_votes_, vote);
  return {};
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
  insert_bounded(proven_headers_, *header);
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

}  // namespace furrow::client
