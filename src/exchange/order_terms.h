#pragma once

#include "exchange/matching.h"
#include "exchange/rules.h"

namespace furrow::exchange {

[[nodiscard]] inline bool can_rest(TimeInForce time_in_force) {
  return time_in_force == TimeInForce::good_till_cancel || time_in_force == TimeInForce::post_only;
}

// The rules for an incoming order that read only its market.
class OrderTerms {
 public:
  OrderTerms(const State& state, Order& order, bool can_rest)
      : state_{state},
        order_{order},
        market_{order.get_market()},
        side_{order.get_side()},
        effective_price_{state_.markets.clamp_to_band(market_, side_, order.price)},
        can_rest_{can_rest} {}

  [[nodiscard]] Price get_effective_price() const { return effective_price_; }

  [[nodiscard]] Rejection check_market() const {
    if (is_below_min_notional()) return RejectReason::below_min_notional;
    if (needs_active_market() && state_.markets.get_status(kNewestLayer, market_) != MarketStatus::active)
      return RejectReason::market_stale;
    if (can_rest_ && is_beyond_band() && (order_.is_post_only != 0 || !is_crossing_at(effective_price_)))
      return RejectReason::price_outside_band;
    return std::nullopt;
  }

  void set_margin_per_lot() {
    // The price of an order that cannot rest is only a bound. Each of its fills is checked at its own price.
    const Price price = can_rest_ ? effective_price_ : state_.markets.get_market(kNewestLayer, market_).mark_price;
    order_.margin_per_lot = compute_margin_per_lot(state_, order_, price);
  }

  [[nodiscard]] bool is_crossing_at(Price price) const {
    return is_crossing(state_.orders.get_books(), market_, side_, price);
  }

  [[nodiscard]] bool is_below_min_notional() const {
    return can_rest_ && state_.amounts.is_below_min_notional(order_.price, order_.get_resting_quantity());
  }

  // Returns a reason if the band keeps the remainder from filling or resting.
  [[nodiscard]] std::optional<CancelReason> check_band() const {
    if (is_beyond_band() && (can_rest_ || is_crossing_at(order_.price))) return CancelReason::price_outside_band;
    return std::nullopt;
  }

  [[nodiscard]] std::optional<CancelReason> check_after_matching() const {
    return is_crossing_at(effective_price_) ? CancelReason::match_limit : check_band();
  }

 protected:
  [[nodiscard]] bool is_beyond_band() const { return effective_price_ != order_.price; }

  // Nobody can take an order in a paused market, so one beyond the oracle price would block the opposite side.
  [[nodiscard]] bool needs_active_market() const {
    return !can_rest_ || is_crossing_at(effective_price_) ||
           is_more_aggressive(side_, order_.price, state_.markets.get_market(kNewestLayer, market_).oracle_price);
  }

  const State& state_;
  Order& order_;
  MarketId market_;
  Side side_;
  Price effective_price_;
  bool can_rest_;
};

}  // namespace furrow::exchange
