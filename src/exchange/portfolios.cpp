#include "exchange/portfolios.h"

namespace furrow::exchange {
namespace {

// Over a drift d <= 1/2 the true exposure grows by a factor of at most e^d < 2. Profit minus margin therefore changes
// by at most 2 * exposure * d.
constexpr Drift kMaxBoundedDrift = kUnitDrift / 2;
constexpr int kMaxExposureGrowth = 2;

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

Height Portfolios::record_fill(AccountHandle account, const PositionChange& change, const LotValues& values,
                               Height height) {
  if (account->portfolio == kNoSlot) {
    account->portfolio = portfolios_.add_record({.account = account.id});
    valuations_.mutate(account->portfolio) = {.drift = markets_->get_drift(), .is_valid = 1};
  }
  request_margin_check(*account.record);

  const std::uint64_t old_lots = get_magnitude(change.old_position.size);
  const std::uint64_t lots = get_magnitude(change.new_position.size);
  CachedValuation& cached = valuations_.mutate(account->portfolio);
  cached.valuation.add_position(change.old_position, values, -1);
  cached.valuation.add_position(change.new_position, values);
  if (lots > old_lots) cached.add_exposure(Int128{lots - old_lots} * values.mark_price);

  Portfolio& portfolio = portfolios_.mutate(account->portfolio);
  portfolio.position_count += (lots != 0 ? 1 : 0) - (old_lots != 0 ? 1 : 0);
  if (portfolio.last_fill_height != height) {
    portfolio.previous_fill_height = std::exchange(portfolio.last_fill_height, height);
  }
  return portfolio.previous_fill_height;
}

const Portfolios::CachedValuation& Portfolios::refresh_valuation(Slot slot) {
  const Drift drift = markets_->get_drift();
  if (const CachedValuation& cached = valuations_.get(slot); cached.is_valid != 0 && cached.drift == drift)
    return cached;
  CachedValuation& cached = valuations_.mutate(slot);
  cached = {.drift = drift, .is_valid = 1};
  positions_->visit_positions(kNewestLayer, portfolios_.get(slot).account, [&](const Position& position) {
    const LotValues values = markets_->get_lot_values(kNewestLayer, position.get_market());
    cached.valuation.add_position(position, values);
    cached.add_exposure(Int128{get_magnitude(position.size)} * values.mark_price);
  });
  return cached;
}

Valuation Portfolios::get_exact_valuation(const Account& account) {
  return account.portfolio == kNoSlot ? Valuation{} : refresh_valuation(account.portfolio).valuation;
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

bool Portfolios::has_maintenance_margin(const Accounts& accounts, Slot slot) {
  const Account& account = accounts.get_account(kNewestLayer, portfolios_.get(slot).account);
  const Int128 surplus = compute_surplus(slot, MarginLevel::maintenance, account.collateral);
  if (surplus >= 0) safe_drift_limits_.mutate(slot) = compute_safe_drift_limit(slot, surplus);
  return surplus >= 0;
}

Slot Portfolios::find_undercollateralized(const Accounts& accounts, Slot first_slot, Slot end_slot) {
  const Drift drift = markets_->get_drift();
  for (Slot group = first_slot / kGroupSize; group * kGroupSize < end_slot; ++group) {
    if (drift < group_drift_limits_.get(group)) continue;
    const Slot begin = std::max(first_slot, group * kGroupSize);
    const Slot end = std::min(end_slot, (group + 1) * kGroupSize);
    Drift group_limit = UINT64_MAX;
    for (Slot slot = begin; slot < end; ++slot) {
      if (drift >= safe_drift_limits_.get(slot) && !has_maintenance_margin(accounts, slot)) return slot;
      group_limit = std::min(group_limit, safe_drift_limits_.get(slot));
    }
    if (end - begin == kGroupSize) group_drift_limits_.mutate(group) = group_limit;
  }
  return end_slot;
}

Slot Portfolios::prefetch_margin_checks(const Accounts& accounts, Slot first_slot, Slot end_slot) const {
  const Drift drift = markets_->get_drift();
  PrefetchBatch<Slot> groups;
  Slot end_group = first_slot / kGroupSize;
  for (; end_group * kGroupSize < end_slot && groups.size() < kMaxPrefetchBatchSize / kGroupSize; ++end_group) {
    if (drift < group_drift_limits_.get(end_group)) continue;
    groups.push_back(end_group);
    for (Slot offset = 0; offset < kGroupSize; offset += decltype(safe_drift_limits_)::kRecordsPerUnit) {
      safe_drift_limits_.prefetch_for_write((end_group * kGroupSize) + offset);
    }
  }
  PrefetchBatch<Slot> slots;
  for (const Slot group : groups) {
    for (Slot slot = group * kGroupSize; slot < std::min(end_slot, (group + 1) * kGroupSize); ++slot) {
      if (drift >= safe_drift_limits_.get(slot)) slots.push_back(slot);
    }
  }
  prefetch_reads(portfolios_, slots);
  prefetch_reads(valuations_, slots);
  PrefetchBatch<AccountId> ids;
  for (const Slot slot : slots) ids.push_back(portfolios_.get(slot).account);
  accounts.prefetch_accounts_for_read(ids);
  return std::min(end_slot, end_group * kGroupSize);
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
