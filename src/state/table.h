#pragma once

#include <type_traits>

#include "state/page_map.h"
#include "state/undo_log.h"

namespace furrow::state {

// A record's bytes are hashed, so it has no padding, and all-zero bytes are its initial value.
template <typename T>
concept TableRecord =
    std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T> && sizeof(T) <= kPageSize;

[[noreturn, gnu::cold]] void abort_on_index_out_of_range(std::uint64_t index, std::uint64_t capacity);

// Returns the smallest size of an UndoLog unit that records of `record_size` fill to at least 70%.
[[nodiscard]] consteval std::size_t choose_unit_size(std::size_t record_size) {
  std::size_t size = kCacheLineSize;
  while (size < UndoLog::kMaxUnitSize && 10 * ((size - sizeof(UndoLog::Link)) / record_size * record_size) < 7 * size) {
    size += kCacheLineSize;
  }
  return size;
}

// A sparse array of records in a Store, as of its newest layer. It is a cheap handle: copy it freely. Only the store's
// thread may call its methods, while the store exists; other threads pass it to a View.
//
// A hashed table packs its records into pages, and a derived table into UndoLog units. A record never spans two.
template <TableRecord T>
class Table {
 public:
  static constexpr std::uint64_t kRecordsPerPage = kPageSize / sizeof(T);
  static constexpr std::size_t kUnitSize = choose_unit_size(sizeof(T));
  static constexpr std::uint64_t kRecordsPerUnit = (kUnitSize - sizeof(UndoLog::Link)) / sizeof(T);

  Table() = default;
  Table(PageMap& page_map, PageIndex first_page, std::uint64_t capacity)
      : entries_{page_map.get_entries() + first_page},
        data_{page_map.get_page_data(kZeroPageHandle)},
        capacity_{capacity},
        page_map_{&page_map},
        first_page_{first_page} {}
  Table(UndoLog& undo_log, std::uint64_t capacity)
      : data_{undo_log.reserve_memory(((capacity / kRecordsPerUnit) + 1) * kUnitSize)},
        capacity_{capacity},
        undo_log_{&undo_log} {}

  // The reference stays readable until the layer is sealed, but it may or may not show a later mutate() of this record:
  // the first mutate() of any record in a hashed page moves the page.
  [[nodiscard]] const T& get(std::uint64_t index) const {
    check_index(index);
    if (is_derived()) return get_unit_record(index);
    return get_page_records(entries_[index / kRecordsPerPage])[index % kRecordsPerPage];
  }

  // Requires an open layer. The reference stays valid and current until the layer is sealed. The first call for a page
  // or unit in a layer copies it, and causes a page to be hashed.
  [[nodiscard]] T& mutate(std::uint64_t index) {
    check_index(index);
    if (is_derived()) {
      std::byte* const unit = get_unit(index);
      if (!undo_log_->is_saved(reinterpret_cast<const UndoLog::Link*>(unit + kUnitSize)[-1])) {
        undo_log_->save_unit<kUnitSize>(unit);
      }
      return get_unit_record(index);
    }
    PageMap::Entry* const entry = entries_ + (index / kRecordsPerPage);
    T* const records = (*entry & PageMap::kWritableFlag) != 0 ? get_page_records(*entry)
                                                              : reinterpret_cast<T*>(page_map_->copy_page(entry));
    return records[index % kRecordsPerPage];
  }

  // Prefetching a hashed record has two stages: prefetch_handle() and, some actions later, prefetch() or
  // prefetch_page(), which read the handle. A derived record has no handle. All three ignore an index out of range.
  void prefetch_handle(std::uint64_t index) const {
    if (!is_derived() && index < capacity_) __builtin_prefetch(entries_ + (index / kRecordsPerPage));
  }
  // For a record that will be read.
  void prefetch(std::uint64_t index) const {
    if (index >= capacity_) return;
    const auto* const record = reinterpret_cast<const std::byte*>(&get(index));
    prefetch_bytes<sizeof(T)>(record);
    // Such a record can start in the middle of a cache line, and then spans one more.
    if constexpr (kCacheLineSize % sizeof(T) != 0 && kRecordsPerPage > 1) prefetch_bytes<1>(record + sizeof(T) - 1);
  }
  // For a record that will be mutated.
  void prefetch_page(std::uint64_t index) const {
    if (index >= capacity_) return;
    if (is_derived()) return prefetch_bytes<kUnitSize>(get_unit(index));
    prefetch_bytes<kPageSize>(get_page_records(entries_[index / kRecordsPerPage]));
  }

  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_; }

 private:
  friend class View;

  [[nodiscard]] bool is_derived() const { return entries_ == nullptr; }
  void check_index(std::uint64_t index) const {
    if (index >= capacity_) [[unlikely]]
      abort_on_index_out_of_range(index, capacity_);
  }
  [[nodiscard]] T* get_page_records(PageMap::Entry entry) const {
    return reinterpret_cast<T*>(data_ + (std::size_t{entry & ~PageMap::kWritableFlag} * kPageSize));
  }
  [[nodiscard]] std::byte* get_unit(std::uint64_t index) const { return data_ + (index / kRecordsPerUnit * kUnitSize); }
  [[nodiscard]] T& get_unit_record(std::uint64_t index) const {
    return reinterpret_cast<T*>(get_unit(index))[index % kRecordsPerUnit];
  }

  PageMap::Entry* entries_ = nullptr;
  std::byte* data_ = nullptr;  // All page versions, or this table's units.
  std::uint64_t capacity_ = 0;
  UndoLog* undo_log_ = nullptr;
  PageMap* page_map_ = nullptr;
  PageIndex first_page_ = 0;
};

}  // namespace furrow::state
