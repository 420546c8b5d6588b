#pragma once

#include "consensus/block_tree.h"
#include "messages/consensus.h"

namespace furrow::consensus {

// The rule against censorship: returns a required batch that neither the proposal nor its ancestors list, if an honest
// leader would have listed it. It depends on what this validator has heard, so it is no part of SafetyRules.
[[nodiscard]] std::optional<Hash> find_omitted_batch(const Chain& chain, const RequiredBatches& required,
                                                     const Proposal& proposal, const BlockTree& tree);

}  // namespace furrow::consensus
