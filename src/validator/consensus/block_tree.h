#pragma once

#include <deque>
#include <map>

#include "protocol/block.h"
#include "protocol/execution_header.h"

namespace furrow::consensus {

// The known blocks above the committed one, which is the root. Blocks whose ancestors are unknown are kept too.
class BlockTree {
 public:
  // Past this count the lowest childless block is dropped, so that failed terms never displace the certified branch.
  // Without one the lowest block is dropped if its commit is certified, because sync can supply it. Certified blocks
  // that have not committed are all kept: nothing else holds them, and each one took a quorum of votes.
  static constexpr std::size_t kCapacity = 512;
  // At most this many blocks, the highest, keep inline batches that have yet to go to the mempool.
  static constexpr std::size_t kInlineBatchNodeCapacity = 64;
  // Further inline batches of one proposal are ignored. An honest leader merges its requests into one.
  static constexpr std::size_t kMaxInlineBatchCount = 8;

  // `recent_commit_capacity` committed blocks are kept for peers that are slightly behind.
  explicit BlockTree(std::size_t recent_commit_capacity) : recent_commit_capacity_{recent_commit_capacity} {}

  struct Node {
    Block block;
    std::vector<Batch> inline_batches;  // Until the payload is requested.
    bool is_payload_requested = false;
    bool is_requested_as_certified = false;
    bool is_payload_pinned = false;  // The mempool may hold its batches: it was requested, or loaded from the disk.
    std::uint32_t release_count = 0;
    std::optional<std::vector<Batch>> batches;  // Present only while the mempool serves them.
    std::optional<ExecutionHeader> header;
  };

  struct BlockKey {
    Height height;
    Hash id;
    auto operator<=>(const BlockKey&) const = default;
  };

  // The blocks from the root, exclusive, to a tip. Pointers are valid until the tree changes.
  struct Branch {
    std::vector<Node*> nodes;  // Parents first. Empty unless `is_complete`.
    Hash tip_id;
    bool is_complete = false;
    std::optional<BlockKey> missing_block;  // Absent if complete or if the tip does not descend from the root.

    [[nodiscard]] std::vector<Block> list_blocks() const;
  };

  [[nodiscard]] const ExecutionHeader& get_root() const { return root_; }
  // `block` is empty when the root comes from genesis or from a snapshot.
  void move_root(const ExecutionHeader& header, const Block& block);

  // Whether peers that are up to date no longer hold the block at `height` in memory.
  [[nodiscard]] bool is_below_recent_commits(Height height) const {
    return height + recent_commit_capacity_ < certified_commit_height_;
  }
  [[nodiscard]] Height get_certified_commit_height() const { return certified_commit_height_; }
  void set_certified_commit_height(Height height) { certified_commit_height_ = height; }

  void add_block(const Block& block, const std::vector<Batch>& inline_batches = {});
  [[nodiscard]] bool has_block_at(Height height) const;
  [[nodiscard]] Node* find_node(const BlockKey& key);
  [[nodiscard]] std::vector<Batch> get_inline_batches(const Block& block) const;
  [[nodiscard]] Branch find_branch(BlockKey tip);
  // The blocks up to the height of `certified` that are ancestors neither of it nor of a higher block, highest first.
  [[nodiscard]] std::vector<Node*> list_abandoned_nodes(const BlockKey& certified);
  // The block `block_id` and its ancestors above `height`, children first, until they total `target_bytes`.
  [[nodiscard]] std::vector<Block> list_ancestry(Hash block_id, Height height,
                                                 std::size_t target_bytes = SIZE_MAX) const;

 private:
  std::size_t recent_commit_capacity_;
  ExecutionHeader root_;
  Height certified_commit_height_;
  std::map<BlockKey, Node> nodes_;
  std::deque<Block> recent_commits_;
};

}  // namespace furrow::consensus
