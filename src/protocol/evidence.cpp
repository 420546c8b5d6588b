#include "protocol/evidence.h"

namespace furrow {
namespace {

Hash hash_statement(const Chain& chain, const SignedStatement& statement) {
  if (const auto* const vote = std::get_if<Vote>(&statement)) return hash_vote(chain, vote->data);
  const auto& proposal = std::get<SignedBlockId>(statement);
  return hash_proposal(chain, proposal.height, proposal.block_id);
}

}  // namespace

Height get_height(const SignedStatement& statement) {
  const auto* const vote = std::get_if<Vote>(&statement);
  return vote != nullptr ? vote->data.height : std::get<SignedBlockId>(statement).height;
}

Result<void> verify_equivocation(const Chain& chain, const crypto::Verifier& verifier,
                                 const Equivocation& equivocation) {
  const auto& [validator, first, second] = equivocation;
  if (!chain.is_validator(validator))
    return make_error("validator is {}; expected less than {}", validator, chain.get_validator_count());
  if (first.index() != second.index() || get_height(first) != get_height(second) ||
      hash_statement(chain, first) == hash_statement(chain, second))
    return make_error("the statements are not two different ones of one kind and height");
  for (const SignedStatement* statement : {&first, &second}) {
    const Signature signature = std::visit([](const auto& body) { return body.signature; }, *statement);
    if (!verifier.verify_signature(chain.get_public_key(validator), signature, hash_statement(chain, *statement).bytes))
      return make_error("validator {} did not sign both statements", validator);
  }
  return {};
}

Result<EpochNumber> find_equivocation_epoch(const EpochHistory& epochs, const crypto::Verifier& verifier,
                                            const Equivocation& equivocation) {
  // A faulty validator can sign any height in any epoch.
  for (EpochNumber number = epochs.get_latest_number();; --number) {
    const Result<void> validity = verify_equivocation(epochs.get_chain(number), verifier, equivocation);
    if (validity) return number;
    if (number == 0) return validity.error();
  }
}

}  // namespace furrow
