#include "state/tree_digest.h"

#include <array>
#include <vector>

#include "crypto/sha256.h"

namespace furrow::state {
namespace {

constexpr std::array<std::uint8_t, kPageSize> kZeroNode{};

}  // namespace

bool is_zero_node(const void* node) { return std::memcmp(node, kZeroNode.data(), kPageSize) == 0; }

void compute_node_digests(std::span<const ByteView> nodes, std::span<Hash> digests) {
  static const Hash zero_node_sha256 = crypto::compute_sha256(kZeroNode);
  crypto::compute_sha256_many(nodes, digests);
  for (Hash& digest : digests) {
    if (digest == zero_node_sha256) digest = {};
  }
}

SubtreeDigests compute_subtree_digests(ByteView nodes) {
  SubtreeDigests levels;
  do {
    std::vector<ByteView> nonzero_nodes;
    for (std::size_t offset = 0; offset < nodes.size(); offset += kPageSize) {
      const ByteView node = nodes.subspan(offset, kPageSize);
      if (!is_zero_node(node.data())) nonzero_nodes.push_back(node);
    }
    std::vector<Hash> digests(nonzero_nodes.size());
    compute_node_digests(nonzero_nodes, digests);
    std::vector<Hash> next_level(nodes.size() / kPageSize);
    for (std::size_t index = 0; index < digests.size(); ++index) {
      next_level[static_cast<std::size_t>(nonzero_nodes[index].data() - nodes.data()) / kPageSize] = digests[index];
    }
    const std::vector<Hash>& level = levels.emplace_back(std::move(next_level));
    nodes = {reinterpret_cast<const std::uint8_t*>(level.data()), level.size() * Hash::size()};
  } while (levels.back().size() > 1);
  return levels;
}

Hash compute_subtree_digest(ByteView nodes) { return compute_subtree_digests(nodes).back().front(); }

}  // namespace furrow::state
