#pragma once

#include "protocol/consensus_records.h"

namespace furrow::consensus {

// Each validator's latest HandOver for each of kTermCount consecutive terms.
class HandOverTable {
 public:
  static constexpr std::size_t kTermCount = 8;

  explicit HandOverTable(const Chain& chain) : chain_{chain}, hand_overs_(chain.get_validator_count()) {}

  // `hand_over` is authentic.
  void add_hand_over(PeerIndex signer, const HandOver& hand_over);
  [[nodiscard]] const HandOver* find_hand_over(PeerIndex signer, Term term) const;
  // At most a quorum of them.
  [[nodiscard]] std::vector<ValidatorSignature> list_signatures(Term term, PeerIndex successor) const;

 private:
  const Chain& chain_;
  std::vector<std::array<HandOver, kTermCount>> hand_overs_;
};

}  // namespace furrow::consensus
