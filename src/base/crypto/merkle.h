#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/bytes.h"

// A binary Merkle tree. A leaf's hash is SHA-256(0x00 || leaf) and a node's is SHA-256(0x01 || left || right). The last
// node of a level with an odd node count is promoted unchanged. The root of the empty tree is all zero.
namespace furrow::crypto {

[[nodiscard]] Hash hash_merkle_leaf(ByteView leaf);

// Immutable after construction. Keeps the hashes, not the leaves.
class MerkleTree {
 public:
  MerkleTree() = default;
  explicit MerkleTree(std::span<const ByteView> leaves);

  [[nodiscard]] Hash get_root() const { return nodes_.empty() ? Hash{} : nodes_.back(); }
  [[nodiscard]] std::size_t get_leaf_count() const { return leaf_count_; }
  // Returns the sibling hashes from the leaf level upward. Requires leaf_index < get_leaf_count().
  [[nodiscard]] std::vector<Hash> get_path(std::size_t leaf_index) const {
    return get_range_path(leaf_index, leaf_index);
  }
  // The same for consecutive leaves: at each level the left and then the right sibling that the range lacks.
  [[nodiscard]] std::vector<Hash> get_range_path(std::size_t first_index, std::size_t last_index) const;

 private:
  std::size_t leaf_count_ = 0;
  std::vector<Hash> nodes_;  // All levels, from the leaf hashes to the root.
};

// Returns the root that `path` implies, or nothing if leaf_index >= leaf_count or `path` has the wrong length. The root
// does not determine leaf_count: a caller that relies on leaf_index must authenticate leaf_count together with the
// root.
[[nodiscard]] std::optional<Hash> compute_merkle_root(ByteView leaf, std::size_t leaf_index, std::size_t leaf_count,
                                                      std::span<const Hash> path);

// The same for consecutive `leaves` from `first_index` on, and the path of MerkleTree::get_range_path().
[[nodiscard]] std::optional<Hash> compute_merkle_range_root(std::span<const ByteView> leaves, std::size_t first_index,
                                                            std::size_t leaf_count, std::span<const Hash> path);

}  // namespace furrow::crypto
