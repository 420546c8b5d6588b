#pragma once

// The two kinds of table in a Store. Each is a sparse array of `capacity` records as of the store's newest layer, in
// which only written records consume memory.
//
// A table is a cheap handle: copy it freely. Only the store's thread and the tasks of its TaskRunner may call its
// methods, while the store exists, and a task that mutates a table must be the only one that uses it. Other threads
// pass it to a View. A reference to a record stays valid and current. mutate() requires an open layer, and its result
// may be written until the layer is sealed. The prefetch methods ignore an index out of range.

#include <cstring>
#include <type_traits>

#include "state/store.h"

namespace furrow::state {

// A record's bytes are hashed, so it has no padding, and all-zero bytes are its initial value.
template <typename T>
concept TableRecord =
    std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T> && sizeof(T) <= kPageSize;

[[noreturn, gnu::cold]] void abort_on_index_out_of_range(std::uint64_t index, std::uint64_t capacity);

inline void check_index(std::uint64_t index, std::uint64_t capacity) {
  if (index >= capacity) [[unlikely]] {
    abort_on_index_out_of_range(index, capacity);
  }
}

// `record` is in an array that starts at a cache line and has more than one element if `CanStartMidLine`.
template <bool CanStartMidLine, typename T>
void prefetch_array_element(const T& record) {
  prefetch_bytes<sizeof(T)>(&record);
  if constexpr (CanStartMidLine && kCacheLineSize % sizeof(T) != 0 && sizeof(T) % kCacheLineSize != 0) {
    prefetch_bytes<1>(reinterpret_cast<const std::byte*>(&record + 1) - 1);
  }
}

// `groups` is an array of pages or units. Skipping their tails takes fewer instructions than a remainder.
template <typename T, std::uint64_t RecordsPerGroup, std::size_t GroupSize>
[[nodiscard]] T& get_grouped_record(std::byte* groups, std::uint64_t index) {
  constexpr std::size_t kTailSize = GroupSize - (RecordsPerGroup * sizeof(T));
  return *reinterpret_cast<T*>(groups + (index * sizeof(T)) + (index / RecordsPerGroup * kTailSize));
}

// Records that are updated in place, and are part of the state hash and of snapshots. A record never spans two pages.
// The order of construction, the record sizes and the capacities of a store's hashed tables are part of the state
// hash's definition, and they can total 32 GiB.
template <TableRecord T>
class HashedTable {
 public:
  using Record = T;
  static constexpr std::uint64_t kRecordsPerPage = kPageSize / sizeof(T);

  // With `first_page` the table's position depends on no other table, and the caller keeps such tables disjoint.
  HashedTable(Store& store, std::uint64_t capacity, std::optional<PageIndex> first_page = {})
      : memory_{store.add_hashed_table(sizeof(T), capacity, first_page)}, capacity_{capacity} {}

  [[nodiscard]] const T& get(std::uint64_t index) const {
    check_index(index, capacity_);
    return get_record(index);
  }

  // The first call for a record in a layer saves its cache lines in the undo log, and its page is hashed.
  [[nodiscard]] T& mutate(std::uint64_t index) {
    check_index(index, capacity_);
    memory_.change_log->save_lines(get_page(index), get_line_mask(index));
    return get_record(index);
  }

  void prefetch_for_read(std::uint64_t index) const {
    if (index < capacity_) prefetch_array_element<(kRecordsPerPage > 1)>(get_record(index));
  }
  void prefetch_for_write(std::uint64_t index) const {
    if (index >= capacity_) return;
    prefetch_bytes_exclusively<sizeof(T)>(&get_record(index));
    prefetch_bytes_exclusively<1>(memory_.link_groups + (get_page(index) / PageLog::LinkGroup::kPageCount));
  }

  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_; }

 private:
  friend class View;

  [[nodiscard]] T read_record(const PageLog& page_log, const UndoLog& /*undo_log*/, LayerNumber layer,
                              std::uint64_t index) const {
    check_index(index, capacity_);
    std::array<std::byte, kPageSize> page;
    page_log.read_lines(get_page(index), layer, get_line_mask(index), page);
    T record;
    std::memcpy(static_cast<void*>(&record), &page[index % kRecordsPerPage * sizeof(T)], sizeof(T));
    return record;
  }
  [[nodiscard]] PageIndex get_page(std::uint64_t index) const {
    return static_cast<PageIndex>(memory_.first_page + (index / kRecordsPerPage));
  }
  [[nodiscard]] static unsigned get_line_mask(std::uint64_t index) {
    return PageLog::get_line_mask(index % kRecordsPerPage * sizeof(T), sizeof(T));
  }
  [[nodiscard]] T& get_record(std::uint64_t index) const {
    return get_grouped_record<T, kRecordsPerPage, kPageSize>(memory_.pages, index);
  }

  Store::TableMemory memory_;
  std::uint64_t capacity_;
};

// Returns the smallest size of an UndoLog unit that records of `record_size` fill to at least 70%.
[[nodiscard]] consteval std::size_t choose_unit_size(std::size_t record_size) {
  std::size_t size = kCacheLineSize;
  while (size < UndoLog::kMaxUnitSize && 10 * ((size - sizeof(UndoLog::Link)) / record_size * record_size) < 7 * size) {
    size += kCacheLineSize;
  }
  return size;
}

// UndoLog units that are updated in place and not hashed. A record never spans two units. The table is empty after a
// snapshot restore, and its owner rebuilds it. A store's derived tables can total 84 GiB.
template <TableRecord T>
class DerivedTable {
 public:
  using Record = T;
  static constexpr std::size_t kUnitSize = choose_unit_size(sizeof(T));
  static constexpr std::uint64_t kRecordsPerUnit = (kUnitSize - sizeof(UndoLog::Link)) / sizeof(T);

  DerivedTable(Store& store, std::uint64_t capacity)
      : undo_log_{&store.get_undo_log()},
        units_{undo_log_->reserve_memory(((capacity / kRecordsPerUnit) + 1) * kUnitSize)},
        capacity_{capacity} {}

  [[nodiscard]] const T& get(std::uint64_t index) const {
    check_index(index, capacity_);
    return get_record(index);
  }

  // The first call for a unit in a layer saves it in the undo log.
  [[nodiscard]] T& mutate(std::uint64_t index) {
    check_index(index, capacity_);
    std::byte* const unit = get_unit(index);
    T& record = get_record(index);
    if (!undo_log_->is_saved(reinterpret_cast<const UndoLog::Link*>(unit + kUnitSize)[-1])) {
      undo_log_->save_unit<kUnitSize>(unit);
    }
    return record;
  }

  // Before a bulk load, allocates the memory of the records below `end_index`.
  void populate_records(std::uint64_t end_index) {
    undo_log_->populate_table(units_, ((std::min(end_index, capacity_) / kRecordsPerUnit) + 1) * kUnitSize);
  }

  void prefetch_for_read(std::uint64_t index) const {
    if (index < capacity_)
      prefetch_array_element<(kRecordsPerUnit > 1 && kUnitSize > kCacheLineSize)>(get_record(index));
  }
  void prefetch_for_write(std::uint64_t index) const {
    if (index < capacity_) prefetch_bytes<kUnitSize>(get_unit(index));
  }

 private:
  friend class View;

  [[nodiscard]] T read_record(const PageLog& /*page_log*/, const UndoLog& undo_log, LayerNumber layer,
                              std::uint64_t index) const {
    check_index(index, capacity_);
    T record;
    undo_log.read_unit(get_unit(index), kUnitSize, layer, index % kRecordsPerUnit * sizeof(T), sizeof(T), &record);
    return record;
  }
  [[nodiscard]] std::byte* get_unit(std::uint64_t index) const {
    return units_ + (index / kRecordsPerUnit * kUnitSize);
  }
  [[nodiscard]] T& get_record(std::uint64_t index) const {
    return get_grouped_record<T, kRecordsPerUnit, kUnitSize>(units_, index);
  }

  UndoLog* undo_log_;
  std::byte* units_;
  std::uint64_t capacity_;
};

}  // namespace furrow::state
