#include "execution/position_index.h"

#include <span>

#include "common/assert.h"
#include "state/layer_chain.h"
#include "state/virtual_memory.h"

namespace furrow::execution {
namespace {

constexpr std::size_t kMinSlotCount = 16;

using Slot = std::atomic<PositionIndex::Element>;

// Returns empty slots. A large index is in huge pages, because every access to it is random.
std::shared_ptr<Slot[]> allocate_slots(std::size_t count) {
  if (count * sizeof(Slot) < state::VirtualMemory::kHugePageSize) return std::make_unique<Slot[]>(count);
  const std::size_t size_bytes = count * sizeof(Slot);
  const auto memory =
      std::make_shared<state::VirtualMemory>(size_bytes + ((0 - size_bytes) % state::VirtualMemory::kHugePageSize));
  memory->enable_huge_pages(0);
  memory->populate_pages(0, size_bytes);
  return {memory, memory->get_array<Slot>()};
}

}  // namespace

PositionIndex::PositionIndex(std::size_t expected_count)
    : slot_count_{kMinSlotCount + (2 * expected_count)}, slots_{allocate_slots(slot_count_)} {}

// Returns the slot with `position` in the probe sequence of `fingerprint`; position 0 denotes the first empty one.
std::atomic<PositionIndex::Element>& PositionIndex::find_slot(std::uint32_t fingerprint, std::uint32_t position) {
  for (std::size_t slot = get_home_slot(fingerprint);; slot = get_next_slot(slot)) {
    const Element element = slots_[slot].load(std::memory_order_relaxed);
    if (element.position == position && (position == 0 || element.fingerprint == fingerprint)) return slots_[slot];
    FURROW_ASSERT(element.position != 0, "position={} is not stored under fingerprint={}", position, fingerprint);
  }
}

void PositionIndex::insert_element(Element element) {
  if (4 * used_slot_count_ >= 3 * slot_count_) {
    PositionIndex grown{2 * element_count_};
    for (std::size_t slot = 0; slot < slot_count_; ++slot) {
      const Element moved = slots_[slot].load(std::memory_order_relaxed);
      if (moved.position != 0 && moved.position != kErasedPosition) grown.insert_element(moved);
    }
    *this = std::move(grown);
  }
  find_slot(element.fingerprint, 0).store(element, std::memory_order_relaxed);
  ++element_count_;
  ++used_slot_count_;
}

bool PositionIndex::try_recycle(std::size_t expected_count) {
  if (2 * slot_count_ < 3 * expected_count || slot_count_ > 4 * expected_count || !state::is_unreferenced(slots_)) {
    return false;
  }
  for (Slot& slot : std::span{slots_.get(), slot_count_}) slot.store({}, std::memory_order_relaxed);
  element_count_ = 0;
  used_slot_count_ = 0;
  return true;
}

void PositionIndex::erase_element(Element element) {
  find_slot(element.fingerprint, element.position).store({0, kErasedPosition}, std::memory_order_relaxed);
  --element_count_;
}

}  // namespace furrow::execution
