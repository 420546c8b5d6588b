#include "exchange/positions.h"

namespace furrow::exchange {
namespace {

// The limit is checked when an order is placed, and each order that was resting then can still open one position.
std::uint32_t get_position_capacity(const ExchangeLimits& limits) { return limits.max_positions + limits.max_orders; }

TreeEntry make_account_entry(const Position& position, Slot slot) {
  return {position.account.value, position.market_index, slot};
}

TreeIndex get_market_tree(const Position& position) {
  return get_side_index(position.get_market(), position.get_side());
}

TreeEntry make_market_entry(const Position& position, Slot slot) { return {0, position.account.value, slot}; }

// Returns cost * closed_lots / |size|, rounded down, without forming the product.
Int128 compute_closed_cost(const Position& position, std::uint64_t closed_lots) {
  const std::uint64_t lots = get_magnitude(position.size);
  const Int128 remainder = position.cost - (Int128{lots} * position.entry_price);
  return (Int128{closed_lots} * position.entry_price) + (remainder * closed_lots / lots);
}

PositionChange compute_change(const Position& old_position, const Trade& trade, const LotValues& values) {
  const auto [account, market, size_change, price] = trade;
  Position position{old_position.cost, old_position.size + size_change, values.funding_index, account, market.value};
  Int128 realized_profit = 0;
  std::uint64_t opened_lots = get_magnitude(size_change);
  if (old_position.size != 0 && (old_position.size > 0) != (size_change > 0)) {
    const std::uint64_t closed_lots = std::min(opened_lots, get_magnitude(old_position.size));
    const Int128 closed_cost = compute_closed_cost(old_position, closed_lots);
    realized_profit = get_sign(old_position.get_side()) * ((Int128{closed_lots} * price.value) - closed_cost);
    position.cost -= closed_cost;
    opened_lots -= closed_lots;
  }
  position.cost += Int128{opened_lots} * price.value;
  if (position.size != 0)
    position.entry_price = static_cast<std::uint64_t>(position.cost / get_magnitude(position.size));
  return {old_position, position, realized_profit, old_position.compute_unsettled_funding(values)};
}

// Returns whether the position opens, closes or reverses.
bool has_new_side(const PositionChange& change) {
  return Int128{change.old_position.size} * change.new_position.size <= 0;
}

}  // namespace

Positions::Positions(state::Store& store, const ExchangeConfig& config)
    : positions_{store, get_position_capacity(config.limits)},
      account_index_{store, count_account_trees(config.limits.max_accounts), get_position_capacity(config.limits)},
      market_index_{store, static_cast<std::uint32_t>(2 * config.markets.size()),
                    get_position_capacity(config.limits)} {}

PositionChange Positions::import_position(const PositionRecord& record) {
  const auto entry_price = static_cast<std::uint64_t>(record.cost / get_magnitude(record.size));
  const PositionChange change{.new_position = {record.cost, record.size, record.funding_index, record.account,
                                               record.market.value, entry_price}};
  store_position(kNoSlot, change);
  return change;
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
  const bool is_side_changed = has_new_side(change);
  if (slot == kNoSlot) {
    slot = positions_.allocate_slot();
    positions_.prefetch_next_allocation();
    account_index_.insert_entry(get_account_tree(position.account), make_account_entry(position, slot));
  } else if (is_side_changed) {
    market_index_.erase_entry(get_market_tree(old_position), make_market_entry(old_position, slot));
  }
  if (position.size == 0) {
    account_index_.erase_entry(get_account_tree(position.account), make_account_entry(position, slot));
    positions_.release_slot(slot);
    return;
  }
  positions_.mutate(slot) = position;
  if (is_side_changed) market_index_.insert_entry(get_market_tree(position), make_market_entry(position, slot));
}

void Positions::rebuild_indexes() {
  account_index_.load_entries([&](const auto& add) {
    positions_.visit_records([&](Slot slot, const Position& position) {
      add(get_account_tree(position.account), make_account_entry(position, slot));
    });
  });
  market_index_.load_entries([&](const auto& add) {
    positions_.visit_records([&](Slot slot, const Position& position) {
      add(get_market_tree(position), make_market_entry(position, slot));
    });
  });
}

void Positions::prefetch_trades(const PrefetchBatch<Trade>& trades) const {
  PrefetchBatch<Forest::Search> searches;
  for (const Trade& trade : trades)
    searches.push_back({{trade.account.value, trade.market.value}, get_account_tree(trade.account)});
  account_index_.prefetch_searches(searches);
  prefetch_writes(positions_, searches, &Forest::Search::slot);
  PrefetchBatch<Forest::Search> market_searches;
  for (std::size_t index = 0; index < trades.size(); ++index) {
    const PositionChange change = compute_change(positions_.get(searches[index].slot), trades[index], {});
    if (!has_new_side(change)) continue;
    for (const Position& position : {change.old_position, change.new_position}) {
      if (position.size != 0)
        market_searches.push_back({make_market_entry(position, kNoSlot), get_market_tree(position)});
    }
  }
  market_index_.prefetch_searches(market_searches);
}

}  // namespace furrow::exchange
