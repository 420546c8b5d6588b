#pragma once

#include <atomic>
#include <mutex>

#include "crypto/comb_table.h"
#include "crypto/frequency_sketch.h"

namespace furrow::crypto {

struct HashedKey {
  std::uint64_t hash = 0;
  PublicKey public_key;

  bool operator==(const HashedKey&) const = default;
  friend std::size_t hash_value(const HashedKey& key) { return key.hash; }
};

// A set-associative cache of key tables of one shape. When a set is full, a key is admitted only in exchange for a key
// that is used less than half as often. A table stays valid for its holder after its eviction. Thread-safe.
class KeyTableCache {
 public:
  // `capacity_bytes` covers the index and the tables, which are `table_bytes` each. `sketch` must outlive the cache.
  KeyTableCache(std::size_t capacity_bytes, std::size_t table_bytes, const FrequencySketch& sketch);

  // Returns null if the key is absent.
  [[nodiscard]] CombTable find_table(const HashedKey& key);
  void prefetch_set(std::uint64_t key_hash) const;

  // Compares `frequency` with that of one eviction candidate; a refusal moves on to the set's next candidate.
  [[nodiscard]] bool request_admission(const HashedKey& key, std::uint32_t frequency);
  // Replaces the eviction candidate, unless the key is present. Call it after request_admission has returned true.
  void insert_table(const HashedKey& key, CombTable table);

  [[nodiscard]] std::size_t get_table_count() const { return table_count_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::size_t kWayCount = 8;

  struct Slot {
    HashedKey key;
    CombTable table;
  };

  // A lookup that misses reads only the first cache line.
  struct alignas(64) Set {
    std::mutex mutex;
    std::array<std::uint16_t, kWayCount> tags{};
    std::size_t candidate_way = 0;
    std::array<Slot, kWayCount> slots;

    [[nodiscard]] const Slot* find_slot(const HashedKey& key) const;
  };

  [[nodiscard]] std::size_t get_set_index(std::uint64_t key_hash) const {
    return (key_hash >> 32) * sets_.size() >> 32;
  }

  const FrequencySketch& sketch_;
  std::vector<Set> sets_;
  std::atomic<std::size_t> table_count_{0};
};

}  // namespace furrow::crypto
