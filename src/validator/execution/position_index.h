#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace furrow::execution {

// An open-addressing multimap from a 32-bit fingerprint to positions in the request log, with one writer thread.
// A copy is a read-only handle for any thread. It finds every element that was present when it was made and has not
// been erased, and possibly later ones.
class PositionIndex {
 public:
  struct alignas(std::uint64_t) Element {
    std::uint32_t fingerprint = 0;
    std::uint32_t position = 0;  // Never 0.
  };

  explicit PositionIndex(std::size_t expected_count);

  // Returns the first position stored under `fingerprint` for which is_match(position) is true, or 0.
  template <typename Predicate>
  [[nodiscard]] std::uint32_t find_position(std::uint32_t fingerprint, const Predicate& is_match) const {
    for (std::size_t slot = get_home_slot(fingerprint);; slot = get_next_slot(slot)) {
      const Element element = slots_[slot].load(std::memory_order_relaxed);
      if (element.position == 0) return 0;
      if (element.fingerprint == fingerprint && element.position != kErasedPosition && is_match(element.position)) {
        return element.position;
      }
    }
  }

  void prefetch_slot(std::uint32_t fingerprint) const { __builtin_prefetch(&slots_[get_home_slot(fingerprint)], 1); }
  void insert_element(Element element);
  // The element must be present.
  void erase_element(Element element);
  // Empties the index and returns true, if no copy exists and its size suits `expected_count` elements.
  [[nodiscard]] bool try_recycle(std::size_t expected_count);
  [[nodiscard]] std::size_t get_element_count() const { return element_count_; }

 private:
  static constexpr std::uint32_t kErasedPosition = UINT32_MAX;

  // Monotonic in the fingerprint, so that growing is a sequential pass.
  [[nodiscard]] std::size_t get_home_slot(std::uint32_t fingerprint) const {
    return (fingerprint * slot_count_) >> 32U;
  }
  [[nodiscard]] std::size_t get_next_slot(std::size_t slot) const { return slot + 1 == slot_count_ ? 0 : slot + 1; }
  [[nodiscard]] std::atomic<Element>& find_slot(std::uint32_t fingerprint, std::uint32_t position);

  std::size_t slot_count_;
  std::shared_ptr<std::atomic<Element>[]> slots_;
  std::size_t element_count_ = 0;
  std::size_t used_slot_count_ = 0;  // Including erased elements.
};

}  // namespace furrow::execution
