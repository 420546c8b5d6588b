#include "gateway/queries/closed_order.h"

#include "gateway/committed_frames.h"
#include "gateway/queries/block_search.h"
#include "gateway/queries/order_trace.h"

namespace furrow::gateway {

using exchange::OrderId;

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
    const ProvenResults& results = **block;
    OrderTrace trace{order_id};
    std::optional<std::uint32_t> fill_page_index;  // Of the order's last fill as a taker.
    for_each_event(results.results->pages, [&](const exchange::Event& event, std::uint32_t page_index) {
      if (const auto* const fill = std::get_if<exchange::Fill>(&event);
          fill != nullptr && fill->taker.order_id == order_id)
        fill_page_index = page_index;
      if (!trace.apply_event(event, results.header) || order) return;
      order.emplace(trace.get_closed_order().value()).proof = {results.finality,
                                                               {make_page_proof(*results.results, page_index)}};
      // That fill proves the status. A fired order's events belong to no request, so a page can end between them.
      if (fill_page_index.value_or(page_index) != page_index) {
        auto& pages = order->proof->pages;
        pages.insert(pages.begin(), make_page_proof(*results.results, *fill_page_index));
      }
    });
    cancelled_lots += trace.get_cancelled_lots();
    if (!order || !trace.get_total_quantity()) continue;
    order->filled_quantity = *trace.get_total_quantity() - cancelled_lots;
    if (const auto dropped_quantity = trace.get_dropped_quantity())
      order->cancelled_quantity = *dropped_quantity + cancelled_lots;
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
