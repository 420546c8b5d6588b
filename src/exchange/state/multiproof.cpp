#include "state/multiproof.h"

#include "state/tree_digest.h"

namespace furrow::state {
namespace {

// The nodes of one level that the verifier has computed.
struct Level {
  std::vector<std::uint32_t> indexes;  // Ascending.
  std::vector<Hash> digests;
};

Result<Level> hash_pages(std::span<const StatePage> pages) {
  if (pages.empty()) return make_error("the state proof has no pages");
  Level level{.digests = std::vector<Hash>(pages.size())};
  std::vector<ByteView> nodes;
  for (const StatePage& page : pages) {
    if (page.index >= kHashedPageCount || (!nodes.empty() && page.index <= level.indexes.back()))
      return make_error("the state proof's page index {} is out of range or out of order", page.index);
    if (page.data.size() != kPageSize)
      return make_error("state page {} has {} bytes; expected {}", page.index, page.data.size(), kPageSize);
    level.indexes.push_back(page.index);
    nodes.emplace_back(page.data);
  }
  compute_node_digests(nodes, level.digests);
  return level;
}

// Removes what it uses from the start of `masks` and `siblings`. Returns nothing if they do not fit `children`.
std::optional<Level> hash_parents(const Level& children, ByteView& masks, ByteView& siblings) {
  Level parents;
  std::vector<InnerNode> nodes;
  for (std::size_t offset = 0; offset < children.indexes.size(); masks = masks.subspan(1)) {
    if (masks.empty()) return std::nullopt;
    const std::uint32_t parent = parents.indexes.emplace_back(children.indexes[offset] / kTreeArity);
    InnerNode& node = nodes.emplace_back();
    for (unsigned child = 0; child < kTreeArity; ++child) {
      const bool is_sibling = (masks.front() & (1U << child)) != 0;
      if (offset < children.indexes.size() && children.indexes[offset] == (parent * kTreeArity) + child) {
        if (is_sibling) return std::nullopt;
        node[child] = children.digests[offset++];
      } else if (is_sibling) {
        if (siblings.size() < Hash::size()) return std::nullopt;
        std::memcpy(node[child].data(), siblings.data(), Hash::size());
        siblings = siblings.subspan(Hash::size());
        if (node[child] == Hash{}) return std::nullopt;
      }
    }
  }
  std::vector<ByteView> views(nodes.size());
  std::ranges::transform(nodes, views.begin(), get_node_bytes);
  parents.digests.resize(nodes.size());
  compute_node_digests(views, parents.digests);
  return parents;
}

}  // namespace

Result<void> verify_multiproof(const Multiproof& proof, const Hash& state_hash) {
  Result<Level> leaves = hash_pages(proof.pages);
  FURROW_RETURN_IF_ERROR(leaves);
  ByteView masks = proof.sibling_masks;
  ByteView siblings = proof.sibling_digests;
  std::optional<Level> level = std::move(*leaves);
  for (unsigned count = 0; level && count < kInnerLevelCount; ++count) level = hash_parents(*level, masks, siblings);
  if (!level || !masks.empty() || !siblings.empty())
    return make_error("the state proof's sibling masks and digests do not fit its {} pages", proof.pages.size());
  if (level->digests.front() != state_hash)
    return make_error("the state proof's root is {}; expected state_hash={}", level->digests.front(), state_hash);
  return {};
}

}  // namespace furrow::state
