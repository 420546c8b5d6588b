#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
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
  [[nodiscard]] Hash apply_delta(const LayerDelta& delta, TaskRunner& runner);
  [[nodiscard]] Hash apply_delta(const LayerDelta& delta) {
    TaskRunner serial_runner;
    return apply_delta(delta, serial_runner);
  }
  // The manifest of the state that apply_delta() last hashed: 36 bytes for each MiB of state.
  [[nodiscard]] SnapshotManifest get_manifest() const;

 private:
  // The work of one task, which hashes a set of whole chunks.
  struct alignas(kCacheLineSize) Partition {
    Partition();

    VirtualMemory dirty_flags;  // One bit for each inner node of the level above the one being hashed.
    std::vector<std::uint32_t> dirty_nodes;
    std::vector<std::uint32_t> dirty_parents;
  };

  template <typename GetNode>
  void hash_level(Partition& partition, unsigned level, std::size_t node_count, const GetNode& get_node);
  void hash_inner_level(Partition& partition, unsigned level);
  void hash_below_chunks(Partition& partition, const PageMap& page_map, std::span<const PageVersion> pages);

  VirtualMemory digests_;  // Level by level, from the pages' digests to the root's.
  std::deque<Partition> partitions_;
  boost::container::flat_map<std::uint32_t, Hash> chunk_digests_;
};

}  // namespace furrow::state
