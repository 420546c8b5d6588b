#include "exchange/slot_lists.h"

#include "common/assert.h"

namespace furrow::exchange {

SlotLists::SlotLists(state::Store& store, std::uint32_t list_count, std::uint32_t max_slot_count)
    : headers_{store, list_count}, chunks_{store, max_slot_count} {
  FURROW_ASSERT(max_slot_count < INT32_MAX / kPositionsPerChunk, "max_slot_count={} is too high", max_slot_count);
}

// It has no unpredictable branch.
std::uint32_t SlotLists::Chunk::get_end_index() const {
  std::uint32_t used_mask = 0;
  for (std::uint32_t index = 0; index < kChunkSize; ++index)
    used_mask |= (0U - static_cast<std::uint32_t>(slots[index] != kNoSlot)) & (1U << index);
  return std::bit_width(used_mask);
}

SlotLists::Position SlotLists::append_slot(std::uint32_t list_index, Slot slot) {
  const Slot newest_chunk = headers_.get(list_index).newest_chunk;
  if (newest_chunk != kNoSlot) {
    Chunk& chunk = chunks_.mutate(newest_chunk);
    if (chunk.slots.back() == kNoSlot) {
      const std::uint32_t index = chunk.get_end_index();
      chunk.slots[index] = slot;
      return (newest_chunk * kPositionsPerChunk) + index;
    }
  }
  const Slot new_chunk = chunks_.add_record({newest_chunk, kNoSlot, {slot}});
  chunks_.prefetch_next_allocation();
  Header& header = headers_.mutate(list_index);
  (newest_chunk == kNoSlot ? header.oldest_chunk : chunks_.mutate(newest_chunk).newer_chunk) = new_chunk;
  header.newest_chunk = new_chunk;
  ++header.chunk_count;
  return new_chunk * kPositionsPerChunk;
}

void SlotLists::erase_slot(std::uint32_t list_index, Position position) {
  Chunk& chunk = chunks_.mutate(position / kPositionsPerChunk);
  const std::uint32_t erased_index = position % kPositionsPerChunk;
  // Counting first avoids a vector load from a pending store.
  const auto gap_count = std::ranges::count(chunk.slots, kNoSlot);
  chunk.slots[erased_index] = kNoSlot;
  if (gap_count + 1 < kChunkSize) return;
  Header& header = headers_.mutate(list_index);
  const Slot older_chunk = chunk.older_chunk;
  const Slot newer_chunk = chunk.newer_chunk;
  (older_chunk == kNoSlot ? header.oldest_chunk : chunks_.mutate(older_chunk).newer_chunk) = newer_chunk;
  (newer_chunk == kNoSlot ? header.newest_chunk : chunks_.mutate(newer_chunk).older_chunk) = older_chunk;
  --header.chunk_count;
  chunks_.release_slot(position / kPositionsPerChunk);
}

PrefetchBatch<Slot> SlotLists::list_oldest_slots(std::uint32_t list_index) const {
  PrefetchBatch<Slot> slots;
  visit_slots(kNewestLayer, list_index, [&](Slot slot) {
    slots.push_back(slot);
    return slots.size() < kPrefetchActionCount;
  });
  return slots;
}

}  // namespace furrow::exchange
