#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "common/bytes.h"
#include "state/snapshot.h"
#include "state/store.h"

namespace furrow::state {

// Maintains the state hash (state/tree_digest.h) of one Store in time proportional to the changed pages. It holds one
// tree, that of the last sealed layer; a discarded layer is undone by the next delta. It may run on another thread than
// the store, one call at a time.
class StateHasher {
 public:
  StateHasher();

  // Returns the state hash as of the delta's layer. Every delta of the store must be passed, in order.
  [[nodiscard]] Hash apply_delta(const LayerDelta& delta);
  // The manifest of the state that apply_delta() last hashed: 36 bytes for each MiB of state.
  [[nodiscard]] SnapshotManifest get_manifest() const;

 private:
  template <typename GetNode>
  void hash_level(unsigned level, std::size_t node_count, const GetNode& get_node);

  VirtualMemory digests_;      // Level by level, from the pages' digests to the root's.
  VirtualMemory dirty_flags_;  // One bit for each inner node of the level above the one being hashed.
  std::vector<std::uint32_t> dirty_nodes_;
  std::vector<std::uint32_t> dirty_parents_;
  boost::container::flat_map<std::uint32_t, Hash> chunk_digests_;
};

}  // namespace furrow::state
