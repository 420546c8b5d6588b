#pragma once

#include "crypto/sha256.h"
#include "exchange/forest.h"
#include "exchange/hash_index.h"
#include "exchange_api/subaccounts.h"

namespace furrow::exchange {

// The sort key of the list of OwnerKey records. Unlike a key's own bytes, nobody can choose its prefix.
[[nodiscard]] inline Hash compute_key_digest(const PublicKey& key) { return crypto::compute_sha256(key.get_view()); }

// Calls visit(slot, record) for each subaccount of the key in `slot`. Returns false if read_record(slot) returns
// nothing for one of the records, or if they form no valid list.
template <typename Reader, typename Visitor>
bool try_visit_subaccounts(Slot slot, const Reader& read_record, const Visitor& visit) {
  std::optional<OwnerKey> record = read_record(slot);
  if (record && (record->next_subaccount_slot == kNoSlot || is_subaccount_key(record->key))) return true;
  for (std::size_t count = 0; record && count <= kMaxSubaccountCount; ++count) {
    const Slot next_slot = record->next_subaccount_slot;
    if (next_slot == slot) return true;
    record = read_record(next_slot);
    if (record) visit(next_slot, *record);
  }
  return false;
}

// The hashed list of owner keys, and a derived index that finds a position in it.
//
// The index holds a random sample of the keys, and a search follows the list from there. The sample depends on a local
// secret, so nobody can arrange a long run of keys outside it.
class OwnerKeys : public HashedPool<OwnerKey> {
 public:
  // The index holds the first `prefix_bit_count` bits of each digest. A test shortens them to get collisions.
  OwnerKeys(state::Store& store, std::uint32_t capacity, const SeededHasher& hasher, unsigned prefix_bit_count = 63);

  // `key` is not in the list.
  [[nodiscard]] Slot add_key(const PublicKey& key);

  // Has no effect if the subaccount is listed already.
  void link_subaccount(Slot parent_slot, Slot slot);
  template <typename Source, typename Visitor>
  void visit_subaccounts(const Source& source, Slot slot, const Visitor& visit) const {
    try_visit_subaccounts(slot, [&](Slot other) { return std::optional{source.get(*this, other)}; }, visit);
  }

  // Returns the slot with the highest digest below `digest`, or slot 0.
  template <typename Source>
  [[nodiscard]] Slot find_preceding_slot(const Source& source, const Hash& digest) const {
    Slot slot = find_preceding_sample(source, digest);
    for (Slot next_slot = source.get(*this, slot).next_slot; next_slot != kNoSlot;) {
      const OwnerKey& record = source.get(*this, next_slot);
      prefetch_for_read(record.next_slot);
      if (compute_key_digest(record.key) >= digest) break;
      slot = std::exchange(next_slot, record.next_slot);
    }
    return slot;
  }

  // For add_key().
  void prefetch_insertions(const PrefetchBatch<ByteView>& keys) const;
  void rebuild_index();

 private:
  static constexpr std::uint32_t kKeysPerSample = 4;

  [[nodiscard]] bool is_sampled(Slot slot) const { return hasher_.hash_pair(slot, 0) % kKeysPerSample == 0; }
  // Orders by descending prefix, because a Forest is visited only forwards. The result is below 2^63.
  [[nodiscard]] std::uint64_t compute_rank(const Hash& digest) const;
  // Orders by rank, and then by slot.
  [[nodiscard]] static TreeEntry make_entry(std::uint64_t rank, Slot slot) {
    return {static_cast<std::uint32_t>(rank >> 32U), (rank << 32U) | slot, slot};
  }
  // Returns the first entry that can have a lower digest.
  [[nodiscard]] TreeEntry make_search_key(const Hash& digest) const {
    return make_entry(compute_rank(digest) + 1, kNoSlot);
  }
  // Returns slot 0, or the slot of a sampled key with a lower digest.
  template <typename Source>
  [[nodiscard]] Slot find_preceding_sample(const Source& source, const Hash& digest) const {
    Slot slot = kNoSlot;
    index_.visit_entries(source, 0, make_search_key(digest), [&](TreeEntry entry) {
      slot = entry.get_slot();
      return false;
    });
    return slot;
  }

  SeededHasher hasher_;
  unsigned prefix_bit_count_;
  Forest index_;
};

}  // namespace furrow::exchange
