#include "state/state_hasher.h"

#include <algorithm>
#include <array>

#include "state/tree_digest.h"

namespace furrow::state {
namespace {

// The nodes of one hashing call, which prefetches them.
constexpr std::size_t kGroupSize = 256;
constexpr unsigned kFlagsPerWord = 64;
// About a millisecond of hashing.
constexpr std::size_t kMinPagesPerPartition = 2048;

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

StateHasher::Partition::Partition() : dirty_flags{kHashedPageCount / kTreeArity / 8} {}

StateHasher::StateHasher() : digests_{get_level_offset(kInnerLevelCount + 1) * Hash::size()} {}

// Recomputes the digests of `node_count` nodes of `level`, and replaces partition.dirty_nodes with their parents.
template <typename GetNode>
void StateHasher::hash_level(Partition& partition, unsigned level, std::size_t node_count, const GetNode& get_node) {
  Hash* const level_digests = digests_.get_array<Hash>() + get_level_offset(level);
  auto* const flags = partition.dirty_flags.get_array<std::uint64_t>();
  std::vector<ByteView> nodes(std::min(kGroupSize, node_count));
  std::vector<Hash> digests(nodes.size());
  for (std::size_t begin = 0; begin < node_count; begin += kGroupSize) {
    const std::size_t count = std::min(kGroupSize, node_count - begin);
    for (std::size_t lane = 0; lane < count; ++lane) {
      nodes[lane] = {static_cast<const std::uint8_t*>(get_node(begin + lane).data), kPageSize};
    }
    compute_node_digests({nodes.data(), count}, {digests.data(), count});
    for (std::size_t lane = 0; lane < count; ++lane) {
      constexpr std::size_t kPrefetchDistance = 32;
      __builtin_prefetch(level_digests + get_node(std::min(begin + lane + kPrefetchDistance, node_count - 1)).index, 1);
      const std::uint32_t index = get_node(begin + lane).index;
      level_digests[index] = digests[lane];
      const std::uint32_t parent = index / kTreeArity;
      const std::uint64_t flag = std::uint64_t{1} << (parent % kFlagsPerWord);
      if ((flags[parent / kFlagsPerWord] & flag) == 0) partition.dirty_parents.push_back(parent);
      flags[parent / kFlagsPerWord] |= flag;
    }
  }
  for (const std::uint32_t parent : partition.dirty_parents) flags[parent / kFlagsPerWord] = 0;
  partition.dirty_nodes.swap(partition.dirty_parents);
  partition.dirty_parents.clear();
}

void StateHasher::hash_inner_level(Partition& partition, unsigned level) {
  const Hash* const children = digests_.get_array<Hash>() + get_level_offset(level - 1);
  const std::vector<std::uint32_t>& nodes = partition.dirty_nodes;
  hash_level(partition, level, nodes.size(), [&](std::size_t index) {
    return DirtyNode{nodes[index], children + (std::size_t{nodes[index]} * kTreeArity)};
  });
}

// Leaves the chunks of `pages` in partition.dirty_nodes.
void StateHasher::hash_below_chunks(Partition& partition, const PageMap& page_map, std::span<const PageVersion> pages) {
  hash_level(partition, 0, pages.size(), [&](std::size_t index) {
    return DirtyNode{pages[index].page, page_map.get_page_data(pages[index].handle)};
  });
  for (unsigned level = 1; level < kChunkLevel; ++level) hash_inner_level(partition, level);
}

Hash StateHasher::apply_delta(const LayerDelta& delta, TaskRunner& runner) {
  const std::size_t partition_count =
      std::clamp<std::size_t>(delta.hashed_pages.size() / kMinPagesPerPartition, 1, runner.get_thread_count());
  while (partitions_.size() < partition_count) partitions_.emplace_back();
  runner.run_tasks(partition_count, [&](std::size_t index) {
    std::vector<PageVersion> pages;
    std::ranges::copy_if(delta.hashed_pages, std::back_inserter(pages),
                         [&](PageVersion version) { return version.page / kPagesPerChunk % partition_count == index; });
    hash_below_chunks(partitions_[index], *delta.pin->page_map, pages);
  });
  std::vector<std::uint32_t> dirty_chunks;
  for (std::size_t index = 0; index < partition_count; ++index) {
    std::ranges::copy(partitions_[index].dirty_nodes, std::back_inserter(dirty_chunks));
  }
  partitions_.front().dirty_nodes = dirty_chunks;
  for (unsigned level = kChunkLevel; level <= kInnerLevelCount; ++level) hash_inner_level(partitions_.front(), level);
  for (const std::uint32_t chunk : dirty_chunks) {
    chunk_digests_[chunk] = digests_.get_array<Hash>()[get_level_offset(kChunkLevel) + chunk];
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
