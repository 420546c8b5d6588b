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

ProofVerifier::ProofVerifier(Chain chain)
    : chain_{std::move(chain)}, signature_verifier_{crypto::make_ed25519_verifier()} {}

Result<ExecutionHeader> ProofVerifier::verify_finality(const FinalityProof& proof) {
  auto header = verify_header_chain(proof);
  if (!header) return header;
  const VoteData& vote = proof.certificate.data;
  const std::scoped_lock lock{mutex_};
  if (const auto known = certified_votes_.find(vote.height); known == certified_votes_.end() || known->second != vote) {
    FURROW_RETURN_IF_ERROR(verify_certificate(chain_, *signature_verifier_, proof.certificate));
    insert_bounded(certified_votes_, vote);
  }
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
