#pragma once

#include <bit>
#include <vector>

#include "exchange/pool.h"

namespace furrow::exchange {

// A direct-mapped cache from hashes to slots. It is outside the store, so its user verifies each hint against the slot.
class SlotHints {
 public:
  explicit SlotHints(std::size_t min_count) : hints_(std::bit_ceil(min_count)), mask_{hints_.size() - 1} {}

  [[nodiscard]] Slot find_slot(std::uint32_t hash) const {
    const Hint hint = hints_[hash & mask_];
    return hint.hash == hash ? hint.slot : kNoSlot;
  }
  void store_slot(std::uint32_t hash, Slot slot) { hints_[hash & mask_] = {hash, slot}; }
  void prefetch_hint(std::uint32_t hash) const { state::prefetch_bytes<1>(&hints_[hash & mask_]); }

 private:
  struct Hint {
    std::uint32_t hash;
    Slot slot;
  };

  std::vector<Hint> hints_;
  std::size_t mask_;
};

}  // namespace furrow::exchange
