#pragma once

#include "exchange/records.h"
#include "exchange_api/config.h"
#include "state/table.h"

namespace furrow::exchange {

// The lots that an owner's reduce-only trigger order may close outside the loss budget. There is no limit until an
// order of a trade key fills in its market.
struct ExemptQuantity {
  Uint48 lots;
  std::uint8_t is_limited;
  std::uint8_t has_enlarged_entry;  // A trade key has added lots to this exit.
};
static_assert(sizeof(ExemptQuantity) == 8);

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
