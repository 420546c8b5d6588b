#pragma once

#include "exchange/accounts.h"
#include "exchange/resource_amounts.h"

namespace furrow::exchange {

// The rule that bounds an account's actions by its collateral: a token bucket in Account::allowance_points.
class Allowances {
 public:
  // One point per period is one action in 10 s.
  static constexpr std::int64_t kPointsPerAction = 40;

  Allowances(const ExchangeLimits& limits, const ResourceAmounts& amounts)
      : max_capacity_{limits.max_actions_per_second * kPointsPerAction},
        collateral_per_action_rate_{amounts.collateral_per_action_rate},
        entry_fee_{amounts.entry_fee} {}

  void initialize_account(Account& account, UnixTimeMs time_ms) const;
  void refill_account(Account& account, UnixTimeMs time_ms) const;
  // Adds what `amount`, which the collateral already includes, would have saved up.
  void credit_deposit(Account& account, Amount amount) const;

  [[nodiscard]] static std::uint32_t count_available_actions(const Account& account) {
    return static_cast<std::uint32_t>(std::max(account.allowance_points, 0) / kPointsPerAction);
  }
  static void charge_actions(Account& account, std::size_t action_count) {
    const std::int64_t points = account.allowance_points - (static_cast<std::int64_t>(action_count) * kPointsPerAction);
    account.allowance_points = static_cast<std::int32_t>(std::max<std::int64_t>(points, INT32_MIN));
  }
  // For visiting orders without removing them, which could otherwise be repeated at the cost of one action.
  static void charge_scan(Account& account, std::size_t order_count) {
    charge_actions(account, order_count / kScannedOrdersPerAction);
  }

  // Returns the points at or below which the reserve for reducing risk is spent too.
  [[nodiscard]] std::int64_t get_reserve_floor(const Account& account) const {
    return -compute_capacity(compute_refill(account));
  }
  // Returns how long the account needs to have more than `points`, which is at least what it has.
  [[nodiscard]] std::uint32_t compute_wait_ms(const Account& account, std::int64_t points) const;

 private:
  static constexpr std::size_t kScannedOrdersPerAction = 16;

  // These two return points per period.
  [[nodiscard]] std::int64_t compute_earnings(Int128 collateral) const;
  [[nodiscard]] std::int64_t compute_refill(const Account& account) const;
  [[nodiscard]] std::int64_t compute_capacity(std::int64_t refill) const;

  std::int64_t max_capacity_;
  Amount collateral_per_action_rate_;
  Amount entry_fee_;
};

}  // namespace furrow::exchange
