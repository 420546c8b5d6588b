#include "v4/deposit_ids.h"

namespace furrow::frozen::exchange {
namespace {

// The index is a set, so every entry has the same slot.
TreeEntry make_entry(std::uint64_t id) { return {0, id, kNoSlot + 1}; }

}  // namespace

bool DepositIds::is_duplicate(std::uint64_t id) const {
  const Header& header = header_.get(0);
  if (header.added_count > ring_.get_capacity() && id <= header.max_evicted_id) return true;
  return index_.find_slot(kNewestLayer, 0, make_entry(id)) != kNoSlot;
}

void DepositIds::add_id(std::uint64_t id) {
  Header& header = header_.mutate(0);
  std::uint64_t& element = ring_.mutate(header.added_count % ring_.get_capacity());
  if (header.added_count >= ring_.get_capacity()) {
    header.max_evicted_id = std::max(header.max_evicted_id, element);
    index_.erase_entry(0, make_entry(element));
  }
  element = id;
  ++header.added_count;
  index_.insert_entry(0, make_entry(id));
}

std::vector<std::uint64_t> DepositIds::list_ids() const {
  const auto [added_count, max_evicted_id] = header_.get(0);
  const std::uint64_t evicted_count = added_count - std::min(added_count, ring_.get_capacity());
  std::vector<std::uint64_t> ids;
  if (evicted_count != 0) ids.push_back(max_evicted_id);
  for (std::uint64_t number = evicted_count; number < added_count; ++number)
    ids.push_back(ring_.get(number % ring_.get_capacity()));
  return ids;
}

void DepositIds::rebuild_index() {
  const std::uint64_t id_count = std::min(header_.get(0).added_count, ring_.get_capacity());
  index_.load_entries([&](const auto& add) {
    for (std::uint64_t index = 0; index < id_count; ++index) add(0, make_entry(ring_.get(index)));
  });
}

}  // namespace furrow::frozen::exchange
