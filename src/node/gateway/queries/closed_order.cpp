#include "gateway/queries/closed_order.h"

#include "gateway/committed_frames.h"
#include "gateway/queries/block_search.h"
#include "gateway/queries/order_trace.h"

namespace furrow::gateway {

using exchange::OrderId;

namespace {

// Returns the indexes of the pages that prove how the order closed, or none if it stays open.
std::vector<std::uint32_t> apply_block(const ProvenResults& block, OrderId order_id, OrderTrace& trace) {
  std::vector<std::uint32_t> page_indexes;
  std::optional<std::uint32_t> fill_page_index;  // Of the order's last fill as a taker.
  for_each_event(block.results->pages, [&](const exchange::Event& event, std::uint32_t page_index) {
    const auto* const fill = std::get_if<exchange::Fill>(&event);
    if (fill != nullptr && fill->taker.order_id == order_id) fill_page_index = page_index;
    if (!trace.apply_event(event, block.header)) return;
    // That fill proves the status. A fired order's events belong to no request, so a page can end between them.
    if (fill_page_index && *fill_page_index != page_index) page_indexes.push_back(*fill_page_index);
    page_indexes.push_back(page_index);
  });
  return page_indexes;
}

// Traces the order from its last placement or amendment, which `search` finds below the block `closing`.
std::optional<OrderTrace> trace_quantities(ResultsReader& reader, BlockSearch& search, OrderId order_id,
                                           const ProvenResults& closing) {
  search.set_keys({history_index::make_amendment_key(order_id)});
  search.include_creation(order_id);
  while (true) {
    const auto block = search.read_previous_block();
    if (!block || !*block) return std::nullopt;
    OrderTrace trace{order_id};
    apply_block(**block, order_id, trace);
    if (!trace.has_total_quantity()) {
      search.refund_collision(**block);
      continue;
    }
    const Result<std::uint64_t> lots = reader.get_index().sum_reduced_lots(
        reader.get_history(), order_id, {(*block)->header.height, closing.header.height - 1});
    if (!lots) return std::nullopt;
    trace.add_reduced_lots(*lots);
    apply_block(closing, order_id, trace);
    return trace;
  }
}

struct EndedTrigger {
  exchange::AccountId account;
  exchange::TriggerOrderInfo order;
  std::optional<exchange::CancelReason> cancel_reason;  // Absent if it fired, and its order was rejected.
};

// The trigger order that `event` ends without an order, if there is one.
std::optional<EndedTrigger> find_ended_trigger(const exchange::Event& event) {
  if (const auto* cancelled = std::get_if<exchange::TriggerOrderCancelled>(&event))
    return EndedTrigger{cancelled->account.id, cancelled->order, cancelled->reason};
  const auto* fired = std::get_if<exchange::TriggerOrderFired>(&event);
  if (fired == nullptr || !fired->rejection) return std::nullopt;
  return EndedTrigger{fired->account.id, fired->order, std::nullopt};
}

ClosedOrder describe_ended_trigger(const EndedTrigger& trigger, const ProvenResults& block, std::uint32_t page_index) {
  return {.status = OrderStatus::cancelled,
          .account = trigger.account,
          .client_order_id = trigger.order.client_order_id,
          .market = trigger.order.market,
          .side = trigger.order.side,
          .price = trigger.order.trigger_price,
          .filled_quantity = exchange::Quantity{},
          .cancelled_quantity = trigger.order.quantity,
          .cancel_reason = trigger.cancel_reason,
          .closed_height = block.header.height,
          .closed_time_ms = block.header.time_ms,
          .proof = EventProof{block.finality, {make_page_proof(*block.results, page_index)}}};
}

}  // namespace

Result<ClosedOrder> read_closed_order(ResultsReader& reader, OrderId order_id, Height height) {
  BlockSearch search{reader, {history_index::make_order_key(order_id)}, height};
  while (true) {
    const auto block = search.read_previous_block();
    if (!block && search.skip_gap()) continue;  // An order closes only once.
    if (!block) return block.error();
    if (!*block) return make_error("no event in the history closes the order with order_id {}", order_id);
    const ProvenResults& closing = **block;
    OrderTrace trace{order_id};
    const std::vector<std::uint32_t> page_indexes = apply_block(closing, order_id, trace);
    if (page_indexes.empty()) {
      search.refund_collision(closing);
      continue;
    }
    ClosedOrder order = trace.get_closed_order().value();
    EventProof& proof = order.proof.emplace(closing.finality);
    for (const std::uint32_t index : page_indexes) proof.pages.push_back(make_page_proof(*closing.results, index));
    if (!trace.has_total_quantity()) trace = trace_quantities(reader, search, order_id, closing).value_or(trace);
    order.filled_quantity = trace.get_filled_quantity();
    order.cancelled_quantity = trace.get_cancelled_quantity();
    return order;
  }
}

Result<std::optional<ClosedClientOrder>> find_closed_client_order(ResultsReader& reader, exchange::AccountId account,
                                                                  exchange::ClientOrderId client_order_id,
                                                                  Height height) {
  BlockSearch search{reader, {history_index::make_client_order_key(account, client_order_id)}, height};
  std::optional<OrderId> order_id;
  std::optional<ClosedClientOrder> trigger;  // It has ended after `order_id`.
  while (!order_id && !trigger) {
    const auto block = search.read_previous_block();
    if (!block && !is_account_created_after(reader, account, {search.get_cursor(), height})) return block.error();
    if (!block || !*block) break;
    for_each_event((*block)->results->pages, [&](const exchange::Event& event, std::uint32_t page_index) {
      const auto closed = history_index::find_closed_order(event);
      if (closed && closed->account == account && closed->client_order_id == client_order_id) {
        order_id = closed->order_id;
        trigger.reset();
      }
      const auto ended = find_ended_trigger(event);
      if (ended && ended->account == account && ended->order.client_order_id == client_order_id)
        trigger = {describe_ended_trigger(*ended, **block, page_index), ended->order.trigger_id};
    });
    if (!order_id && !trigger) search.refund_collision(**block);
  }
  if (trigger || !order_id) return trigger;
  const Result<ClosedOrder> order = read_closed_order(reader, *order_id, height);
  if (!order) return order.error();
  return std::optional{ClosedClientOrder{*order}};
}

}  // namespace furrow::gateway
