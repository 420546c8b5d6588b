#pragma once

#include "protocol/consensus_records.h"

namespace furrow::consensus {

// Each validator's latest HandOver for an even term and for an odd one.
class HandOverTable {
 public:
  explicit HandOverTable(const Chain& chain) : chain_{chain}, hand_overs_(chain.get_validator_count()) {}

  // `hand_over` is authentic.
  void add_hand_over(PeerIndex signer, const HandOver& hand_over);
  [[nodiscard]] const HandOver* find_hand_over(PeerIndex signer, Term term) const;
  // At most a quorum of them.
  [[nodiscard]] std::vector<ValidatorSignature> list_signatures(Term term, PeerIndex successor) const;

 private:
  const Chain& chain_;
  std::vector<std::array<HandOver, 2>> hand_overs_;
};

}  // namespace furrow::consensus
