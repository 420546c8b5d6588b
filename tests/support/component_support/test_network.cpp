#include "component_support/test_network.h"

namespace furrow {
namespace {

std::vector<crypto::Ed25519Signer> make_signers(std::size_t count) {
  std::vector<crypto::Ed25519Signer> signers;
  signers.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    signers.emplace_back(crypto::PrivateKey{crypto::compute_sha256(encode(index)).bytes});
  }
  return signers;
}

Genesis make_genesis(const std::vector<crypto::Ed25519Signer>& signers,
                     const std::function<void(Genesis&)>& adjust_genesis) {
  const PublicKey& key = signers.front().get_public_key();
  Genesis genesis{.chain_name = "test", .exchange = exchange::make_default_config(1, key, {key})};
  for (const crypto::Ed25519Signer& signer : signers) genesis.validators.push_back({"", signer.get_public_key()});
  if (adjust_genesis) adjust_genesis(genesis);
  return genesis;
}

}  // namespace

TestNetwork::TestNetwork(std::size_t validator_count, const std::function<void(Genesis&)>& adjust_genesis)
    : signers{make_signers(validator_count)}, chain{make_genesis(signers, adjust_genesis)} {}

QuorumCertificate TestNetwork::certify_vote(const VoteData& data) const {
  QuorumCertificate certificate{data};
  for (PeerIndex signer = 0; certificate.signatures.size() < chain.get_quorum_size(); ++signer) {
    certificate.signatures.push_back({signer, sign_digest(signer, hash_vote(chain, data))});
  }
  return certificate;
}

TimeoutCertificate TestNetwork::certify_timeout(Term term, Height highest_qc_height) const {
  TimeoutCertificate certificate{term};
  for (PeerIndex signer = 0; certificate.signatures.size() < chain.get_quorum_size(); ++signer) {
    certificate.signatures.push_back(
        {signer, highest_qc_height, sign_digest(signer, hash_timeout(chain, term, highest_qc_height))});
  }
  return certificate;
}

}  // namespace furrow
