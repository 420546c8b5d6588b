#include "exchange/allowance.h"

#include "exchange_api/queries.h"

namespace furrow::exchange {

Allowance::Allowance(const ResourceAmounts& amounts, const Account& account, Int128 equity, const Globals& globals,
                     UnixTimeMs time_ms)
    : kept_points_{globals.has_rules(6) ? kMinCapacity : 0}, period_{static_cast<std::uint32_t>(get_period(time_ms))} {
  const std::int64_t max_capacity = amounts.max_actions_per_second * kPointsPerAction;
  // An emptied account may have cost nothing. One with a position must be able to close it.
  const std::int64_t base = account.has_position == 0 && account.collateral < amounts.entry_fee ? 0 : 1;
  const std::int64_t earnings = compute_earnings(amounts, equity);
  refill_ = std::min(base + earnings, max_capacity / kPeriodsPerSecond);
  capacity_ =
      std::min(std::max(kInitialPoints + kPeriodsPerMinute + compute_savings(earnings), kMinCapacity), max_capacity);
  const std::int64_t refilled_points = refill_ * std::uint32_t{period_ - account.allowance_period};
  const std::int64_t stored = account.allowance_points;
  points_ =
      std::min((stored < 0 ? -1 - stored : std::max(capacity_ - stored, kept_points_)) + refilled_points, capacity_);
  overdraft_points_ = std::max<std::int64_t>(static_cast<std::int64_t>(account.overdraft_points) - refilled_points, 0);
  const bool is_same_period = period_ == account.allowance_period;
  if (stored < 0) {
    if (is_same_period) min_estimated_points_ = 0;
  } else if (is_same_period ? stored <= capacity_ : stored <= refilled_points && overdraft_points_ == 0) {
    min_estimated_points_ = kept_points_;
  }
}

std::int64_t Allowance::compute_earnings(const ResourceAmounts& amounts, Int128 equity) {
  constexpr std::int64_t kUnitEarnings = kPointsPerAction / kPeriodsPerSecond;  // One action per second.
  const std::int64_t max_earnings = kUnitEarnings * amounts.max_actions_per_second;
  if (amounts.collateral_per_action_rate == 0) return max_earnings;
  return static_cast<std::int64_t>(
      std::clamp<Int128>(kUnitEarnings * equity / amounts.collateral_per_action_rate, 0, max_earnings));
}

std::int64_t Allowance::compute_savings(std::int64_t earnings) {
  constexpr std::int64_t kBurstPerEarnedPoint = 100 * kPointsPerAction;
  constexpr std::int64_t kMaxBurst = 950 * kPointsPerAction;
  return std::min(kBurstPerEarnedPoint * earnings, kMaxBurst) + (kPeriodsPerMinute * earnings);
}

void Allowance::apply_credit(const ResourceAmounts& amounts, Account& account,
                             const std::optional<Allowance>& old_allowance, Amount deposit) const {
  const std::int64_t old_points = old_allowance ? old_allowance->points_ : kInitialPoints;
  store_points(account, old_points + (deposit == 0 ? 0 : compute_savings(compute_earnings(amounts, deposit))));
}

void Allowance::share_actions(Account& account, const Allowance& recipient_allowance, Account& recipient) const {
  const std::int64_t count =
      std::min<std::int64_t>((kInitialPoints / kPointsPerAction) - recipient_allowance.count_available_actions(),
                             count_available_actions() / 2);
  if (count <= 0) return;
  charge_actions(account, static_cast<std::size_t>(count));
  recipient_allowance.store_points(recipient, recipient_allowance.points_ + (count * kPointsPerAction));
}

std::uint32_t Allowance::compute_wait_ms(std::size_t action_count, Access access) const {
  if (can_pay(action_count, access)) return 0;
  const auto convert_to_points = [](std::size_t count) { return static_cast<std::int64_t>(count) * kPointsPerAction; };
  const std::int64_t missing_points = access == Access::bucket
                                          ? convert_to_points(action_count) - points_
                                          : convert_to_points(action_count - count_bucket_actions(points_, access)) +
                                                overdraft_points_ - convert_to_points(kOverdraftActionCount);
  if (refill_ == 0) return kInfiniteWaitMs;
  return static_cast<std::uint32_t>(
      std::min<std::int64_t>(divide_rounding_up(missing_points, refill_) * kPeriodMs, kInfiniteWaitMs));
}

}  // namespace furrow::exchange
