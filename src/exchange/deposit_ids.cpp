#include "exchange/deposit_ids.h"

namespace furrow::exchange {
namespace {

// An entry of the index covers this many consecutive ids, and its slot has one bit for each. Most bridges count up.
constexpr std::uint64_t kIdsPerEntry = 32;

TreeEntry make_entry(std::uint64_t id, Slot id_bits = 0) { return {0, id / kIdsPerEntry, id_bits}; }

Slot get_id_bit(std::uint64_t id) { return Slot{1} << (id % kIdsPerEntry); }

}  // namespace

void DepositIds::update_index(std::uint64_t id, bool is_present) {
  const Slot old_bits = index_.find_slot(kNewestLayer, 0, make_entry(id));
  const Slot new_bits = is_present ? old_bits | get_id_bit(id) : old_bits & ~get_id_bit(id);
  if (old_bits != 0) index_.erase_entry(0, make_entry(id));
  if (new_bits != 0) index_.insert_entry(0, make_entry(id, new_bits));
}

bool DepositIds::is_duplicate(std::uint64_t id) const {
  const Header& header = header_.get(0);
  if (header.has_floor != 0 && id <= header.max_evicted_id) return true;
  return (index_.find_slot(kNewestLayer, 0, make_entry(id)) & get_id_bit(id)) != 0;
}

void DepositIds::add_id(std::uint64_t id) {
  Header& header = header_.mutate(0);
  std::uint64_t& element = ring_.mutate(header.added_count % ring_.get_capacity());
  if (header.added_count >= ring_.get_capacity()) {
    header.max_evicted_id = std::max(header.max_evicted_id, element);
    header.has_floor = 1;
    update_index(element, false);
  }
  element = id;
  ++header.added_count;
  update_index(id, true);
}

std::vector<std::uint64_t> DepositIds::list_ids() const {
  const auto [added_count, max_evicted_id, has_floor] = header_.get(0);
  const std::uint64_t evicted_count = added_count - std::min(added_count, ring_.get_capacity());
  std::vector<std::uint64_t> ids;
  if (has_floor != 0) ids.push_back(max_evicted_id);
  for (std::uint64_t number = evicted_count; number < added_count; ++number)
    ids.push_back(ring_.get(number % ring_.get_capacity()));
  return ids;
}

void DepositIds::rebuild_index() {
  std::vector<std::uint64_t> ids(std::min(header_.get(0).added_count, ring_.get_capacity()));
  for (std::size_t index = 0; index < ids.size(); ++index) ids[index] = ring_.get(index);
  boost::sort::pdqsort_branchless(ids.begin(), ids.end());
  index_.load_entries([&](const auto& add) {
    for (auto id = ids.begin(); id != ids.end();) {
      const std::uint64_t first_id = *id;
      Slot id_bits = 0;
      while (id != ids.end() && *id / kIdsPerEntry == first_id / kIdsPerEntry) id_bits |= get_id_bit(*id++);
      add(0, make_entry(first_id, id_bits));
    }
  });
}

}  // namespace furrow::exchange
