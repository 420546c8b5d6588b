#include "consensus/hand_over_table.h"

namespace furrow::consensus {

void HandOverTable::add_hand_over(PeerIndex signer, const HandOver& hand_over) {
  HandOver& entry = hand_overs_[signer][hand_over.term.value % kTermCount];
  if (hand_over.term >= entry.term) entry = hand_over;
}

const HandOver* HandOverTable::find_hand_over(PeerIndex signer, Term term) const {
  const HandOver& entry = hand_overs_[signer][term.value % kTermCount];
  return entry.term == term && term != Term{} ? &entry : nullptr;
}

std::vector<ValidatorSignature> HandOverTable::list_signatures(Term term, PeerIndex successor) const {
  std::vector<ValidatorSignature> signatures;
  for (PeerIndex signer = 0; chain_.is_validator(signer) && signatures.size() < chain_.get_quorum_size(); ++signer) {
    const HandOver* const hand_over = find_hand_over(signer, term);
    if (hand_over != nullptr && hand_over->successor == successor) signatures.push_back({signer, hand_over->signature});
  }
  return signatures;
}

}  // namespace furrow::consensus
