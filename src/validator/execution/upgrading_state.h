#pragma once

#include "execution/state_machine.h"

namespace furrow::execution {

// Returns the state machine for a `store` of an earlier rules version. It executes each block under its
// version, and converts the state at the first block of a later one. The caller commits the store's first layer.
[[nodiscard]] std::unique_ptr<StateMachine> make_upgrading_state(const Chain& chain, std::unique_ptr<HashedStore> store,
                                                                 std::uint64_t hash_seed, const Options& options);

}  // namespace furrow::execution
