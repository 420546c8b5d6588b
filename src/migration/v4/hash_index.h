#pragma once

#include <array>
#include <bit>
#include <random>

#include "common/bytes.h"
#include "v4/pool.h"

namespace furrow::frozen::exchange {

// Keyed hash functions for HashIndex. They resist flooding only while the seed is secret.
class SeededHasher {
 public:
  explicit SeededHasher(std::uint64_t seed) { std::ranges::generate(secrets_, std::mt19937_64{seed}); }

  [[nodiscard]] std::uint32_t hash_key(const PublicKey& key) const {
    const auto words = std::bit_cast<std::array<std::uint64_t, 4>>(key.bytes);
    return static_cast<std::uint32_t>(
        multiply_and_fold(multiply_and_fold(words[0] ^ secrets_[0], words[1] ^ secrets_[1]),
                          multiply_and_fold(words[2] ^ secrets_[2], words[3] ^ secrets_[3])));
  }

  // Runs of consecutive numbers get adjacent buckets, so that a block of insertions dirties few cache lines.
  [[nodiscard]] std::uint32_t hash_sequence_number(std::uint64_t number) const {
    constexpr std::uint64_t kRunLength = 64;
    const std::uint64_t run_hash = multiply_and_fold((number / kRunLength) ^ secrets_[0], secrets_[1]);
    return static_cast<std::uint32_t>(multiply_and_fold(run_hash, secrets_[2]) ^ (number % kRunLength));
  }

  [[nodiscard]] std::uint64_t hash_pair(std::uint64_t first, std::uint64_t second) const {
    return multiply_and_fold(multiply_and_fold(first ^ secrets_[0], second ^ secrets_[1]), secrets_[2]);
  }

 private:
  [[nodiscard]] static std::uint64_t multiply_and_fold(std::uint64_t left, std::uint64_t right) {
    const __uint128_t product = static_cast<__uint128_t>(left) * right;
    return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
  }

  std::array<std::uint64_t, 4> secrets_{};
};

struct BucketLink {
  Slot next_in_bucket;
};

// A derived index from hashes to slots, with separate chaining. It grows by linear hashing: an insertion splits at
// most `buckets_per_slot` buckets, so there is no pause to rehash. The chains run through Link::next_in_bucket, so that
// they can share a cache line with a slot's other data.
template <typename Link = BucketLink>
class HashIndex {
 public:
  HashIndex(state::Store& store, std::uint32_t max_slot, std::uint32_t buckets_per_slot = 1)
      : buckets_per_slot_{buckets_per_slot},
        header_{store, 1},
        buckets_{store, (buckets_per_slot * max_slot) + 1},
        links_{store, max_slot + 1} {}

  // By slot.
  [[nodiscard]] const state::DerivedTable<Link>& get_links() const { return links_; }

  // Fills an empty index. enumerate(add) calls add(hash, slot) for each of `slot_count` slots.
  template <typename Enumerator>
  void load_slots(std::uint32_t slot_count, const Enumerator& enumerate) {
    if (slot_count == 0) return;
    header_.mutate(0) = {slot_count, buckets_per_slot_ * slot_count};
    PrefetchBatch<std::pair<std::uint32_t, Slot>> batch;
    const auto push_batch = [&] {
      for (const auto& [hash, slot] : batch) push_slot(hash, slot);
      batch.clear();
    };
    enumerate([&](std::uint32_t hash, Slot slot) {
      buckets_.prefetch_for_write(get_bucket_index(kNewestLayer, hash));
      batch.emplace_back(hash, slot);
      if (batch.size() == kPrefetchActionCount) push_batch();
    });
    push_batch();
  }

  // get_hash(slot) returns the hash of `slot` or of any slot in the index.
  template <typename HashFunction>
  void insert_slot(Slot slot, const HashFunction& get_hash) {
    Header& header = header_.mutate(0);
    for (++header.slot_count; header.last_bucket < buckets_per_slot_ * header.slot_count;) {
      const std::uint32_t new_bucket = ++header.last_bucket;
      Slot moved_slot = std::exchange(buckets_.mutate(new_bucket - std::bit_floor(new_bucket)), kNoSlot);
      while (moved_slot != kNoSlot) {
        const Slot next_slot = links_.get(moved_slot).next_in_bucket;
        push_slot(get_hash(moved_slot), moved_slot);
        moved_slot = next_slot;
      }
    }
    push_slot(get_hash(slot), slot);
  }

  // `slot` is in the index and has `hash`.
  void erase_slot(std::uint32_t hash, Slot slot) {
    --header_.mutate(0).slot_count;
    const std::uint32_t bucket = get_bucket_index(kNewestLayer, hash);
    Slot previous_slot = kNoSlot;
    for (Slot other = buckets_.get(bucket); other != slot; other = links_.get(other).next_in_bucket)
      previous_slot = other;
    const Slot next_slot = links_.get(slot).next_in_bucket;
    (previous_slot == kNoSlot ? buckets_.mutate(bucket) : links_.mutate(previous_slot).next_in_bucket) = next_slot;
  }

  // Returns a slot in the bucket of `hash` that satisfies is_match(slot), or kNoSlot.
  template <typename Source, typename Predicate>
  [[nodiscard]] Slot find_slot(const Source& source, std::uint32_t hash, const Predicate& is_match) const {
    Slot slot = source.get(buckets_, get_bucket_index(source, hash));
    while (slot != kNoSlot && !is_match(slot)) slot = source.get(links_, slot).next_in_bucket;
    return slot;
  }

  // Follows the chain of each hashes[index] until is_match(index, slot), and returns those slots, or kNoSlot. It calls
  // prefetch_slots(slots) before is_match() sees them.
  template <typename Prefetch, typename Predicate>
  PrefetchBatch<Slot> prefetch_lookups(const PrefetchBatch<std::uint32_t>& hashes, const Prefetch& prefetch_slots,
                                       const Predicate& is_match) const {
    PrefetchBatch<Slot> results(hashes.size(), kNoSlot);
    PrefetchBatch<Slot> slots;
    PrefetchBatch<std::uint32_t> indexes;
    for (const std::uint32_t hash : hashes) {
      indexes.push_back(slots.size());
      slots.push_back(get_bucket_index(kNewestLayer, hash));
    }
    prefetch_writes(buckets_, slots);
    for (Slot& slot : slots) slot = buckets_.get(slot);
    while (!slots.empty()) {
      prefetch_writes(links_, slots);
      prefetch_slots(slots);
      std::size_t count = 0;
      for (std::size_t position = 0; position < slots.size(); ++position) {
        const std::uint32_t index = indexes[position];
        const Slot slot = results[index] = slots[position];
        indexes[count] = index;
        slots[count] = links_.get(slot).next_in_bucket;
        count += slot == kNoSlot || is_match(index, slot) ? 0 : 1;
      }
      slots.resize(count);
    }
    return results;
  }

 private:
  struct Header {
    std::uint32_t slot_count;
    std::uint32_t last_bucket;
  };

  template <typename Source>
  [[nodiscard]] std::uint32_t get_bucket_index(const Source& source, std::uint32_t hash) const {
    const std::uint32_t last_bucket = source.get(header_, 0).last_bucket;
    const std::uint32_t mask = (1U << std::bit_width(last_bucket)) - 1;
    return (hash & mask) <= last_bucket ? hash & mask : hash & (mask >> 1U);
  }
  void push_slot(std::uint32_t hash, Slot slot) {
    links_.mutate(slot).next_in_bucket = std::exchange(buckets_.mutate(get_bucket_index(kNewestLayer, hash)), slot);
  }

  std::uint32_t buckets_per_slot_;
  state::DerivedTable<Header> header_;
  state::DerivedTable<Slot> buckets_;
  state::DerivedTable<Link> links_;
};

}  // namespace furrow::frozen::exchange
