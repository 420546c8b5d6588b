#include "exchange/bulk_cancels.h"

#include "common/assert.h"

namespace furrow::exchange {

BulkCancels::BulkCancels(state::Store& store, const ExchangeLimits& limits, Orders& orders)
    : orders_{orders},
      records_{store, get_order_capacity(limits)},
      cursor_{store, 1},
      index_{store, 1, get_order_capacity(limits)} {}

void BulkCancels::mark_account_orders(AccountHandle account, OrderId last_order_id) {
  if (account->order_count == 0) return;
  while (const Slot slot = find_first_slot(account.id)) remove_record(slot);
  add_record({account.id, kAllMarkets, last_order_id, account->order_count});
  account->cancelled_order_count = account->order_count;
  account->order_margin = 0;
}

std::uint32_t BulkCancels::mark_market_orders(AccountHandle account, MarketId market, OrderId last_order_id) {
  const std::vector<Slot> live_slots =
      orders_.list_market_orders(account.id, market, get_watermark(account.id, market) + 1, SIZE_MAX);
  const Slot old_slot = find_slot(account.id, get_scope(market));
  const auto order_count = static_cast<std::uint32_t>(records_.get(old_slot).order_count + live_slots.size());
  if (live_slots.empty()) return order_count;
  if (old_slot != kNoSlot) remove_record(old_slot);
  add_record({account.id, get_scope(market), last_order_id, order_count});
  account->cancelled_order_count += live_slots.size();
  account->order_margin -= orders_.sum_margins(live_slots);
  return order_count;
}

bool BulkCancels::record_removal(AccountHandle account, const Order& order) {
  if (account->cancelled_order_count == 0) return false;
  Slot slot = find_slot(account.id, kAllMarkets);
  if (order.id > records_.get(slot).watermark) slot = find_slot(account.id, get_scope(order.get_market()));
  if (order.id > records_.get(slot).watermark) return false;
  --account->cancelled_order_count;
  if (--records_.mutate(slot).order_count == 0) remove_record(slot);
  return true;
}

OrderId BulkCancels::get_watermark(AccountId account, MarketId market) const {
  if (is_empty()) return {};
  return std::max(records_.get(find_slot(account, kAllMarkets)).watermark,
                  records_.get(find_slot(account, get_scope(market))).watermark);
}

AccountId BulkCancels::select_next_account() {
  std::optional<TreeEntry> entry = index_.find_first_entry(0, {cursor_.get(0).value, 0});
  if (!entry) entry = index_.find_first_entry(0);
  FURROW_ASSERT(entry, "the index is empty, with {} records", records_.get_used_count());
  cursor_.mutate(0) = AccountId{entry->get_group() + 1};
  return AccountId{entry->get_group()};
}

std::vector<Slot> BulkCancels::select_orders(AccountId account, std::uint32_t max_count) {
  const Record record = records_.get(find_first_slot(account));
  const std::size_t count = std::min<std::size_t>(record.order_count, max_count);
  if (count == 0) return {};
  if (record.scope != kAllMarkets)
    return orders_.list_market_orders(account, MarketId{static_cast<std::uint16_t>(record.scope - 1)}, {}, count);
  std::vector<Slot> slots = orders_.get_account_orders().list_oldest_orders(account, count);
  FURROW_ASSERT(slots.size() == count, "account={} has {} cancelled orders; expected {}", account.value, slots.size(),
                count);
  return slots;
}

void BulkCancels::rebuild_index() {
  index_.load_entries([&](const auto& add) {
    records_.visit_records([&](Slot slot, const Record& record) { add(0, record.make_entry(slot)); });
  });
}

Slot BulkCancels::find_first_slot(AccountId account) const {
  const std::optional<TreeEntry> entry = index_.find_first_entry(0, {account.value, kAllMarkets});
  return entry && entry->get_group() == account.value ? entry->get_slot() : kNoSlot;
}

void BulkCancels::add_record(const Record& record) {
  index_.insert_entry(0, record.make_entry(records_.add_record(record)));
}

void BulkCancels::remove_record(Slot slot) {
  index_.erase_entry(0, records_.get(slot).make_entry());
  records_.release_slot(slot);
}

}  // namespace furrow::exchange
