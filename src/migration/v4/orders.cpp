#include "v4/orders.h"

#include "common/assert.h"

namespace furrow::frozen::exchange {
namespace {

// More than the orders that can expire in a block by default.
constexpr std::uint32_t kFreeSlotHintCount = 1U << 16U;

}  // namespace

Orders::Orders(state::Store& store, const ExchangeConfig& config, const SeededHasher& hasher)
    : orders_{store, config.limits.max_orders},
      free_slot_hints_{store, kFreeSlotHintCount},
      recorded_cancel_count_{store, 1},
      books_{store, config},
      reduce_only_index_{store, config.limits},
      indexes_{std::make_unique<DeferredIndexes>(store, orders_, config.limits, hasher)} {}

Slot Orders::add_unindexed_order(AccountHandle account, const Order& order) {
  FURROW_ASSERT(order.is_used() && order.resting_lots != 0, "order_id={} has no price or no quantity", order.id.value);
  ++account->order_count;
  account->order_margin += static_cast<Amount>(order.get_margin());
  return orders_.add_record(order);
}

Slot Orders::add_order(AccountHandle account, const Order& order) {
  const Slot slot = add_unindexed_order(account, order);
  books_.append_order(slot, order.get_market(), order.get_side(), order.price, order.get_resting_quantity());
  indexes_->add_change(make_change(order, slot));
  if (order.is_reduce_only != 0) reduce_only_index_.apply_change(make_change(order, slot));
  return slot;
}

void Orders::reduce_order(AccountHandle account, Slot slot, Quantity reduction, bool is_fill) {
  Order& order = orders_.mutate(slot);
  FURROW_ASSERT(reduction < order.get_resting_quantity(), "reduction={} resting_quantity={}", reduction.value,
                order.get_resting_quantity().value);
  order.resting_lots -= reduction.value;
  if (is_fill) order.filled_lots += reduction.value;
  account->order_margin -= static_cast<Amount>(reduction.value * order.margin_per_lot);
  books_.reduce_order(slot, reduction);
}

void Orders::remove_order(AccountHandle account, Slot slot) {
  const Order& order = orders_.get(slot);
  FURROW_ASSERT(order.is_used() && order.account == account.id, "slot={} has no order of account={}", slot,
                account.id.value);
  --account->order_count;
  account->order_margin -= static_cast<Amount>(order.get_margin());
  books_.remove_order(slot, order.get_market(), order.get_side(), order.get_resting_quantity());
  indexes_->add_change(make_change(order, slot, true));
  if (order.is_reduce_only != 0) reduce_only_index_.apply_change(make_change(order, slot, true));
  free_slot_hints_.mutate(orders_.get_free_count() % kFreeSlotHintCount) = slot;
  orders_.release_slot(slot);
}

UnixTimeMs Orders::record_cancel(AccountHandle account, ClientOrderId id, UnixTimeMs expiry_ms, std::uint64_t number) {
  if (has_recorded_cancel(account.id, id)) {
    const RecordedCancels& cancels = indexes_->get_recorded_cancels();
    const Slot slot = cancels.find_slot({account.id, id});
    expiry_ms = std::max(expiry_ms, cancels.records.get(slot).expiry_ms);
    indexes_->add_change(make_change(cancels.records.get(slot), slot, true));
  } else {
    ++account->recorded_cancel_count;
    ++recorded_cancel_count_.mutate(0);
  }
  indexes_->add_change(make_change(RecordedCancel{id, expiry_ms, number, account.id}, kNoSlot));
  return expiry_ms;
}

void Orders::remove_expired_cancels(Accounts& accounts, UnixTimeMs time_ms, std::uint32_t& budget) {
  const RecordedCancels& cancels = indexes_->get_recorded_cancels();
  const std::vector<Slot> slots = cancels.index.list_expired_slots(time_ms, budget);
  budget -= slots.size();
  for_each_batch(std::span{slots}, [&](std::span<const Slot> batch) {
    prefetch_reads(cancels.records, batch);
    PrefetchBatch<AccountId> ids;
    for (const Slot slot : batch) ids.push_back(cancels.records.get(slot).account);
    accounts.prefetch_accounts_for_write(ids);
    for (const Slot slot : batch) indexes_->add_change(make_change(cancels.records.get(slot), slot, true));
    for (const AccountId id : ids) --accounts.mutate_account(id)->recorded_cancel_count;
    recorded_cancel_count_.mutate(0) -= batch.size();
  });
}

std::vector<Slot> Orders::list_reduce_only_orders(AccountId account, MarketId market) const {
  return reduce_only_index_.list_slots(kNewestLayer, account, market, kMaxReduceOnlyOrdersPerPosition);
}

std::vector<Slot> Orders::list_market_orders(AccountId account, MarketId market, std::size_t max_count) const {
  std::vector<Slot> slots =
      indexes_->get_market_index(kNewestLayer).list_slots(kNewestLayer, account, market, max_count);
  std::ranges::sort(slots, {}, [&](Slot slot) { return orders_.get(slot).client_order_id; });
  return slots;
}

std::uint32_t Orders::count_market_orders(AccountId account, MarketId market, OrderId first_id) const {
  std::uint32_t count = 0;
  visit_cancel_scope(kNewestLayer, account, market, first_id.value, [&](Slot /*slot*/) {
    ++count;
    return true;
  });
  return count;
}

std::vector<std::function<void()>> Orders::list_rebuild_tasks() {
  std::vector<std::function<void()>> tasks{[this] { indexes_->get_client_ids(kNewestLayer).rebuild_index(orders_); },
                                           [this] { indexes_->get_order_ids(kNewestLayer).rebuild_index(orders_); }};
  std::ranges::move(books_.list_rebuild_tasks(orders_), std::back_inserter(tasks));
  tasks.emplace_back([this] { indexes_->get_market_index(kNewestLayer).rebuild_index(orders_, false); });
  tasks.emplace_back([this] { reduce_only_index_.rebuild_index(orders_, true); });
  tasks.emplace_back([this] {
    RecordedCancels& cancels = indexes_->get_recorded_cancels();
    cancels.index.rebuild_index(cancels.records);
    recorded_cancel_count_.mutate(0) = cancels.records.get_used_count();
  });
  return tasks;
}

void Orders::prefetch_free_slots(std::size_t count) const {
  const std::uint32_t free_count = orders_.get_free_count();
  PrefetchBatch<Slot> slots;
  while (slots.size() < std::min<std::size_t>(count, free_count)) {
    slots.push_back(free_slot_hints_.get((free_count - 1 - slots.size()) % kFreeSlotHintCount));
  }
  prefetch_writes(orders_, slots);
  books_.prefetch_links(slots);
}

void Orders::prefetch_removals(const PrefetchBatch<Slot>& slots) const {
  prefetch_writes(orders_, slots);
  PrefetchBatch<LevelKey> levels;
  for (const Slot slot : slots) {
    const Order& order = orders_.get(slot);
    levels.push_back({order.get_market(), order.get_side(), order.price});
  }
  books_.prefetch_removals(slots, levels);
}

}  // namespace furrow::frozen::exchange
