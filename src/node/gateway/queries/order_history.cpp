#include <ranges>

#include "gateway/queries/account_history.h"
#include "gateway/queries/block_requests.h"
#include "gateway/queries/fill_summary.h"
#include "gateway/queries/order_trace.h"

namespace furrow::gateway {
namespace {

using exchange::OrderId;
using exchange::Quantity;

struct OrderRow {
  OrderId order_id;
  exchange::ClientOrderId client_order_id;
  exchange::MarketId market;
  exchange::Side side{};
  exchange::Price price;
  std::optional<Quantity> original_quantity;
  // Both are absent for a replacement that has closed, which kept those of the order that it replaced.
  std::optional<exchange::TimeInForce> time_in_force;
  std::optional<bool> is_reduce_only;
  Height created_height;
  UnixTimeMs created_time_ms = 0;
  std::optional<OrderId> previous_order_id;
  OrderStatus status{};
  Quantity filled_quantity;
  Quantity resting_quantity;
  std::optional<Quantity> cancelled_quantity;
  std::optional<exchange::Amount> filled_notional;
  std::optional<exchange::Price> average_fill_price;
  std::optional<exchange::CancelReason> cancel_reason;
  std::optional<OrderId> next_order_id;
  std::optional<UnixTimeMs> closed_time_ms;
  std::optional<exchange::TriggerOrderInfo> trigger;  // The trigger order that became this one.
  FURROW_RECORD(OrderRow, order_id, client_order_id, market, side, price, original_quantity, time_in_force,
                is_reduce_only, created_height, created_time_ms, previous_order_id, status, filled_quantity,
                resting_quantity, cancelled_quantity, filled_notional, average_fill_price, cancel_reason, next_order_id,
                closed_time_ms, trigger)
};

struct OrderRows {
  std::vector<OrderRow> orders;
  FURROW_RECORD(OrderRows, orders)
};

// An event that assigned an order id.
struct Creation {
  OrderRow row;
  std::optional<RequestId> request_id;
  exchange::ActionIndex action_index = 0;
};

void describe_fired_order(const exchange::TriggerOrderInfo& trigger, OrderRow& row) {
  row.trigger = trigger;
  row.time_in_force =
      trigger.limit_price ? exchange::TimeInForce::good_till_cancel : exchange::TimeInForce::immediate_or_cancel;
  row.is_reduce_only = trigger.is_reduce_only;
}

// Returns them by ascending order id.
std::vector<Creation> list_creations(const AccountBlock& block, exchange::AccountId account) {
  std::vector<DecodedReceipt> receipts;
  for (const std::uint32_t index : block.content.page_indexes)
    append_receipts(block.results->pages.get_page(index), receipts);
  std::vector<Creation> creations;
  std::optional<exchange::TriggerOrderInfo> trigger;  // The last one that fired.
  for (const DecodedReceipt& receipt : receipts) {
    const auto add_creation = [&](const auto& event, std::optional<OrderId> previous_order_id) {
      if (event.account.id != account || event.order_id == previous_order_id) return;
      OrderRow row{event.order_id, event.client_order_id, event.market, event.side, event.price};
      row.created_height = block.header.height;
      row.created_time_ms = block.header.time_ms;
      row.previous_order_id = previous_order_id;
      if (event.action_index == exchange::kNoActionIndex) describe_fired_order(trigger.value(), row);
      creations.push_back({row, receipt.request_id, event.action_index});
    };
    for (const exchange::Event& event : receipt.events) {
      if (const auto* fired = std::get_if<exchange::TriggerOrderFired>(&event)) trigger = fired->order;
      if (const auto* placed = std::get_if<exchange::OrderPlaced>(&event)) add_creation(*placed, {});
      if (const auto* replaced = std::get_if<exchange::OrderReplaced>(&event))
        add_creation(*replaced, replaced->old_order_id);
    }
  }
  return creations;
}

class OrderReader {
 public:
  OrderReader(const QuerySource& source, exchange::AccountId account, AccountHistory& history,
              const AccountBlock& block)
      : source_{source}, account_{account}, history_{history}, block_{block} {}

  // `creation` is in the block.
  [[nodiscard]] Result<OrderRow> read_order(const Creation& creation) {
    OrderRow row = creation.row;
    OrderTrace trace{row.order_id};
    for (const exchange::Event& event : block_.content.events) {
      trace.apply_event(event, block_.header);
      if (!row.original_quantity) row.original_quantity = trace.get_whole_quantity();
    }
    if (const auto open_order = source_.get_exchange().find_order(row.order_id)) {
      describe_open_order(*open_order, row);
    } else {
      FURROW_RETURN_IF_ERROR(read_closing(trace, row));
    }
    if (!row.previous_order_id && creation.request_id)
      FURROW_RETURN_IF_ERROR(read_action(*creation.request_id, creation.action_index, row));
    BlockSearch search{*source_.results, {}, block_.header.height - 1};
    const FillSummary fills = read_fill_summary(search, {account_, row.order_id, row.client_order_id},
                                                row.filled_quantity, block_.content.events);
    history_.get_budget().charge_bytes(search.get_budget().get_used_bytes());
    row.filled_notional = fills.filled_notional;
    row.average_fill_price = fills.average_fill_price;
    return row;
  }

 private:
  static void describe_open_order(const exchange::OrderInfo& order, OrderRow& row) {
    row.filled_quantity = order.filled_quantity;
    row.resting_quantity = order.resting_quantity;
    row.time_in_force = order.is_post_only ? exchange::TimeInForce::post_only : exchange::TimeInForce::good_till_cancel;
    row.is_reduce_only = order.is_reduce_only;
  }

  void apply_block(const AccountBlock& block, OrderTrace& trace) {
    for (const exchange::Event& event : block.content.events) trace.apply_event(event, block.header);
    history_.get_budget().charge_bytes(block.content.events.size());
  }

  // Applies what decides the quantities of an order that outlasts its block: its last amendment, the sum of its
  // later reductions, and its closing.
  [[nodiscard]] Result<void> apply_later_blocks(OrderId order_id, OrderTrace& trace) {
    const auto closing = history_.read_first_block(history_index::make_order_key(order_id),
                                                   {block_.header.height, source_.get_height()});
    if (!closing) return closing.error();
    if (!*closing) return make_error("no event in the history closes the order with order_id {}", order_id);
    OrderTrace closing_trace{order_id};
    apply_block(**closing, closing_trace);
    if (closing_trace.has_total_quantity()) {
      trace = closing_trace;
      return {};
    }
    HeightRange heights{block_.header.height, (*closing)->header.height - 1};
    const auto amendment = history_.read_last_block(history_index::make_amendment_key(order_id), heights);
    if (!amendment) return amendment.error();
    if (*amendment) {
      apply_block(**amendment, trace);
      heights.after = (*amendment)->header.height;
    }
    const Result<std::uint64_t> lots =
        source_.results->get_index().sum_reduced_lots(source_.results->get_history(), order_id, heights);
    if (!lots) return lots.error();
    trace.add_reduced_lots(*lots);
    apply_block(**closing, trace);
    return {};
  }

  [[nodiscard]] Result<void> read_closing(OrderTrace& trace, OrderRow& row) {
    if (!trace.get_closed_order()) FURROW_RETURN_IF_ERROR(apply_later_blocks(row.order_id, trace));
    const ClosedOrder& order = trace.get_closed_order().value();
    row.status = order.status;
    row.filled_quantity = trace.get_filled_quantity().value();
    row.cancelled_quantity = trace.get_cancelled_quantity();
    row.cancel_reason = order.cancel_reason;
    row.next_order_id = order.next_order_id;
    row.closed_time_ms = order.closed_time_ms;
    return {};
  }

  // No event has the time in force.
  [[nodiscard]] Result<void> read_action(const RequestId& request_id, exchange::ActionIndex action_index,
                                         OrderRow& row) {
    if (!requests_) {
      Result<FullBlock> full_block = source_.results->get_history().read_block(block_.header.height);
      if (!full_block) return full_block.error();
      history_.get_budget().charge_reads();
      history_.get_budget().charge_bytes(
          std::min(full_block->block->get_payload_bytes() / 2, ReadBudget::kMaxBlockCostBytes));
      requests_.emplace(source_.chain.get_id(), *std::move(full_block));
    }
    const std::optional<exchange::RequestBody> body = requests_->find_body(request_id);
    if (!body || action_index >= body->actions.size()) return {};
    exchange::Action placement = body->actions[action_index];
    if (const auto* bracket = std::get_if<exchange::PlaceBracketOrder>(&placement)) placement = bracket->get_entry();
    if (const auto* action = std::get_if<exchange::PlaceOrder>(&placement)) {
      row.original_quantity = action->quantity;
      row.time_in_force = action->time_in_force;
      row.is_reduce_only = action->is_reduce_only;
    }
    return {};
  }

  const QuerySource& source_;
  exchange::AccountId account_;
  AccountHistory& history_;
  const AccountBlock& block_;
  std::optional<BlockRequests> requests_;
};

}  // namespace

QueryResult list_order_history(const QuerySource& source, exchange::AccountId account,
                               const AccountHistoryParameters& parameters) {
  RefusalOr<AccountHistory> history = AccountHistory::open_page(source, account, parameters);
  if (!history) return history.error();
  OrderRows rows;
  const auto add_rows = [&](const AccountBlock& block) -> Result<void> {
    OrderReader reader{source, account, *history, block};
    const std::vector<Creation> creations = list_creations(block, account);
    for (const Creation& creation : std::views::reverse(creations)) {
      const HistoryCursor position{block.header.height, creation.row.order_id.value};
      if (position > history->get_cursor() || (parameters.market && creation.row.market != parameters.market)) continue;
      if (!history->advance_cursor(position)) break;
      const Result<OrderRow> row = reader.read_order(creation);
      if (!row) return row.error();
      rows.orders.push_back(*row);
      history->count_row();
    }
    return {};
  };
  const Result<void> status = history->visit_blocks(history_index::make_account_key(account), add_rows);
  return history->make_response(status, rows);
}

}  // namespace furrow::gateway
