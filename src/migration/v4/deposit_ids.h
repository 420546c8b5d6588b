#pragma once

#include "v4/forest.h"

namespace furrow::frozen::exchange {

// The ids of credited deposits: the latest ones in a ring, and the earlier ones as an upper bound.
class DepositIds {
 public:
  DepositIds(state::Store& store, std::uint32_t capacity)
      : header_{store, 1}, ring_{store, capacity}, index_{store, 1, capacity} {}

  // True for every id that was added, and for any other that is below an id that left the ring.
  [[nodiscard]] bool is_duplicate(std::uint64_t id) const;
  // `id` is not a duplicate.
  void add_id(std::uint64_t id);

  void rebuild_index();
  // The highest evicted id, if any, and then the ring from its oldest id. Adding them reproduces is_duplicate().
  [[nodiscard]] std::vector<std::uint64_t> list_ids() const;

 private:
  struct Header {
    std::uint64_t added_count;
    std::uint64_t max_evicted_id;
  };

  state::HashedTable<Header> header_;
  state::HashedTable<std::uint64_t> ring_;
  Forest index_;
};

}  // namespace furrow::frozen::exchange
