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

std::vector<Hash> MerkleTree::get_range_path(std::size_t first_index, std::size_t last_index) const {
  FURROW_ASSERT(first_index <= last_index && last_index < leaf_count_, "first_index={} last_index={} leaf_count={}",
                first_index, last_index, leaf_count_);
  std::vector<Hash> path;
  std::size_t level_offset = 0;
  for (std::size_t width = leaf_count_; width > 1; first_index /= 2, last_index /= 2, width = count_parents(width)) {
    if (first_index % 2 == 1) path.push_back(nodes_[level_offset + first_index - 1]);
    if (last_index % 2 == 0 && last_index + 1 < width) path.push_back(nodes_[level_offset + last_index + 1]);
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

std::optional<Hash> compute_merkle_range_root(std::span<const ByteView> leaves, std::size_t first_index,
                                              std::size_t leaf_count, std::span<const Hash> path) {
  if (leaves.empty() || first_index >= leaf_count || leaves.size() > leaf_count - first_index) return std::nullopt;
  std::vector<Hash> nodes(leaves.size());
  compute_sha256_many(kLeafPrefix, leaves, nodes);
  for (std::size_t width = leaf_count; width > 1; first_index /= 2, width = count_parents(width)) {
    const std::size_t end_index = first_index + nodes.size();
    const std::size_t left_count = first_index % 2;
    const std::size_t right_count = end_index < width ? end_index % 2 : 0;
    if (path.size() < left_count + right_count) return std::nullopt;
    if (left_count == 1) nodes.insert(nodes.begin(), path.front());
    if (right_count == 1) nodes.push_back(path[left_count]);
    path = path.subspan(left_count + right_count);
    std::vector<Hash> parents(count_parents(nodes.size()));
    hash_level(nodes, parents);
    nodes = std::move(parents);
  }
  if (!path.empty()) return std::nullopt;
  return nodes.front();
}

}  // namespace furrow::crypto
