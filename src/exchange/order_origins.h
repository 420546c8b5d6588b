#pragma once

#include "exchange/pool.h"
#include "exchange_api/config.h"
#include "exchange_api/session_nonce.h"

namespace furrow::exchange {

// One action pays for this many repeated visits of orders by late cancel-alls.
inline constexpr std::uint32_t kVisitsPerAction = 32;

// A resting order was sent after all requests of session `session_id` whose numbers are below `ordered_number`.
struct OrderOrigin {
  std::uint32_t ordered_number = 0;
  std::uint32_t session_id : 30 = 0;
  std::uint32_t is_signed_by_owner : 1 = 0;
  std::uint32_t was_visited : 1 = 0;  // By a late cancel-all.

  // `max_number` is the ordered number of the cancel's key.
  [[nodiscard]] bool follows_cancel(SessionNonce nonce, std::uint32_t max_number, bool is_cancel_by_owner) const {
    return session_id == nonce.session_id && nonce.request_number < ordered_number && ordered_number <= max_number &&
           (is_signed_by_owner != 0 || !is_cancel_by_owner);
  }
};

// The origin of the order in each slot. A released slot keeps its value until it is reused.
class OrderOrigins {
 public:
  OrderOrigins(state::Store& store, const ExchangeLimits& limits) : origins_{store, limits.max_orders + 1ULL} {}

  [[nodiscard]] OrderOrigin get_origin(Slot slot) const { return is_empty() ? OrderOrigin{} : origins_.get(slot); }
  template <typename Source>
  [[nodiscard]] OrderOrigin get_origin(const Source& source, Slot slot) const {
    return source.get(origins_, slot);
  }

  void set_origin(Slot slot, OrderOrigin origin) {
    const auto is_unset = [](OrderOrigin other) { return other.ordered_number == 0 && other.was_visited == 0; };
    if (is_unset(origin) && is_unset(get_origin(slot))) return;
    if (is_empty()) origins_.mutate(kNoSlot).ordered_number = 1;
    origins_.mutate(slot) = origin;
  }

 private:
  // The record of kNoSlot is this flag. It saves a cache miss for each order of a chain without ordered requests.
  [[nodiscard]] bool is_empty() const { return origins_.get(kNoSlot).ordered_number == 0; }

  state::HashedTable<OrderOrigin> origins_;
};

}  // namespace furrow::exchange
