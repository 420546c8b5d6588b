#include "exchange/positions.h"

#include "exchange/order.h"
#include "exchange/provable_tables.h"

namespace furrow::exchange {
namespace {

// The limit is checked when an order is placed, and each order that was resting then can still open one position.
std::uint32_t get_position_capacity(const ExchangeLimits& limits) {
  return get_position_limit(limits) + get_order_capacity(limits);
}

TreeEntry make_account_entry(const Position& position, Slot slot) {
  return {position.account.value, position.market_index, slot};
}

TreeIndex get_list_index(const Position& position) {
  return get_side_index(position.get_market(), position.get_side());
}

PositionChange compute_change(const Position& old_position, const Trade& trade, const LotValues& values) {
  Position position = old_position;
  position.account = trade.account;
  position.market_index = trade.market.value;
  position.size += trade.size_change;
  position.funding_index = values.funding_index;
  const std::uint64_t old_lots = get_magnitude(old_position.size);
  const std::uint64_t lots = get_magnitude(position.size);
  const std::uint64_t kept_lots = position.get_side() == old_position.get_side() ? std::min(old_lots, lots) : 0;
  const std::uint64_t closed_lots = old_lots - kept_lots;
  const Int128 closed_cost = closed_lots == 0 ? 0 : compute_share(position.cost, closed_lots, old_lots);
  position.cost += (Int128{lots - kept_lots} * trade.price.value) - closed_cost;
  if (lots > kept_lots) position.increase_time_ms = trade.time_ms;
  position.base_lots = std::min(position.base_lots, kept_lots);
  if (lots >= 2 * position.base_lots) {
    position.base_lots = lots;
    position.renewal_trade_id = trade.id;
  }
  const Int128 realized_profit =
      get_sign(old_position.get_side()) * ((Int128{closed_lots} * trade.price.value) - closed_cost);
  return {old_position, position, realized_profit, old_position.compute_unsettled_funding(values)};
}

}  // namespace

std::uint32_t get_position_limit(const ExchangeLimits& limits) {
  return std::min(limits.max_positions, kPositionTable.capacity - 1 - get_order_capacity(limits));
}

Positions::Positions(state::Store& store, const ExchangeConfig& config, const SeededHasher& hasher)
    : hasher_{hasher},
      positions_{store, get_position_capacity(config.limits), kPositionTable.first_page},
      index_{store, get_position_capacity(config.limits), hasher},
      account_index_{store, count_account_trees(config.limits.max_accounts), get_position_capacity(config.limits)},
      links_{store, get_position_capacity(config.limits) + 1},
      last_slots_{store, 2 * kMaxMarketCount} {}

Slot Positions::find_slot(AccountId account, MarketId market) const {
  return index_.find_slot(kNewestLayer, hash_key(account, market), [&](Slot slot) {
    const Position& position = positions_.get(slot);
    return position.account == account && position.get_market() == market;
  });
}

PositionChange Positions::apply_trade(const Trade& trade, const LotValues& values) {
  const Slot slot = find_slot(trade.account, trade.market);
  const PositionChange change = compute_change(positions_.get(slot), trade, values);
  store_position(slot, change);
  return change;
}

void Positions::store_position(Slot slot, const PositionChange& change) {
  const Position& old_position = change.old_position;
  const Position& position = change.new_position;
  const bool is_renewed = slot == kNoSlot || position.renewal_trade_id != old_position.renewal_trade_id;
  if (slot == kNoSlot) {
    slot = positions_.allocate_slot();
    positions_.prefetch_next_allocation();
    links_.prefetch_for_write(positions_.get_next_slot());
    index_.insert_slot(hash_key(position.account, position.get_market()), slot);
    account_index_.insert_entry(get_account_tree(position.account), make_account_entry(position, slot));
  } else if (is_renewed || position.size == 0) {
    remove_from_list(get_list_index(old_position), slot);
  }
  if (position.size == 0) {
    index_.erase_slot(hash_key(position.account, position.get_market()), slot);
    account_index_.erase_entry(get_account_tree(position.account), make_account_entry(position, slot));
    positions_.release_slot(slot);
    return;
  }
  positions_.mutate(slot) = position;
  if (is_renewed) append_to_list(get_list_index(position), slot);
}

void Positions::append_to_list(TreeIndex side_index, Slot slot) {
  const Slot previous = std::exchange(last_slots_.mutate(side_index), slot);
  if (previous != kNoSlot) links_.mutate(previous).next = slot;
  links_.mutate(slot) = {previous, kNoSlot};
}

void Positions::remove_from_list(TreeIndex side_index, Slot slot) {
  const auto [previous, next] = links_.get(slot);
  if (previous != kNoSlot) links_.mutate(previous).next = next;
  (next == kNoSlot ? last_slots_.mutate(side_index) : links_.mutate(next).previous) = previous;
}

void Positions::rebuild_indexes() {
  index_.load_slots(get_count(), [&](const auto& add) {
    positions_.visit_records(
        [&](Slot slot, const Position& position) { add(hash_key(position.account, position.get_market()), slot); });
  });
  account_index_.load_account_entries(positions_, make_account_entry);
  const auto enumerate = [&](const auto& add) {
    positions_.visit_records([&](Slot slot, const Position& position) {
      const std::uint64_t trade_id = position.renewal_trade_id.value;
      add(get_list_index(position),
          TreeEntry{static_cast<std::uint32_t>(trade_id >> 32U), (trade_id << 32U) | position.account.value, slot});
    });
  };
  visit_sorted_entries(enumerate, [&](TreeIndex side_index, std::span<const TreeEntry> entries) {
    for (const TreeEntry entry : entries) append_to_list(side_index, entry.get_slot());
  });
}

void Positions::prefetch_trades(const PrefetchBatch<Trade>& trades) const {
  const auto get_list = [](const Trade& trade) {
    return get_side_index(trade.market, trade.size_change > 0 ? Side::buy : Side::sell);
  };
  for (const Trade& trade : trades) index_.prefetch_bucket(hash_key(trade.account, trade.market));
  prefetch_writes(last_slots_, trades, get_list);
  PrefetchBatch<Slot> slots;
  PrefetchBatch<Forest::Search> new_entries;
  for (const Trade& trade : trades) {
    if (slots.emplace_back(index_.predict_slot(hash_key(trade.account, trade.market))) == kNoSlot)
      new_entries.push_back({{trade.account.value, trade.market.value}, get_account_tree(trade.account)});
  }
  prefetch_writes(links_, slots);
  prefetch_writes(positions_, slots);
  prefetch_writes(links_, trades, [&](const Trade& trade) { return last_slots_.get(get_list(trade)); });
  account_index_.prefetch_searches(new_entries);
  for (const Slot slot : slots) {
    links_.prefetch_for_write(links_.get(slot).previous);
    links_.prefetch_for_write(links_.get(slot).next);
  }
}

void Positions::prefetch_positions(const PrefetchBatch<AccountId>& accounts) const {
  PrefetchBatch<Forest::Search> searches;
  for (const AccountId account : accounts) searches.push_back({{account.value, 0}, get_account_tree(account)});
  account_index_.prefetch_searches(searches);
  PrefetchBatch<Slot> slots;
  for (const AccountId account : accounts) {
    account_index_.visit_entries(kNewestLayer, get_account_tree(account), {account.value, 0}, [&](TreeEntry entry) {
      if (entry.get_group() != account.value || slots.size() == kMaxPrefetchBatchSize) return false;
      slots.push_back(entry.get_slot());
      return true;
    });
  }
  prefetch_reads(positions_, slots);
}

}  // namespace furrow::exchange
