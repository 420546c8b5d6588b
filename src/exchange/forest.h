#pragma once

#include <array>
#include <optional>

#include "exchange/tree_entry.h"

namespace furrow::exchange {

// Consecutive accounts share a tree, so that an account with few entries does not need a node of its own.
inline constexpr std::uint32_t kAccountsPerTree = 64;
[[nodiscard]] constexpr TreeIndex get_account_tree(AccountId account) { return account.value / kAccountsPerTree; }
[[nodiscard]] constexpr std::uint32_t count_account_trees(std::uint32_t max_accounts) {
  return get_account_tree(AccountId{max_accounts}) + 1;
}

// Derived ordered maps from keys to slots: many B+ trees in one table. Splitting one index into many
// trees by a prefix of the key removes the upper levels from each search. A key's group is below UINT32_MAX.
//
// An action searches for one key up to three times: to prefetch, to check and to update. prefetch_searches() therefore
// records the leaf of each key as a hint. A hint is verified against the leaf's content, so it needs no invalidation.
class Forest {
 public:
  // `hint_count` is several times the number of keys between their prefetch and their update.
  Forest(state::Store& store, std::uint32_t tree_count, std::uint32_t max_entry_count,
         std::size_t hint_count = 16 * kPrefetchActionCount);

  // Fills an empty forest. `enumerate` is that of visit_sorted_entries(), and the keys of each tree are distinct.
  template <typename Enumerator>
  void load_entries(const Enumerator& enumerate) {
    visit_sorted_entries(enumerate, [this](TreeIndex tree, std::span<TreeEntry> entries) { load_tree(tree, entries); });
  }
  // Fills an empty forest of account trees with make_entry(record, slot) for each record.
  template <typename Record, typename EntryFactory>
  void load_account_entries(const HashedPool<Record>& records, const EntryFactory& make_entry) {
    load_entries([&](const auto& add) {
      records.visit_records(
          [&](Slot slot, const Record& record) { add(get_account_tree(record.account), make_entry(record, slot)); });
    });
  }
  // The entry's key is not in the tree.
  void insert_entry(TreeIndex tree, TreeEntry entry);
  // The key is in the tree.
  void erase_entry(TreeIndex tree, TreeEntry key);

  template <typename Source>
  [[nodiscard]] bool is_empty(const Source& source) const {
    return nodes_.get_used_count(source) == 0;
  }
  // Returns kNoSlot if the key is not in the tree.
  [[nodiscard]] Slot find_slot(NewestLayer source, TreeIndex tree, TreeEntry key) const;
  [[nodiscard]] Slot find_slot(const state::View& view, TreeIndex tree, TreeEntry key) const;

  // Calls visit(entry) in key order, from `first_key` until it returns false. `visit` does not change the forest.
  template <typename Source, typename Visitor>
  void visit_entries(const Source& source, TreeIndex tree, TreeEntry first_key, Visitor&& visit) const {
    const Subtree root = source.get(roots_, tree);
    if (root.height != 0) visit_subtree(source, root, first_key.replace_slot(kNoSlot), visit);
  }

  // Calls visit(slot) for each entry of `group`, in rank order.
  template <typename Source, typename Visitor>
  void visit_group(const Source& source, TreeIndex tree, std::uint32_t group, Visitor&& visit) const {
    visit_entries(source, tree, {group, 0}, [&](TreeEntry entry) {
      if (entry.get_group() == group) visit(entry.get_slot());
      return entry.get_group() == group;
    });
  }

  // Returns the first entry whose key is `first_key` or above.
  [[nodiscard]] std::optional<TreeEntry> find_first_entry(TreeIndex tree, TreeEntry first_key = {0, 0}) const;

  struct Search {
    TreeEntry key;
    TreeIndex tree = 0;
    Slot slot = kNoSlot;  // The result, as of find_slot().
  };
  void prefetch_searches(PrefetchBatch<Search>& searches) const;

 private:
  struct Subtree {
    Slot node;
    std::uint32_t height;  // 1 for a leaf, 0 for an empty tree.
  };

  static constexpr std::size_t kNodeCapacity = 15;  // With the store's link, a node is four cache lines.
  static constexpr TreeEntry kUnusedEntry{UINT32_MAX, UINT64_MAX, UINT32_MAX};

  // Sorted entries followed by kUnusedEntry. In an inner node each entry holds a child and a lower bound of the child's
  // keys; the first entry's key is zero.
  struct Node {
    std::array<TreeEntry, kNodeCapacity> entries;
    std::uint64_t leaf_tag;  // get_leaf_tag() of a leaf's tree; 0 in an inner or released node.

    // A branch-free search in two steps of three independent comparisons.
    [[nodiscard]] std::size_t count_entries_below(TreeEntry bound) const {
      static_assert(kNodeCapacity == (3 * 4) + 3);
      const auto is_below = [&](std::size_t index) { return std::size_t{entries[index] < bound}; };
      const std::size_t base = 4 * (is_below(3) + is_below(7) + is_below(11));
      const TreeEntry* const group = entries.data() + base;
      return base + std::size_t{group[0] < bound} + std::size_t{group[1] < bound} + std::size_t{group[2] < bound};
    }
    [[nodiscard]] std::size_t get_size() const { return count_entries_below(kUnusedEntry); }
    [[nodiscard]] std::size_t find_child_index(TreeEntry key) const {
      return count_entries_below(key.replace_slot(UINT32_MAX)) - 1;
    }
    [[nodiscard]] std::size_t find_lower_bound(TreeEntry key) const {
      return count_entries_below(key.replace_slot(kNoSlot));
    }
    // `index` is the lower bound of `key`.
    [[nodiscard]] Slot get_matching_slot(std::size_t index, TreeEntry key) const {
      const TreeEntry entry = entries[std::min(index, kNodeCapacity - 1)];
      return entry.has_same_key(key) ? entry.get_slot() : kNoSlot;
    }
    void clear_first_inner_key();
    void assign_entries(std::span<const TreeEntry> new_entries);
    // Returns the entries of a full node with `entry` inserted.
    [[nodiscard]] std::array<TreeEntry, kNodeCapacity + 1> copy_with_entry(std::size_t index, TreeEntry entry) const;
    void insert_entry(std::size_t index, TreeEntry entry);
    void erase_entry(std::size_t index);
  };
  static_assert(state::DerivedTable<Node>::kUnitSize == 4 * state::kCacheLineSize);

  // A node and the index of the searched key in it.
  struct Step {
    Slot node;
    std::uint32_t index;
  };
  struct Path;

  [[nodiscard]] static std::uint64_t get_leaf_tag(TreeIndex tree) { return std::uint64_t{tree} + 1; }
  [[nodiscard]] Step find_hinted_step(TreeIndex tree, TreeEntry key) const;
  template <typename Source>
  [[nodiscard]] Slot search_from_root(const Source& source, TreeIndex tree, TreeEntry key) const;
  void insert_from_root(TreeIndex tree, TreeEntry entry);
  void erase_from_root(TreeIndex tree, TreeEntry key);

  template <typename Source>
  [[nodiscard]] Subtree get_child(const Source& source, Subtree parent, TreeEntry key) const {
    const Node& node = source.get(nodes_, parent.node);
    return {node.entries[node.find_child_index(key)].get_slot(), parent.height - 1};
  }

  // Returns false once `visit` has.
  template <typename Source, typename Visitor>
  bool visit_subtree(const Source& source, Subtree subtree, TreeEntry first_key, Visitor& visit) const {
    const Node& node = source.get(nodes_, subtree.node);
    const bool is_leaf = subtree.height == 1;
    std::size_t index = is_leaf ? node.find_lower_bound(first_key) : node.find_child_index(first_key);
    for (; index < kNodeCapacity && node.entries[index] != kUnusedEntry; ++index) {
      const TreeEntry entry = node.entries[index];
      if (!(is_leaf ? visit(entry) : visit_subtree(source, {entry.get_slot(), subtree.height - 1}, first_key, visit))) {
        return false;
      }
    }
    return true;
  }

  void load_tree(TreeIndex tree, std::span<TreeEntry> entries);
  void find_path(Subtree root, TreeEntry key, Path& path) const;
  [[nodiscard]] Slot add_node(std::span<const TreeEntry> entries, std::uint64_t leaf_tag);
  [[nodiscard]] TreeEntry split_node(Node& node, std::size_t index, TreeEntry entry);
  [[nodiscard]] bool insert_with_shift(const Path& path, std::uint32_t level, std::size_t index, TreeEntry entry);
  void append_to_left_sibling(const Node& parent, std::size_t right_index, std::span<const TreeEntry> entries,
                              bool are_leaves);
  [[nodiscard]] bool merge_children(Slot parent_slot, std::size_t right_index, bool are_leaves);
  void balance_children(Slot parent_slot, std::size_t right_index, bool are_leaves);
  void shrink_root(TreeIndex tree);

  state::DerivedTable<Subtree> roots_;
  DerivedPool<Node> nodes_;
  mutable SlotHints leaf_hints_;  // Only the store's thread uses them.
};

// Orders by a time up to kMaxTimeMs + 1, then by the low 48 bits of a sequence number.
[[nodiscard]] constexpr TreeEntry make_expiry_entry(UnixTimeMs time_ms, std::uint64_t number, Slot slot) {
  return {static_cast<std::uint32_t>(time_ms >> 16U), (time_ms << 48U) | (number & ((1ULL << 48U) - 1)), slot};
}

}  // namespace furrow::exchange
