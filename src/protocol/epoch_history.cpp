#include "protocol/epoch_history.h"

#include <ranges>

#include "protocol/change_rules.h"

namespace furrow {

EpochHistory::EpochHistory(const Chain& genesis_chain)
    : chains_{std::make_shared<const Chain>(genesis_chain)}, history_id_{genesis_chain.get_id()} {}

std::vector<EpochProof> EpochHistory::list_proofs(EpochNumber first_number, std::size_t target_bytes) const {
  std::vector<EpochProof> proofs;
  std::size_t total_bytes = 0;
  for (EpochNumber number = first_number; number < proofs_.size() && total_bytes < target_bytes; ++number)
    total_bytes += encode(proofs.emplace_back(get_proof(number))).size();
  return proofs;
}

const Chain& EpochHistory::find_chain(Height height) const {
  const auto starts_below = [&](const auto& chain) { return chain->get_epoch().root_height < height; };
  return **std::prev(std::partition_point(chains_.begin() + 1, chains_.end(), starts_below));
}

std::optional<PeerIndex> EpochHistory::find_validator(const PublicKey& public_key) const {
  for (const auto& chain : std::views::reverse(chains_)) {
    if (const auto index = chain->find_validator(public_key)) return index;
  }
  return std::nullopt;
}

Height EpochHistory::get_last_rotation_height() const {
  for (EpochNumber number = get_latest_number(); number > 0; --number) {
    if (!std::ranges::equal(get_chain(number).get_genesis().validators, get_chain(number - 1).get_genesis().validators,
                            {}, &GenesisValidator::public_key, &GenesisValidator::public_key))
      return get_chain(number).get_epoch().root_height;
  }
  return {};
}

bool EpochHistory::has_retired_signer(const QuorumCertificate& certificate) const {
  const Chain& chain = find_chain(certificate.get_committed_height());
  if (&chain == &get_latest_chain()) return false;
  const auto& validators = chain.get_genesis().validators;
  const auto& latest_validators = get_latest_chain().get_genesis().validators;
  return std::ranges::any_of(certificate.signatures, [&](const auto& entry) {
    return validators.at(entry.signer).public_key != latest_validators.at(entry.signer).public_key;
  });
}

Result<void> EpochHistory::verify_commit_certificate(const crypto::Verifier& verifier,
                                                     const QuorumCertificate& certificate) const {
  return verify_certificate(find_chain(certificate.get_committed_height()), verifier, certificate);
}

Result<void> EpochHistory::add_proof(const crypto::Verifier& verifier, EpochProof proof) {
  if (const auto validity = verify_certificate(get_latest_chain(), verifier, proof.certificate); !validity)
    return make_error("the proof that ends epoch {} is invalid: {}", get_latest_number(), validity.error().message);
  return add_certified_proof(std::move(proof));
}

Result<void> EpochHistory::add_certified_proof(EpochProof proof) {
  const Chain& chain = get_latest_chain();
  const BlockContent& block = *proof.block;
  const std::optional<ExecutionHeader>& header = proof.certificate.data.committed_header;
  if (!block.epoch_end || !header || header->block_id != proof.block.get_digest() || header->height != block.height ||
      block.height <= chain.get_epoch().root_height) {
    return make_error("the proof that ends epoch {} commits no closing block of that epoch", get_latest_number());
  }
  const Result<Chain> changed = apply_change(chain, block.epoch_end->signed_change.change, block.time_ms);
  if (!changed) return changed.error();
  Epoch epoch = changed->get_epoch();
  ++epoch.number;
  epoch.id = proof.block.get_digest();
  epoch.root_height = block.height;
  // The two descendants that commit the closing block have used their heights.
  epoch.first_term = chain.get_term(block.height + 2) + 1;
  epoch.demotions = block.epoch_end->demotions;
  chains_.push_back(std::make_shared<const Chain>(chain, changed->get_genesis(), std::move(epoch)));
  history_id_ = extend_history_id(history_id_, proof);
  proofs_.push_back(std::make_shared<const EpochProof>(std::move(proof)));
  return {};
}

}  // namespace furrow
