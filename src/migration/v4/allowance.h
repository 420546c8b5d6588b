#pragma once

#include "v4/accounts.h"
#include "v4/resource_amounts.h"

namespace furrow::frozen::exchange {

// The token bucket that bounds an account's actions by its equity.
//
// The account stores the points that are missing from the capacity. If a lower bound of its equity refills them all,
// then so does the equity, and most requests need no valuation of the positions.
class Allowance {
 public:
  // The allowance of `account` after its refill at `time_ms`.
  Allowance(const ResourceAmounts& amounts, const Account& account, Int128 equity, UnixTimeMs time_ms);

  // Returns whether any higher equity would leave the same points missing.
  [[nodiscard]] bool holds_for_higher_equity() const { return holds_for_higher_equity_; }
  [[nodiscard]] std::uint32_t count_available_actions() const { return convert_to_actions(points_); }
  [[nodiscard]] std::uint32_t count_capacity_actions() const { return convert_to_actions(capacity_); }
  [[nodiscard]] std::uint32_t count_actions_per_minute() const {
    return convert_to_actions(kPeriodsPerMinute * refill_);
  }
  // Returns the time to earn what is missing for `action_count` actions, or kInfiniteWaitMs for never.
  [[nodiscard]] std::uint32_t compute_wait_ms(std::size_t action_count) const;

  // `action_count` is at most count_available_actions().
  void charge_actions(Account& account, std::size_t action_count) const {
    store_points(account, points_ - (static_cast<std::int64_t>(action_count) * kPointsPerAction));
  }
  // Gives a credited account the points that it had before, or those of a new account, plus what `deposit` would have
  // saved up.
  void apply_credit(const ResourceAmounts& amounts, Account& account, const std::optional<Allowance>& old_allowance,
                    Amount deposit) const;

 private:
  // One point per period is one action in 10 s.
  static constexpr std::int64_t kPointsPerAction = 40;
  static constexpr std::int64_t kPeriodsPerMinute = 60 * kPeriodsPerSecond;
  static constexpr std::int64_t kInitialPoints = 50 * kPointsPerAction;
  static_assert(kMaxLimit * kPointsPerAction <= INT32_MAX);

  [[nodiscard]] static std::uint32_t convert_to_actions(std::int64_t points) {
    return static_cast<std::uint32_t>(points / kPointsPerAction);
  }
  // Returns points per period.
  [[nodiscard]] static std::int64_t compute_earnings(const ResourceAmounts& amounts, Int128 equity);
  // Returns the capacity that `earnings` add.
  [[nodiscard]] static std::int64_t compute_savings(std::int64_t earnings);
  void store_points(Account& account, std::int64_t points) const {
    account.allowance_period = period_;
    account.allowance_points = static_cast<std::int32_t>(std::max<std::int64_t>(capacity_ - points, 0));
  }

  std::int64_t refill_ = 0;  // Per period.
  std::int64_t capacity_ = 0;
  std::int64_t points_ = 0;
  std::uint32_t period_;
  bool holds_for_higher_equity_ = false;
};

}  // namespace furrow::frozen::exchange
