#include "exchange/trigger_orders.h"

namespace furrow::exchange {
namespace {

constexpr std::uint64_t kIdMask = (1ULL << 48U) - 1;

TreeEntry make_client_id_entry(const TriggerOrder& order, Slot slot) {
  return {order.account.value, order.client_order_id.value, slot};
}

TreeEntry make_market_entry(const TriggerOrder& order, Slot slot) {
  return {order.account.value, (std::uint64_t{order.market_index} << 48U) | (order.id.value & kIdMask), slot};
}

TreeEntry make_opening_entry(const TriggerOrder& order, Slot slot) {
  return {order.account.value, order.id.value, slot};
}

// A queue is the orders of one market that fire in one direction. Its number fills the upper 16 bits of a group.
std::uint32_t get_queue_number(MarketId market, bool fires_on_rise) {
  return (2U * market.value) + (fires_on_rise ? 1 : 0);
}

// The price takes the next 32 bits of the key, inverted if the highest fires first.
TreeEntry make_price_entry(const TriggerOrder& order, Slot slot) {
  const std::uint32_t price_rank = order.fires_on_rise() ? order.trigger_price.value : ~order.trigger_price.value;
  return {(get_queue_number(order.get_market(), order.fires_on_rise()) << 16U) | (price_rank >> 16U),
          (std::uint64_t{price_rank} << 48U) | (order.id.value & kIdMask), slot};
}

TreeEntry make_owner_entry(AccountId account) { return {account.value, 0, 1}; }

}  // namespace

TriggerOrders::TriggerOrders(state::Store& store, const ExchangeLimits& limits)
    : orders_{store, limits.max_orders, kTriggerOrderTable.first_page},
      client_ids_{store, count_account_trees(limits.max_accounts), limits.max_orders},
      market_orders_{store, count_account_trees(limits.max_accounts), limits.max_orders},
      opening_orders_{store, 1, limits.max_orders},
      price_queue_{store, 1, limits.max_orders},
      owners_{store, 1, limits.max_accounts} {}

Slot TriggerOrders::add_order(AccountHandle account, const TriggerOrder& order) {
  const Slot slot = orders_.add_record(order);
  if (account->trigger_order_count++ == 0) owners_.insert_entry(0, make_owner_entry(account.id));
  client_ids_.insert_entry(get_account_tree(account.id), make_client_id_entry(order, slot));
  market_orders_.insert_entry(get_account_tree(account.id), make_market_entry(order, slot));
  if (is_opening(order)) opening_orders_.insert_entry(0, make_opening_entry(order, slot));
  if (order.is_active()) price_queue_.insert_entry(0, make_price_entry(order, slot));
  return slot;
}

void TriggerOrders::remove_order(AccountHandle account, Slot slot) {
  const TriggerOrder& order = orders_.get(slot);
  if (--account->trigger_order_count == 0) owners_.erase_entry(0, make_owner_entry(account.id));
  client_ids_.erase_entry(get_account_tree(account.id), make_client_id_entry(order, slot));
  market_orders_.erase_entry(get_account_tree(account.id), make_market_entry(order, slot));
  if (is_opening(order)) opening_orders_.erase_entry(0, make_opening_entry(order, slot));
  if (order.is_active()) price_queue_.erase_entry(0, make_price_entry(order, slot));
  orders_.release_slot(slot);
}

void TriggerOrders::set_lots(Slot slot, std::uint64_t lots) {
  TriggerOrder& order = orders_.mutate(slot);
  const bool was_active = order.is_active();
  order.lots = lots;
  if (order.is_active() && !was_active) price_queue_.insert_entry(0, make_price_entry(order, slot));
  if (!order.is_active() && was_active) price_queue_.erase_entry(0, make_price_entry(order, slot));
}

void TriggerOrders::clear_open_entry(Slot slot) {
  opening_orders_.erase_entry(0, make_opening_entry(orders_.get(slot), slot));
  orders_.mutate(slot).has_open_entry = 0;
}

std::vector<Slot> TriggerOrders::list_opening_orders(AccountId account) const {
  std::vector<Slot> slots;
  opening_orders_.visit_group(kNewestLayer, 0, account.value, [&](Slot slot) { slots.push_back(slot); });
  return slots;
}

TriggerOrders::MarketSlots TriggerOrders::list_market_orders(AccountId account, MarketId market) const {
  MarketSlots slots;
  const TreeEntry first_key{account.value, std::uint64_t{market.value} << 48U};
  market_orders_.visit_entries(kNewestLayer, get_account_tree(account), first_key, [&](TreeEntry entry) {
    const bool is_listed = entry.get_group() == account.value && entry.get_rank() >> 48U == market.value;
    if (is_listed) slots.push_back(entry.get_slot());
    return is_listed;
  });
  return slots;
}

std::optional<AccountId> TriggerOrders::find_next_account(AccountId first_id) const {
  const std::optional<TreeEntry> entry = owners_.find_first_entry(0, {first_id.value, 0});
  return entry ? std::optional{AccountId{entry->get_group()}} : std::nullopt;
}

std::optional<MarketId> TriggerOrders::find_next_market(MarketId first_id) const {
  const std::optional<TreeEntry> entry =
      price_queue_.find_first_entry(0, {get_queue_number(first_id, false) << 16U, 0});
  return entry ? std::optional{MarketId{static_cast<std::uint16_t>(entry->get_group() >> 17U)}} : std::nullopt;
}

Slot TriggerOrders::find_first_order(MarketId market) const {
  const std::optional<TreeEntry> entry = price_queue_.find_first_entry(0, {get_queue_number(market, false) << 16U, 0});
  return entry && entry->get_group() >> 17U == market.value ? entry->get_slot() : kNoSlot;
}

Slot TriggerOrders::find_due_order(MarketId market, Price mark_price) const {
  Slot best_slot = kNoSlot;
  for (const bool fires_on_rise : {false, true}) {
    const std::uint32_t queue_number = get_queue_number(market, fires_on_rise);
    const std::optional<TreeEntry> entry = price_queue_.find_first_entry(0, {queue_number << 16U, 0});
    if (!entry || entry->get_group() >> 16U != queue_number) continue;
    const auto get_priority = [&](Slot slot) {
      return std::pair{-orders_.get(slot).compute_overshoot(mark_price), orders_.get(slot).id};
    };
    if (orders_.get(entry->get_slot()).compute_overshoot(mark_price) >= 0 &&
        (best_slot == kNoSlot || get_priority(entry->get_slot()) < get_priority(best_slot))) {
      best_slot = entry->get_slot();
    }
  }
  return best_slot;
}

void TriggerOrders::rebuild_indexes() {
  client_ids_.load_account_entries(orders_, make_client_id_entry);
  market_orders_.load_account_entries(orders_, make_market_entry);
  price_queue_.load_entries([&](const auto& add) {
    orders_.visit_records([&](Slot slot, const TriggerOrder& order) {
      if (order.is_active()) add(0, make_price_entry(order, slot));
    });
  });
  opening_orders_.load_entries([&](const auto& add) {
    orders_.visit_records([&](Slot slot, const TriggerOrder& order) {
      if (is_opening(order)) add(0, make_opening_entry(order, slot));
    });
  });
  std::vector<AccountId> accounts;
  orders_.visit_records([&](Slot /*slot*/, const TriggerOrder& order) { accounts.push_back(order.account); });
  std::ranges::sort(accounts);
  accounts.erase(std::ranges::unique(accounts).begin(), accounts.end());
  owners_.load_entries([&](const auto& add) {
    for (const AccountId account : accounts) add(0, make_owner_entry(account));
  });
}

}  // namespace furrow::exchange
