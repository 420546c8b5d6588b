#pragma once

#include "v4/hash_index.h"
#include "v4/tree_entry.h"

namespace furrow::frozen::rules {

// Shortens `words` to a key of 95 bits of a secretly keyed hash, which is unique in practice.
[[nodiscard]] inline exchange::TreeEntry make_hashed_key(const exchange::SeededHasher& hasher,
                                                         std::span<const std::uint64_t> words) {
  std::uint64_t group = 0;
  std::uint64_t rank = 1;
  for (const std::uint64_t word : words) {
    group = hasher.hash_pair(group, word);
    rank = hasher.hash_pair(word, rank);
  }
  return {static_cast<std::uint32_t>(group) >> 1U, rank};
}

}  // namespace furrow::frozen::rules
