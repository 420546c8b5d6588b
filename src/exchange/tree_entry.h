#pragma once

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>
#include <span>
#include <vector>

#include "exchange/arithmetic.h"
#include "exchange/pool.h"

namespace furrow::exchange {

using TreeIndex = std::uint32_t;

// A 96-bit key and a slot, packed so that one integer comparison orders entries by group, then by rank.
class TreeEntry {
 public:
  TreeEntry() = default;
  constexpr TreeEntry(std::uint32_t group, std::uint64_t rank, Slot slot = kNoSlot)
      : bits_{(Uint128{group} << 96U) | (Uint128{rank} << 32U) | slot} {}

  [[nodiscard]] constexpr std::uint32_t get_group() const { return static_cast<std::uint32_t>(bits_ >> 96U); }
  [[nodiscard]] constexpr std::uint64_t get_rank() const { return static_cast<std::uint64_t>(bits_ >> 32U); }
  [[nodiscard]] constexpr Slot get_slot() const { return static_cast<Slot>(bits_); }
  [[nodiscard]] constexpr TreeEntry replace_slot(Slot slot) const { return {get_group(), get_rank(), slot}; }
  [[nodiscard]] constexpr bool has_same_key(TreeEntry other) const { return (bits_ ^ other.bits_) >> 32U == 0; }

  constexpr bool operator==(const TreeEntry&) const = default;
  constexpr bool operator<(const TreeEntry& other) const { return bits_ < other.bits_; }

 private:
  // The lower alignment leaves room for another member in a tree node.
  using Bits [[gnu::aligned(8)]] = Uint128;
  Bits bits_;
};

// A temporary array of entries, grouped by tree.
class GroupedEntries {
 public:
  // enumerate(add) calls add(tree, entry) for each entry, and runs twice.
  template <typename Enumerator>
  explicit GroupedEntries(const Enumerator& enumerate) {
    std::size_t entry_count = 0;
    enumerate([&](TreeIndex tree, TreeEntry /*entry*/) {
      if (tree >= end_offsets_.size()) end_offsets_.resize(tree + 1);
      ++end_offsets_[tree];
      ++entry_count;
    });
    if (entry_count == 0) return;
    std::exclusive_scan(end_offsets_.begin(), end_offsets_.end(), end_offsets_.begin(), std::size_t{0});
    memory_.emplace(entry_count * sizeof(TreeEntry)).enable_huge_pages(state::VirtualMemory::kHugePageSize);
    auto* const entries = memory_->get_array<TreeEntry>();
    enumerate([&](TreeIndex tree, TreeEntry entry) { entries[end_offsets_[tree]++] = entry; });
  }

  [[nodiscard]] std::size_t get_tree_count() const { return end_offsets_.size(); }
  // Threads may sort different trees concurrently.
  [[nodiscard]] std::span<TreeEntry> sort_entries(TreeIndex tree) {
    auto* const entries = memory_->get_array<TreeEntry>();
    TreeEntry* const begin = entries + (tree == 0 ? 0 : end_offsets_[tree - 1]);
    TreeEntry* const end = entries + end_offsets_[tree];
    boost::sort::pdqsort_branchless(begin, end);
    return {begin, end};
  }

 private:
  std::vector<std::size_t> end_offsets_;
  // Unlike heap memory, this has huge pages and returns to the operating system afterwards.
  std::optional<state::VirtualMemory> memory_;
};

// Calls visit(tree, sorted entries) for each tree that has entries. `enumerate` is that of GroupedEntries.
template <typename Enumerator, typename Visitor>
void visit_sorted_entries(const Enumerator& enumerate, const Visitor& visit) {
  GroupedEntries groups{enumerate};
  for (TreeIndex tree = 0; tree < groups.get_tree_count(); ++tree) {
    if (const std::span<TreeEntry> entries = groups.sort_entries(tree); !entries.empty()) visit(tree, entries);
  }
}

}  // namespace furrow::exchange
