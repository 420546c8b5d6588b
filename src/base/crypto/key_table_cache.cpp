#include "crypto/key_table_cache.h"

namespace furrow::crypto {
namespace {

// The shared_ptr control block and the alignment padding of one table.
constexpr std::size_t kTableOverheadBytes = 64;

std::uint16_t get_tag(const HashedKey& key) { return key.hash >> 16; }

}  // namespace

KeyTableCache::KeyTableCache(std::size_t capacity_bytes, std::size_t table_bytes, const FrequencySketch& sketch)
    : sketch_{sketch}, sets_(capacity_bytes / (sizeof(Set) + kWayCount * (table_bytes + kTableOverheadBytes))) {}

const KeyTableCache::Slot* KeyTableCache::Set::find_slot(const HashedKey& key) const {
  for (std::size_t way = 0; way < kWayCount; ++way) {
    if (tags[way] == get_tag(key) && slots[way].table && slots[way].key == key) return &slots[way];
  }
  return nullptr;
}

CombTable KeyTableCache::find_table(const HashedKey& key) {
  if (sets_.empty()) return nullptr;
  Set& set = sets_[get_set_index(key.hash)];
  const std::scoped_lock lock{set.mutex};
  const Slot* slot = set.find_slot(key);
  return slot != nullptr ? slot->table : nullptr;
}

void KeyTableCache::prefetch_set(std::uint64_t key_hash) const {
  __builtin_prefetch(sets_.data() + get_set_index(key_hash));
}

bool KeyTableCache::request_admission(const HashedKey& key, std::uint32_t frequency) {
  if (sets_.empty()) return false;
  Set& set = sets_[get_set_index(key.hash)];
  const std::scoped_lock lock{set.mutex};
  const Slot& candidate = set.slots[set.candidate_way];
  if (!candidate.table || frequency > 2 * sketch_.estimate_frequency(candidate.key.hash)) return true;
  set.candidate_way = (set.candidate_way + 1) % kWayCount;
  return false;
}

void KeyTableCache::insert_table(const HashedKey& key, CombTable table) {
  Set& set = sets_[get_set_index(key.hash)];
  const std::scoped_lock lock{set.mutex};
  if (set.find_slot(key) != nullptr) return;
  Slot& slot = set.slots[set.candidate_way];
  if (!slot.table) table_count_.fetch_add(1, std::memory_order_relaxed);
  slot.key = key;
  slot.table.swap(table);  // The evicted table is freed after the mutex is released.
  set.tags[set.candidate_way] = get_tag(key);
  set.candidate_way = (set.candidate_way + 1) % kWayCount;
}

}  // namespace furrow::crypto
