#include "exchange/cancel_scans.h"

namespace furrow::exchange {
namespace {

std::uint32_t encode_scope(std::optional<MarketId> market) { return market ? 1U + market->value : 0; }

std::optional<MarketId> decode_scope(std::uint32_t scope) {
  if (scope == 0) return std::nullopt;
  return MarketId{static_cast<std::uint16_t>(scope - 1)};
}

}  // namespace

bool CancelScans::Record::covers_order(OrderId id, OrderOrigin origin) const {
  const LateCancel cancel{session_id, request_number, ordered_number, id <= last_owner_cancel_id};
  return id <= last_unconditional_id || (id <= last_id && !cancel.exempts_order(origin));
}

CancelScans::CancelScans(state::Store& store, const ExchangeLimits& limits, const Orders& orders,
                         const OrderOrigins& origins)
    : orders_{orders},
      origins_{origins},
      capacity_{limits.max_orders},
      records_{store, capacity_},
      cursor_{store, 1},
      index_{store, 1, capacity_} {}

Slot CancelScans::find_slot(AccountId account, std::optional<MarketId> market) const {
  return index_.find_slot(kNewestLayer, 0, {account.value, encode_scope(market)});
}

bool CancelScans::has_covering_record(Slot order_slot) const {
  const Order& order = orders_.get_order(kNewestLayer, order_slot);
  const auto covers_order = [&](std::optional<MarketId> market) {
    const Slot slot = find_slot(order.account, market);
    return slot != kNoSlot && records_.get(slot).covers_order(order.id, origins_.get_origin(order_slot));
  };
  return covers_order(std::nullopt) || covers_order(order.get_market());
}

void CancelScans::add_cancel(AccountId account, std::optional<MarketId> market, LateCancel cancel,
                             OrderId last_order_id) {
  Slot slot = find_slot(account, market);
  if (slot == kNoSlot) {
    slot = records_.add_record({account, encode_scope(market)});
    index_.insert_entry(0, records_.get(slot).make_entry(slot));
  }
  Record& record = records_.mutate(slot);
  if (std::exchange(record.session_id, cancel.session_id) != cancel.session_id) {
    // No order is exempt from the cancels of two sessions.
    record.last_unconditional_id = record.last_id;
    record.request_number = record.ordered_number = 0;
  }
  record.last_id = last_order_id;
  if (cancel.is_signed_by_owner) record.last_owner_cancel_id = last_order_id;
  record.request_number = std::max(record.request_number, cancel.request_number);
  record.ordered_number = std::max(record.ordered_number, cancel.ordered_number);
  // A restart would let repeated cancels keep unfillable orders in the book.
  record.remaining_pass_count = record.next_key == 0 ? 1 : 2;
}

std::uint32_t CancelScans::advance_next_scan(std::uint32_t max_count, std::vector<Slot>& covered_slots) {
  Cursor& cursor = cursor_.mutate(0);
  auto entry = index_.find_first_entry(0, {cursor.account.value, cursor.scope});
  if (!entry) entry = index_.find_first_entry(0);
  if (!entry) return 0;
  Record& record = records_.mutate(entry->get_slot());
  cursor = {record.account, record.scope + 1};
  const std::optional<MarketId> market = decode_scope(record.scope);
  std::uint32_t visit_count = 0;
  orders_.visit_cancel_scope(kNewestLayer, record.account, market, std::exchange(record.next_key, 0), [&](Slot slot) {
    const Order& order = orders_.get_order(kNewestLayer, slot);
    if (visit_count == max_count) {
      record.next_key = market ? order.id.value : order.client_order_id.value;
      return false;
    }
    ++visit_count;
    if (record.covers_order(order.id, origins_.get_origin(slot))) covered_slots.push_back(slot);
    return true;
  });
  if (record.next_key == 0 && --record.remaining_pass_count == 0) {
    index_.erase_entry(0, *entry);
    records_.release_slot(entry->get_slot());
  }
  return visit_count;
}

void CancelScans::rebuild_index() {
  index_.load_entries([&](const auto& add) {
    records_.visit_records([&](Slot slot, const Record& record) { add(0, record.make_entry(slot)); });
  });
}

}  // namespace furrow::exchange
