#include "gateway/queries/closed_order.h"

#include "gateway/committed_frames.h"
#include "gateway/queries/block_search.h"

namespace furrow::gateway {
namespace {

using exchange::OrderId;
using exchange::Quantity;

// What one block says about one order.
class OrderTrace {
 public:
  OrderTrace(const ProvenResults& block, OrderId order_id) : order_id_{order_id} {
    for_each_event(block.results->pages, [&](const exchange::Event& event, std::uint32_t page_index) {
      if (closed_order_) return;
      std::visit([&](const auto& alternative) { apply_event(alternative); }, event);
      if (!closed_order_) return;
      closed_order_->closed_height = block.header.height;
      closed_order_->closed_time_ms = block.header.time_ms;
      closed_order_->proof = {block.finality, {make_page_proof(*block.results, page_index)}};
    });
  }

  // Without its filled_quantity.
  [[nodiscard]] const std::optional<ClosedOrder>& get_closed_order() const { return closed_order_; }
  // The filled plus the resting quantity after the block's last placement or replacement of the order.
  [[nodiscard]] std::optional<Quantity> get_total_quantity() const { return total_quantity_; }
  // What was cancelled after that event, or in the whole block if it has none.
  [[nodiscard]] std::uint64_t get_cancelled_lots() const { return cancelled_lots_; }

 private:
  void apply_event(const auto& /*other*/) {}
  void apply_event(const exchange::OrderPlaced& placed) { apply_outcome(placed); }

  void apply_event(const exchange::OrderReplaced& replaced) {
    if (replaced.order_id == order_id_ || replaced.old_order_id != order_id_) return apply_outcome(replaced);
    // The event's filled_quantity includes the fills that the new order has just made.
    set_total_quantity(replaced.filled_quantity - (taker_id_ == replaced.order_id ? taker_lots_ : 0));
    close_order(OrderStatus::replaced, replaced, replaced.market, replaced.side, replaced.old_price);
    closed_order_->next_order_id = replaced.order_id;
  }

  void apply_event(const exchange::OrderCancelled& cancelled) {
    if (cancelled.order_id != order_id_) return;
    cancelled_lots_ += cancelled.cancelled_quantity.value;
    cancel_reason_ = cancelled.reason;
    close_order(OrderStatus::cancelled, cancelled, cancelled.market, cancelled.side, cancelled.price);
  }

  void apply_event(const exchange::OrderReduced& reduced) {
    if (reduced.order_id == order_id_) cancelled_lots_ += reduced.cancelled_quantity.value;
  }

  void apply_event(const exchange::RemainderCancelled& remainder) {
    if (remainder.order_id == order_id_) cancel_reason_ = remainder.reason;
  }

  void apply_event(const exchange::Fill& fill) {
    taker_lots_ = (taker_id_ == fill.taker.order_id ? taker_lots_ : 0) + fill.quantity.value;
    taker_id_ = fill.taker.order_id;
    if (taker_id_ == order_id_) is_filled_as_taker_ = fill.taker.remaining_quantity.value == 0;
    if (fill.maker.order_id != order_id_ || fill.maker.remaining_quantity.value != 0) return;
    close_order(OrderStatus::filled, fill.maker, fill.market, exchange::get_opposite_side(fill.taker_side), fill.price);
  }

  void apply_outcome(const auto& outcome) {
    if (outcome.order_id != order_id_) return;
    set_total_quantity(outcome.filled_quantity + outcome.resting_quantity.value);
    if (outcome.resting_quantity.value != 0) return;
    const OrderStatus status = is_filled_as_taker_ ? OrderStatus::filled : OrderStatus::cancelled;
    close_order(status, outcome, outcome.market, outcome.side, outcome.price);
  }

  void set_total_quantity(Quantity quantity) {
    total_quantity_ = quantity;
    cancelled_lots_ = 0;
  }

  void close_order(OrderStatus status, const auto& owner, exchange::MarketId market, exchange::Side side,
                   exchange::Price price) {
    closed_order_ = {status, owner.account.id, order_id_, owner.client_order_id, market, side, price};
    if (status == OrderStatus::cancelled) closed_order_->cancel_reason = cancel_reason_;
  }

  OrderId order_id_;
  std::optional<ClosedOrder> closed_order_;
  std::optional<Quantity> total_quantity_;
  std::uint64_t cancelled_lots_ = 0;
  std::optional<exchange::CancelReason> cancel_reason_;
  bool is_filled_as_taker_ = false;
  // The taker of the latest fill, and the sum of its fills.
  OrderId taker_id_;
  std::uint64_t taker_lots_ = 0;
};

}  // namespace

Result<ClosedOrder> read_closed_order(ResultsReader& reader, OrderId order_id, Height height) {
  BlockSearch search{reader, {history_index::make_order_key(order_id)}, height};
  std::optional<ClosedOrder> order;
  for (std::uint64_t cancelled_lots = 0; !order || !order->filled_quantity;) {
    if (order) search.include_creation(order_id);
    const auto block = search.read_previous_block();
    if (order && (!block || !*block)) break;
    if (!block && search.skip_gap()) continue;  // An order closes only once.
    if (!block) return block.error();
    if (!*block) return make_error("no event in the history closes the order with order_id {}", order_id);
    const OrderTrace trace{**block, order_id};
    if (!order) order = trace.get_closed_order();
    cancelled_lots += trace.get_cancelled_lots();
    if (order && trace.get_total_quantity()) order->filled_quantity = *trace.get_total_quantity() - cancelled_lots;
  }
  return *std::move(order);
}

Result<std::optional<OrderId>> find_closed_order_id(ResultsReader& reader, exchange::AccountId account,
                                                    exchange::ClientOrderId client_order_id, Height height) {
  BlockSearch search{reader, {history_index::make_client_order_key(account, client_order_id)}, height};
  std::optional<OrderId> order_id;
  while (!order_id) {
    const auto block = search.read_previous_block();
    if (!block) return block.error();
    if (!*block) break;
    for_each_event((*block)->results->pages, [&](const exchange::Event& event, std::uint32_t /*page_index*/) {
      const auto closed = history_index::find_closed_order(event);
      if (closed && closed->account == account && closed->client_order_id == client_order_id)
        order_id = closed->order_id;
    });
  }
  return order_id;
}

}  // namespace furrow::gateway
