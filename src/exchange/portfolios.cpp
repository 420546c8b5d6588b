#include "exchange/portfolios.h"

namespace furrow::exchange {
namespace {

// Over a drift d <= 1/2 the true exposure grows by a factor of at most e^d < 2. Profit minus margin therefore changes
// by at most 2 * exposure * d.
constexpr Drift kMaxBoundedDrift = kUnitDrift / 2;
constexpr int kMaxExposureGrowth = 2;
// Finding one position by its market takes about as long as visiting this many in order.
constexpr std::uint64_t kVisitsPerLookup = 4;

Int128 get_free_value(const Valuation& valuation, MarginLevel level) {
  if (level == MarginLevel::none) return valuation.profit;
  return valuation.profit - (level == MarginLevel::initial ? valuation.initial_margin : valuation.maintenance_margin);
}

}  // namespace

Portfolios::Portfolios(state::Store& store, const ExchangeLimits& limits, const Markets& markets,
                       const Positions& positions)
    : markets_{&markets},
      positions_{&positions},
      portfolios_{store, limits.max_accounts},
      valuations_{store, limits.max_accounts + 1},
      safe_drift_limits_{store, limits.max_accounts + 1},
      group_drift_limits_{store, (limits.max_accounts / kGroupSize) + 1} {}

void Portfolios::add_portfolio(AccountHandle account) {
  account->portfolio = portfolios_.add_record({.account = account.id});
  valuations_.mutate(account->portfolio) = {.drift = markets_->get_drift(), .is_valid = 1};
}

void Portfolios::import_portfolio(AccountHandle account, Height last_fill_height, Height previous_fill_height) {
  add_portfolio(account);
  portfolios_.mutate(account->portfolio) = {last_fill_height, previous_fill_height, account.id};
}

void Portfolios::record_change(AccountHandle account, const PositionChange& change, const LotValues& values) {
  if (account->portfolio == kNoSlot) add_portfolio(account);
  request_margin_check(*account.record);

  const std::uint64_t old_lots = get_magnitude(change.old_position.size);
  const std::uint64_t lots = get_magnitude(change.new_position.size);
  CachedValuation& cached = valuations_.mutate(account->portfolio);
  cached.has_fills = 1;
  cached.valuation.add_position(change.old_position, values, -1);
  cached.valuation.add_position(change.new_position, values);
  if (lots > old_lots) cached.add_exposure(Int128{lots - old_lots} * values.mark_price);
  portfolios_.mutate(account->portfolio).position_count += (lots != 0 ? 1 : 0) - (old_lots != 0 ? 1 : 0);
  account->has_position = portfolios_.get(account->portfolio).position_count != 0 ? 1 : 0;
}

Height Portfolios::record_fill(AccountHandle account, const PositionChange& change, const LotValues& values,
                               Height height) {
  record_change(account, change, values);
  Portfolio& portfolio = portfolios_.mutate(account->portfolio);
  if (portfolio.last_fill_height != height) {
    portfolio.previous_fill_height = std::exchange(portfolio.last_fill_height, height);
  }
  return portfolio.previous_fill_height;
}

bool Portfolios::try_apply_drift_step(const Portfolio& portfolio, CachedValuation& cached) const {
  const DriftStep& step = markets_->get_drift_step();
  if (step.change_count * kVisitsPerLookup >= portfolio.position_count || cached.is_valid == 0 ||
      cached.has_fills != 0 || cached.drift != step.old_drift || cached.exposure == UINT64_MAX) {
    return false;
  }
  Int128 exposure_change = 0;
  for (std::uint64_t index = 0; index < step.change_count; ++index) {
    const MarketChange& change = markets_->get_change(index);
    const Position& position = positions_->get_position(portfolio.account, change.get_market());
    if (!position.is_used()) continue;
    const LotValues old_values = markets_->compute_lot_values(change.get_market(), change.old_market);
    const LotValues values = markets_->get_lot_values(kNewestLayer, change.get_market());
    cached.valuation.add_position(position, old_values, -1);
    cached.valuation.add_position(position, values);
    exposure_change += Int128{get_magnitude(position.size)} * (values.mark_price - old_values.mark_price);
  }
  cached.add_exposure(exposure_change);
  cached.drift = markets_->get_drift();
  return true;
}

const Portfolios::CachedValuation& Portfolios::refresh_valuation(Slot slot) {
  const Drift drift = markets_->get_drift();
  if (const CachedValuation& cached = valuations_.get(slot); cached.is_valid != 0 && cached.drift == drift)
    return cached;
  CachedValuation& cached = valuations_.mutate(slot);
  if (try_apply_drift_step(portfolios_.get(slot), cached)) return cached;
  cached = {.drift = drift, .is_valid = 1};
  positions_->visit_positions(kNewestLayer, portfolios_.get(slot).account, [&](const Position& position) {
    const LotValues values = markets_->get_lot_values(kNewestLayer, position.get_market());
    cached.valuation.add_position(position, values);
    cached.add_exposure(Int128{get_magnitude(position.size)} * values.mark_price);
  });
  return cached;
}

AccountRisk Portfolios::compute_risk(const Account& account) {
  if (account.portfolio == kNoSlot) return {account.collateral};
  const Valuation& valuation = refresh_valuation(account.portfolio).valuation;
  return {account.collateral + valuation.profit, valuation.initial_margin, valuation.maintenance_margin};
}

// Returns a lower bound on collateral + profit - margin that is negative only if the exact value is.
Int128 Portfolios::compute_surplus(Slot slot, MarginLevel level, Int128 collateral) {
  const CachedValuation& cached = valuations_.get(slot);
  const Drift elapsed_drift = markets_->get_drift() - cached.drift;
  if (cached.is_valid != 0 && elapsed_drift <= kMaxBoundedDrift && cached.exposure != UINT64_MAX) {
    const auto max_error = static_cast<Int128>(
        divide_rounding_up(Uint128{cached.exposure} * (kMaxExposureGrowth * elapsed_drift), kUnitDrift));
    const Int128 surplus = collateral + get_free_value(cached.valuation, level) - max_error;
    if (surplus >= 0) return surplus;
  }
  return collateral + get_free_value(refresh_valuation(slot).valuation, level);
}

// `surplus` is the non-negative result of compute_surplus() at the current drift.
Drift Portfolios::compute_safe_drift_limit(Slot slot, Int128 surplus) const {
  const CachedValuation& cached = valuations_.get(slot);
  if (cached.exposure == 0) return UINT64_MAX;
  const Drift drift = markets_->get_drift();
  if (cached.exposure == UINT64_MAX) return drift + 1;
  const Drift last_bounded_drift = cached.drift + kMaxBoundedDrift;
  if (surplus >= cached.exposure) return last_bounded_drift + 1;
  const auto covered_drift = static_cast<Drift>(surplus * (kUnitDrift / kMaxExposureGrowth) / cached.exposure);
  return std::min(drift + covered_drift, last_bounded_drift) + 1;
}

void Portfolios::check_margin(const Accounts& accounts, Slot slot, std::vector<Shortfall>& shortfalls) {
  const Portfolio& portfolio = portfolios_.get(slot);
  const Account& account = accounts.get_account(kNewestLayer, portfolio.account);
  const Int128 surplus = compute_surplus(slot, MarginLevel::maintenance, account.collateral);
  if (surplus >= 0) {
    safe_drift_limits_.mutate(slot) = compute_safe_drift_limit(slot, surplus);
  } else {
    shortfalls.push_back(
        {-surplus / std::max(portfolio.position_count, 1U), compute_risk(account).equity, portfolio.account});
  }
}

// Checks the slots of `groups` that are not known to be safe, and updates the limits of the groups.
void Portfolios::check_groups(const Accounts& accounts, const PrefetchBatch<Slot>& groups,
                              std::vector<Shortfall>& shortfalls) {
  const Drift drift = markets_->get_drift();
  const Slot end_slot = portfolios_.get_used_count() + 1;
  const auto visit_slots = [&](Slot group, const auto& visit) {
    for (Slot slot = std::max(group * kGroupSize, 1U); slot < std::min(end_slot, (group + 1) * kGroupSize); ++slot) {
      visit(slot, safe_drift_limits_.get(slot));
    }
  };
  PrefetchBatch<Slot> slots;
  for (const Slot group : groups) {
    visit_slots(group, [&](Slot slot, Drift limit) {
      if (drift >= limit) slots.push_back(slot);
    });
  }
  prefetch_reads(portfolios_, slots);
  prefetch_reads(valuations_, slots);
  PrefetchBatch<AccountId> ids;
  for (const Slot slot : slots) ids.push_back(portfolios_.get(slot).account);
  accounts.prefetch_accounts_for_read(ids);
  for (const Slot slot : slots) check_margin(accounts, slot, shortfalls);
  for (const Slot group : groups) {
    Drift group_limit = UINT64_MAX;
    visit_slots(group, [&](Slot /*slot*/, Drift limit) { group_limit = std::min(group_limit, limit); });
    // An incomplete group keeps the limit 0 for the portfolios that join it.
    if ((group + 1) * kGroupSize <= end_slot) group_drift_limits_.mutate(group) = group_limit;
  }
}

std::vector<Shortfall> Portfolios::list_shortfalls(const Accounts& accounts) {
  const Drift drift = markets_->get_drift();
  const Slot last_group = portfolios_.get_used_count() / kGroupSize;
  std::vector<Shortfall> shortfalls;
  for (Slot group = 0; group <= last_group;) {
    PrefetchBatch<Slot> groups;
    for (; group <= last_group && groups.size() < kMaxPrefetchBatchSize / kGroupSize; ++group) {
      if (drift < group_drift_limits_.get(group)) continue;
      groups.push_back(group);
      for (Slot offset = 0; offset < kGroupSize; offset += decltype(safe_drift_limits_)::kRecordsPerUnit) {
        safe_drift_limits_.prefetch_for_write((group * kGroupSize) + offset);
      }
    }
    check_groups(accounts, groups, shortfalls);
  }
  return shortfalls;
}

void Portfolios::prefetch_valuations(const Accounts& accounts, const PrefetchBatch<AccountId>& ids) const {
  prefetch_reads(valuations_, ids, [&](AccountId id) { return accounts.get_account(kNewestLayer, id).portfolio; });
}

void Portfolios::prefetch_portfolios(const Accounts& accounts, const PrefetchBatch<AccountId>& ids) const {
  PrefetchBatch<Slot> slots;
  for (const AccountId id : ids) slots.push_back(accounts.get_account(kNewestLayer, id).portfolio);
  prefetch_writes(portfolios_, slots);
  prefetch_writes(valuations_, slots);
  prefetch_writes(safe_drift_limits_, slots);
}

}  // namespace furrow::exchange
