#include <ranges>

#include "gateway/queries/account_history.h"

namespace furrow::gateway {
namespace {

BOOST_DEFINE_FIXED_ENUM_CLASS(TriggerStatus, std::uint8_t, fired, rejected, cancelled)

// How a trigger order ended.
struct TriggerRow {
  Height height;
  UnixTimeMs time_ms = 0;
  exchange::AccountSequence sequence;
  exchange::TriggerOrderInfo order;
  TriggerStatus status{};
  std::optional<exchange::Price> mark_price;
  std::optional<exchange::RejectReason> reject_reason;
  std::optional<exchange::CancelReason> cancel_reason;  // Of a fired order: why its remainder neither filled nor rests.
  std::optional<exchange::OrderId> order_id;
  exchange::Quantity filled_quantity;  // When it fired.
  FURROW_RECORD(TriggerRow, height, time_ms, sequence, order, status, mark_price, reject_reason, cancel_reason,
                order_id, filled_quantity)
};

struct TriggerRows {
  std::vector<TriggerRow> trigger_orders;
  FURROW_RECORD(TriggerRows, trigger_orders)
};

std::optional<TriggerRow> make_row(const ExecutionHeader& header, const exchange::Event& event) {
  if (const auto* fired = std::get_if<exchange::TriggerOrderFired>(&event)) {
    const TriggerStatus status = fired->rejection ? TriggerStatus::rejected : TriggerStatus::fired;
    return TriggerRow{header.height, header.time_ms,    fired->account.sequence, fired->order,
                      status,        fired->mark_price, fired->rejection};
  }
  const auto* cancelled = std::get_if<exchange::TriggerOrderCancelled>(&event);
  if (cancelled == nullptr) return std::nullopt;
  TriggerRow row{header.height, header.time_ms, cancelled->account.sequence, cancelled->order,
                 TriggerStatus::cancelled};
  row.cancel_reason = cancelled->reason;
  return row;
}

// Returns them in execution order.
std::vector<TriggerRow> list_block_rows(const AccountBlock& block) {
  std::vector<TriggerRow> rows;
  std::optional<std::size_t> fired_index;  // Until the OrderPlaced of that row.
  for (const exchange::Event& event : block.content.events) {
    if (const std::optional<TriggerRow> row = make_row(block.header, event)) {
      if (row->status == TriggerStatus::fired) fired_index = rows.size();
      rows.push_back(*row);
    }
    if (!fired_index) continue;
    TriggerRow& row = rows[*fired_index];
    if (const auto* remainder = std::get_if<exchange::RemainderCancelled>(&event))
      row.cancel_reason = remainder->reason;
    if (const auto* placed = std::get_if<exchange::OrderPlaced>(&event)) {
      row.order_id = placed->order_id;
      row.filled_quantity = placed->filled_quantity;
      fired_index.reset();
    }
  }
  return rows;
}

}  // namespace

QueryResult list_trigger_history(const QuerySource& source, exchange::AccountId account,
                                 const TriggerHistoryParameters& parameters) {
  RefusalOr<AccountHistory> history = AccountHistory::open_page(source, account, parameters);
  if (!history) return history.error();
  TriggerRows rows;
  const auto add_rows = [&](const AccountBlock& block) {
    const std::vector<TriggerRow> block_rows = list_block_rows(block);
    for (const TriggerRow& row : std::views::reverse(block_rows)) {
      const HistoryCursor position{row.height, row.sequence.value};
      if (position > history->get_cursor() || (parameters.market && row.order.market != parameters.market)) continue;
      if (parameters.client_order_id && row.order.client_order_id != parameters.client_order_id) continue;
      if (!history->advance_cursor(position)) break;
      rows.trigger_orders.push_back(row);
      history->count_row();
    }
    return Result<void>{};
  };
  const history_index::Key key = parameters.client_order_id
                                     ? history_index::make_client_order_key(account, *parameters.client_order_id)
                                     : history_index::make_trigger_key(account);
  const Result<void> status = history->visit_blocks(key, add_rows);
  return history->make_response(status, rows);
}

}  // namespace furrow::gateway
