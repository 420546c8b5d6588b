#include "exchange/orders.h"

#include "common/assert.h"

namespace furrow::exchange {
namespace {

// More than the orders that can expire in a block by default.
constexpr std::uint32_t kFreeSlotHintCount = 1U << 16U;

// Orders by account, by market, then by the low bits of the order id.
constexpr unsigned kOrderIdBitCount = 52;
static_assert(kMaxMarketCount <= 1ULL << (64 - kOrderIdBitCount));
TreeEntry make_reduce_only_entry(const Order& order, Slot slot) {
  const std::uint64_t id_bits = order.id.value & ((1ULL << kOrderIdBitCount) - 1);
  return {order.account.value, (std::uint64_t{order.market_index} << kOrderIdBitCount) | id_bits, slot};
}

}  // namespace

Orders::Orders(state::Store& store, const ExchangeConfig& config, const SeededHasher& hasher)
    : orders_{store, config.limits.max_orders},
      free_slot_hints_{store, kFreeSlotHintCount},
      recorded_cancel_count_{store, 1},
      books_{store, config},
      reduce_only_index_{store, count_account_trees(config.limits.max_accounts), config.limits.max_orders},
      indexes_{std::make_unique<DeferredIndexes>(store, orders_, config.limits, hasher)} {}

Slot Orders::add_unindexed_order(AccountHandle account, const Order& order) {
  FURROW_ASSERT(order.is_used() && order.resting_lots != 0, "order_id={} has no price or no quantity", order.id.value);
  ++account->order_count;
  account->order_margin += static_cast<Amount>(order.get_margin());
  return orders_.add_record(order);
}

void Orders::add_order(AccountHandle account, const Order& order) {
  const Slot slot = add_unindexed_order(account, order);
  books_.append_order(slot, order.get_market(), order.get_side(), order.price, order.get_resting_quantity());
  indexes_->add_change(make_change(order, slot));
  if (order.is_reduce_only != 0) {
    reduce_only_index_.insert_entry(get_account_tree(order.account), make_reduce_only_entry(order, slot));
  }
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
  if (order.is_reduce_only != 0) {
    reduce_only_index_.erase_entry(get_account_tree(order.account), make_reduce_only_entry(order, slot));
  }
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
  std::vector<Slot> slots;
  const TreeEntry first_key = make_reduce_only_entry({.market_index = market.value, .account = account}, kNoSlot);
  reduce_only_index_.visit_entries(kNewestLayer, get_account_tree(account), first_key, [&](TreeEntry entry) {
    if (entry.get_group() != account.value || entry.get_rank() >> kOrderIdBitCount != market.value) return false;
    slots.push_back(entry.get_slot());
    return slots.size() < kMaxReduceOnlyOrdersPerPosition;
  });
  return slots;
}

std::vector<Slot> Orders::list_market_orders(AccountId account, MarketId market) const {
  std::vector<Slot> account_slots;
  visit_account_orders(kNewestLayer, account, {}, [&](Slot slot) {
    account_slots.push_back(slot);
    return true;
  });
  std::vector<Slot> slots;
  for_each_batch(std::span{account_slots}, [&](std::span<const Slot> batch) {
    prefetch_reads(orders_, batch);
    std::ranges::copy_if(batch, std::back_inserter(slots),
                         [&](Slot slot) { return orders_.get(slot).get_market() == market; });
  });
  return slots;
}

std::vector<std::function<void()>> Orders::list_rebuild_tasks() {
  std::vector<std::function<void()>> tasks{[this] { indexes_->get_client_ids(kNewestLayer).rebuild_index(orders_); },
                                           [this] { indexes_->get_order_ids(kNewestLayer).rebuild_index(orders_); }};
  std::ranges::move(books_.list_rebuild_tasks(orders_), std::back_inserter(tasks));
  tasks.emplace_back([this] { rebuild_reduce_only_index(); });
  tasks.emplace_back([this] {
    RecordedCancels& cancels = indexes_->get_recorded_cancels();
    cancels.index.rebuild_index(cancels.records);
    recorded_cancel_count_.mutate(0) = cancels.records.get_used_count();
  });
  return tasks;
}

void Orders::rebuild_reduce_only_index() {
  reduce_only_index_.load_entries([&](const auto& add) {
    orders_.visit_records([&](Slot slot, const Order& order) {
      if (order.is_reduce_only != 0) add(get_account_tree(order.account), make_reduce_only_entry(order, slot));
    });
  });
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

}  // namespace furrow::exchange
