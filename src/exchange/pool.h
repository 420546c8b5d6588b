#pragma once

#include <bit>
#include <cstring>

#include "exchange/prefetch_batch.h"
#include "exchange/records.h"
#include "state/table.h"

namespace furrow::exchange {

// Read methods take a `source`: either a state::View, or this object for the store's newest layer. A view
// returns copies and this object returns references, so methods that pass a record on return decltype(auto).
inline constexpr struct NewestLayer {
  template <typename Table>
  [[nodiscard]] const typename Table::Record& get(const Table& table, std::uint64_t index) const {
    return table.get(index);
  }
} kNewestLayer;

// A table with slot allocation. The slot released last is reused first, because its page is probably already dirty.
// A released record is zero except for its first four bytes, which link the free list.
template <template <state::TableRecord> typename Table, state::TableRecord T>
class Pool : public Table<T> {
 public:
  Pool(state::Store& store, std::uint64_t capacity) : Table<T>{store, capacity + 1}, header_{store, 1} {}
  // For a hashed pool at fixed pages.
  Pool(state::Store& store, std::uint64_t capacity, state::PageIndex first_page,
       std::optional<state::PageIndex> header_page = {})
      : Table<T>{store, capacity + 1, first_page}, header_{store, 1, header_page} {}

  // The caller overwrites the whole record.
  [[nodiscard]] Slot allocate_slot() {
    PoolHeader& header = header_.mutate(0);
    ++header.used_count;
    const Slot slot = header.first_free_slot;
    if (slot == kNoSlot) return ++header.last_slot;
    std::memcpy(&header.first_free_slot, &this->get(slot), sizeof(Slot));
    return slot;
  }

  // Returns the slot of the next allocation.
  [[nodiscard]] Slot get_next_slot() const {
    const PoolHeader& header = header_.get(0);
    return header.first_free_slot == kNoSlot ? header.last_slot + 1 : header.first_free_slot;
  }
  void prefetch_next_allocation() const { this->prefetch_for_write(get_next_slot()); }

  [[nodiscard]] Slot add_record(const T& record) {
    const Slot slot = allocate_slot();
    this->mutate(slot) = record;
    return slot;
  }

  void release_slot(Slot slot) {
    PoolHeader& header = header_.mutate(0);
    void* const record = &this->mutate(slot);
    std::memset(record, 0, sizeof(T));
    std::memcpy(record, &header.first_free_slot, sizeof(Slot));
    header.first_free_slot = slot;
    --header.used_count;
  }

  template <typename Source = NewestLayer>
  [[nodiscard]] std::uint32_t get_used_count(const Source& source = {}) const {
    return source.get(header_, 0).used_count;
  }
  // Calls visit(slot, record) for each record for which is_used() is true.
  template <typename Visitor>
  void visit_records(const Visitor& visit) const {
    for (Slot slot = 1, last_slot = header_.get(0).last_slot; slot <= last_slot; ++slot) {
      if (const T& record = this->get(slot); record.is_used()) visit(slot, record);
    }
  }
  [[nodiscard]] std::uint32_t get_free_count() const { return header_.get(0).last_slot - header_.get(0).used_count; }

 private:
  Table<PoolHeader> header_;
};

template <typename T>
using HashedPool = Pool<state::HashedTable, T>;
template <typename T>
using DerivedPool = Pool<state::DerivedTable, T>;

// A direct-mapped cache from hashes to slots. It is outside the store, so its user verifies each hint against the slot.
class SlotHints {
 public:
  explicit SlotHints(std::size_t min_count) : hints_(std::bit_ceil(min_count)), mask_{hints_.size() - 1} {}

  [[nodiscard]] Slot find_slot(std::uint32_t hash) const {
    const Hint hint = hints_[hash & mask_];
    return hint.slot * static_cast<Slot>(hint.hash == hash);  // Without a branch, the cache misses of a batch overlap.
  }
  void store_slot(std::uint32_t hash, Slot slot) { hints_[hash & mask_] = {hash, slot}; }

 private:
  struct Hint {
    std::uint32_t hash;
    Slot slot;
  };

  std::vector<Hint> hints_;
  std::size_t mask_;
};

}  // namespace furrow::exchange
