#include "crypto/merkle.h"

#include <gtest/gtest.h>

#include "crypto/sha256.h"

namespace furrow::crypto {
namespace {

std::vector<Bytes> make_leaves(std::size_t leaf_count) {
  std::vector<Bytes> leaves(leaf_count);
  for (std::size_t index = 0; index < leaf_count; ++index) leaves[index].assign(index * 37 % 700, index);
  return leaves;
}

MerkleTree make_tree(const std::vector<Bytes>& leaves) {
  return MerkleTree{std::vector<ByteView>(leaves.begin(), leaves.end())};
}

TEST(MerkleTest, EmptyTreeHasZeroRoot) {
  EXPECT_EQ(MerkleTree{}.get_root(), Hash{});
  EXPECT_EQ(make_tree({}).get_root(), Hash{});
}

TEST(MerkleTest, PrefixesLeavesAndNodesAndPromotesOddNode) {
  const auto leaves = make_leaves(3);
  const auto hash_leaf = [](const Bytes& leaf) { return compute_sha256({Bytes{0}, leaf}); };
  const auto hash_node = [](const Hash& left, const Hash& right) {
    return compute_sha256({Bytes{1}, left.get_view(), right.get_view()});
  };
  EXPECT_EQ(make_tree(leaves).get_root(),
            hash_node(hash_node(hash_leaf(leaves[0]), hash_leaf(leaves[1])), hash_leaf(leaves[2])));
}

TEST(MerkleTest, EveryPathLeadsToRoot) {
  for (std::size_t leaf_count = 1; leaf_count <= 70; ++leaf_count) {
    const auto leaves = make_leaves(leaf_count);
    const MerkleTree tree = make_tree(leaves);
    ASSERT_EQ(tree.get_leaf_count(), leaf_count);
    for (std::size_t index = 0; index < leaf_count; ++index) {
      ASSERT_EQ(compute_merkle_root(leaves[index], index, leaf_count, tree.get_path(index)), tree.get_root());
    }
  }
}

TEST(MerkleTest, RejectsWrongLeafIndexOrPathLength) {
  const auto leaves = make_leaves(6);
  const MerkleTree tree = make_tree(leaves);
  std::vector<Hash> path = tree.get_path(2);
  EXPECT_NE(compute_merkle_root(leaves[3], 2, 6, path), tree.get_root());
  EXPECT_NE(compute_merkle_root(leaves[2], 3, 6, path), tree.get_root());
  EXPECT_FALSE(compute_merkle_root(leaves[2], 6, 6, path));
  EXPECT_FALSE(compute_merkle_root(leaves[2], 2, SIZE_MAX, path));
  EXPECT_FALSE(compute_merkle_root(leaves[2], 2, 6, std::span{path}.first(2)));
  path.emplace_back();
  EXPECT_FALSE(compute_merkle_root(leaves[2], 2, 6, path));
}

}  // namespace
}  // namespace furrow::crypto
