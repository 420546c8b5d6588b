#include "execution/state_machine.h"

#include "execution/chain_state.h"
#include "execution/upgrading_state.h"

namespace furrow::execution {

InitialState initialize_state(const Chain& chain, std::unique_ptr<HashedStore> store, std::uint64_t hash_seed,
                              const Options& options) {
  HashedStore& hashed_store = *store;
  std::unique_ptr<StateMachine> machine;
  if (store->read_rules_version(chain) >= kLayoutRulesVersion) {
    auto chain_state = std::make_unique<ChainState>(chain.get_genesis(), std::move(store), hash_seed, options);
    chain_state->rebuild_indexes();
    machine = std::move(chain_state);
  } else {
    machine = make_upgrading_state(chain, std::move(store), hash_seed, options);
  }
  const Hash state_hash = hashed_store.commit_first_layer(*options.restore_runner);
  return {std::move(machine), state_hash, hashed_store.hasher->get_tree()};
}

}  // namespace furrow::execution
