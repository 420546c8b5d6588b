#pragma once

#include <bit>
#include <vector>

#include "state/table.h"
#include "v4/arithmetic.h"

namespace furrow::frozen::exchange {

// A hashed bit set of markets, so that a block visits only the markets that have work.
class MarketSet {
 public:
  MarketSet(state::Store& store, std::size_t market_count)
      : words_{store, divide_rounding_up(market_count, kWordBits)} {}

  [[nodiscard]] bool has_id(MarketId id) const { return (words_.get(id.value / kWordBits) & get_bit(id)) != 0; }
  void insert_id(MarketId id) { words_.mutate(id.value / kWordBits) |= get_bit(id); }
  void erase_id(MarketId id) { words_.mutate(id.value / kWordBits) &= ~get_bit(id); }

  // In ascending order.
  [[nodiscard]] std::vector<MarketId> list_ids() const {
    std::vector<MarketId> ids;
    for (std::size_t index = 0; index < words_.get_capacity(); ++index) {
      for (std::uint64_t word = words_.get(index); word != 0; word &= word - 1)
        ids.push_back({static_cast<std::uint16_t>((index * kWordBits) + std::countr_zero(word))});
    }
    return ids;
  }

 private:
  static constexpr std::size_t kWordBits = 64;

  [[nodiscard]] static std::uint64_t get_bit(MarketId id) { return 1ULL << (id.value % kWordBits); }

  state::HashedTable<std::uint64_t> words_;
};

}  // namespace furrow::frozen::exchange
