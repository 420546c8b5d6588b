#pragma once

#include <vector>

#include "common/bytes.h"
#include "state/state_tree.h"
#include "state/store.h"

namespace furrow::state {

// Maintains the state hash (state/tree_digest.h) of one Store in time proportional to the changed pages. Each delta
// gives a copy-on-write version of the tree; a discarded layer is undone by the next delta. It may run on another
// thread than the store, one call at a time.
class StateHasher {
 public:
  // Returns the state hash as of the delta's layer. Every delta of the store must be passed, in order. The result
  // is unspecified for a layer that is discarded before this returns.
  [[nodiscard]] Hash apply_delta(const LayerDelta& delta, TaskRunner& runner);
  [[nodiscard]] Hash apply_delta(const LayerDelta& delta) {
    TaskRunner serial_runner;
    return apply_delta(delta, serial_runner);
  }
  // Replaces apply_delta(), and leaves the pages to its next call, which hashes each of them once.
  void defer_delta(const LayerDelta& delta);
  // A restore has hashed each chunk to verify it, so the first delta's pages in a loaded chunk are not hashed again.
  // start_loading() precedes the other two. Tasks of one runner may load different chunks concurrently.
  void start_loading();
  void load_chunk(std::uint32_t position, const SubtreeDigests& digests);
  void clear_chunk(std::uint32_t position);
  // The tree that apply_delta() last hashed.
  [[nodiscard]] StateTree get_tree() const { return StateTree{versions_.get_committed_pin()}; }
  [[nodiscard]] SnapshotManifest get_manifest() const { return get_tree().read_manifest(); }

 private:
  using NodeIndexes = std::vector<std::uint32_t>;

  void open_version();
  // Each stores the digests of its nodes in their parents, and returns the parents that it was the first to change.
  template <typename ReadNode>
  [[nodiscard]] NodeIndexes hash_level(unsigned level, std::span<const std::uint32_t> indexes,
                                       const ReadNode& read_node);
  [[nodiscard]] NodeIndexes hash_inner_level(unsigned level, const NodeIndexes& indexes);
  [[nodiscard]] NodeIndexes hash_below_chunks(const LayerDelta& delta, std::span<const PageIndex> pages);
  [[nodiscard]] Hash hash_pages(const LayerDelta& delta, std::span<const PageIndex> changed_pages, TaskRunner& runner);

  std::shared_ptr<PageMap> nodes_ = std::make_shared<PageMap>();
  LayerChain versions_{nodes_};
  LayerNumber version_count_ = 0;
  std::vector<PageIndex> deferred_pages_;
  std::vector<std::uint8_t> loaded_flags_;  // By chunk position. Empty except from start_loading() to the first delta.
};

}  // namespace furrow::state
