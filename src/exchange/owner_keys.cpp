#include "exchange/owner_keys.h"

#include <boost/endian/conversion.hpp>
#include <utility>

#include "exchange/provable_tables.h"

namespace furrow::exchange {

OwnerKeys::OwnerKeys(state::Store& store, std::uint32_t capacity, unsigned prefix_bit_count)
    : HashedPool<OwnerKey>{store, capacity, kOwnerKeyTable.first_page, kOwnerKeyPoolTable.first_page},
      prefix_bit_count_{prefix_bit_count},
      index_{store, 1, capacity} {}

TreeEntry OwnerKeys::make_entry(const Hash& digest, Slot slot) const {
  const std::uint64_t inverted_prefix = ~boost::endian::load_big_u64(digest.data()) >> (64 - prefix_bit_count_);
  return {static_cast<std::uint32_t>(inverted_prefix >> 32U), (inverted_prefix << 32U) | slot, slot};
}

Slot OwnerKeys::add_key(const PublicKey& key) {
  const Hash digest = compute_key_digest(key);
  const Slot slot = allocate_slot();
  const Slot next_slot = std::exchange(mutate(find_preceding_slot(kNewestLayer, digest)).next_slot, slot);
  mutate(slot) = {key, next_slot, 1};
  index_.insert_entry(0, make_entry(digest, slot));
  return slot;
}

void OwnerKeys::link_subaccount(Slot parent_slot, Slot slot) {
  if (get(slot).next_subaccount_slot != kNoSlot) return;
  const Slot next_slot = std::exchange(mutate(parent_slot).next_subaccount_slot, slot);
  mutate(slot).next_subaccount_slot = next_slot == kNoSlot ? parent_slot : next_slot;
}

void OwnerKeys::rebuild_index() {
  // load_entries() enumerates twice, which would double the hashing.
  std::vector<TreeEntry> entries;
  entries.reserve(get_used_count());
  // No key is ever removed, so the slots are consecutive.
  for (PrefetchBatch<ByteView> keys; entries.size() < get_used_count(); keys.clear()) {
    while (keys.size() < std::min(kPrefetchActionCount, get_used_count() - entries.size()))
      keys.push_back(get(entries.size() + keys.size() + 1).key.get_view());
    std::array<Hash, kPrefetchActionCount> digests;
    crypto::compute_sha256_many({keys.data(), keys.size()}, std::span{digests}.first(keys.size()));
    for (const Hash& digest : std::span{digests}.first(keys.size()))
      entries.push_back(make_entry(digest, static_cast<Slot>(entries.size() + 1)));
  }
  index_.load_entries([&](const auto& add) {
    for (const TreeEntry entry : entries) add(0, entry);
  });
}

}  // namespace furrow::exchange
