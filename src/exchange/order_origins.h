#pragma once

#include "exchange/pool.h"
#include "exchange_api/config.h"

namespace furrow::exchange {

// A resting order was sent after all requests of session `session_id` whose numbers are below `ordered_number`.
struct OrderOrigin {
  std::uint32_t ordered_number = 0;
  std::uint32_t session_id : 30 = 0;
  std::uint32_t is_signed_by_owner : 1 = 0;
  std::uint32_t was_exempted : 1 = 0;  // From a late cancel-all.
};

// The origin of the order in each slot. A released slot keeps its value until it is reused.
class OrderOrigins {
 public:
  OrderOrigins(state::Store& store, const ExchangeLimits& limits) : origins_{store, limits.max_orders + 1ULL} {}

  [[nodiscard]] OrderOrigin get_origin(Slot slot) const { return is_empty() ? OrderOrigin{} : origins_.get(slot); }

  void set_origin(Slot slot, OrderOrigin origin) {
    if (origin.ordered_number == 0 && get_origin(slot).ordered_number == 0) return;
    if (is_empty()) origins_.mutate(kNoSlot).ordered_number = 1;
    origins_.mutate(slot) = origin;
  }

 private:
  // The record of kNoSlot is this flag. It saves a cache miss for each order of a chain without ordered requests.
  [[nodiscard]] bool is_empty() const { return origins_.get(kNoSlot).ordered_number == 0; }

  state::HashedTable<OrderOrigin> origins_;
};

}  // namespace furrow::exchange
