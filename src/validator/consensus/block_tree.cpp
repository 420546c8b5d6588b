#include "consensus/block_tree.h"

#include <ranges>
#include <set>

#include "common/assert.h"
#include "protocol/peer_message.h"

namespace furrow::consensus {
namespace {

// Keeps the listed batches that are new, up to the size of one proposal.
void add_inline_batches(BlockTree::Node& node, const std::vector<Batch>& batches) {
  std::size_t total_bytes = 0;
  for (const Batch& batch : node.inline_batches) total_bytes += batch.get_encoded_size();
  for (const Batch& batch : std::span{batches}.first(std::min(batches.size(), BlockTree::kMaxInlineBatchCount))) {
    if (std::ranges::count(node.block->batches, batch.get_digest(), &BatchReference::digest) == 0 ||
        std::ranges::count(node.inline_batches, batch) > 0) {
      continue;
    }
    total_bytes += batch.get_encoded_size();
    if (total_bytes > kMaxControlMessageBytes) return;
    node.inline_batches.push_back(batch);
    node.is_payload_requested = false;
  }
}

}  // namespace

std::vector<Block> BlockTree::Branch::list_blocks() const {
  std::vector<Block> blocks;
  blocks.reserve(nodes.size());
  for (const Node* node : nodes) blocks.push_back(node->block);
  return blocks;
}

void BlockTree::move_root(const ExecutionHeader& header, const Block& block) {
  FURROW_ASSERT(header.height >= root_.height, "the committed height fell from {} to {}", root_.height, header.height);
  FURROW_ASSERT(!block || block->parent_id == root_.block_id,
                "the block committed at height {} does not extend height {}", header.height, root_.height);
  root_ = header;
  nodes_.erase(nodes_.begin(), nodes_.lower_bound({header.height + 1, {}}));
  if (!block) return;
  if (recent_commits_.size() == recent_commit_capacity_) recent_commits_.pop_front();
  recent_commits_.push_back(block);
}

std::vector<Batch> BlockTree::get_inline_batches(const Block& block) const {
  const auto node = nodes_.find({block->height, block.get_digest()});
  return node == nodes_.end() ? std::vector<Batch>{} : node->second.inline_batches;
}

void BlockTree::add_block(const Block& block, const std::vector<Batch>& inline_batches) {
  if (block->height <= root_.height) return;
  Node& added = nodes_.try_emplace({block->height, block.get_digest()}, Node{.block = block}).first->second;
  if (!added.batches) add_inline_batches(added, inline_batches);
  std::size_t holder_count = 0;
  for (auto& [key, node] : std::views::reverse(nodes_)) {
    if (!node.inline_batches.empty() && ++holder_count > kInlineBatchNodeCapacity) node.inline_batches.clear();
  }
  if (nodes_.size() <= kCapacity) return;
  std::set<BlockKey> parents;
  for (const auto& [key, node] : nodes_) parents.insert({node.block->parent_height, node.block->parent_id});
  const auto abandoned = std::ranges::find_if(
      nodes_, [&](const auto& entry) { return entry.first.height < block->height && !parents.contains(entry.first); });
  if (abandoned != nodes_.end()) {
    nodes_.erase(abandoned);
  } else if (nodes_.begin()->first.height <= certified_commit_height_) {
    nodes_.erase(nodes_.begin());
  }
}

bool BlockTree::has_block_at(Height height) const {
  const auto entry = nodes_.lower_bound({height, {}});
  return entry != nodes_.end() && entry->first.height == height;
}

BlockTree::Node* BlockTree::find_node(const BlockKey& key) {
  const auto entry = nodes_.find(key);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

BlockTree::Branch BlockTree::find_branch(BlockKey tip) {
  const Hash tip_id = tip.id;
  std::vector<Node*> nodes;
  while (tip.height > root_.height) {
    Node* const node = find_node(tip);
    if (node == nullptr) return {.tip_id = tip_id, .missing_block = tip};
    nodes.push_back(node);
    tip = {node->block->parent_height, node->block->parent_id};
  }
  if (tip.id != root_.block_id) return {};
  return {.nodes = {nodes.rbegin(), nodes.rend()}, .tip_id = tip_id, .is_complete = true};
}

std::vector<BlockTree::Node*> BlockTree::list_abandoned_nodes(const BlockKey& certified) {
  std::set<BlockKey> ancestors{certified};
  std::vector<Node*> abandoned;
  for (auto& [key, node] : std::views::reverse(nodes_)) {
    if (ancestors.erase(key) > 0 || key.height > certified.height) {
      ancestors.insert({node.block->parent_height, node.block->parent_id});
    } else {
      abandoned.push_back(&node);
    }
  }
  return abandoned;
}

std::vector<Block> BlockTree::list_ancestry(Hash block_id, Height height, std::size_t target_bytes) const {
  std::size_t total_bytes = 0;
  std::vector<Block> blocks;
  // Blocks are visited by descending height, so a parent always comes after its child.
  const auto visit_block = [&](const Block& block) {
    if (block.get_digest() != block_id || block->height <= height || total_bytes >= target_bytes) return;
    total_bytes += block.get_encoded_size();
    blocks.push_back(block);
    block_id = block->parent_id;
  };
  for (auto entry = nodes_.rbegin(); entry != nodes_.rend(); ++entry) visit_block(entry->second.block);
  std::for_each(recent_commits_.rbegin(), recent_commits_.rend(), visit_block);
  return blocks;
}

}  // namespace furrow::consensus
