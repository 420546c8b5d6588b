#include "state/state_hasher.h"

#include <algorithm>
#include <array>

#include "state/tree_digest.h"

namespace furrow::state {
namespace {

// The nodes of the next group are prefetched while one group is hashed.
constexpr std::size_t kGroupSize = 16;
constexpr unsigned kFlagsPerWord = 64;

// The index in the digest array at which `level` starts. Level 0 holds the pages' digests.
constexpr std::size_t get_level_offset(unsigned level) {
  std::size_t offset = 0;
  for (std::size_t count = kHashedPageCount; level > 0; --level, count /= kTreeArity) offset += count;
  return offset;
}

struct DirtyNode {
  std::uint32_t index;
  const void* data;
};

}  // namespace

StateHasher::StateHasher()
    : digests_{get_level_offset(kInnerLevelCount + 1) * Hash::size()},
      dirty_flags_{kHashedPageCount / kTreeArity / 8} {}

// Recomputes the digests of `node_count` nodes of `level`, and replaces dirty_nodes_ with their parents.
template <typename GetNode>
void StateHasher::hash_level(unsigned level, std::size_t node_count, const GetNode& get_node) {
  Hash* const level_digests = digests_.get_array<Hash>() + get_level_offset(level);
  auto* const flags = dirty_flags_.get_array<std::uint64_t>();
  std::array<ByteView, kGroupSize> nodes;
  std::array<Hash, kGroupSize> digests;
  for (std::size_t begin = 0; begin < node_count; begin += kGroupSize) {
    const std::size_t count = std::min(kGroupSize, node_count - begin);
    for (std::size_t index = begin + count; index < std::min(begin + (2 * kGroupSize), node_count); ++index) {
      const DirtyNode node = get_node(index);
      prefetch_bytes<kPageSize>(node.data);
      __builtin_prefetch(level_digests + node.index, 1);
    }
    for (std::size_t lane = 0; lane < count; ++lane) {
      nodes[lane] = {static_cast<const std::uint8_t*>(get_node(begin + lane).data), kPageSize};
    }
    compute_node_digests({nodes.data(), count}, {digests.data(), count});
    for (std::size_t lane = 0; lane < count; ++lane) {
      const std::uint32_t index = get_node(begin + lane).index;
      level_digests[index] = digests[lane];
      const std::uint32_t parent = index / kTreeArity;
      const std::uint64_t flag = std::uint64_t{1} << (parent % kFlagsPerWord);
      if ((flags[parent / kFlagsPerWord] & flag) == 0) dirty_parents_.push_back(parent);
      flags[parent / kFlagsPerWord] |= flag;
    }
  }
  for (const std::uint32_t parent : dirty_parents_) flags[parent / kFlagsPerWord] = 0;
  dirty_nodes_.swap(dirty_parents_);
  dirty_parents_.clear();
}

Hash StateHasher::apply_delta(const LayerDelta& delta) {
  const PageMap& page_map = *delta.pin->page_map;
  hash_level(0, delta.hashed_pages.size(), [&](std::size_t index) {
    const PageVersion& version = delta.hashed_pages[index];
    return DirtyNode{version.page, page_map.get_page_data(version.handle)};
  });
  for (unsigned level = 1; level <= kInnerLevelCount; ++level) {
    const Hash* const children = digests_.get_array<Hash>() + get_level_offset(level - 1);
    const std::vector<std::uint32_t> dirty_chunks = level == kChunkLevel ? dirty_nodes_ : std::vector<std::uint32_t>{};
    hash_level(level, dirty_nodes_.size(), [&](std::size_t index) {
      return DirtyNode{dirty_nodes_[index], children + (std::size_t{dirty_nodes_[index]} * kTreeArity)};
    });
    for (const std::uint32_t chunk : dirty_chunks) {
      chunk_digests_[chunk] = digests_.get_array<Hash>()[get_level_offset(kChunkLevel) + chunk];
    }
  }
  return digests_.get_array<Hash>()[get_level_offset(kInnerLevelCount)];
}

SnapshotManifest StateHasher::get_manifest() const {
  SnapshotManifest manifest;
  manifest.chunks.reserve(chunk_digests_.size());
  for (const auto& [position, digest] : chunk_digests_) {
    if (digest != Hash{}) manifest.chunks.push_back({position, digest});
  }
  return manifest;
}

}  // namespace furrow::state
