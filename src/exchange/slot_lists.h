#pragma once

#include <array>

#include "exchange/pool.h"

namespace furrow::exchange {

// Derived lists of slots, each in order of insertion.
//
// A list is a chain of one-line chunks. An erasure leaves a gap, so unlike in a linked list it touches no neighbor, and
// a traversal learns many slots from each cache miss.
class SlotLists {
 public:
  static constexpr std::uint32_t kChunkSize = 12;

  // Identifies an element until its erasure. It is not 0, and is below 2^31.
  using Position = std::uint32_t;

  SlotLists(state::Store& store, std::uint32_t list_count, std::uint32_t max_slot_count);

  [[nodiscard]] Position append_slot(std::uint32_t list_index, Slot slot);
  void erase_slot(std::uint32_t list_index, Position position);

  [[nodiscard]] std::uint32_t get_chunk_count(std::uint32_t list_index) const {
    return headers_.get(list_index).chunk_count;
  }
  // Calls visit(slot), oldest first, until it returns false. Returns whether it never did.
  template <typename Source, typename Visitor>
  bool visit_slots(const Source& source, std::uint32_t list_index, const Visitor& visit) const {
    for (Slot next_chunk = source.get(headers_, list_index).oldest_chunk; next_chunk != kNoSlot;) {
      const Chunk& chunk = source.get(chunks_, next_chunk);
      next_chunk = chunk.newer_chunk;
      chunks_.prefetch_for_read(next_chunk);
      for (const Slot slot : chunk.slots) {
        if (slot != kNoSlot && !visit(slot)) return false;
      }
    }
    return true;
  }
  // Returns up to kPrefetchActionCount slots.
  [[nodiscard]] PrefetchBatch<Slot> list_oldest_slots(std::uint32_t list_index) const;

  // prefetch_append() follows prefetch_header().
  void prefetch_header(std::uint32_t list_index) const { headers_.prefetch_for_write(list_index); }
  void prefetch_append(std::uint32_t list_index) const {
    chunks_.prefetch_for_write(headers_.get(list_index).newest_chunk);
  }
  void prefetch_erasure(Position position) const { chunks_.prefetch_for_write(position / kPositionsPerChunk); }

 private:
  static constexpr std::uint32_t kPositionsPerChunk = 16;

  struct Header {
    Slot oldest_chunk;
    Slot newest_chunk;
    std::uint32_t chunk_count;
  };
  // It has at least one slot.
  struct Chunk {
    Slot older_chunk;
    Slot newer_chunk;
    std::array<Slot, kChunkSize> slots;

    // Returns the index after the last slot.
    [[nodiscard]] std::uint32_t get_end_index() const;
  };
  static_assert(state::DerivedTable<Chunk>::kUnitSize == state::kCacheLineSize);

  state::DerivedTable<Header> headers_;
  DerivedPool<Chunk> chunks_;
};

}  // namespace furrow::exchange
