#pragma once

namespace furrow::exchange {

// No result depends on these. Tests set them to find an index or a cache on which one does.
struct DerivedStateOptions {
  // The indexes use this many bits of each seeded hash, from 1 to 64. With few bits most keys collide.
  unsigned hash_bit_count = 64;
  // Each use of a cached value recomputes it, and aborts if the cache is wrong.
  bool verifies_caches = false;
};

inline constexpr DerivedStateOptions kCheckedDerivedState{.hash_bit_count = 3, .verifies_caches = true};

}  // namespace furrow::exchange
