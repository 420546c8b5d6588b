#include "execution/state_machine.h"

#include "execution/chain_state.h"
#include "execution/upgrading_state.h"

namespace furrow::execution {

InitialState initialize_state(const Chain& chain, std::unique_ptr<HashedStore> store, std::uint64_t hash_seed,
                              const Options& options) {
  HashedStore& hashed_store = *store;
  InitialState state;
  if (store->read_rules_version(chain) >= kStateLayoutRulesVersion) {
    auto machine = std::make_unique<ChainState>(chain.get_genesis(), std::move(store), hash_seed, options);
    machine->rebuild_indexes();
    state.machine = std::move(machine);
  } else {
    state.machine = make_upgrading_state(chain, std::move(store), hash_seed, options);
  }
  state.state_hash = hashed_store.commit_first_layer(*options.restore_runner);
  state.manifest = hashed_store.hasher->get_manifest();
  return state;
}

}  // namespace furrow::execution
