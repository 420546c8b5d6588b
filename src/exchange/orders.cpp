#include "exchange/orders.h"

#include <mutex>

#include "common/assert.h"
#include "exchange/provable_tables.h"

namespace furrow::exchange {
namespace {

// More than the orders that can expire in a block by default.
constexpr std::uint32_t kFreeSlotHintCount = 1U << 16U;
constexpr std::size_t kBookHelperCount = 3;

}  // namespace

Orders::Orders(state::Store& store, const ExchangeConfig& config, const SeededHasher& hasher)
    : hasher_{hasher},
      orders_{store, get_order_capacity(config.limits), kOrderTable.first_page, kOrderPoolTable.first_page},
      links_{store, get_order_capacity(config.limits) + 1},
      free_slot_hints_{store, kFreeSlotHintCount},
      books_{store, config, links_, hasher},
      detached_orders_{store, config, links_, hasher},
      closing_order_index_{store, config.limits},
      client_ids_{store, get_order_capacity(config.limits), hasher},
      order_ids_{store, orders_, config.limits, hasher},
      account_orders_{store, orders_, links_, config.limits},
      expiry_queue_{store, orders_, links_, get_order_capacity(config.limits)} {}

Slot Orders::add_unindexed_order(AccountHandle account, const Order& order) {
  FURROW_ASSERT(order.is_used() && order.resting_lots != 0, "order_id={} has no price or no quantity", order.id.value);
  ++account->order_count;
  account->order_margin += static_cast<Amount>(order.get_margin());
  return orders_.add_record(order);
}

Slot Orders::add_order(AccountHandle account, const Order& order) {
  const Slot slot = add_unindexed_order(account, order);
  books_.append_order(slot, order.get_market(), order.get_side(), order.price, order.get_resting_quantity());
  client_ids_.insert_slot(hash_client_id(account.id, order.client_order_id), slot);
  order_ids_.insert_order(order.id, slot);
  account_orders_.insert_order(account.id, slot);
  if (order.good_till_ms != 0) expiry_queue_.insert_order(order, slot);
  if (order.is_closing()) closing_order_index_.insert_order(order, slot);
  return slot;
}

void Orders::reduce_order(AccountHandle account, Slot slot, Quantity reduction, bool is_fill) {
  Order& order = orders_.mutate(slot);
  FURROW_ASSERT(reduction < order.get_resting_quantity(), "reduction={} resting_quantity={}", reduction.value,
                order.get_resting_quantity().value);
  const std::uint64_t closing_lots = order.closing_lots;
  const std::uint64_t resting_lots = order.resting_lots - reduction.value;
  set_lots(account, slot, resting_lots,
           is_fill ? closing_lots - std::min(closing_lots, reduction.value) : std::min(closing_lots, resting_lots));
  if (is_fill) order.filled_lots += reduction.value;
  if (order.is_detached != 0) return detached_orders_.reduce_order(slot, reduction);
  books_.reduce_order(slot, reduction);
}

void Orders::detach_order(Slot slot) {
  Order& order = orders_.mutate(slot);
  books_.remove_order(slot, order.get_market(), order.get_side(), order.get_resting_quantity());
  order.is_detached = 1;
  detached_orders_.insert_order(order, slot);
}

std::vector<BookLevel> Orders::list_levels(const state::View& view, MarketId market, Side side,
                                           std::size_t depth) const {
  std::vector<BookLevel> levels = books_.list_levels(view, market, side, depth);
  const std::vector<BookLevel> detached_levels = detached_orders_.get_levels().list_levels(view, market, side, depth);
  if (detached_levels.empty()) return levels;
  std::vector<BookLevel> merged_levels;
  const auto get_rank = [&](const BookLevel& level) { return get_price_rank(side, level.price); };
  std::ranges::merge(levels, detached_levels, std::back_inserter(merged_levels), {}, get_rank, get_rank);
  levels.clear();
  for (const BookLevel& level : merged_levels) {
    if (!levels.empty() && levels.back().price == level.price) {
      levels.back().quantity.value += level.quantity.value;
      levels.back().order_count += level.order_count;
    } else if (levels.size() < depth) {
      levels.push_back(level);
    }
  }
  return levels;
}

void Orders::set_closing_lots(AccountHandle account, Slot slot, std::uint64_t closing_lots) {
  set_lots(account, slot, orders_.get(slot).resting_lots, closing_lots);
}

void Orders::set_lots(AccountHandle account, Slot slot, std::uint64_t resting_lots, std::uint64_t closing_lots) {
  Order& order = orders_.mutate(slot);
  const Int128 old_margin = order.get_margin();
  const bool was_closing = order.is_closing();
  order.resting_lots = resting_lots;
  order.closing_lots = closing_lots;
  account->order_margin += static_cast<Amount>(order.get_margin() - old_margin);
  if (order.is_closing() && !was_closing) closing_order_index_.insert_order(order, slot);
  if (!order.is_closing() && was_closing) closing_order_index_.erase_order(order);
}

void Orders::remove_order(AccountHandle account, Slot slot, bool is_live) {
  const Order& order = orders_.get(slot);
  FURROW_ASSERT(order.is_used() && order.account == account.id, "slot={} has no order of account={}", slot,
                account.id.value);
  --account->order_count;
  if (is_live) account->order_margin -= static_cast<Amount>(order.get_margin());
  if (order.is_detached != 0) {
    detached_orders_.erase_order(order, slot);
  } else {
    books_.remove_order(slot, order.get_market(), order.get_side(), order.get_resting_quantity());
  }
  client_ids_.erase_slot(hash_client_id(account.id, order.client_order_id), slot);
  order_ids_.erase_order(order.id, slot);
  account_orders_.erase_order(order, slot);
  if (order.good_till_ms != 0) expiry_queue_.erase_order(order, slot);
  if (order.is_closing()) closing_order_index_.erase_order(order);
  free_slot_hints_.mutate(orders_.get_free_count() % kFreeSlotHintCount) = slot;
  orders_.release_slot(slot);
}

Amount Orders::sum_margins(std::span<const Slot> slots) const {
  Int128 margin = 0;
  for_each_batch(slots, [&](std::span<const Slot> batch) {
    prefetch_reads(orders_, batch);
    for (const Slot slot : batch) margin += orders_.get(slot).get_margin();
  });
  return static_cast<Amount>(margin);
}

// The longest tasks come first, and the threads that are left at the end help with the books.
std::vector<std::function<void()>> Orders::list_rebuild_tasks() {
  // Once the layer has written each unit of the links, tasks can write different members of them concurrently.
  const auto prepare_links = [this, flag = std::make_shared<std::once_flag>()] {
    std::call_once(*flag, [this] {
      for (Slot slot = 1, last_slot = orders_.get_used_count() + orders_.get_free_count(); slot <= last_slot; ++slot)
        std::ignore = links_.mutate(slot);
    });
  };
  const std::function<void()> rebuild_books = books_.make_rebuild_task(orders_, prepare_links);
  std::vector<std::function<void()>> tasks{[this, prepare_links] { account_orders_.rebuild_index(prepare_links); },
                                           rebuild_books};
  tasks.emplace_back([this, prepare_links] {
    prepare_links();
    visit_orders([&](Slot slot, const Order& order) {
      if (order.is_detached != 0) detached_orders_.insert_order(order, slot);
    });
  });
  tasks.emplace_back([this] { order_ids_.rebuild_index(); });
  tasks.emplace_back([this] {
    client_ids_.load_slots(orders_.get_used_count(), [&](const auto& add) {
      visit_orders(
          [&](Slot slot, const Order& order) { add(hash_client_id(order.account, order.client_order_id), slot); });
    });
  });
  tasks.emplace_back([this] { expiry_queue_.rebuild_index(); });
  tasks.emplace_back([this] { closing_order_index_.load_closing_orders(orders_); });
  tasks.insert(tasks.end(), kBookHelperCount, rebuild_books);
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

void Orders::prefetch_removals(const PrefetchBatch<Slot>& slots, bool were_found_by_client_id) const {
  prefetch_writes(orders_, slots);
  prefetch_writes(links_, slots);
  PrefetchBatch<LevelKey> levels;
  PrefetchBatch<std::uint32_t> hashes;
  for (const Slot slot : slots) {
    const Order& order = orders_.get(slot);
    levels.push_back({order.get_market(), order.get_side(), order.price});
    if (!were_found_by_client_id) hashes.push_back(hash_client_id(order.account, order.client_order_id));
  }
  prefetch_client_ids(hashes);
  for (const Slot slot : slots) order_ids_.prefetch_erasure(orders_.get(slot).id);
  account_orders_.prefetch_erasures(slots);
  expiry_queue_.prefetch_erasures(slots);
  books_.prefetch_removals(slots, levels);
}

}  // namespace furrow::exchange
