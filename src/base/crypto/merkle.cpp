#include "crypto/merkle.h"

#include "common/assert.h"
#include "crypto/sha256.h"

namespace furrow::crypto {
namespace {

constexpr std::array<std::uint8_t, 1> kLeafPrefix{0x00};
constexpr std::array<std::uint8_t, 1> kNodePrefix{0x01};

std::size_t count_parents(std::size_t node_count) { return node_count / 2 + node_count % 2; }

void hash_level(std::span<const Hash> children, std::span<Hash> parents) {
  static_assert(sizeof(Hash) == Hash::size(), "adjacent hashes form one message");
  const auto* child_bytes = reinterpret_cast<const std::uint8_t*>(children.data());
  std::vector<ByteView> pairs(children.size() / 2);
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    pairs[index] = {child_bytes + index * 2 * Hash::size(), 2 * Hash::size()};
  }
  compute_sha256_many(kNodePrefix, pairs, parents.first(pairs.size()));
  if (children.size() % 2 == 1) parents.back() = children.back();
}

}  // namespace

Hash hash_merkle_leaf(ByteView leaf) { return compute_sha256({kLeafPrefix, leaf}); }

MerkleTree::MerkleTree(std::span<const ByteView> leaves) : leaf_count_{leaves.size()} {
  std::size_t node_count = leaf_count_;
  for (std::size_t width = leaf_count_; width > 1; width = count_parents(width)) node_count += count_parents(width);
  nodes_.resize(node_count);

  std::span<Hash> levels{nodes_};
  compute_sha256_many(kLeafPrefix, leaves, levels.first(leaf_count_));
  for (std::size_t width = leaf_count_; width > 1; width = count_parents(width)) {
    hash_level(levels.first(width), levels.subspan(width, count_parents(width)));
    levels = levels.subspan(width);
  }
}

std::vector<Hash> MerkleTree::get_path(std::size_t leaf_index) const {
  FURROW_ASSERT(leaf_index < leaf_count_, "leaf_index={} leaf_count={}", leaf_index, leaf_count_);
  std::vector<Hash> path;
  std::size_t level_offset = 0;
  for (std::size_t index = leaf_index, width = leaf_count_; width > 1; index /= 2, width = count_parents(width)) {
    if ((index ^ 1) < width) path.push_back(nodes_[level_offset + (index ^ 1)]);
    level_offset += width;
  }
  return path;
}

std::optional<Hash> compute_merkle_root(ByteView leaf, std::size_t leaf_index, std::size_t leaf_count,
                                        std::span<const Hash> path) {
  if (leaf_index >= leaf_count) return std::nullopt;
  Hash node = hash_merkle_leaf(leaf);
  for (std::size_t index = leaf_index, width = leaf_count; width > 1; index /= 2, width = count_parents(width)) {
    if ((index ^ 1) >= width) continue;
    if (path.empty()) return std::nullopt;
    const ByteView sibling = path.front().get_view();
    node = index % 2 == 0 ? compute_sha256({kNodePrefix, node.get_view(), sibling})
                          : compute_sha256({kNodePrefix, sibling, node.get_view()});
    path = path.subspan(1);
  }
  if (!path.empty()) return std::nullopt;
  return node;
}

}  // namespace furrow::crypto
