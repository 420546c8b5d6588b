#pragma once

#include "common/codec.h"
#include "crypto/sha256.h"
#include "exchange/forest.h"

namespace furrow::migration {

using exchange::kNewestLayer;
using exchange::kNoSlot;
using exchange::Slot;

// Keys of one tree are ordered by group, then by rank.
struct IndexKey {
  exchange::TreeIndex tree = 0;
  std::uint32_t group = 0;
  std::uint64_t rank = 0;

  bool operator==(const IndexKey&) const = default;
};

// Derived ordered maps from keys to slots. It is rebuilt after a restore, so its layout never affects a result.
// A `source` is a state::View or kNewestLayer.
class Index {
 public:
  Index(state::Store& store, std::size_t tree_count, std::uint32_t max_entry_count, std::uint64_t hash_seed)
      : forest_{store, static_cast<std::uint32_t>(tree_count), max_entry_count}, hash_seed_{hash_seed} {}

  // Shortens `values` to 95 bits of a secretly keyed hash, which are unique in practice.
  template <typename... Values>
  [[nodiscard]] IndexKey make_hashed_key(exchange::TreeIndex tree, const Values&... values) const {
    const auto words =
        std::bit_cast<std::array<std::uint64_t, 4>>(crypto::compute_sha256(encode(hash_seed_, values...)));
    return {tree, static_cast<std::uint32_t>(words[0]) >> 1U, words[1]};
  }

  void insert_slot(const IndexKey& key, Slot slot) { forest_.insert_entry(key.tree, {key.group, key.rank, slot}); }
  void erase_key(const IndexKey& key) { forest_.erase_entry(key.tree, {key.group, key.rank}); }
  // Fills an empty index. enumerate(add) calls add(key, slot) for each entry.
  template <typename Enumerator>
  void load_slots(const Enumerator& enumerate) {
    forest_.load_entries([&](const auto& add) {
      enumerate([&](const IndexKey& key, Slot slot) { add(key.tree, exchange::TreeEntry{key.group, key.rank, slot}); });
    });
  }

  // Each find method returns kNoSlot if there is no such entry.
  template <typename Source>
  [[nodiscard]] Slot find_slot(const Source& source, const IndexKey& key) const {
    return forest_.find_slot(source, key.tree, {key.group, key.rank});
  }
  [[nodiscard]] Slot find_first_slot(const IndexKey& lower_bound) const {
    const auto entry = forest_.find_first_entry(lower_bound.tree, {lower_bound.group, lower_bound.rank});
    return entry ? entry->get_slot() : kNoSlot;
  }

  // Calls visit(slot) in key order from `lower_bound`, until it returns false or the tree ends.
  template <typename Source, typename Visitor>
  void visit_slots(const Source& source, const IndexKey& lower_bound, const Visitor& visit) const {
    forest_.visit_entries(source, lower_bound.tree, {lower_bound.group, lower_bound.rank},
                          [&](exchange::TreeEntry entry) { return visit(entry.get_slot()); });
  }

 private:
  exchange::Forest forest_;
  std::uint64_t hash_seed_;
};

}  // namespace furrow::migration
