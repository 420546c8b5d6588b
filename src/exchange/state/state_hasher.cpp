#include "state/state_hasher.h"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>

#include "common/assert.h"

namespace furrow::state {
namespace {

// The nodes of one hashing call, which prefetches them.
constexpr std::size_t kGroupSize = 256;
// About a millisecond of hashing.
constexpr std::size_t kMinPagesPerPartition = 2048;
constexpr std::size_t kPrefetchDistance = 8;

}  // namespace

// read_node(offset) returns the bytes of indexes[offset], which must stay valid for its group.
template <typename ReadNode>
StateHasher::NodeIndexes StateHasher::hash_level(unsigned level, std::span<const std::uint32_t> indexes,
                                                 const ReadNode& read_node) {
  const std::size_t node_count = indexes.size();
  const PageIndex first_parent_page = get_first_node_page(level + 1);
  const auto get_parent_page = [&](std::size_t offset) {
    return first_parent_page + (indexes[std::min(offset, node_count - 1)] / kTreeArity);
  };
  NodeIndexes parents;
  std::vector<ByteView> nodes(std::min(kGroupSize, node_count));
  std::vector<Hash> digests(nodes.size());
  for (std::size_t begin = 0; begin < node_count; begin += kGroupSize) {
    const std::size_t count = std::min(kGroupSize, node_count - begin);
    // Prefetches that miss the TLB overlap only in a short loop, so one line of each page comes first.
    for (std::size_t lane = 0; lane < count; ++lane)
      prefetch_bytes<1>(nodes_->get_entries() + get_parent_page(begin + lane));
    for (std::size_t lane = 0; lane < count; ++lane)
      nodes[lane] = {reinterpret_cast<const std::uint8_t*>(read_node(begin + lane)), kPageSize};
    for (std::size_t lane = 0; lane < count; ++lane)
      prefetch_bytes<1>(nodes_->get_newest_page(get_parent_page(begin + lane)));
    compute_node_digests({nodes.data(), count}, {digests.data(), count});
    for (std::size_t lane = 0; lane < count; ++lane) {
      prefetch_bytes<kPageSize>(nodes_->get_newest_page(get_parent_page(begin + lane + kPrefetchDistance)));
      const std::uint32_t index = indexes[begin + lane];
      const PageIndex parent_page = get_parent_page(begin + lane);
      if (PageMap::Entry* const entry = nodes_->get_entries() + parent_page; (*entry & PageMap::kWritableFlag) == 0) {
        std::ignore = nodes_->copy_page(entry);
        parents.push_back(index / kTreeArity);
      }
      std::memcpy(nodes_->get_newest_page(parent_page) + (index % kTreeArity * Hash::size()), &digests[lane],
                  Hash::size());
    }
  }
  return parents;
}

StateHasher::NodeIndexes StateHasher::hash_inner_level(unsigned level, const NodeIndexes& indexes) {
  const PageIndex first_page = get_first_node_page(level);
  return hash_level(level, indexes,
                    [&](std::size_t offset) { return nodes_->get_newest_page(first_page + indexes[offset]); });
}

StateHasher::NodeIndexes StateHasher::hash_below_chunks(const LayerDelta& delta, std::span<const PageIndex> pages) {
  const PageLog& log = delta.history->get_log();
  alignas(kCacheLineSize) std::array<std::array<std::byte, kPageSize>, kGroupSize> copies;
  NodeIndexes indexes = hash_level(0, pages, [&](std::size_t offset) {
    if (offset % kGroupSize == 0) {
      const auto group = pages.subspan(offset, std::min(kGroupSize, pages.size() - offset));
      for (const PageIndex page : group) prefetch_bytes<1>(&log.get_link(page));
      for (const PageIndex page : group) prefetch_bytes<1>(log.get_page(page));
    }
    log.prefetch_page(pages[std::min(offset + kPrefetchDistance, pages.size() - 1)]);
    log.read_lines(pages[offset], delta.layer, PageLog::kAllLines, copies[offset % kGroupSize]);
    return copies[offset % kGroupSize].data();
  });
  for (unsigned level = 1; level < kChunkLevel; ++level) indexes = hash_inner_level(level, indexes);
  return indexes;
}

void StateHasher::defer_delta(const LayerDelta& delta) {
  deferred_pages_.insert(deferred_pages_.end(), delta.pages.begin(), delta.pages.end());
}

Hash StateHasher::apply_delta(const LayerDelta& delta, TaskRunner& runner) {
  if (deferred_pages_.empty()) return hash_pages(delta, delta.pages, runner);
  defer_delta(delta);
  std::vector<PageIndex> pages = std::exchange(deferred_pages_, {});
  boost::sort::spreadsort::integer_sort(pages.begin(), pages.end());
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  return hash_pages(delta, pages, runner);
}

void StateHasher::open_version() {
  versions_.collect_garbage();
  nodes_->invalidate_traversals();
  nodes_->open_layer(++version_count_);
}

void StateHasher::start_loading() {
  FURROW_ASSERT(version_count_ == 0, "{} versions precede the restore", version_count_);
  open_version();
  loaded_flags_.resize(kHashedPageCount / kPagesPerChunk);
}

void StateHasher::load_chunk(std::uint32_t position, const SubtreeDigests& digests) {
  loaded_flags_.at(position) = 1;
  for (unsigned level = 1; level <= kChunkLevel; ++level) {
    const std::vector<Hash>& children = digests.at(level - 1);
    const auto node_count = static_cast<std::uint32_t>(children.size() / kTreeArity);
    for (std::uint32_t offset = 0; offset < node_count; ++offset) {
      const Hash* const node = &children[std::size_t{offset} * kTreeArity];
      const PageIndex page = get_first_node_page(level) + (position * node_count) + offset;
      if (PageMap::Entry* const entry = nodes_->get_entries() + page; (*entry & PageMap::kWritableFlag) == 0) {
        if (is_zero_node(node)) continue;
        std::ignore = nodes_->copy_page(entry);
      }
      std::memcpy(nodes_->get_newest_page(page), node, kPageSize);
    }
  }
}

void StateHasher::clear_chunk(std::uint32_t position) {
  load_chunk(position, compute_subtree_digests(Bytes(kPagesPerChunk * kPageSize)));
}

Hash StateHasher::hash_pages(const LayerDelta& delta, std::span<const PageIndex> changed_pages, TaskRunner& runner) {
  const std::vector<std::uint8_t> loaded_flags = std::exchange(loaded_flags_, {});
  std::vector<PageIndex> unloaded_pages;
  if (loaded_flags.empty()) {
    open_version();
  } else {
    std::ranges::copy_if(changed_pages, std::back_inserter(unloaded_pages),
                         [&](PageIndex page) { return loaded_flags[page / kPagesPerChunk] == 0; });
    changed_pages = unloaded_pages;
  }

  // Each task hashes a set of whole chunks.
  std::vector<NodeIndexes> partitions(
      std::clamp<std::size_t>(changed_pages.size() / kMinPagesPerPartition, 1, runner.get_thread_count()));
  runner.run_tasks(partitions.size(), [&](std::size_t index) {
    std::vector<PageIndex> pages;
    std::ranges::copy_if(changed_pages, std::back_inserter(pages),
                         [&](PageIndex page) { return page / kPagesPerChunk % partitions.size() == index; });
    partitions[index] = hash_below_chunks(delta, pages);
  });
  NodeIndexes indexes;
  for (std::uint32_t position = 0; position < loaded_flags.size(); ++position) {
    if (loaded_flags[position] != 0) indexes.push_back(position);
  }
  for (const NodeIndexes& chunks : partitions) std::ranges::copy(chunks, std::back_inserter(indexes));
  for (unsigned level = kChunkLevel; level < kInnerLevelCount; ++level) indexes = hash_inner_level(level, indexes);

  versions_.add_layer(std::make_shared<const LayerPin>(nodes_, version_count_), nodes_->seal_layer());
  const std::byte* const root = nodes_->get_newest_page(get_first_node_page(kInnerLevelCount));
  return compute_subtree_digest({reinterpret_cast<const std::uint8_t*>(root), kPageSize});
}

}  // namespace furrow::state
