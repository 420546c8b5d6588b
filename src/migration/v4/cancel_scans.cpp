#include "v4/cancel_scans.h"

namespace furrow::frozen::exchange {
namespace {

std::uint32_t encode_scope(std::optional<MarketId> market) { return market ? 1U + market->value : 0; }

std::optional<MarketId> decode_scope(std::uint32_t scope) {
  if (scope == 0) return std::nullopt;
  return MarketId{static_cast<std::uint16_t>(scope - 1)};
}

}  // namespace

bool CancelScans::Record::covers_order(OrderId id, OrderOrigin origin) const {
  const auto [request_number, ordered_number] = id <= last_initial_id ? initial_range : newer_range;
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
      scope_cursors_{store, limits.max_accounts},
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
  if (cancel.is_signed_by_owner) {
    record.last_owner_cancel_id = last_order_id;
    record.max_trade_key_number = 0;
  }
  if (std::exchange(record.session_id, cancel.session_id) != cancel.session_id || !record.is_used()) {
    // No order is exempt from the cancels of two sessions.
    record.last_unconditional_id = record.last_id;
    record.last_initial_id = last_order_id;
    record.initial_range = {cancel.request_number, cancel.ordered_number};
    record.newer_range = {0, UINT32_MAX};
    record.max_owner_number = record.max_trade_key_number = 0;
  } else {
    record.initial_range.intersect_range({cancel.request_number, cancel.ordered_number});
    // An upper bound that no order exceeds would only cover the orders that are placed before the next cancel.
    const bool is_bound_exceeded =
        std::max(record.max_owner_number, record.max_trade_key_number) > cancel.ordered_number;
    record.newer_range.intersect_range({cancel.request_number, is_bound_exceeded ? cancel.ordered_number : UINT32_MAX});
  }
  record.last_id = last_order_id;
  // A restart would let repeated cancels keep unfillable orders in the book.
  record.remaining_pass_count = record.next_key == 0 ? 1 : 2;
}

void CancelScans::record_placement(const Order& order, OrderOrigin origin) {
  if (origin.ordered_number == 0 || is_empty()) return;
  for (const Slot slot : {find_slot(order.account, std::nullopt), find_slot(order.account, order.get_market())}) {
    if (slot == kNoSlot || records_.get(slot).session_id != origin.session_id) continue;
    Record& record = records_.mutate(slot);
    std::uint32_t& max_number = origin.is_signed_by_owner != 0 ? record.max_owner_number : record.max_trade_key_number;
    max_number = std::max(max_number, origin.ordered_number);
  }
}

std::uint32_t CancelScans::advance_next_scan(std::uint32_t max_count, std::vector<Slot>& covered_slots) {
  auto entry = index_.find_first_entry(0, {cursor_.get(0).value, 0});
  if (!entry) entry = index_.find_first_entry(0);
  if (!entry) return 0;
  const AccountId account{entry->get_group()};
  const auto next_entry = index_.find_first_entry(0, {account.value, scope_cursors_.get(account.value)});
  if (next_entry && next_entry->get_group() == account.value) entry = next_entry;
  Record& record = records_.mutate(entry->get_slot());
  cursor_.mutate(0) = account + 1;
  scope_cursors_.mutate(account.value) = record.scope + 1;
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

}  // namespace furrow::frozen::exchange
