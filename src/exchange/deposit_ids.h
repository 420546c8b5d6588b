#pragma once

#include "exchange/forest.h"

namespace furrow::exchange {

// The ids of credited deposits: the latest ones in a ring, and the earlier ones as an upper bound.
class DepositIds {
 public:
  DepositIds(state::Store& store, std::uint32_t capacity)
      : header_{store, 1}, ring_{store, capacity}, index_{store, 1, capacity} {}

  // True for every id that was added, and for any other that is below an id that left the ring.
  [[nodiscard]] bool is_duplicate(std::uint64_t id) const;
  // `id` is not a duplicate.
  void add_id(std::uint64_t id);

  // Replaces the bound, which an evicted id can raise again.
  void set_floor(std::uint64_t id) { header_.mutate(0) = {header_.get(0).added_count, id, 1}; }

  void rebuild_index();
  // The highest evicted id, if any, and then the ring from its oldest id. Adding them reproduces is_duplicate().
  [[nodiscard]] std::vector<std::uint64_t> list_ids() const;

 private:
  struct Header {
    std::uint64_t added_count;
    std::uint64_t max_evicted_id;
    std::uint64_t has_floor;  // Whether max_evicted_id counts.
  };

  void update_index(std::uint64_t id, bool is_present);

  state::HashedTable<Header> header_;
  state::HashedTable<std::uint64_t> ring_;
  Forest index_;
};

}  // namespace furrow::exchange
