#pragma once

#include <array>
#include <bit>
#include <random>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "common/bytes.h"
#include "exchange/pool.h"

namespace furrow::exchange {

// Keyed hash functions for HashIndex. They resist flooding only while the seed is secret.
class SeededHasher {
 public:
  // See DerivedStateOptions for `bit_count`.
  explicit SeededHasher(std::uint64_t seed, unsigned bit_count = 64) : mask_{UINT64_MAX >> (64 - bit_count)} {
    std::ranges::generate(secrets_, std::mt19937_64{seed});
  }

  // An index applies this mask last, so that it also shortens a hash that its owner has combined with other values.
  [[nodiscard]] std::uint64_t get_mask() const { return mask_; }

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
  std::uint64_t mask_;
};

// Unlike operator==, this never compiles to a library call.
[[nodiscard]] inline bool are_keys_equal(const PublicKey& left, const PublicKey& right) {
  const auto left_words = std::bit_cast<std::array<std::uint64_t, 4>>(left.bytes);
  const auto right_words = std::bit_cast<std::array<std::uint64_t, 4>>(right.bytes);
  return ((left_words[0] ^ right_words[0]) | (left_words[1] ^ right_words[1]) | (left_words[2] ^ right_words[2]) |
          (left_words[3] ^ right_words[3])) == 0;
}

// A derived index from hashes to slots. A bucket is one cache line of partial hashes and slots, so a lookup seldom
// reads a record other than the one that it finds. It grows by linear hashing: an insertion splits at most one bucket,
// so there is no pause.
class HashIndex {
 public:
  // The index distinguishes hashes by this many low bits.
  static constexpr unsigned kHashBitCount = 29;

  HashIndex(state::Store& store, std::uint32_t max_slot_count, const SeededHasher& hasher);

  // Fills an empty index. enumerate(add) calls add(hash, slot) for each of `slot_count` slots.
  template <typename Enumerator>
  void load_slots(std::uint32_t slot_count, const Enumerator& enumerate) {
    if (slot_count == 0) return;
    header_.mutate(0) = make_header(slot_count, compute_last_bucket(slot_count));
    buckets_.populate_records(compute_last_bucket(slot_count) + 1);
    PrefetchBatch<Entry> batch;
    const auto push_batch = [&] {
      for (const Entry entry : batch) push_entry(entry);
      batch.clear();
    };
    enumerate([&](std::uint32_t hash, Slot slot) {
      prefetch_bucket(hash);
      batch.push_back({hash & used_hash_bits_, slot});
      if (batch.size() == kPrefetchActionCount) push_batch();
    });
    push_batch();
  }

  void insert_slot(std::uint32_t hash, Slot slot);
  // `slot` is in the index and has `hash`.
  void erase_slot(std::uint32_t hash, Slot slot);

  // Returns a slot with `hash` that satisfies is_match(slot), or kNoSlot. Any two keys can have the same hash, so
  // is_match() compares the whole key.
  template <typename Source, typename Predicate>
  [[nodiscard]] Slot find_slot(const Source& source, std::uint32_t hash, const Predicate& is_match) const {
    hash &= used_hash_bits_;
    Slot overflow_slot = kNoSlot;
    do {
      const Bucket& bucket = overflow_slot == kNoSlot ? source.get(buckets_, get_bucket_index(source, hash))
                                                      : source.get(overflow_buckets_, overflow_slot);
      for (unsigned matches = bucket.match_tag(hash); matches != 0; matches &= matches - 1) {
        // Any other bits of the hash leave a value above kSlotMask.
        const Slot slot = bucket.words[std::countr_zero(matches)] ^ make_word(hash, kNoSlot);
        if (slot <= kSlotMask && is_match(slot)) return slot;
      }
      overflow_slot = bucket.get_overflow_slot();
    } while (overflow_slot != kNoSlot);
    return kNoSlot;
  }

  void prefetch_bucket(std::uint32_t hash) const { buckets_.prefetch_for_write(get_bucket_index(kNewestLayer, hash)); }
  // A prefetch that misses the TLB stalls like a load. Only in a short loop without branches do many of them overlap.
  void prefetch_buckets(const PrefetchBatch<std::uint32_t>& hashes) const {
    for (const std::uint32_t hash : hashes) prefetch_bucket(hash);
  }
  // Returns the probable result of find_slot(), for a prefetch. It has no unpredictable branch.
  [[nodiscard]] Slot predict_slot(std::uint32_t hash) const {
    const Bucket& bucket = buckets_.get(get_bucket_index(kNewestLayer, hash));
    const unsigned matches = bucket.match_tag(hash);
    overflow_buckets_.prefetch_for_write(bucket.get_overflow_slot());
    const Slot slot = bucket.words[std::countr_zero(matches | (1U << (kBucketSize - 1)))] & kSlotMask;
    return slot * static_cast<Slot>(matches != 0);
  }

 private:
  static constexpr std::uint32_t kBucketSize = 9;
  // An entry stores no low bits of its hash, which the bucket's index gives. The middle bits are above the slot in its
  // word, and the high bits are in its tag.
  static constexpr unsigned kLowBitCount = 9;
  static constexpr unsigned kSlotBitCount = 27;
  static constexpr unsigned kTagShift = kLowBitCount + (32 - kSlotBitCount);
  static constexpr std::uint32_t kMinLastBucket = (1U << kLowBitCount) - 1;
  static constexpr Slot kSlotMask = (1U << kSlotBitCount) - 1;
  // A tag is 0 in an unused entry, has kUsedFlag, or is kOverflowTag.
  using Tag = std::uint16_t;
  static constexpr Tag kUsedFlag = 1U << (kHashBitCount - kTagShift);
  static constexpr Tag kOverflowTag = 1;

  struct Header {
    std::uint32_t slot_count;
    std::uint32_t last_bucket;
    std::uint32_t hash_mask;
  };

  struct Entry {
    std::uint32_t hash;
    Slot slot;
  };

  [[nodiscard]] static Tag make_tag(std::uint32_t hash) { return static_cast<Tag>((hash >> kTagShift) | kUsedFlag); }
  [[nodiscard]] static std::uint32_t make_word(std::uint32_t hash, Slot slot) {
    return (hash >> kLowBitCount << kSlotBitCount) | slot;
  }

  // The last entry of a full bucket can link an overflow bucket.
  struct Bucket {
    std::array<std::uint32_t, kBucketSize> words;
    std::array<Tag, kBucketSize> tags;
    std::uint16_t padding;

    [[nodiscard]] Slot get_overflow_slot() const {
      return words.back() * static_cast<Slot>(tags.back() == kOverflowTag);
    }
    // These two return one bit for each entry.
    [[nodiscard]] unsigned match_tag(std::uint32_t hash) const { return find_tags(make_tag(hash)); }
    [[nodiscard]] unsigned find_tags(Tag tag) const {
#ifdef __SSE2__
      const __m128i pattern = _mm_set1_epi16(static_cast<short>(tag));
      const auto compare_tags = [&](std::size_t first_index) {
        return _mm_cmpeq_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i_u*>(&tags[first_index])), pattern);
      };
      // The low byte has entries 1 to 8, and the high byte entries 0 to 7.
      const auto bits = static_cast<unsigned>(_mm_movemask_epi8(_mm_packs_epi16(compare_tags(1), compare_tags(0))));
      return (2 * (bits & UINT8_MAX)) | (bits >> 8U);
#else
      unsigned matches = 0;
      for (unsigned index = 0; index < kBucketSize; ++index) matches |= unsigned{tags[index] == tag} << index;
      return matches;
#endif
    }
  };
  static_assert(state::DerivedTable<Bucket>::kUnitSize == state::kCacheLineSize);

  // A bucket has 3.5 entries on average.
  [[nodiscard]] static std::uint32_t compute_last_bucket(std::uint32_t slot_count) {
    return std::max(2 * slot_count / 7, kMinLastBucket);
  }
  [[nodiscard]] static Header make_header(std::uint32_t slot_count, std::uint32_t last_bucket) {
    return {slot_count, last_bucket, std::bit_ceil(last_bucket + 1) - 1};
  }
  template <typename Source>
  [[nodiscard]] std::uint32_t get_bucket_index(const Source& source, std::uint32_t hash) const {
    const Header& header = source.get(header_, 0);
    return hash & (header.hash_mask >> static_cast<unsigned>((hash & header.hash_mask) > header.last_bucket));
  }
  void push_entry(Entry entry);
  // Empties a bucket and its overflow buckets, and pushes their entries again, except that of `erased_slot`.
  void rehash_bucket(std::uint32_t bucket_index, Slot erased_slot);

  std::uint32_t used_hash_bits_;
  state::DerivedTable<Header> header_;
  state::DerivedTable<Bucket> buckets_;
  DerivedPool<Bucket> overflow_buckets_;
};

}  // namespace furrow::exchange
