#pragma once

#include "consensus/replica.h"

namespace furrow::consensus {

// The proposer, voter and view changer of one epoch. `replica` outlives them, and they get no EpochStarted.
[[nodiscard]] std::unique_ptr<Component<ConsensusInput>> make_roles(Replica& replica);

}  // namespace furrow::consensus
