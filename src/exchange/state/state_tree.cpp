#include "state/state_tree.h"

namespace furrow::state {

const InnerNode& StateTree::get_node(unsigned level, std::uint32_t index) const {
  return *reinterpret_cast<const InnerNode*>(nodes_->get_page_data(get_first_node_page(level) + index));
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is kInnerLevelCount - kChunkLevel.
void StateTree::append_chunks(unsigned level, std::uint32_t index, std::vector<ChunkDescriptor>& chunks) const {
  const InnerNode& node = get_node(level, index);
  for (unsigned child = 0; child < kTreeArity; ++child) {
    if (node[child] == Hash{}) continue;
    if (level == kChunkLevel + 1) {
      chunks.push_back({(index * kTreeArity) + child, node[child]});
    } else {
      append_chunks(level - 1, (index * kTreeArity) + child, chunks);
    }
  }
}

SnapshotManifest StateTree::read_manifest() const {
  SnapshotManifest manifest;
  append_chunks(kInnerLevelCount, 0, manifest.chunks);
  return manifest;
}

Multiproof StateTree::prove_pages(const PagePin& hashed_pin, std::span<const PageIndex> indexes) const {
  Multiproof proof;
  proof.pages.reserve(indexes.size());
  for (const PageIndex index : indexes) {
    proof.pages.push_back({index, Bytes(kPageSize)});
    hashed_pin.read_page(index, PageSpan{std::as_writable_bytes(std::span{proof.pages.back().data})});
  }
  std::vector<std::uint32_t> children{indexes.begin(), indexes.end()};
  std::vector<std::uint32_t> parents;
  for (unsigned level = 1; level <= kInnerLevelCount; ++level) {
    for (auto next_child = children.begin(); next_child != children.end();) {
      const std::uint32_t parent = parents.emplace_back(*next_child / kTreeArity);
      const InnerNode& node = get_node(level, parent);
      unsigned mask = 0;
      for (unsigned child = 0; child < kTreeArity; ++child) {
        if (next_child != children.end() && *next_child == (parent * kTreeArity) + child) {
          ++next_child;
        } else if (node[child] != Hash{}) {
          mask |= 1U << child;
          proof.sibling_digests.insert(proof.sibling_digests.end(), node[child].bytes.begin(), node[child].bytes.end());
        }
      }
      proof.sibling_masks.push_back(static_cast<std::uint8_t>(mask));
    }
    children.swap(parents);
    parents.clear();
  }
  return proof;
}

}  // namespace furrow::state
