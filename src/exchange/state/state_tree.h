#pragma once

#include <span>

#include "state/layer_chain.h"
#include "state/multiproof.h"
#include "state/snapshot.h"
#include "state/tree_digest.h"

namespace furrow::state {

// The inner nodes are the pages of a PageMap of their own, level by level. `level` is from 1 to kInnerLevelCount.
[[nodiscard]] constexpr PageIndex get_first_node_page(unsigned level) {
  PageIndex page = 0;
  for (PageIndex count = kHashedPageCount / kTreeArity; level > 1; --level, count /= kTreeArity) page += count;
  return page;
}

// The immutable inner nodes of the state tree as of one hashed layer. Thread-safe, lock-free and copyable; it may
// outlive its StateHasher. It retains at most one version of each node.
class StateTree {
 public:
  explicit StateTree(SharedPin nodes) : nodes_{std::move(nodes)} {}

  // 36 bytes for each MiB of state.
  [[nodiscard]] SnapshotManifest read_manifest() const;
  // `hashed_pin` is of the same layer. `indexes` is not empty and ascends strictly.
  [[nodiscard]] Multiproof prove_pages(const PagePin& hashed_pin, std::span<const PageIndex> indexes) const;

 private:
  [[nodiscard]] const InnerNode& get_node(unsigned level, std::uint32_t index) const;
  void append_chunks(unsigned level, std::uint32_t index, std::vector<ChunkDescriptor>& chunks) const;

  SharedPin nodes_;
};

}  // namespace furrow::state
