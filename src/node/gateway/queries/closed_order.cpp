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

ClosedOrder describe_ended_trigger(const history_index::EndedTrigger& trigger, const ProvenResults& block,
                                   std::uint32_t page_index) {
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

// The last event that ends a use of one client order id in a block.
struct LastClosing {
  std::optional<OrderId> order_id;
  std::optional<ClosedOrder> trigger;  // It has ended after `order_id`.
  exchange::TriggerId trigger_id;
  std::optional<exchange::TriggerId> rearmed_trigger_id;  // It holds the remainder of `order_id`.
};

// A new exit has no action_index either, but its quantity is 0.
bool is_rearmed(const exchange::TriggerOrderPlaced& placed) {
  return !placed.action_index && placed.order.quantity != exchange::Quantity{};
}

LastClosing find_last_closing(const ProvenResults& block, exchange::AccountId account,
                              exchange::ClientOrderId client_order_id) {
  LastClosing last;
  for_each_event(block.results->pages, [&](const exchange::Event& event, std::uint32_t page_index) {
    const auto closed = history_index::find_closed_order(event);
    if (closed && closed->account == account && closed->client_order_id == client_order_id) last = {closed->order_id};
    const auto ended = history_index::find_ended_trigger(event);
    if (ended && ended->account == account && ended->order.client_order_id == client_order_id) {
      last.trigger = describe_ended_trigger(*ended, block, page_index);
      last.trigger_id = ended->order.trigger_id;
    }
    const auto* const placed = std::get_if<exchange::TriggerOrderPlaced>(&event);
    if (placed != nullptr && placed->account.id == account && placed->order.client_order_id == client_order_id &&
        is_rearmed(*placed) && !last.trigger) {
      last.rearmed_trigger_id = placed->order.trigger_id;
    }
  });
  return last;
}

// Returns a result without an order_id and a trigger if no block is left.
Result<LastClosing> search_last_closing(BlockSearch& search, exchange::AccountId account,
                                        exchange::ClientOrderId client_order_id) {
  while (true) {
    const auto block = search.read_previous_block();
    if (!block) return block.error();
    if (!*block) return LastClosing{};
    LastClosing last = find_last_closing(**block, account, client_order_id);
    if (last.order_id || last.trigger) return last;
    search.refund_collision(**block);
  }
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

Result<std::optional<ClosedOrder>> find_closed_client_order(ResultsReader& reader, exchange::AccountId account,
                                                            exchange::ClientOrderId client_order_id, Height height) {
  BlockSearch search{reader, {history_index::make_client_order_key(account, client_order_id)}, height};
  const Result<LastClosing> last = search_last_closing(search, account, client_order_id);
  if (!last && !is_account_created_after(reader, account, {search.get_cursor(), height})) return last.error();
  if (!last) return std::optional<ClosedOrder>{};
  if (last->trigger) {
    // If it is the remainder of a firing that filled in part, the order of that firing has the fills.
    const Result<LastClosing> firing = last->order_id ? last : search_last_closing(search, account, client_order_id);
    if (!firing || !firing->order_id || firing->rearmed_trigger_id != last->trigger_id) return last->trigger;
    const Result<ClosedOrder> order = read_closed_order(reader, *firing->order_id, height);
    return order && order->status == OrderStatus::cancelled ? std::optional{*order} : last->trigger;
  }
  if (!last->order_id) return std::optional<ClosedOrder>{};
  const Result<ClosedOrder> order = read_closed_order(reader, *last->order_id, height);
  if (!order) return order.error();
  return std::optional{*order};
}

}  // namespace furrow::gateway
