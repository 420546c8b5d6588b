#include "exchange/owner_keys.h"

#include <boost/endian/conversion.hpp>
#include <utility>

#include "exchange/provable_tables.h"

namespace furrow::exchange {

OwnerKeys::OwnerKeys(state::Store& store, std::uint32_t capacity, const SeededHasher& hasher, unsigned prefix_bit_count)
    : HashedPool<OwnerKey>{store, capacity, kOwnerKeyTable.first_page, kOwnerKeyPoolTable.first_page},
      hasher_{hasher},
      prefix_bit_count_{prefix_bit_count},
      index_{store, 1, capacity} {}

std::uint64_t OwnerKeys::compute_rank(const Hash& digest) const {
  return ~boost::endian::load_big_u64(digest.data()) >> (64 - prefix_bit_count_);
}

Slot OwnerKeys::add_key(const PublicKey& key) {
  const Hash digest = compute_key_digest(key);
  const Slot slot = allocate_slot();
  const Slot next_slot = std::exchange(mutate(find_preceding_slot(kNewestLayer, digest)).next_slot, slot);
  mutate(slot) = {key, next_slot, 1};
  if (is_sampled(slot)) index_.insert_entry(0, make_entry(compute_rank(digest), slot));
  return slot;
}

void OwnerKeys::link_subaccount(Slot parent_slot, Slot slot) {
  if (get(slot).next_subaccount_slot != kNoSlot) return;
  const Slot next_slot = std::exchange(mutate(parent_slot).next_subaccount_slot, slot);
  mutate(slot).next_subaccount_slot = next_slot == kNoSlot ? parent_slot : next_slot;
}

void OwnerKeys::prefetch_insertions(const PrefetchBatch<ByteView>& keys) const {
  PrefetchBatch<Hash> digests(keys.size());
  crypto::compute_sha256_many({keys.data(), keys.size()}, {digests.data(), digests.size()});
  PrefetchBatch<Forest::Search> searches;
  for (const Hash& digest : digests) searches.push_back({make_search_key(digest)});
  index_.prefetch_searches(searches);
  PrefetchBatch<Slot> slots;
  for (const Hash& digest : digests) slots.push_back(find_preceding_sample(kNewestLayer, digest));
  // Nine of ten searches end within this many records.
  for (std::uint32_t step = 0; step <= 2 * kKeysPerSample; ++step) {
    prefetch_writes(*this, slots);
    for (Slot& slot : slots) slot = get(slot).next_slot;
  }
}

void OwnerKeys::rebuild_index() {
  // load_entries() enumerates twice, which would double the hashing.
  std::vector<TreeEntry> entries;
  // No key is ever removed, so the slots are consecutive.
  for (Slot slot = 1; slot <= get_used_count(); ++slot) {
    if (is_sampled(slot)) entries.push_back(make_entry(0, slot));
  }
  for_each_batch(std::span{entries}, [&](std::span<TreeEntry> batch) {
    prefetch_reads(*this, batch, &TreeEntry::get_slot);
    PrefetchBatch<ByteView> keys;
    for (const TreeEntry entry : batch) keys.push_back(get(entry.get_slot()).key.get_view());
    std::array<Hash, kPrefetchActionCount> digests;
    crypto::compute_sha256_many({keys.data(), keys.size()}, std::span{digests}.first(keys.size()));
    for (std::size_t index = 0; index < batch.size(); ++index)
      batch[index] = make_entry(compute_rank(digests[index]), batch[index].get_slot());
  });
  index_.load_entries([&](const auto& add) {
    for (const TreeEntry entry : entries) add(0, entry);
  });
}

}  // namespace furrow::exchange
