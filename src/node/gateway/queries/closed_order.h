#pragma once

#include "gateway/queries/results_reader.h"
#include "protocol/client_frames.h"

// Reconstructs an order that is no longer open from its events. The functions block on the disk.
namespace furrow::gateway {

BOOST_DEFINE_ENUM_CLASS(OrderStatus, open, filled, cancelled, replaced)

struct ClosedOrder {
  OrderStatus status{};
  exchange::AccountId account;
  exchange::OrderId order_id;
  exchange::ClientOrderId client_order_id;
  exchange::MarketId market;
  exchange::Side side{};
  exchange::Price price;
  std::optional<exchange::Quantity> filled_quantity;  // Absent if the history does not reach back to the placement.
  exchange::Quantity resting_quantity;                // Always 0. An open order has the same field.
  // What never filled under this order id. Absent if the history does not show it.
  std::optional<exchange::Quantity> cancelled_quantity;
  std::optional<exchange::CancelReason> cancel_reason;
  std::optional<exchange::OrderId> next_order_id;
  Height closed_height;
  UnixTimeMs closed_time_ms = 0;
  std::optional<EventProof> proof;  // Of the event that closed the order.
  FURROW_RECORD(ClosedOrder, status, account, order_id, client_order_id, market, side, price, filled_quantity,
                resting_quantity, cancelled_quantity, cancel_reason, next_order_id, closed_height, closed_time_ms,
                proof)
};

// The order has been closed at or below `height`. An error means that this node's history does not show how.
[[nodiscard]] Result<ClosedOrder> read_closed_order(ResultsReader& reader, exchange::OrderId order_id, Height height);

struct ClosedClientOrder {
  ClosedOrder order;
  std::optional<exchange::TriggerId> trigger_id;  // Of a trigger order that ended without becoming an order.
};

// The last order with these ids that was closed at or below `height`, or nothing if the whole history has none. A
// trigger order that ended without becoming an order is `cancelled`, with the order_id 0 and its trigger price.
[[nodiscard]] Result<std::optional<ClosedClientOrder>> find_closed_client_order(ResultsReader& reader,
                                                                                exchange::AccountId account,
                                                                                exchange::ClientOrderId client_order_id,
                                                                                Height height);

}  // namespace furrow::gateway
