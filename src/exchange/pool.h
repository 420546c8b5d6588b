#pragma once

#include <bit>
#include <cstring>

#include "exchange/prefetch_batch.h"
#include "exchange/shard.h"
#include "state/table.h"

namespace furrow::exchange {

// The index of a record in a Pool.
using Slot = std::uint32_t;
inline constexpr Slot kNoSlot = 0;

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
//
// Each shard has its own range of `capacity` slots and its own free list.
template <template <state::TableRecord> typename Table, state::TableRecord T>
class Pool : public Table<T> {
 public:
  Pool(state::Store& store, std::uint32_t capacity, ShardIndex shard_count = 1)
      : Table<T>{store, count_sharded_records(capacity, shard_count), shard_count},
        headers_{store, ((shard_count - 1) * kShardPadding) + 1},
        stride_{get_shard_stride(capacity)},
        shard_count_{shard_count} {}

  [[nodiscard]] ShardIndex get_slot_shard(Slot slot) const { return slot / stride_; }

  // The caller overwrites the whole record.
  [[nodiscard]] Slot allocate_slot(ShardIndex shard = 0) {
    shard &= shard_count_ - 1;
    Header& header = mutate_header(shard);
    ++header.used_count;
    const Slot slot = header.first_free_slot;
    if (slot == kNoSlot) return (shard * stride_) + ++header.last_slot;
    std::memcpy(&header.first_free_slot, &this->get(slot), sizeof(Slot));
    return slot;
  }

  void prefetch_next_allocation(ShardIndex shard = 0) const {
    this->prefetch_for_write(get_header(shard).first_free_slot);
  }

  [[nodiscard]] Slot add_record(const T& record, ShardIndex shard = 0) {
    const Slot slot = allocate_slot(shard);
    this->mutate(slot) = record;
    return slot;
  }

  void release_slot(Slot slot) {
    Header& header = mutate_header(get_slot_shard(slot));
    void* const record = &this->mutate(slot);
    std::memset(record, 0, sizeof(T));
    std::memcpy(record, &header.first_free_slot, sizeof(Slot));
    header.first_free_slot = slot;
    --header.used_count;
  }

  // Reverts the shard's last allocation, which found its free list empty.
  void revert_growth(Slot slot) {
    release_slot(slot);
    Header& header = mutate_header(get_slot_shard(slot));
    header.first_free_slot = kNoSlot;
    --header.last_slot;
  }

  template <typename Source = NewestLayer>
  [[nodiscard]] std::uint32_t get_used_count(const Source& source = {}) const {
    std::uint32_t count = 0;
    for (ShardIndex shard = 0; shard < shard_count_; ++shard)
      count += source.get(headers_, shard * kShardPadding).used_count;
    return count;
  }
  // Calls visit(slot, record) for each record for which is_used() is true.
  template <typename Visitor>
  void visit_records(const Visitor& visit) const {
    for (ShardIndex shard = 0; shard < shard_count_; ++shard) {
      const Slot last_slot = (shard * stride_) + get_header(shard).last_slot;
      for (Slot slot = (shard * stride_) + 1; slot <= last_slot; ++slot) {
        if (const T& record = this->get(slot); record.is_used()) visit(slot, record);
      }
    }
  }
  [[nodiscard]] std::uint32_t get_free_count(ShardIndex shard) const {
    return get_header(shard).last_slot - get_header(shard).used_count;
  }

 private:
  struct Header {
    Slot last_slot;  // The highest slot that was ever allocated, relative to the shard.
    Slot first_free_slot;
    std::uint32_t used_count;
  };

  [[nodiscard]] const Header& get_header(ShardIndex shard) const {
    return headers_.get((shard & (shard_count_ - 1)) * kShardPadding);
  }
  [[nodiscard]] Header& mutate_header(ShardIndex shard) { return headers_.mutate(shard * kShardPadding); }

  Table<Header> headers_;
  std::uint32_t stride_;
  ShardIndex shard_count_;  // 1 or kShardCount.
};

template <typename T>
using HashedPool = Pool<state::HashedTable, T>;
template <typename T>
using DerivedPool = Pool<state::DerivedTable, T>;

// A direct-mapped cache from hashes to slots. It is outside the store, so its user verifies each hint against the slot.
// Each hash is a result of make_sharded_hash().
class SlotHints {
 public:
  explicit SlotHints(std::size_t min_count)
      : hints_(std::bit_ceil(min_count)), shard_size_{hints_.size() / kShardCount} {}

  [[nodiscard]] Slot find_slot(std::uint32_t hash) const {
    const Hint hint = hints_[get_index(hash)];
    return hint.slot * static_cast<Slot>(hint.hash == hash);  // Without a branch, the cache misses of a batch overlap.
  }
  void store_slot(std::uint32_t hash, Slot slot) { hints_[get_index(hash)] = {hash, slot}; }
  void prefetch_hint(std::uint32_t hash) const { state::prefetch_bytes<1>(&hints_[get_index(hash)]); }

 private:
  struct Hint {
    std::uint32_t hash;
    Slot slot;
  };

  [[nodiscard]] std::size_t get_index(std::uint32_t hash) const {
    return (get_hash_shard(hash) * shard_size_) + (hash & (shard_size_ - 1));
  }

  std::vector<Hint> hints_;
  std::size_t shard_size_;
};

}  // namespace furrow::exchange
