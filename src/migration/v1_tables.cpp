#include "migration/v1_tables.h"

namespace furrow::migration::v1 {
namespace {

constexpr std::uint32_t kTreesPerMarket = 4;
constexpr std::size_t kReportCapacityPerMarket = 32;

// Orders by a time of at most 47 bits, then by the low 48 bits of `number`.
IndexKey make_time_key(exchange::TreeIndex tree, UnixTimeMs time_ms, std::uint64_t number) {
  return {tree, static_cast<std::uint32_t>(time_ms >> 16U), (time_ms << 48U) | (number % (1ULL << 48U))};
}

// The sum, over the pools, of the capacity times the keys of a record.
std::uint32_t count_index_entries(const ExchangeLimits& limits) {
  return (5 * limits.max_accounts) + (8 * limits.max_orders) + (2 * limits.max_positions);
}

}  // namespace

exchange::TreeIndex get_book_tree(MarketId market, Side side) {
  return tree::first_market_tree + (kTreesPerMarket * market.value) + (2 * static_cast<std::uint32_t>(side));
}

exchange::TreeIndex get_ranking_tree(MarketId market, Side side) { return get_book_tree(market, side) + 1; }

Tables::Tables(ExchangeConfig exchange_config, state::Store& store, std::uint64_t hash_seed)
    : config{std::move(exchange_config)},
      globals{store, 1},
      markets{store, config.markets.size()},
      reports{store, config.markets.size() * kReportCapacityPerMarket},
      funding_clock{store, 1},
      accounts{store, config.limits.max_accounts},
      owner_keys{store, config.limits.max_accounts},
      trade_keys{store, config.limits.max_accounts},
      orders{store, config.limits.max_orders},
      cancels{store, config.limits.max_orders},
      positions{store, config.limits.max_positions + config.limits.max_orders},
      portfolios{store, config.limits.max_accounts},
      index{store, tree::first_market_tree + (kTreesPerMarket * config.markets.size()),
            count_index_entries(config.limits), hash_seed},
      price_change_count_{store, 1},
      valuations_{store, config.limits.max_accounts} {}

Tables::Keys Tables::list_keys(const PublicKey& owner_key, Slot /*slot*/) const {
  return {index.make_hashed_key(tree::owner_keys, owner_key)};
}

Tables::Keys Tables::list_keys(const TradeKey& trade_key, Slot slot) const {
  if (trade_key.is_active == 0) return {};
  return {index.make_hashed_key(tree::trade_keys, trade_key.key),
          IndexKey{tree::trade_keys_by_account, trade_key.account.value, slot}};
}

Tables::Keys Tables::list_keys(const Account& account, Slot slot) {
  Keys keys;
  if (account.cancel_all_deadline_ms != 0)
    keys.push_back(make_time_key(tree::cancel_all_deadlines, account.cancel_all_deadline_ms, slot));
  if (account.has_unfinished_cancel_all != 0) keys.push_back({tree::unfinished_cancel_alls, slot});
  return keys;
}

Tables::Keys Tables::list_keys(const Order& order, Slot /*slot*/) {
  if (order.price == Price{}) return {};
  const std::uint32_t price_rank = order.is_sell != 0 ? order.price.value : kMaxPrice.value - order.price.value;
  Keys keys{IndexKey{get_book_tree(get_market_id(order), order.get_side()), price_rank, order.id.value},
            IndexKey{tree::orders_by_id, 0, order.id.value},
            IndexKey{tree::orders_by_account, order.account.value, order.client_order_id.value}};
  if (order.get_good_till_ms() != 0)
    keys.push_back(make_time_key(tree::orders_by_expiry, order.get_good_till_ms(), order.id.value));
  return keys;
}

Tables::Keys Tables::list_keys(const RecordedCancel& cancel, Slot /*slot*/) {
  if (cancel.is_active == 0) return {};
  return {IndexKey{tree::cancels_by_account, cancel.account.value, cancel.client_order_id.value},
          make_time_key(tree::cancels_by_expiry, cancel.expiry_ms, cancel.number)};
}

Tables::Keys Tables::list_keys(const Position& position, Slot /*slot*/) {
  if (position.size == 0) return {};
  const auto price_rank =
      static_cast<std::uint32_t>(position.size > 0 ? position.entry_price : kMaxPrice.value - position.entry_price);
  return {IndexKey{tree::positions_by_account, position.account.value, position.market_index},
          IndexKey{get_ranking_tree(get_market_id(position), position.get_side()), price_rank, position.account.value}};
}

void Tables::replace_keys(const Keys& old_keys, const Keys& keys, Slot slot) {
  if (old_keys == keys) return;
  for (const IndexKey& key : old_keys) index.erase_key(key);
  for (const IndexKey& key : keys) index.insert_slot(key, slot);
}

void Tables::set_cancel_all(AccountId id, UnixTimeMs deadline_ms, bool is_unfinished) {
  Account& account = accounts.mutate(id.value);
  const Slot slot = id.value + 1;
  const Keys old_keys = list_keys(account, slot);
  account.cancel_all_deadline_ms = deadline_ms;
  account.has_unfinished_cancel_all = is_unfinished ? 1 : 0;
  replace_keys(old_keys, list_keys(account, slot), slot);
}

void Tables::rebuild_index() {
  index.load_slots([&](const auto& add) {
    const auto add_pool = [&](const auto& pool) {
      for (Slot slot = 1; slot <= pool.header.get(0).last_slot; ++slot) {
        for (const IndexKey& key : this->list_keys(pool[slot], slot)) add(key, slot);
      }
    };
    add_pool(owner_keys);
    add_pool(trade_keys);
    add_pool(orders);
    add_pool(cancels);
    add_pool(positions);
    for (Slot slot = 1; slot <= owner_keys.get_count(); ++slot) {
      for (const IndexKey& key : list_keys(accounts.get(slot - 1), slot)) add(key, slot);
    }
  });
}

Valuation Tables::get_valuation(AccountId id) {
  const Int128 price_epoch = price_change_count_.get(0) + 1;
  if (valuations_.get(id.value).price_epoch != price_epoch) {
    valuations_.mutate(id.value) = {compute_valuation(kNewestLayer, id), price_epoch};
  }
  return valuations_.get(id.value).valuation;
}

void Tables::replace_cached_position(const Position& old_position, const Position& position) {
  Valuation old_value;
  add_valuation(kNewestLayer, old_position, old_value);
  Valuation& sum = valuations_.mutate(position.account.value).valuation;
  sum.unrealized_profit -= old_value.unrealized_profit;
  sum.unsettled_funding -= old_value.unsettled_funding;
  sum.initial_margin -= old_value.initial_margin;
  sum.maintenance_margin -= old_value.maintenance_margin;
  add_valuation(kNewestLayer, position, sum);
}

}  // namespace furrow::migration::v1
