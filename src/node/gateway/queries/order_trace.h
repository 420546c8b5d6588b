#pragma once

#include "gateway/queries/closed_order.h"

namespace furrow::gateway {

// What a sequence of events, in execution order, says about one order.
class OrderTrace {
 public:
  using OrderId = exchange::OrderId;
  using Quantity = exchange::Quantity;

  explicit OrderTrace(OrderId order_id) : order_id_{order_id} {}

  // `event` is in the block of `header`. Returns whether it closes the order.
  bool apply_event(const exchange::Event& event, const ExecutionHeader& header) {
    if (closed_order_) return false;
    std::visit([&](const auto& alternative) { apply_alternative(alternative); }, event);
    if (!closed_order_) return false;
    closed_order_->closed_height = header.height;
    closed_order_->closed_time_ms = header.time_ms;
    return true;
  }

  // Stands for OrderReduced events between the blocks that are applied.
  void add_reduced_lots(std::uint64_t lots) { cancelled_lots_ += lots; }

  // Without its filled_quantity and cancelled_quantity.
  [[nodiscard]] const std::optional<ClosedOrder>& get_closed_order() const { return closed_order_; }
  // Whether an event has placed or amended the order. The quantities below count from the last such event.
  [[nodiscard]] bool has_total_quantity() const { return total_quantity_.has_value(); }
  // The filled and the resting quantity after that event, plus what its action cancelled.
  [[nodiscard]] std::optional<Quantity> get_whole_quantity() const {
    return total_quantity_ ? std::optional{*total_quantity_ + dropped_quantity_.value_or(Quantity{}).value}
                           : std::nullopt;
  }
  // These two are of a closed order, and absent if the events do not show them.
  [[nodiscard]] std::optional<Quantity> get_filled_quantity() const {
    if (replaced_filled_quantity_ || !total_quantity_) return replaced_filled_quantity_;
    return *total_quantity_ - cancelled_lots_;
  }
  [[nodiscard]] std::optional<Quantity> get_cancelled_quantity() const {
    return dropped_quantity_ ? std::optional{*dropped_quantity_ + cancelled_lots_} : std::nullopt;
  }

 private:
  void apply_alternative(const auto& /*other*/) {}
  void apply_alternative(const exchange::OrderPlaced& placed) { apply_outcome(placed); }

  void apply_alternative(const exchange::OrderReplaced& replaced) {
    if (replaced.order_id == order_id_ || replaced.old_order_id != order_id_) return apply_outcome(replaced);
    // The event's filled_quantity includes the fills that the new order has just made.
    replaced_filled_quantity_ = replaced.filled_quantity - (taker_id_ == replaced.order_id ? taker_lots_ : 0);
    cancelled_lots_ += replaced.old_resting_quantity.value;
    close_order(OrderStatus::replaced, replaced, replaced.market, replaced.side, replaced.old_price);
    closed_order_->next_order_id = replaced.order_id;
  }

  void apply_alternative(const exchange::OrderCancelled& cancelled) {
    if (cancelled.order_id != order_id_) return;
    cancelled_lots_ += cancelled.cancelled_quantity.value;
    cancel_reason_ = cancelled.reason;
    close_order(OrderStatus::cancelled, cancelled, cancelled.market, cancelled.side, cancelled.price);
  }

  void apply_alternative(const exchange::OrderReduced& reduced) {
    if (reduced.order_id == order_id_) cancelled_lots_ += reduced.cancelled_quantity.value;
  }

  void apply_alternative(const exchange::RemainderCancelled& remainder) {
    if (remainder.order_id != order_id_) return;
    cancel_reason_ = remainder.reason;
    remainder_ = remainder.cancelled_quantity;
  }

  void apply_alternative(const exchange::Fill& fill) {
    taker_lots_ = (taker_id_ == fill.taker.order_id ? taker_lots_ : 0) + fill.quantity.value;
    taker_id_ = fill.taker.order_id;
    if (taker_id_ == order_id_) taker_remainder_ = fill.taker.remaining_quantity;
    if (fill.maker.order_id != order_id_ || fill.maker.remaining_quantity.value != 0) return;
    close_order(OrderStatus::filled, fill.maker, fill.market, exchange::get_opposite_side(fill.taker_side), fill.price);
  }

  void apply_outcome(const auto& outcome) {
    if (outcome.order_id != order_id_) return;
    const bool is_resting = outcome.resting_quantity.value != 0;
    if (!remainder_) remainder_ = is_resting ? Quantity{} : taker_remainder_;
    total_quantity_ = outcome.filled_quantity + outcome.resting_quantity.value;
    dropped_quantity_ = std::exchange(remainder_, {});
    cancelled_lots_ = 0;
    if (is_resting) return;
    const OrderStatus status = taker_remainder_ == Quantity{} ? OrderStatus::filled : OrderStatus::cancelled;
    close_order(status, outcome, outcome.market, outcome.side, outcome.price);
  }

  void close_order(OrderStatus status, const auto& owner, exchange::MarketId market, exchange::Side side,
                   exchange::Price price) {
    closed_order_ = {status, owner.account.id, order_id_, owner.client_order_id, market, side, price};
    if (status == OrderStatus::cancelled) closed_order_->cancel_reason = cancel_reason_;
  }

  OrderId order_id_;
  std::optional<ClosedOrder> closed_order_;
  std::optional<Quantity> total_quantity_;
  // Before rules version 5, no event gave it for an immediate-or-cancel order without fills.
  std::optional<Quantity> dropped_quantity_;
  std::uint64_t cancelled_lots_ = 0;
  std::optional<Quantity> replaced_filled_quantity_;
  std::optional<exchange::CancelReason> cancel_reason_;
  std::optional<Quantity> remainder_;        // Of a RemainderCancelled, until its outcome.
  std::optional<Quantity> taker_remainder_;  // After the order's last fill as a taker.
  // The taker of the latest fill, and the sum of its fills.
  OrderId taker_id_;
  std::uint64_t taker_lots_ = 0;
};

}  // namespace furrow::gateway
