#include "v2/ledger.h"

namespace furrow::frozen::rules {
namespace {

constexpr std::uint64_t kUnitDrift = 1U << 24U;  // 100%.
// Over a drift d of at most one half, the exposure grows by a factor of at most e^d < 2. Equity minus maintenance
// margin therefore changes by at most exposure * d / kMaxBoundedDrift.
constexpr std::uint64_t kMaxBoundedDrift = kUnitDrift / 2;
constexpr Slot kGroupSize = 64;

std::uint32_t get_position_capacity(const exchange::ExchangeLimits& limits) {
  return limits.max_positions + limits.max_orders;
}

TreeEntry make_account_entry(const Position& position, Slot slot) {
  return {position.account.value, position.market_index, slot};
}

TreeIndex get_price_tree(const Position& position) {
  return get_side_index(position.get_market(), position.get_side());
}

TreeEntry make_price_entry(const Position& position, Slot slot) {
  const std::uint64_t rank = position.size > 0 ? position.entry_price : kMaxPrice.value - position.entry_price;
  return {static_cast<std::uint32_t>(rank), position.account.value, slot};
}

}  // namespace

Int128 Position::apply_trade(SignedQuantity size_change, Price price) {
  const Int128 old_lots = get_magnitude(size);
  const Int128 closed_lots =
      std::min(get_magnitude(size_change), count_reducible_lots(size, size_change > 0 ? Side::buy : Side::sell));
  const Int128 closed_cost = closed_lots == 0 ? 0 : compute_share(cost, closed_lots, old_lots);
  const Int128 profit = get_sign(get_side()) * ((closed_lots * price.value) - closed_cost);
  cost += ((get_magnitude(size_change) - closed_lots) * price.value) - closed_cost;
  size += size_change;
  return profit;
}

void Risk::add_size(SignedQuantity size, const LotValues& values, int sign) {
  if (size == 0) return;
  const Int128 lots = get_magnitude(size);
  initial_margin += sign * std::max(lots * values.initial_margin, Int128{2} * values.min_position_margin);
  maintenance_margin += sign * std::max<Int128>(lots * values.maintenance_margin, values.min_position_margin);
  exposure += sign * lots * values.mark_price;
}

void Risk::add_position(const Position& position, const LotValues& values, int sign) {
  equity += sign * (position.compute_profit(values) - position.compute_funding(values));
  add_size(position.size, values, sign);
}

Ledger::Ledger(state::Store& store, const exchange::ExchangeConfig& capacities, const SeededHasher& hasher)
    : end_market{capacities.get_end_market()},
      accounts{store, capacities.limits, hasher},
      orders{store, capacities, hasher},
      positions{store, get_position_capacity(capacities.limits)},
      portfolios{store, capacities.limits.max_accounts},
      positions_by_account_{store, count_account_trees(capacities.limits.max_accounts),
                            get_position_capacity(capacities.limits)},
      positions_by_entry_price_{store, get_side_index(end_market, Side::buy), get_position_capacity(capacities.limits)},
      lot_values_{store, capacities.markets.size()},
      drift_{store, 1},
      risks_{store, capacities.limits.max_accounts + 1},
      drift_limits_{store, capacities.limits.max_accounts + 1},
      group_drift_limits_{store, (capacities.limits.max_accounts / kGroupSize) + 1} {}

void Ledger::rebuild_ledger_indexes() {
  accounts.rebuild_indexes();
  for (const auto& run_task : orders.list_rebuild_tasks()) run_task();
  positions_by_account_.load_entries([&](const auto& add) {
    positions.visit_records([&](Slot slot, const Position& position) {
      add(get_account_tree(position.account), make_account_entry(position, slot));
    });
  });
  positions_by_entry_price_.load_entries([&](const auto& add) {
    positions.visit_records(
        [&](Slot slot, const Position& position) { add(get_price_tree(position), make_price_entry(position, slot)); });
  });
}

void Ledger::export_ledger(StateRecords& records) const {
  records.accounts.reserve(accounts.get_count(kNewestLayer));
  for (AccountId id; id.value < accounts.get_count(kNewestLayer); ++id.value) {
    const Account& account = accounts.get_account(kNewestLayer, id);
    records.accounts.push_back(export_account(accounts, id, portfolios.get(account.portfolio)));
    for (const Position& position : list_positions(id))
      records.positions.push_back({id, position.get_market(), position.size, position.cost, position.funding_index});
  }
  records.orders.reserve(orders.get_count(kNewestLayer));
  orders.visit_orders([&](Slot /*slot*/, const Order& order) { records.orders.push_back(export_order(order)); });
  std::ranges::sort(records.orders, {}, &OrderRecord::order_id);
  const RecordedCancels& cancels = orders.get_indexes().get_recorded_cancels();
  for (const Slot slot : cancels.index.list_expired_slots(UINT64_MAX, SIZE_MAX)) {
    const RecordedCancel& record = cancels.records.get(slot);
    records.cancels.push_back({record.account, record.client_order_id, record.expiry_ms});
  }
}

void Ledger::set_lot_values(std::span<const LotValues> values) {
  Drift step = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (values[index] == lot_values_.get(index)) continue;
    const LotValues old_values = std::exchange(lot_values_.mutate(index), values[index]);
    const Int128 change = std::abs(values[index].mark_price - old_values.mark_price) +
                          std::abs(values[index].maintenance_margin - old_values.maintenance_margin) +
                          apply_rate(1, std::abs(values[index].funding_index - old_values.funding_index));
    const Int128 drift = change < old_values.mark_price ? change * kUnitDrift / old_values.mark_price : kUnitDrift;
    step = std::max(step, static_cast<Drift>(drift) + 1);
  }
  drift_.mutate(0) += step;
}

Portfolio& Ledger::mutate_portfolio(AccountHandle account) {
  if (account->portfolio == kNoSlot) account->portfolio = portfolios.add_record({.account = account.id});
  return portfolios.mutate(account->portfolio);
}

void Ledger::store_position(AccountHandle account, Position position) {
  Portfolio& portfolio = mutate_portfolio(account);
  Slot slot = find_position(account.id, position.get_market());
  const Position old_position = positions.get(slot);
  Risk& risk = risks_.mutate(account->portfolio).risk;
  risk.add_position(old_position, get_lot_values(position.get_market()), -1);
  risk.add_position(position, get_lot_values(position.get_market()));
  reset_drift_limit(account->portfolio);

  if (slot == kNoSlot) {
    slot = positions.allocate_slot();
    positions_by_account_.insert_entry(get_account_tree(account.id), make_account_entry(position, slot));
    ++portfolio.position_count;
  } else {
    positions_by_entry_price_.erase_entry(get_price_tree(old_position), make_price_entry(old_position, slot));
  }
  if (position.size == 0) {
    positions_by_account_.erase_entry(get_account_tree(account.id), make_account_entry(position, slot));
    positions.release_slot(slot);
    --portfolio.position_count;
  } else {
    position.entry_price = static_cast<std::uint64_t>(position.cost / get_magnitude(position.size));
    positions.mutate(slot) = position;
    positions_by_entry_price_.insert_entry(get_price_tree(position), make_price_entry(position, slot));
  }
}

Risk Ledger::compute_risk(AccountId id) {
  const Account& account = accounts.get_account(kNewestLayer, id);
  if (account.portfolio != kNoSlot && risks_.get(account.portfolio).drift != drift_.get(0)) {
    CachedRisk& cached = risks_.mutate(account.portfolio) = {.drift = drift_.get(0)};
    for (const Position& position : list_positions(id))
      cached.risk.add_position(position, get_lot_values(position.get_market()));
  }
  Risk risk = risks_.get(account.portfolio).risk;
  risk.equity += account.collateral;
  return risk;
}

void Ledger::debit_account(AccountHandle account, Int128 amount) {
  account->collateral -= amount;
  reset_drift_limit(account->portfolio);
}

void Ledger::reset_drift_limit(Slot slot) {
  drift_limits_.mutate(slot) = 0;
  group_drift_limits_.mutate(slot / kGroupSize) = 0;
}

bool Ledger::try_renew_drift_limit(Slot slot) {
  const Risk risk = compute_risk(portfolios.get(slot).account);
  const Int128 surplus = risk.equity - risk.maintenance_margin;
  if (surplus < 0) return false;
  const Int128 covered_drift = surplus < risk.exposure ? surplus * kMaxBoundedDrift / risk.exposure : kMaxBoundedDrift;
  drift_limits_.mutate(slot) = drift_.get(0) + static_cast<Drift>(covered_drift) + 1;
  return true;
}

Slot Ledger::find_shortfall(Slot slot, Slot last_slot) {
  const Drift drift = drift_.get(0);
  for (Slot group = slot / kGroupSize; slot <= last_slot; slot = ++group * kGroupSize) {
    if (drift < group_drift_limits_.get(group)) continue;
    const Slot end_slot = std::min(last_slot + 1, (group + 1) * kGroupSize);
    const bool is_whole_group = end_slot - slot == kGroupSize;
    Drift group_limit = UINT64_MAX;
    for (; slot < end_slot; ++slot) {
      if (drift >= drift_limits_.get(slot) && !try_renew_drift_limit(slot)) return slot;
      group_limit = std::min(group_limit, drift_limits_.get(slot));
    }
    if (is_whole_group) group_drift_limits_.mutate(group) = group_limit;
  }
  return kNoSlot;
}

}  // namespace furrow::frozen::rules
