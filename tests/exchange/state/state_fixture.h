#pragma once

#include <map>

#include "state/state_hasher.h"
#include "state/table.h"

namespace furrow::state {

// The records of a table that are not zero.
using Model = std::map<std::uint64_t, std::uint64_t>;

// A store with one table of each kind, and its hasher.
struct HashedStore {
  static constexpr std::uint64_t kCapacity = 1U << 24U;

  // Writes `changes` to both tables in a new shadow layer and returns the state hash.
  Hash add_layer(const Model& changes) { return hasher.apply_delta(write_layer(changes)); }

  LayerDelta write_layer(const Model& changes) {
    store.open_layer();
    for (const auto& [index, value] : changes) {
      hashed.mutate(index) = value;
      derived.mutate(index) = value;
    }
    return store.seal_layer();
  }

  Store store;
  HashedTable<std::uint64_t> hashed{store, kCapacity};
  DerivedTable<std::uint64_t> derived{store, kCapacity};
  StateHasher hasher;
};

}  // namespace furrow::state
