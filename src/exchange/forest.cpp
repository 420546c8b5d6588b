#include "exchange/forest.h"

#include <numeric>

namespace furrow::exchange {
namespace {

// A node splits in half, so a tree of height h has had at least 8^(h - 2) insertions.
constexpr std::size_t kMaxHeight = 24;
// An erasure that leaves at most kMaxUnderfullSize entries merges the node with a sibling if the result has at most
// kMaxMergedSize entries. The margin below a full node keeps splits and merges from alternating.
constexpr std::size_t kMaxUnderfullSize = 6;
constexpr std::size_t kMaxMergedSize = 13;
// A full node gives entries to a left sibling that has at least this many unused ones, instead of splitting.
constexpr std::size_t kMinShiftSize = 3;
// A loaded node has room for some insertions before it splits.
constexpr std::size_t kLoadedNodeSize = 13;
// Every node but a root has at least this many entries.
constexpr std::uint32_t kMinNodeSize = 4;
// Sets the capacity of the node table: n entries need at most n / 4 + n / 16 + ... = n / 3 nodes besides the roots.
constexpr std::uint32_t kMinEntriesPerNode = kMinNodeSize - 1;
constexpr std::uint32_t kSpareNodeCount = 1024;

// Keys that collide lose their hints and nothing else, so this needs no secret.
std::uint32_t hash_key(TreeIndex tree, TreeEntry key) {
  constexpr std::uint64_t kMultiplier = 0x9E37'79B9'7F4A'7C15;
  const std::uint64_t prefix = ((std::uint64_t{tree} << 32U) | key.get_group()) * kMultiplier;
  return static_cast<std::uint32_t>(((prefix ^ key.get_rank()) * kMultiplier) >> 32U);
}

}  // namespace

// The steps from a leaf (level 0) to the root.
struct Forest::Path {
  std::array<Step, kMaxHeight> steps;
};

Forest::Forest(state::Store& store, std::uint32_t tree_count, std::uint32_t max_entry_count, std::size_t hint_count)
    : roots_{store, tree_count},
      nodes_{store, (max_entry_count / kMinEntriesPerNode) + tree_count + kSpareNodeCount},
      leaf_hints_{hint_count} {}

void Forest::Node::clear_first_inner_key() {
  if (leaf_tag == 0 && entries[0] != kUnusedEntry) entries[0] = {0, 0, entries[0].get_slot()};
}

void Forest::Node::assign_entries(std::span<const TreeEntry> new_entries) {
  std::fill(std::ranges::copy(new_entries, entries.begin()).out, entries.end(), kUnusedEntry);
  clear_first_inner_key();
}

std::array<TreeEntry, Forest::kNodeCapacity + 1> Forest::Node::copy_with_entry(std::size_t index,
                                                                               TreeEntry entry) const {
  std::array<TreeEntry, kNodeCapacity + 1> copy;
  std::copy(entries.begin(), entries.begin() + index, copy.begin());
  copy[index] = entry;
  std::copy(entries.begin() + index, entries.end(), copy.begin() + index + 1);
  return copy;
}

void Forest::Node::insert_entry(std::size_t index, TreeEntry entry) {
  std::copy_backward(entries.begin() + index, entries.end() - 1, entries.end());
  entries[index] = entry;
}

void Forest::Node::erase_entry(std::size_t index) {
  std::copy(entries.begin() + index + 1, entries.end(), entries.begin() + index);
  entries.back() = kUnusedEntry;
  clear_first_inner_key();
}

std::optional<TreeEntry> Forest::find_first_entry(TreeIndex tree, TreeEntry first_key) const {
  std::optional<TreeEntry> first_entry;
  visit_entries(kNewestLayer, tree, first_key, [&](TreeEntry entry) {
    first_entry = entry;
    return false;
  });
  return first_entry;
}

// Returns a step with kNoSlot unless the hint for `key` is a leaf of `tree` with entries on both sides of it, or with
// the key itself. No other leaf can then hold the key.
inline Forest::Step Forest::find_hinted_step(TreeIndex tree, TreeEntry key) const {
  const Slot slot = leaf_hints_.find_slot(hash_key(tree, key));
  if (slot == kNoSlot) return {};
  const Node& leaf = nodes_.get(slot);
  const std::size_t index = leaf.find_lower_bound(key);
  if (leaf.leaf_tag != get_leaf_tag(tree) || index == kNodeCapacity || leaf.entries[index] == kUnusedEntry ||
      key.replace_slot(UINT32_MAX) < leaf.entries[0]) {
    return {};
  }
  return {slot, static_cast<std::uint32_t>(index)};
}

template <typename Source>
Slot Forest::search_from_root(const Source& source, TreeIndex tree, TreeEntry key) const {
  Subtree subtree = source.get(roots_, tree);
  if (subtree.height == 0) return kNoSlot;
  while (subtree.height > 1) subtree = get_child(source, subtree, key);
  const Node& leaf = source.get(nodes_, subtree.node);
  return leaf.get_matching_slot(leaf.find_lower_bound(key), key);
}

Slot Forest::find_slot(NewestLayer source, TreeIndex tree, TreeEntry key) const {
  const auto [leaf, index] = find_hinted_step(tree, key);
  return leaf != kNoSlot ? nodes_.get(leaf).get_matching_slot(index, key) : search_from_root(source, tree, key);
}

Slot Forest::find_slot(const state::View& view, TreeIndex tree, TreeEntry key) const {
  return search_from_root(view, tree, key);
}

void Forest::find_path(Subtree root, TreeEntry key, Path& path) const {
  Slot slot = root.node;
  for (std::uint32_t level = root.height - 1; level > 0; --level) {
    const Node& node = nodes_.get(slot);
    const std::size_t index = node.find_child_index(key);
    path.steps[level] = {slot, static_cast<std::uint32_t>(index)};
    slot = node.entries[index].get_slot();
  }
  path.steps[0] = {slot, static_cast<std::uint32_t>(nodes_.get(slot).find_lower_bound(key))};
}

Slot Forest::add_node(std::span<const TreeEntry> entries, std::uint64_t leaf_tag) {
  const Slot slot = nodes_.allocate_slot();
  nodes_.prefetch_next_allocation();
  Node& node = nodes_.mutate(slot);
  node.leaf_tag = leaf_tag;
  node.assign_entries(entries);
  return slot;
}

// Builds the tree level by level, and overwrites the sorted `entries` with those of each next level.
void Forest::load_tree(TreeIndex tree, std::span<TreeEntry> entries) {
  std::uint32_t height = 0;
  do {
    const std::size_t node_count = divide_rounding_up(entries.size(), kLoadedNodeSize);
    for (std::size_t index = 0; index < node_count; ++index) {
      const std::size_t begin = index * entries.size() / node_count;
      const std::size_t end = (index + 1) * entries.size() / node_count;
      const Slot node = add_node(entries.subspan(begin, end - begin), height == 0 ? get_leaf_tag(tree) : 0);
      entries[index] = entries[begin].replace_slot(node);
    }
    entries = entries.first(node_count);
    ++height;
  } while (entries.size() > 1);
  roots_.mutate(tree) = {entries.front().get_slot(), height};
}

void Forest::insert_entry(TreeIndex tree, TreeEntry entry) {
  const auto [leaf, index] = find_hinted_step(tree, entry);
  if (leaf == kNoSlot || nodes_.get(leaf).entries.back() != kUnusedEntry) return insert_from_root(tree, entry);
  nodes_.mutate(leaf).insert_entry(index, entry);
}

void Forest::insert_from_root(TreeIndex tree, TreeEntry entry) {
  const Subtree root = roots_.get(tree);
  if (root.height == 0) {
    roots_.mutate(tree) = {add_node({&entry, 1}, get_leaf_tag(tree)), 1};
    return;
  }
  Path path;
  find_path(root, entry, path);
  for (std::uint32_t level = 0; level < root.height; ++level) {
    Node& node = nodes_.mutate(path.steps[level].node);
    const std::size_t index = path.steps[level].index + (level == 0 ? 0 : 1);
    if (node.entries.back() == kUnusedEntry) return node.insert_entry(index, entry);
    if (level + 1 < root.height && insert_with_shift(path, level, index, entry)) return;
    entry = split_node(node, index, entry);
  }
  roots_.mutate(tree) = {add_node(std::array{TreeEntry{0, 0, root.node}, entry}, 0), root.height + 1};
}

// Inserts `entry` into the full `node` and returns the parent's entry for the new right sibling.
TreeEntry Forest::split_node(Node& node, std::size_t index, TreeEntry entry) {
  constexpr std::size_t kLeftSize = (kNodeCapacity + 1) / 2;
  const auto entries = node.copy_with_entry(index, entry);
  node.assign_entries(std::span{entries}.first(kLeftSize));
  return entries[kLeftSize].replace_slot(add_node(std::span{entries}.subspan(kLeftSize), node.leaf_tag));
}

// Inserts `entry` into the full node at `level` by filling its left sibling, if that has room. Ascending keys, which
// are the common case, then leave full nodes instead of half-full ones.
bool Forest::insert_with_shift(const Path& path, std::uint32_t level, std::size_t index, TreeEntry entry) {
  const auto [parent_slot, child_index] = path.steps[level + 1];
  if (child_index == 0) return false;
  const Slot left_slot = nodes_.get(parent_slot).entries[child_index - 1].get_slot();
  const std::size_t unused_count = kNodeCapacity - nodes_.get(left_slot).get_size();
  if (unused_count < kMinShiftSize) return false;

  Node& parent = nodes_.mutate(parent_slot);
  const std::size_t shift_size = std::min(unused_count, kNodeCapacity / 2);
  Node& node = nodes_.mutate(path.steps[level].node);
  const auto entries = node.copy_with_entry(index, entry);
  append_to_left_sibling(parent, child_index, std::span{entries}.first(shift_size), level == 0);
  node.assign_entries(std::span{entries}.subspan(shift_size));
  parent.entries[child_index] = entries[shift_size].replace_slot(path.steps[level].node);
  return true;
}

// `entries` are the first ones of the child at `right_index`.
void Forest::append_to_left_sibling(const Node& parent, std::size_t right_index, std::span<const TreeEntry> entries,
                                    bool are_leaves) {
  Node& left = nodes_.mutate(parent.entries[right_index - 1].get_slot());
  const std::size_t left_size = left.get_size();
  std::ranges::copy(entries, left.entries.begin() + left_size);
  if (!are_leaves) left.entries[left_size] = parent.entries[right_index].replace_slot(entries[0].get_slot());
}

void Forest::erase_entry(TreeIndex tree, TreeEntry key) {
  const auto [leaf, index] = find_hinted_step(tree, key);
  if (leaf == kNoSlot || nodes_.get(leaf).entries[kMaxUnderfullSize + 1] == kUnusedEntry)
    return erase_from_root(tree, key);
  nodes_.mutate(leaf).erase_entry(index);
}

void Forest::erase_from_root(TreeIndex tree, TreeEntry key) {
  const Subtree root = roots_.get(tree);
  Path path;
  find_path(root, key, path);
  std::size_t index = path.steps[0].index;
  for (std::uint32_t level = 0;; ++level) {
    Node& node = nodes_.mutate(path.steps[level].node);
    node.erase_entry(index);
    if (node.entries[kMaxUnderfullSize] != kUnusedEntry) return;
    if (level + 1 == root.height) return shrink_root(tree);

    const auto [parent_slot, child_index] = path.steps[level + 1];
    index = child_index;
    if (merge_children(parent_slot, index, level == 0)) continue;
    ++index;
    if (merge_children(parent_slot, index, level == 0)) continue;
    if (node.entries[kMinNodeSize - 1] == kUnusedEntry)
      balance_children(parent_slot, std::max<std::size_t>(child_index, 1), level == 0);
    return;
  }
}

// Divides the entries of the child at `right_index` and of its left sibling equally between them.
void Forest::balance_children(Slot parent_slot, std::size_t right_index, bool are_leaves) {
  Node& parent = nodes_.mutate(parent_slot);
  TreeEntry& separator = parent.entries[right_index];
  Node& left = nodes_.mutate(parent.entries[right_index - 1].get_slot());
  Node& right = nodes_.mutate(separator.get_slot());
  const std::size_t left_size = left.get_size();
  const std::size_t total_size = left_size + right.get_size();
  std::array<TreeEntry, 2 * kNodeCapacity> entries;
  std::ranges::copy(left.entries, entries.begin());
  std::ranges::copy(right.entries, entries.begin() + left_size);
  if (!are_leaves) entries[left_size] = separator.replace_slot(entries[left_size].get_slot());
  const std::size_t middle = total_size / 2;
  left.assign_entries(std::span{entries}.first(middle));
  right.assign_entries(std::span{entries}.subspan(middle, total_size - middle));
  separator = entries[middle].replace_slot(separator.get_slot());
}

// Moves the entries of the child at `right_index` into its left sibling, if both exist and the entries fit. The caller
// erases the parent's entry.
bool Forest::merge_children(Slot parent_slot, std::size_t right_index, bool are_leaves) {
  const Node& parent = nodes_.get(parent_slot);
  if (right_index == 0 || right_index == kNodeCapacity || parent.entries[right_index] == kUnusedEntry) return false;
  const Slot right_slot = parent.entries[right_index].get_slot();
  const Node& right = nodes_.get(right_slot);
  const std::size_t right_size = right.get_size();
  if (nodes_.get(parent.entries[right_index - 1].get_slot()).get_size() + right_size > kMaxMergedSize) return false;
  append_to_left_sibling(parent, right_index, std::span{right.entries}.first(right_size), are_leaves);
  nodes_.release_slot(right_slot);
  return true;
}

void Forest::shrink_root(TreeIndex tree) {
  for (Subtree root = roots_.get(tree); root.height != 0; roots_.mutate(tree) = root) {
    const Node& node = nodes_.get(root.node);
    if (node.entries[root.height == 1 ? 0 : 1] != kUnusedEntry) return;
    const Slot child = root.height == 1 ? kNoSlot : node.entries[0].get_slot();
    nodes_.release_slot(root.node);
    root = {child, root.height - 1};
  }
}

void Forest::prefetch_searches(PrefetchBatch<Search>& searches) const {
  struct Cursor {
    TreeEntry key;
    Slot node;
    std::uint32_t search_index;
  };
  // Searches start when the deepest ones reach their height, so that all reach their leaves in the same step.
  std::array<std::uint32_t, kMaxHeight + 1> height_ends{};
  std::uint32_t max_height = 0;
  prefetch_reads(roots_, searches, &Search::tree);
  for (const Search& search : searches) {
    const std::uint32_t height = roots_.get(search.tree).height;
    ++height_ends[kMaxHeight - height];
    max_height = std::max(max_height, height);
  }
  std::exclusive_scan(height_ends.end() - max_height - 1, height_ends.end(), height_ends.end() - max_height - 1, 0U);
  std::array<Cursor, kMaxPrefetchBatchSize> cursors;
  for (std::uint32_t index = 0; index < searches.size(); ++index) {
    const Subtree root = roots_.get(searches[index].tree);
    cursors[height_ends[kMaxHeight - root.height]++] = {searches[index].key, root.node, index};
  }
  for (std::uint32_t height = max_height; height > 0; --height) {
    const std::span active{cursors.data(), height_ends[kMaxHeight - height]};
    prefetch_reads(nodes_, active, &Cursor::node);
    if (height == 1) break;
    for (Cursor& cursor : active) cursor.node = get_child(kNewestLayer, {cursor.node, height}, cursor.key).node;
  }
  for (const auto& [key, node, search_index] : std::span{cursors.data(), height_ends[kMaxHeight - 1]}) {
    const Node& leaf = nodes_.get(node);
    searches[search_index].slot = leaf.get_matching_slot(leaf.find_lower_bound(key), key);
    leaf_hints_.store_slot(hash_key(searches[search_index].tree, key), node);
  }
}

}  // namespace furrow::exchange
