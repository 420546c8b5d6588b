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

Result<std::optional<OrderId>> find_closed_order_id(ResultsReader& reader, exchange::AccountId account,
                                                    exchange::ClientOrderId client_order_id, Height height) {
  BlockSearch search{reader, {history_index::make_client_order_key(account, client_order_id)}, height};
  std::optional<OrderId> order_id;
  while (!order_id) {
    const auto block = search.read_previous_block();
    if (!block && !is_account_created_after(reader, account, {search.get_cursor(), height})) return block.error();
    if (!block || !*block) break;
    for_each_event((*block)->results->pages, [&](const exchange::Event& event, std::uint32_t /*page_index*/) {
      const auto closed = history_index::find_closed_order(event);
      if (closed && closed->account == account && closed->client_order_id == client_order_id)
        order_id = closed->order_id;
    });
    if (!order_id) search.refund_collision(**block);
  }
  return order_id;
}

}  // namespace furrow::gateway
