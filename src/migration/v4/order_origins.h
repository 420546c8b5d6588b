#pragma once

#include "v4/config.h"
#include "v4/pool.h"
#include "v4/session_nonce.h"

namespace furrow::frozen::exchange {

// A late cancel-all visits at most this many exempt orders.
inline constexpr std::uint32_t kVisitsPerAction = 32;

// A resting order was sent after all requests of session `session_id` whose numbers are below `ordered_number`.
struct OrderOrigin {
  std::uint32_t ordered_number = 0;
  std::uint32_t session_id : 30 = 0;
  std::uint32_t is_signed_by_owner : 1 = 0;
  std::uint32_t has_paid_cancel : 1 = 0;  // Its placement pays for one late cancel-all that removes no order.
};

// An ordered cancel that executes after a later request of its session.
struct LateCancel {
  std::uint32_t session_id = 0;
  std::uint32_t request_number = 0;
  std::uint32_t ordered_number = 0;  // Of the cancel's key.
  bool is_signed_by_owner = false;

  [[nodiscard]] bool exempts_order(OrderOrigin origin) const {
    return origin.session_id == session_id && request_number < origin.ordered_number &&
           origin.ordered_number <= ordered_number && (origin.is_signed_by_owner != 0 || !is_signed_by_owner);
  }
};

// Returns nothing unless `nonce` is ordered and below `ordered_number`.
[[nodiscard]] inline std::optional<LateCancel> make_late_cancel(SessionNonce nonce, std::uint32_t ordered_number,
                                                                bool is_signed_by_owner) {
  if (!nonce.is_ordered || nonce.request_number >= ordered_number) return std::nullopt;
  return LateCancel{nonce.session_id, nonce.request_number, ordered_number, is_signed_by_owner};
}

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
    if (origin.ordered_number == 0 && get_origin(slot).ordered_number == 0) return;
    if (is_empty()) origins_.mutate(kNoSlot).ordered_number = 1;
    origins_.mutate(slot) = origin;
  }

 private:
  // The record of kNoSlot is this flag. It saves a cache miss for each order of a chain without ordered requests.
  [[nodiscard]] bool is_empty() const { return origins_.get(kNoSlot).ordered_number == 0; }

  state::HashedTable<OrderOrigin> origins_;
};

}  // namespace furrow::frozen::exchange
