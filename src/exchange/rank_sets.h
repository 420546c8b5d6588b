#pragma once

#include "exchange/forest.h"
#include "exchange/hash_index.h"

namespace furrow::exchange {

// Derived ordered sets of 32-bit ranks, as sparse bitmaps. A segment holds one cache line of a bitmap and is found by
// its hash. A tree orders the segments, and changes only when one is added or emptied.
class RankSets {
 public:
  struct Key {
    TreeIndex set_index;
    std::uint32_t rank;
  };

  RankSets(state::Store& store, std::uint32_t set_count, std::uint32_t max_rank_count, const SeededHasher& hasher);

  void insert_rank(Key key);
  void erase_rank(Key key);

  // Calls visit(rank) in ascending order, from `first_key` until it returns false.
  template <typename Source, typename Visitor>
  void visit_ranks(const Source& source, Key first_key, Visitor&& visit) const {
    const auto visit_segment = [&](Slot slot, std::uint32_t first_offset) {
      const Segment& segment = source.get(segments_, slot);
      std::uint64_t mask = UINT64_MAX << (first_offset % kWordBits);
      for (std::uint32_t index = first_offset / kWordBits; index < kWordCount; ++index, mask = UINT64_MAX) {
        for (std::uint64_t bits = segment.words[index] & mask; bits != 0; bits &= bits - 1) {
          if (!visit((segment.number * kSegmentSize) + (index * kWordBits) + std::countr_zero(bits))) return false;
        }
      }
      return true;
    };
    if (!visit_segment(find_segment(source, first_key), first_key.rank % kSegmentSize)) return;
    tree_.visit_entries(source, first_key.set_index, {0, (first_key.rank / kSegmentSize) + 1},
                        [&](TreeEntry entry) { return visit_segment(entry.get_slot(), 0); });
  }

  void prefetch_segments(const PrefetchBatch<Key>& keys) const;
  // For the first two segments of each visit_ranks().
  void prefetch_visits(const PrefetchBatch<Key>& first_keys) const;

 private:
  static constexpr std::uint32_t kWordBits = 64;
  static constexpr std::uint32_t kWordCount = 6;
  static constexpr std::uint32_t kSegmentSize = kWordCount * kWordBits;

  struct Segment {
    TreeIndex set_index;
    std::uint32_t number;
    std::array<std::uint64_t, kWordCount> words;
  };
  static_assert(state::DerivedTable<Segment>::kUnitSize == state::kCacheLineSize);

  [[nodiscard]] std::uint32_t hash_segment(Key key) const {
    return hasher_.hash_pair(key.set_index, key.rank / kSegmentSize);
  }
  // Returns kNoSlot, whose segment is empty, if there is none.
  template <typename Source>
  [[nodiscard]] Slot find_segment(const Source& source, Key key) const {
    return index_.find_slot(source, hash_segment(key), [&](Slot slot) {
      const Segment& segment = source.get(segments_, slot);
      return segment.set_index == key.set_index && segment.number == key.rank / kSegmentSize;
    });
  }

  SeededHasher hasher_;
  DerivedPool<Segment> segments_;
  HashIndex index_;
  Forest tree_;
};

}  // namespace furrow::exchange
