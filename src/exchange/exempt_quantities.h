#pragma once

#include <algorithm>

#include "exchange/records.h"
#include "exchange_api/config.h"
#include "state/table.h"

namespace furrow::exchange {

// The lots that an owner's reduce-only trigger order may close outside the loss budget. There is no limit until an
// order of a trade key fills in its market.
//
// A fill does not tell whose lots it closes. So `lots` stays between `owner_lots`, which assumes that the owner closes
// its own first, and the highest value that `owner_lots` has had. No fill of a trade key changes either.
struct ExemptQuantity {
  Uint48 lots;
  Uint48 owner_lots;  // The position if no trade key had traded since the order's placement.
  std::uint8_t is_limited;
  std::uint8_t has_enlarged_entry;  // A trade key has added lots to this exit.
  std::uint16_t reserved;

  // These two follow a fill of the owner. An increase first replaces the lots that a trade key has closed.
  void add_owner_lots(std::uint64_t filled_lots, std::uint64_t position_lots) {
    owner_lots = std::max<std::uint64_t>(owner_lots,
                                         std::min({owner_lots + filled_lots, position_lots, kMaxOrderQuantity.value}));
    lots = std::max<std::uint64_t>(lots, owner_lots);
  }
  void subtract_owner_lots(std::uint64_t filled_lots) {
    owner_lots -= std::min<std::uint64_t>(owner_lots, filled_lots);
  }
  // `closable_lots` is what the filled order could still have closed outside the loss budget.
  void limit_lots(std::uint64_t closable_lots) { lots = std::clamp<std::uint64_t>(closable_lots, owner_lots, lots); }
};
static_assert(sizeof(ExemptQuantity) == 16);

// By the slot of the trigger order, whose record has no free bytes. Version 5 leaves the table 0.
class ExemptQuantities {
 public:
  ExemptQuantities(state::Store& store, const ExchangeLimits& limits) : records_{store, limits.max_orders + 1} {}

  [[nodiscard]] ExemptQuantity get_quantity(Slot slot) const { return records_.get(slot); }
  void set_quantity(Slot slot, const ExemptQuantity& quantity) {
    if (quantity.is_limited != 0 || records_.get(slot).is_limited != 0) records_.mutate(slot) = quantity;
  }

 private:
  state::HashedTable<ExemptQuantity> records_;
};

}  // namespace furrow::exchange
