#include "exchange/rank_sets.h"

namespace furrow::exchange {

RankSets::RankSets(state::Store& store, std::uint32_t set_count, std::uint32_t max_rank_count,
                   const SeededHasher& hasher)
    : hasher_{hasher},
      segments_{store, max_rank_count},
      index_{store, max_rank_count, hasher},
      tree_{store, set_count, max_rank_count} {}

void RankSets::insert_rank(Key key) {
  Slot slot = find_segment(kNewestLayer, key);
  if (slot == kNoSlot) {
    slot = segments_.add_record({key.set_index, key.rank / kSegmentSize});
    index_.insert_slot(hash_segment(key), slot);
    tree_.insert_entry(key.set_index, {0, key.rank / kSegmentSize, slot});
  }
  segments_.mutate(slot).words[key.rank % kSegmentSize / kWordBits] |= std::uint64_t{1} << (key.rank % kWordBits);
}

void RankSets::erase_rank(Key key) {
  const Slot slot = find_segment(kNewestLayer, key);
  Segment& segment = segments_.mutate(slot);
  segment.words[key.rank % kSegmentSize / kWordBits] &= ~(std::uint64_t{1} << (key.rank % kWordBits));
  std::uint64_t bits = 0;
  for (const std::uint64_t word : segment.words) bits |= word;
  if (bits != 0) return;
  index_.erase_slot(hash_segment(key), slot);
  tree_.erase_entry(key.set_index, {0, segment.number});
  segments_.release_slot(slot);
}

void RankSets::prefetch_segments(const PrefetchBatch<Key>& keys) const {
  PrefetchBatch<std::uint32_t> hashes;
  for (const Key key : keys) hashes.push_back(hash_segment(key));
  index_.prefetch_buckets(hashes);
  prefetch_writes(segments_, hashes, [&](std::uint32_t hash) { return index_.predict_slot(hash); });
}

void RankSets::prefetch_visits(const PrefetchBatch<Key>& first_keys) const {
  prefetch_segments(first_keys);
  PrefetchBatch<Forest::Search> searches;
  for (const Key key : first_keys) searches.push_back({{0, (key.rank / kSegmentSize) + 1}, key.set_index});
  tree_.prefetch_searches(searches);
  prefetch_reads(segments_, searches, &Forest::Search::slot);
}

}  // namespace furrow::exchange
