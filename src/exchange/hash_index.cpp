#include "exchange/hash_index.h"

#include <boost/container/small_vector.hpp>

#include "common/assert.h"

namespace furrow::exchange {

HashIndex::HashIndex(state::Store& store, std::uint32_t max_slot_count, const SeededHasher& hasher)
    : used_hash_bits_{static_cast<std::uint32_t>(hasher.get_mask())},
      header_{store, 1},
      buckets_{store, compute_last_bucket(max_slot_count) + 1},
      overflow_buckets_{store, max_slot_count / (kBucketSize - 1)} {
  FURROW_ASSERT(max_slot_count <= kSlotMask, "max_slot_count={} exceeds {}", max_slot_count, kSlotMask);
}

void HashIndex::push_entry(Entry entry) {
  const Tag tag = make_tag(entry.hash);
  const std::uint32_t word = make_word(entry.hash, entry.slot);
  Bucket* bucket = &buckets_.mutate(get_bucket_index(kNewestLayer, entry.hash));
  while (const Slot slot = bucket->get_overflow_slot()) bucket = &overflow_buckets_.mutate(slot);
  if (const unsigned unused_entries = bucket->find_tags(0); unused_entries != 0) {
    const int index = std::countr_zero(unused_entries);
    bucket->tags[index] = tag;
    bucket->words[index] = word;
    return;
  }
  bucket->words.back() = overflow_buckets_.add_record({{bucket->words.back(), word}, {bucket->tags.back(), tag}});
  bucket->tags.back() = kOverflowTag;
}

void HashIndex::insert_slot(std::uint32_t hash, Slot slot) {
  Header& header = header_.mutate(0);
  if (header.last_bucket == 0) header = make_header(0, kMinLastBucket);
  if (header.last_bucket < compute_last_bucket(++header.slot_count)) {
    header = make_header(header.slot_count, header.last_bucket + 1);
    rehash_bucket(header.last_bucket - std::bit_floor(header.last_bucket), kNoSlot);
    buckets_.prefetch_for_write(header.last_bucket + 1);
    buckets_.prefetch_for_write(header.last_bucket + 1 - std::bit_floor(header.last_bucket + 1));
  }
  push_entry({hash & used_hash_bits_, slot});
}

void HashIndex::erase_slot(std::uint32_t hash, Slot slot) {
  hash &= used_hash_bits_;
  --header_.mutate(0).slot_count;
  const std::uint32_t bucket_index = get_bucket_index(kNewestLayer, hash);
  Bucket& bucket = buckets_.mutate(bucket_index);
  if (bucket.get_overflow_slot() != kNoSlot) return rehash_bucket(bucket_index, slot);
  unsigned matches = bucket.match_tag(hash);
  while (matches != 0 && bucket.words[std::countr_zero(matches)] != make_word(hash, slot)) matches &= matches - 1;
  FURROW_ASSERT(matches != 0, "slot={} is not in bucket_index={}", slot, bucket_index);
  bucket.tags[std::countr_zero(matches)] = 0;
}

void HashIndex::rehash_bucket(std::uint32_t bucket_index, Slot erased_slot) {
  boost::container::small_vector<Entry, std::size_t{4} * kBucketSize> entries;
  for (Bucket bucket = std::exchange(buckets_.mutate(bucket_index), {});;) {
    for (std::size_t index = 0; index < kBucketSize; ++index) {
      const Slot slot = bucket.words[index] & kSlotMask;
      if (bucket.tags[index] < kUsedFlag || slot == erased_slot) continue;
      const std::uint32_t middle_bits = bucket.words[index] >> kSlotBitCount << kLowBitCount;
      entries.push_back(
          {(std::uint32_t{bucket.tags[index]} << kTagShift) | middle_bits | (bucket_index & kMinLastBucket), slot});
    }
    const Slot overflow_slot = bucket.get_overflow_slot();
    if (overflow_slot == kNoSlot) break;
    bucket = overflow_buckets_.get(overflow_slot);
    overflow_buckets_.release_slot(overflow_slot);
  }
  for (const Entry entry : entries) push_entry(entry);
}

}  // namespace furrow::exchange
