#pragma once

#include "crypto/sha256.h"
#include "exchange/forest.h"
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
class OwnerKeys : public HashedPool<OwnerKey> {
 public:
  // The index holds the first `prefix_bit_count` bits of each digest. A test shortens them to get collisions.
  OwnerKeys(state::Store& store, std::uint32_t capacity, unsigned prefix_bit_count = 63);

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
    Slot preceding_slot = kNoSlot;
    Hash preceding_digest;
    index_.visit_entries(source, 0, make_entry(digest), [&](TreeEntry entry) {
      if (preceding_slot != kNoSlot && entry != make_entry(preceding_digest, entry.get_slot())) return false;
      const Hash other_digest = compute_key_digest(source.get(*this, entry.get_slot()).key);
      if (other_digest < digest && other_digest >= preceding_digest) {
        preceding_slot = entry.get_slot();
        preceding_digest = other_digest;
      }
      return true;
    });
    return preceding_slot;
  }

  void rebuild_index();

 private:
  // Orders by descending prefix, because a Forest is visited only forwards, and then by slot.
  [[nodiscard]] TreeEntry make_entry(const Hash& digest, Slot slot = kNoSlot) const;

  unsigned prefix_bit_count_;
  Forest index_;
};

}  // namespace furrow::exchange
