#include "exchange/allowances.h"

namespace furrow::exchange {
namespace {

constexpr std::int64_t kBaseRefill = 1;
// Small, because a new account gets it for at most the entry fee.
constexpr std::int64_t kBaseCapacity = 50 * Allowances::kPointsPerAction;
// The capacity that each earned point per period adds for bursts, and the limit on their sum.
constexpr std::int64_t kBurstPerEarnedPoint = 100 * Allowances::kPointsPerAction;
constexpr std::int64_t kMaxBurst = 950 * Allowances::kPointsPerAction;
constexpr std::int64_t kSavedPeriodCount = 60 * kPeriodsPerSecond;
// The points per period that equal one action per second.
constexpr std::int64_t kUnitRefill = Allowances::kPointsPerAction / kPeriodsPerSecond;
static_assert(kMaxLimit * Allowances::kPointsPerAction <= INT32_MAX);

std::int64_t compute_burst(std::int64_t earnings) { return std::min(kBurstPerEarnedPoint * earnings, kMaxBurst); }

}  // namespace

void Allowances::initialize_account(Account& account, UnixTimeMs time_ms) const {
  account.allowance_period = static_cast<std::uint32_t>(get_period(time_ms));
  account.allowance_points = static_cast<std::int32_t>(compute_capacity(0));
}

void Allowances::refill_account(Account& account, UnixTimeMs time_ms) const {
  const auto period = static_cast<std::uint32_t>(get_period(time_ms));
  const std::uint32_t period_count = period - account.allowance_period;
  if (period_count == 0) return;
  const std::int64_t refill = compute_refill(account);
  account.allowance_period = period;
  account.allowance_points =
      static_cast<std::int32_t>(std::min(compute_capacity(refill), account.allowance_points + (refill * period_count)));
}

void Allowances::credit_deposit(Account& account, Amount amount) const {
  const std::int64_t earnings = compute_earnings(amount);
  const std::int64_t points = account.allowance_points + compute_burst(earnings) + (kSavedPeriodCount * earnings);
  account.allowance_points = static_cast<std::int32_t>(std::min(compute_capacity(compute_refill(account)), points));
}

std::uint32_t Allowances::compute_wait_ms(const Account& account, std::int64_t points) const {
  const std::int64_t refill = compute_refill(account);
  if (refill == 0) return UINT32_MAX;
  const std::int64_t period_count = ((points - account.allowance_points) / refill) + 1;
  return static_cast<std::uint32_t>(std::min<std::int64_t>(period_count * kPeriodMs, UINT32_MAX));
}

std::int64_t Allowances::compute_earnings(Int128 collateral) const {
  const std::int64_t max_refill = max_capacity_ / kPeriodsPerSecond;
  if (collateral_per_action_rate_ == 0) return max_refill;
  const Int128 refill = kUnitRefill * std::max<Int128>(collateral, 0) / collateral_per_action_rate_;
  return static_cast<std::int64_t>(std::min<Int128>(refill, max_refill));
}

std::int64_t Allowances::compute_refill(const Account& account) const {
  // An emptied account may have cost nothing. One with a position must be able to close it.
  const bool is_emptied = account.has_position == 0 && account.collateral < entry_fee_;
  return std::min((is_emptied ? 0 : kBaseRefill) + compute_earnings(account.collateral),
                  max_capacity_ / kPeriodsPerSecond);
}

std::int64_t Allowances::compute_capacity(std::int64_t refill) const {
  const std::int64_t burst = compute_burst(std::max<std::int64_t>(refill - kBaseRefill, 0));
  return std::min(kBaseCapacity + burst + (kSavedPeriodCount * refill), max_capacity_);
}

}  // namespace furrow::exchange
