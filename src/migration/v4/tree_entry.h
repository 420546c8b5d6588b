#pragma once

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>
#include <span>
#include <vector>

#include "v4/arithmetic.h"
#include "v4/pool.h"

namespace furrow::frozen::exchange {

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

// Calls visit(tree, sorted entries) for each tree that has entries. enumerate(add) calls add(tree, entry) for each
// entry, and runs twice.
template <typename Enumerator, typename Visitor>
void visit_sorted_entries(const Enumerator& enumerate, const Visitor& visit) {
  std::vector<std::size_t> offsets;
  std::size_t entry_count = 0;
  enumerate([&](TreeIndex tree, TreeEntry /*entry*/) {
    if (tree >= offsets.size()) offsets.resize(tree + 1);
    ++offsets[tree];
    ++entry_count;
  });
  if (entry_count == 0) return;
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});

  // Unlike heap memory, this has huge pages and returns to the operating system afterwards.
  const state::VirtualMemory memory{entry_count * sizeof(TreeEntry)};
  memory.enable_huge_pages(state::VirtualMemory::kHugePageSize);
  auto* const entries = memory.get_array<TreeEntry>();
  enumerate([&](TreeIndex tree, TreeEntry entry) { entries[offsets[tree]++] = entry; });

  TreeEntry* begin = entries;
  for (TreeIndex tree = 0; tree < offsets.size(); ++tree) {
    TreeEntry* const end = entries + offsets[tree];
    boost::sort::pdqsort_branchless(begin, end);
    if (begin != end) visit(tree, std::span{begin, end});
    begin = end;
  }
}

}  // namespace furrow::frozen::exchange
