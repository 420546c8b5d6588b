#pragma once

#include "gateway/refusal.h"
#include "messages/committed_state.h"

// Builds StateFrame values. Thread-safe.
namespace furrow::gateway {

struct CertifiedState {
  SharedState state;
  std::shared_ptr<const QuorumCertificate> certificate;  // It commits `state`. Null at height 0.

  [[nodiscard]] Height get_height() const { return state->get_header().height; }
};

// Every part of the answer to one query.
struct CertifiedProver {
  exchange::StateQuery query;
  SharedProver prover;
  std::shared_ptr<const QuorumCertificate> certificate;

  [[nodiscard]] Height get_height() const { return certificate->data.committed_header.value().height; }

  [[nodiscard]] RefusalOr<StateFrame> make_frame(std::uint32_t part_index, bool omits_signatures) const;
};

[[nodiscard]] RefusalOr<CertifiedProver> create_prover(const CertifiedState& source, const exchange::StateQuery& query);

// Only such a query can have a proof of more than a few parts.
[[nodiscard]] bool has_all_orders(const exchange::StateQuery& query);

// The height at which the answer to `query` holds. A book is copied into the hashed state only periodically.
[[nodiscard]] Height get_answer_height(const CommittedState& state, const exchange::StateQuery& query);

}  // namespace furrow::gateway
