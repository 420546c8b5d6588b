#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "state/page.h"

// The state hash is the root digest of a complete tree over all hashed pages. Every node is kPageSize bytes: a leaf is
// a page, and an inner node is the concatenation of its children's digests. The depth is fixed, so leaves and inner
// nodes need no domain separation.
namespace furrow::state {

inline constexpr unsigned kTreeArity = kPageSize / Hash::size();
inline constexpr unsigned kInnerLevelCount = 9;
inline constexpr unsigned kChunkLevel = 4;  // The level of the node that covers one snapshot chunk.
static_assert(kPagesPerChunk == 1U << (3 * kChunkLevel));
static_assert(kTreeArity == 8 && kHashedPageCount == 1U << (3 * kInnerLevelCount));

using InnerNode = std::array<Hash, kTreeArity>;

[[nodiscard]] inline ByteView get_node_bytes(const InnerNode& node) {
  return {reinterpret_cast<const std::uint8_t*>(&node), kPageSize};
}

[[nodiscard]] bool is_zero_node(const void* node);

// Sets digests[i] to zero if nodes[i] is all zero, and to its SHA-256 digest otherwise. An untouched subtree therefore
// has the digest zero, and costs neither time nor memory.
void compute_node_digests(std::span<const ByteView> nodes, std::span<Hash> digests);

// By level: the digests of a subtree's lowest nodes, of their parents, and so on up to that of its root.
using SubtreeDigests = std::vector<std::vector<Hash>>;
[[nodiscard]] SubtreeDigests compute_subtree_digests(ByteView nodes);

// Returns the digest of the complete subtree over `nodes`, whose count is a power of kTreeArity.
[[nodiscard]] Hash compute_subtree_digest(ByteView nodes);

}  // namespace furrow::state
