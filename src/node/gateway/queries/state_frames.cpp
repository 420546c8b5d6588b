#include "gateway/queries/state_frames.h"

#include "gateway/released_state.h"

namespace furrow::gateway {

RefusalOr<StateFrame> CertifiedProver::make_frame(std::uint32_t part_index, bool omits_signatures) const {
  if (part_index >= prover->get_part_count()) {
    return make_refusal(ErrorCode::malformed,
                        fmt::format("part_index is {}; expected less than {}", part_index, prover->get_part_count()));
  }
  return StateFrame{query,
                    {{}, omits_signatures ? QuorumCertificate{certificate->data} : *certificate},
                    prover->prove_part(part_index)};
}

RefusalOr<CertifiedProver> create_prover(const CertifiedState& source, const exchange::StateQuery& query) {
  if (is_released(*source.state)) return make_refusal(ErrorCode::syncing);
  const Result<SharedProver, ProofRefusal> prover =
      source.certificate ? source.state->create_prover(query) : ProofRefusal::unsupported_rules;
  if (prover) return CertifiedProver{query, *prover, source.certificate};
  if (prover.error() == ProofRefusal::not_found) {
    return make_refusal(ErrorCode::not_found,
                        fmt::format("no such market or open order at height {}", source.get_height()));
  }
  return make_refusal(
      ErrorCode::syncing,
      fmt::format("the state at height {} has no proofs; they start with the first block of rules version 5",
                  source.get_height()));
}

bool has_all_orders(const exchange::StateQuery& query) {
  const auto* const account = std::get_if<exchange::AccountQuery>(&query);
  return account != nullptr && account->include_orders;
}

Height get_answer_height(const CommittedState& state, const exchange::StateQuery& query) {
  const auto* const book = std::get_if<exchange::BookQuery>(&query);
  return book != nullptr ? state.get_exchange().get_book_height(book->market) : state.get_header().height;
}

}  // namespace furrow::gateway
