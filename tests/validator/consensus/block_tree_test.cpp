#include "consensus/block_tree.h"

#include <gtest/gtest.h>

namespace furrow::consensus {
namespace {

TEST(BlockTreeTest, KeepsALongCertifiedBranchUntilItsCommitIsCertified) {
  BlockTree tree{32};
  BlockTree::BlockKey tip;
  const auto extend_branch = [&] {
    const Block block{BlockContent{.height = tip.height + 4, .parent_height = tip.height, .parent_id = tip.id}};
    tree.add_block(block);
    tip = {block->height, block.get_digest()};
  };
  for (std::size_t count = 0; count < BlockTree::kCapacity + 10; ++count) extend_branch();
  EXPECT_TRUE(tree.find_branch(tip).is_complete);
  tree.set_certified_commit_height(tip.height);
  extend_branch();
  EXPECT_FALSE(tree.has_block_at({4}));
}

TEST(BlockTreeTest, DropsTheLowestBlockPastItsCapacity) {
  BlockTree tree{32};
  for (std::uint64_t height = 1; height <= BlockTree::kCapacity + 1; ++height)
    tree.add_block(Block{BlockContent{{height}}});
  EXPECT_FALSE(tree.has_block_at({1}));
  EXPECT_TRUE(tree.has_block_at({2}));
}

}  // namespace
}  // namespace furrow::consensus
