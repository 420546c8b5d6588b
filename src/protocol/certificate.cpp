#include "protocol/certificate.h"

namespace furrow {
namespace {

// `get_digest` returns a reference that stays valid until this function returns.
template <typename SignatureEntry, typename DigestGetter>
Result<void> verify_quorum(const Chain& chain, const crypto::Verifier& verifier,
                           const std::vector<SignatureEntry>& entries, DigestGetter get_digest) {
  if (entries.size() != chain.get_quorum_size()) {
    return make_error("certificate has {} signatures; expected {}", entries.size(), chain.get_quorum_size());
  }
  std::vector<crypto::SignatureCheck> checks;
  checks.reserve(entries.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const SignatureEntry& entry = entries[index];
    if (!chain.is_validator(entry.signer) || (index > 0 && entry.signer <= entries[index - 1].signer)) {
      return make_error("certificate signer {} is unknown, repeated or out of order", entry.signer);
    }
    checks.push_back({&chain.get_public_key(entry.signer), &entry.signature, get_digest(entry).get_view()});
  }
  verifier.verify_signatures(checks);
  for (std::size_t index = 0; index < checks.size(); ++index) {
    if (!checks[index].is_valid) return make_error("certificate signature of {} is invalid", entries[index].signer);
  }
  return {};
}

}  // namespace

Height TimeoutCertificate::get_highest_qc_height() const {
  Height highest;
  for (const TimeoutSignature& entry : signatures) highest = std::max(highest, entry.highest_qc_height);
  return highest;
}

Hash hash_proposal(const Chain& chain, Height height, const Hash& block_id) {
  return hash_values(Domain::proposal, chain.get_epoch().id, height, block_id);
}

Hash hash_vote(const Chain& chain, const VoteData& data) {
  return hash_values(Domain::vote, chain.get_epoch().id, data);
}

Hash hash_timeout(const Chain& chain, Term term, Height highest_qc_height) {
  return hash_values(Domain::timeout, chain.get_epoch().id, term, highest_qc_height);
}

Hash hash_hand_over(const Chain& chain, Term term, PeerIndex successor) {
  return hash_values(Domain::hand_over, chain.get_epoch().id, term, successor);
}

Hash hash_leader_probe(const Chain& chain, Term term, PeerIndex leader) {
  return hash_values(Domain::leader_probe, chain.get_epoch().id, term, leader);
}

QuorumCertificate make_genesis_certificate(const Chain& chain) {
  const Epoch& epoch = chain.get_epoch();
  return {.data = {.height = epoch.root_height, .block_id = epoch.id, .demotions = epoch.demotions}};
}

Result<void> verify_certificate(const Chain& chain, const crypto::Verifier& verifier,
                                const QuorumCertificate& certificate) {
  if (certificate == make_genesis_certificate(chain)) return {};
  return verify_quorum_signatures(chain, verifier, certificate.signatures, hash_vote(chain, certificate.data));
}

Result<void> verify_quorum_signatures(const Chain& chain, const crypto::Verifier& verifier,
                                      const std::vector<ValidatorSignature>& signatures, const Hash& digest) {
  return verify_quorum(chain, verifier, signatures,
                       [signed_digest = &digest](const ValidatorSignature&) -> const Hash& { return *signed_digest; });
}

Result<void> verify_certificate(const Chain& chain, const crypto::Verifier& verifier,
                                const TimeoutCertificate& certificate) {
  std::vector<Hash> digests;
  digests.reserve(chain.get_quorum_size());
  return verify_quorum(chain, verifier, certificate.signatures, [&](const TimeoutSignature& entry) -> const Hash& {
    return digests.emplace_back(hash_timeout(chain, certificate.term, entry.highest_qc_height));
  });
}

}  // namespace furrow
