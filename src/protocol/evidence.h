#pragma once

#include "protocol/consensus_records.h"
#include "protocol/epoch_history.h"

namespace furrow {

[[nodiscard]] Height get_height(const SignedStatement& statement);

// Whether the validator's key in the epoch of `chain` signed both statements, and they conflict.
[[nodiscard]] Result<void> verify_equivocation(const Chain& chain, const crypto::Verifier& verifier,
                                               const Equivocation& equivocation);

// Returns the epoch in which `equivocation` is valid.
[[nodiscard]] Result<EpochNumber> find_equivocation_epoch(const EpochHistory& epochs, const crypto::Verifier& verifier,
                                                          const Equivocation& equivocation);

}  // namespace furrow
